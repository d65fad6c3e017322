package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// What one call may read.
const (
	// maxRuns is more indexes than sixty years of blocks leave, unless merged ones were lost and are being
	// made again.
	maxRuns       = 64
	maxCandidates = 64
	maxPages      = 128
	readsAtOnce   = 16
)

var errUnmerged = errors.New("the archive's indexes are being merged again; try later, or ask another gateway")

// readSegment returns a segment's manifest, checked against the catalog.
func (a *Archive) readSegment(ctx context.Context, segment uint64) (*manifest, error) {
	m, err := a.readManifest(ctx, span{segment, 1})
	if c := a.catalog.Load(); err == nil && (segment >= c.segments() || m.marks[0] != c.mark(segment)) {
		return nil, damaged(m.manifestName())
	}
	return m, err
}

func (a *Archive) segment(ctx context.Context, segment uint64) (*manifest, error) {
	c := a.catalog.Load()
	if segment >= c.checked {
		return nil, notCovered(segment * SegmentBlocks)
	}
	if run := c.runAt(segment); run.count == 1 {
		return run, nil
	}
	if m, ok := a.manifests.Get(segment); ok {
		return m, nil
	}
	m, err := a.readSegment(ctx, segment)
	if err == nil {
		a.manifests.Add(segment, m)
	}
	return m, a.suspect(err, segmentItem(segment))
}

func notCovered(height uint64) error { return fmt.Errorf("block %d: %w", height, ErrNotCovered) }

func (a *Archive) record(ctx context.Context, height uint64) (*blockRecord, error) {
	m, err := a.segment(ctx, height/SegmentBlocks)
	if err != nil {
		return nil, err
	}
	return &m.blocks[height%SegmentBlocks], nil
}

// Signed returns the head of a block, with its certificate.
func (a *Archive) Signed(ctx context.Context, height uint64) (*ledger.Signed, error) {
	record, err := a.record(ctx, height)
	if err != nil {
		return nil, err
	}
	return new(record.Signed), nil
}

// Block returns a whole block.
func (a *Archive) Block(ctx context.Context, height uint64) (*ledger.Block, error) {
	record, err := a.record(ctx, height)
	if err != nil {
		return nil, err
	}
	block, err := record.read(ctx, a)
	return block, a.suspect(err, segmentItem(height/SegmentBlocks))
}

// Page returns the page that holds a place.
func (a *Archive) Page(ctx context.Context, place chain.Place) (*Page, error) {
	page, cached := a.pages.Get(pageStart(place))
	if cached && page.Holds(place.Position()) {
		return page, nil
	}
	record, err := a.record(ctx, place.Height())
	if err != nil {
		return nil, err
	}
	if place.Position() >= int(record.Count) {
		return nil, fmt.Errorf("block %d has no transfer %d", place.Height(), place.Position())
	}
	number := place.Position() / PageTransfers
	pages, err := record.readPages(ctx, a, number, number+1)
	if err != nil {
		return nil, a.suspect(err, segmentItem(place.Height()/SegmentBlocks))
	}
	a.pages.Add(pageStart(place), pages[0])
	return pages[0], nil
}

// A Found is a transfer in its block.
type Found struct {
	Transfer ledger.Transfer
	Place    chain.Place
	Header   *ledger.Header
}

func (p *Page) found(place chain.Place) *Found {
	return &Found{bytes.Clone(p.Transfer(place.Position())), place, &p.Header}
}

// runsOver returns the runs that hold the places from low up to but excluding high.
func (a *Archive) runsOver(low, high chain.Place) (runs []*manifest, err error) {
	c := a.catalog.Load()
	if low >= high {
		return nil, nil
	}
	if last := (high - 1).Height(); last >= c.checked*SegmentBlocks {
		return nil, notCovered(last)
	}
	for _, run := range c.runs {
		if from, to := run.places(); from < high && low < to {
			runs = append(runs, run)
		}
	}
	if len(runs) > maxRuns {
		return nil, errUnmerged
	}
	return runs, nil
}

// Find looks for a transfer above one height and up to another. It returns nil only if trusted
// indexes of all those blocks lack it.
func (a *Archive) Find(ctx context.Context, id ledger.Hash, above, through uint64) (*Found, error) {
	low, high := chain.At(above+1, 0), chain.At(through+1, 0)
	runs, err := a.runsOver(low, high)
	// The oldest runs are the largest, so most transfers are found in the first few. The waves double,
	// so that an id that is in none costs few round trips.
	for wave := 1; len(runs) > 0; wave *= 2 {
		found, errs := make([]*Found, min(wave, len(runs))), make([]error, wave)
		var readers errgroup.Group
		for i, run := range runs[:len(found)] {
			readers.Go(func() error {
				found[i], errs[i] = a.findIn(ctx, run, id, low, high)
				return nil
			})
		}
		_ = readers.Wait() // damage in one run must not hide a transfer in another
		if hit := cmp.Or(found...); hit != nil {
			return hit, nil
		}
		runs, err = runs[len(found):], cmp.Or(err, cmp.Or(errs...))
	}
	return nil, err
}

func (a *Archive) findIn(ctx context.Context, run *manifest, id ledger.Hash, low, high chain.Place) (*Found, error) {
	candidates, err := a.collect(ctx, run, entry{idKey(id), low}, entry{idKey(id), high}, maxCandidates+1, false)
	for i, candidate := range candidates {
		if i == maxCandidates {
			return nil, errors.New("too many transfers share this one's fingerprint; ask for its sender's history")
		}
		page, pageErr := a.Page(ctx, candidate.place)
		if pageErr == nil && page.Transfer(candidate.place.Position()).ID(a.chainID) == id {
			return page.found(candidate.place), nil
		}
		err = cmp.Or(err, pageErr)
	}
	return nil, err
}

// scan returns up to limit of a key's places, from low up to but excluding high, in the order asked for.
func (a *Archive) scan(ctx context.Context, key uint64, low, high chain.Place, backward bool, limit int) (places []chain.Place, err error) {
	runs, err := a.runsOver(low, high)
	if err != nil {
		return nil, err
	}
	if backward {
		slices.Reverse(runs)
	}
	for _, run := range runs {
		if len(places) == limit {
			break
		}
		entries, err := a.collect(ctx, run, entry{key, low}, entry{key, high}, limit-len(places), backward)
		if err != nil {
			return nil, err
		}
		if backward {
			slices.Reverse(entries)
		}
		for _, e := range entries[:min(len(entries), limit-len(places))] {
			places = append(places, e.place)
		}
	}
	return places, nil
}

// Tenures returns up to limit heights in a span whose blocks carry a mandate.
func (a *Archive) Tenures(ctx context.Context, in chain.Span, backward bool, limit int) ([]uint64, error) {
	places, err := a.scan(ctx, keyTenure, chain.At(in.First, 0), chain.At(in.Last+1, 0), backward, limit)
	heights := make([]uint64, len(places))
	for i, place := range places {
		heights[i] = place.Height()
	}
	return heights, err
}

// History returns candidates for a query, which the caller compares with it. Unless those were the
// last, it also returns the query for the rest.
func (a *Archive) History(ctx context.Context, q chain.Query) (found []*Found, rest *chain.Query, err error) {
	places, err := a.scan(ctx, accountKey(q.Account, q.Memo), q.Low, q.High, q.Backward, q.Limit+1)
	if err != nil {
		return nil, nil, err
	}
	var starts []int // in places, of each page
	for i, place := range places {
		opens := i == 0 || pageStart(place) != pageStart(places[i-1])
		if i == q.Limit || opens && len(starts) == maxPages {
			places, rest = places[:i], q.From(place)
			break
		}
		if opens {
			starts = append(starts, i)
		}
	}
	found, starts = make([]*Found, len(places)), append(starts, len(places))
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(readsAtOnce)
	for n := range len(starts) - 1 {
		readers.Go(func() error {
			for i := starts[n]; i < starts[n+1]; i++ {
				page, err := a.Page(ctx, places[i])
				if err != nil {
					return err
				}
				found[i] = page.found(places[i])
			}
			return nil
		})
	}
	return found, rest, readers.Wait()
}

// ProveHistory is like Chain.ProveHistory, for a block that is older than the heads on the gateway's disk.
func (a *Archive) ProveHistory(ctx context.Context, height, inHeaderAt uint64) ([]ledger.Hash, error) {
	c := a.catalog.Load()
	proof, err := tlog.ProveRecord(int64(inHeaderAt), int64(height), tlog.HashReaderFunc(func(indexes []int64) ([]tlog.Hash, error) {
		nodes := make([]tlog.Hash, len(indexes))
		for i, index := range indexes {
			var err error
			level, n := tlog.SplitStoredHashIndex(index)
			nodes[i], err = a.historyNode(ctx, c, level, uint64(n))
			if err != nil {
				return nil, err
			}
		}
		return nodes, nil
	}))
	path := make([]ledger.Hash, len(proof))
	for i, node := range proof {
		path[i] = ledger.Hash(node)
	}
	return path, err
}

func (a *Archive) historyNode(ctx context.Context, c *catalog, level int, n uint64) (tlog.Hash, error) {
	archived := (n+1)<<level <= c.checked*SegmentBlocks
	switch {
	case archived && level >= segmentLevel:
		return c.tree[tlog.StoredHashIndex(level-segmentLevel, int64(n))], nil
	case level > 0:
		left, err := a.historyNode(ctx, c, level-1, 2*n)
		if err != nil {
			return tlog.Hash{}, err
		}
		right, err := a.historyNode(ctx, c, level-1, 2*n+1)
		return tlog.NodeHash(left, right), err
	case !archived:
		hash, err := a.chain.HashAt(n)
		return tlog.Hash(ledger.LeafHash(hash[:])), err
	}
	record, err := a.record(ctx, n)
	if err != nil {
		return tlog.Hash{}, err
	}
	hash := record.Hash()
	return tlog.Hash(ledger.LeafHash(hash[:])), nil
}
