package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

const (
	// objectBytes is where an object of pages is cut, at the next block's boundary. That bounds the memory of
	// sealing.
	objectBytes = 16 << 20
	// A gateway that is behind seals one segment at a time for every coresPerSealer cores, and so leaves most
	// to wallets.
	coresPerSealer = 4
	// discoverInterval is how often the bucket is searched for what other gateways have written.
	discoverInterval = time.Minute
)

// A sealer writes each segment once it is final.
type sealer struct {
	*Archive
	discovered time.Time
}

func (s *sealer) step(ctx context.Context) (worked bool, err error) {
	if time.Since(s.discovered) >= discoverInterval {
		if err := errors.Join(s.discover(ctx), s.check()); err != nil {
			return false, err
		}
		s.discovered = time.Now()
	}
	if err := s.check(); err != nil {
		return false, err
	}
	// A segment is checked against the header after it, so that must be there too.
	next, due := s.catalog.Load().segments(), min(s.chain.Final()+1, s.chain.Tip().Height)/SegmentBlocks
	if next >= due {
		return false, nil
	}
	if found, err := s.adopt(ctx, span{next, 1}); found || err != nil {
		return found, err
	}
	sealed := make([]*manifest, min(due-next, uint64(max(1, runtime.GOMAXPROCS(0)/coresPerSealer))))
	errs := make([]error, len(sealed))
	var sealers errgroup.Group
	for i := range sealed {
		sealers.Go(func() error {
			sealed[i], errs[i] = s.sealFromDisk(ctx, next+uint64(i))
			return nil
		})
	}
	_ = sealers.Wait() // errs has them in order
	for i, run := range sealed {
		if errors.Is(errs[i], chain.ErrPruned) || errors.Is(errs[i], chain.ErrDamaged) {
			return i > 0, s.check() // the chain is fetching it, and has an alarm of its own
		}
		if errs[i] == nil {
			errs[i] = s.add(run)
		}
		if errs[i] != nil {
			return false, errs[i]
		}
	}
	return true, s.check()
}

func (a *Archive) sealFromDisk(ctx context.Context, segment uint64) (*manifest, error) {
	heads, err := a.headsOnDisk(segment)
	if err != nil {
		return nil, err
	}
	for _, head := range slices.Backward(heads) { // so that a gap is met before any work is done
		if head.Height > 0 && head.Height < a.chain.FirstBody() && !a.chain.HasBody(head.Height) {
			return nil, chain.ErrPruned
		}
	}
	return a.seal(ctx, heads, func(head *ledger.Head) (*ledger.Block, error) { return a.chain.Block(head.Height) })
}

func (a *Archive) headsOnDisk(segment uint64) ([]ledger.Signed, error) {
	heads := make([]ledger.Signed, SegmentBlocks)
	for i := range heads {
		signed, err := a.chain.Signed(segment*SegmentBlocks + uint64(i))
		if err != nil {
			return nil, err
		}
		heads[i] = *signed
	}
	return heads, nil
}

// seal writes a segment. The manifest comes last, so a crash before it leaves only objects that the
// next try writes again.
func (a *Archive) seal(ctx context.Context, heads []ledger.Signed, body func(*ledger.Head) (*ledger.Block, error)) (*manifest, error) {
	m := &manifest{span: span{heads[0].Height / SegmentBlocks, 1}, marks: []mark{markOf(heads)}}
	var transfers int
	for _, head := range heads {
		transfers += int(head.Count)
	}
	entries, pages, table := make([]entry, 0, 3*transfers+SegmentBlocks), pageWriter{manifest: m}, parquetWriter{archive: a}
	for i := range heads {
		block, err := body(&heads[i].Head)
		if err != nil {
			return nil, err
		}
		ids := make([]ledger.Hash, len(block.Transfers))
		for position, t := range block.Transfers {
			ids[position] = t.ID(a.chainID)
		}
		entries = appendEntries(entries, block, ids)
		pages.add(&heads[i], block)
		if len(pages.object) >= objectBytes {
			err = pages.flush(ctx, a)
		}
		if err := errors.Join(err, table.add(ctx, block, ids)); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(pages.flush(ctx, a), table.flush(ctx)); err != nil {
		return nil, err
	}
	slices.SortFunc(entries, compareEntries)
	for some := range slices.Chunk(slices.Compact(entries), a.sizes.partPages*a.sizes.pageEntries) {
		p, err := a.writePart(ctx, m.span, some)
		if err != nil {
			return nil, err
		}
		m.parts = append(m.parts, p)
	}
	return m, a.writeManifest(ctx, m)
}

// A pageWriter gathers blocks into objects, and records them in a manifest.
type pageWriter struct {
	manifest *manifest
	object   []byte
	flushed  int // blocks
}

func (w *pageWriter) add(signed *ledger.Signed, block *ledger.Block) {
	record := blockRecord{Signed: *signed, offset: uint32(len(w.object))}
	w.object, record.pageBytes = appendPages(w.object, block.Transfers)
	w.manifest.blocks = append(w.manifest.blocks, record)
}

func (w *pageWriter) flush(ctx context.Context, a *Archive) error {
	if len(w.object) == 0 {
		return nil
	}
	hash := sha256.Sum256(w.object)
	for ; w.flushed < len(w.manifest.blocks); w.flushed++ {
		w.manifest.blocks[w.flushed].object = hash
	}
	object := w.object
	w.object = w.object[:0]
	return a.put(ctx, w.manifest.object("blocks", hash), object)
}
