package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/internal/archive/runs"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

const (
	// objectBytes is where an object of pages is cut, at the next block's boundary. That bounds the memory of
	// sealing.
	objectBytes = 16 << 20
	// Pages are compressed on one core in coresPerPacker. The other stages of sealing then take about as much again, which
	// leaves half of the cores to wallets.
	coresPerPacker = 4
	// leastShare is the fewest transfers that are worth a core of their own.
	leastShare = 4096
	// objectsAtOnce is how many objects of pages may be on their way to the bucket.
	objectsAtOnce = 4
	// So many blocks are read or fetched at once, if they have no more transfers than that.
	aheadBlocks    = 16
	aheadTransfers = 100_000
	// discoverInterval is how often the bucket is searched for what other gateways have written.
	discoverInterval = time.Minute
)

// A sealer writes each segment once it is confirmed, with what the disk has of it. It needs every head, but waits
// for no transfers: the repairer fetches those.
type sealer struct {
	*Archive
	discovered time.Time
	waited     bool // for a claim

	oldestHeads uint64 // the first segment after some lost heads, when passBlank last looked
	oldestSince time.Time
}

func (s *sealer) step(ctx context.Context) (worked bool, err error) {
	if time.Since(s.discovered) >= discoverInterval {
		if err := errors.Join(s.discover(ctx), s.check()); err != nil {
			return false, err
		}
		if err := s.recallBlank(ctx); err != nil {
			return false, err
		}
		if s.catalog.Load().segments() == 0 { // it may have been listed since it saw the bucket's name
			if err := s.claim(ctx); err != nil {
				return false, err
			}
		}
		s.discovered = time.Now()
	}
	if err := s.check(); err != nil {
		return false, err
	}
	next, due := s.catalog.Load().segments(), s.Due()/SegmentBlocks
	if next >= due {
		return false, nil
	}
	if err := s.discoverAt(ctx, next); err != nil || s.catalog.Load().segments() > next {
		return true, err
	}
	if next == 0 {
		if err := s.heedClaim(ctx); err != nil {
			return false, err
		}
	}
	if err := s.bucket.CheckWrites(ctx); err != nil { // or each try would make the segment again, and hold it until it had failed
		return false, err
	}
	sealed := make([]*manifest, s.together(next, due))
	errs := make([]error, len(sealed))
	var sealers errgroup.Group
	for i := range sealed {
		sealers.Go(func() error {
			sealed[i], errs[i] = s.sealFromDisk(s.paced(ctx, next+uint64(i), due-next-1), next+uint64(i))
			return nil
		})
	}
	_ = sealers.Wait() // errs has them in order
	for i, run := range sealed {
		if i == 0 && errors.Is(errs[i], chain.ErrPruned) {
			return false, s.passBlank(ctx)
		} else if errors.Is(errs[i], chain.ErrPruned) || errors.Is(errs[i], chain.ErrDamaged) {
			return i > 0, s.check() // the chain is fetching a head, and has an alarm of its own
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

// Due returns the height below which every segment can be sealed. One is checked against the header after it, so that must
// be there too.
func (a *Archive) Due() uint64 {
	return a.chain.Tip().Height / SegmentBlocks * SegmentBlocks
}

func packers() int { return max(1, runtime.GOMAXPROCS(0)/coresPerPacker) }

// together returns how many of the segments that are due to seal at once. Nearly empty ones mostly wait for the bucket, so
// they go several at a time. A busy one takes all the cores that can be spared, and 52 bytes of memory for each transfer.
func (s *sealer) together(next, due uint64) (count uint64) {
	for transfers := 0; count < min(due-next, uint64(packers())) && transfers < aheadTransfers; count++ {
		heads, err := s.headsOnDisk(next + count)
		if err != nil { // sealing the segment reports it, and the catalog could take no later one
			return count + 1
		}
		for i := range heads {
			transfers += int(heads[i].Count)
		}
	}
	return count
}

func (a *Archive) sealFromDisk(ctx context.Context, segment uint64) (*manifest, error) {
	heads, err := a.headsOnDisk(segment)
	if err != nil {
		return nil, err
	}
	var spread time.Duration
	if (segment+1)*SegmentBlocks == a.Due() { // no other waits
		spread = spreadFor(heads, a.chain.Tip())
	}
	return a.seal(ctx, heads, spread, func(_ context.Context, head *ledger.Head) (*ledger.Block, error) { return a.onDisk(head), nil })
}

// onDisk returns a block, or nil if the disk cannot give it.
func (a *Archive) onDisk(head *ledger.Head) *ledger.Block {
	block, _ := a.chain.Block(head.Height)
	return block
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

// A bodySource returns the block behind a head, or nil if it cannot be had.
type bodySource func(context.Context, *ledger.Head) (*ledger.Block, error)

// readAhead returns the blocks behind the first few heads.
func (source bodySource) readAhead(ctx context.Context, heads []ledger.Signed) ([]*ledger.Block, error) {
	var count int
	for transfers := 0; count < min(len(heads), aheadBlocks) && transfers < aheadTransfers; count++ {
		transfers += int(heads[count].Count)
	}
	blocks := make([]*ledger.Block, count)
	var readers errgroup.Group
	for i := range blocks {
		blocks[i] = &ledger.Block{Head: heads[i].Head}
		if heads[i].Count > 0 {
			readers.Go(func() (err error) {
				blocks[i], err = source(ctx, &heads[i].Head)
				return err
			})
		}
	}
	return blocks, readers.Wait()
}

// seal writes a segment, which is partial if the source lacks some of it. The manifest comes last, so a crash
// before it leaves only objects that the next try writes again. It takes its blocks evenly over at least so long.
func (a *Archive) seal(ctx context.Context, heads []ledger.Signed, spread time.Duration, source bodySource) (*manifest, error) {
	m := &manifest{span: span{heads[0].Height / SegmentBlocks, 1}, marks: []mark{markOf(heads)}, sound: true}
	noteReadBack, noteSized := a.beginReading(m.first), a.table.beginCheck(m.first, false)
	pages, table := &pageWriter{uploader: a.newUploader(objectsAtOnce), manifest: m}, a.newParquetWriter()
	entries, err := a.sealBlocks(ctx, heads, spread, source, pages, table)
	if err := cmp.Or(err, pages.finish(), table.finish()); err != nil {
		return nil, err
	}
	if err := a.writePeaks(ctx, heads); err != nil {
		return nil, err
	}
	m.missing = m.missing.bridged(heads)
	index := m.index()
	if err := a.indexes.Write(ctx, &index, entries...); err != nil {
		return nil, err
	}
	m.parts, m.hasTable = index.Parts, !table.off
	if err := a.writeManifest(ctx, m); err != nil {
		return nil, err
	}
	noteSized()
	return m, noteReadBack(ctx)
}

// sealBlocks gives a segment's blocks to both writers, and returns their entries for the index. Reading, the pages, the
// table and the entries are stages that work side by side, on a few blocks at a time.
func (a *Archive) sealBlocks(ctx context.Context, heads []ledger.Signed, spread time.Duration, source bodySource, pages *pageWriter, table *parquetWriter) (entries [][]runs.Entry, err error) {
	began, step := time.Now(), aheadBlocks
	if spread > 0 {
		step = spreadBlocks
	}
	read := func(first int) ([]*ledger.Block, error) {
		return source.readAhead(ctx, heads[first:min(first+step, len(heads))])
	}
	ahead, err := read(0)
	for err == nil && len(ahead) > 0 {
		first, blocks := len(entries), ahead
		for i, block := range blocks {
			if block == nil {
				blocks[i], table.off = &ledger.Block{Head: heads[first+i].Head}, true // or its files would be cut elsewhere than the whole segment's
				pages.manifest.missing |= 1 << (first + i)
			}
		}
		var stages errgroup.Group
		stages.Go(func() (err error) {
			ahead, err = read(first + len(blocks))
			return err
		})
		stages.Go(func() (err error) {
			for i := 0; i < len(blocks) && err == nil; i++ {
				err = pages.add(ctx, &heads[first+i], blocks[i])
			}
			return err
		})
		ids := make([][]ledger.Hash, len(blocks))
		for i, block := range blocks {
			ids[i] = a.idsOf(block)
		}
		stages.Go(func() (err error) {
			for i := 0; i < len(blocks) && err == nil; i++ {
				err = table.add(ctx, blocks[i], ids[i])
			}
			return err
		})
		for i, block := range blocks {
			entries = append(entries, runs.EntriesOf(block, ids[i]))
		}
		if err = stages.Wait(); err == nil && spread > 0 {
			wait.For(ctx, spread*time.Duration(len(entries))/SegmentBlocks-time.Since(began))
		}
	}
	if err != nil {
		return nil, err
	}
	return entries, errors.Join(pages.flush(ctx), table.flush(ctx))
}

func (a *Archive) idsOf(block *ledger.Block) []ledger.Hash {
	ids := make([]ledger.Hash, len(block.Transfers))
	var hashers sync.WaitGroup
	for first, share := 0, max(len(ids)/packers()+1, leastShare); first < len(ids); first += share {
		hashers.Go(func() {
			for position := first; position < min(first+share, len(ids)); position++ {
				ids[position] = block.Transfers[position].ID(a.chainID)
			}
		})
	}
	hashers.Wait()
	return ids
}

// A pageWriter gathers blocks into objects, and records them in a manifest.
type pageWriter struct {
	*uploader
	manifest *manifest
	object   []byte
	flushed  int // blocks
}

func (w *pageWriter) add(ctx context.Context, signed *ledger.Signed, block *ledger.Block) error {
	record := blockRecord{Signed: *signed, offset: uint32(len(w.object))}
	w.object, record.pageBytes = w.archive.packed.appendPages(w.object, block)
	w.manifest.blocks = append(w.manifest.blocks, record)
	if len(w.object) < objectBytes {
		return nil
	}
	return w.flush(ctx)
}

func (w *pageWriter) flush(ctx context.Context) error {
	if len(w.object) == 0 {
		return nil
	}
	hash := sha256.Sum256(w.object)
	for ; w.flushed < len(w.manifest.blocks); w.flushed++ {
		w.manifest.blocks[w.flushed].object = hash
	}
	object := w.object
	w.object = nil
	return w.put(ctx, w.manifest.object("blocks", hash), object)
}
