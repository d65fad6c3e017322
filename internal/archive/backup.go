package archive

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// A bucket is a whole backup: besides the segments it has the newest blocks (tail.go), and the genesis and snapshots of the
// accounts (snapshots.go). So a network in which every node has lost its data starts again from its buckets.

// Node is what the archive needs in order to keep a backup.
type Node interface {
	// CaughtUp is false while the chain may be behind the bucket. Nothing of the backup is then written or deleted.
	CaughtUp() bool
	Changed() <-chan struct{}
	Final() uint64
	Snapshots() []chain.Snapshot
	// LinkBatch returns the links of the final anchors from a base height on, and where the next batch begins, or 0 while this one may grow.
	LinkBatch(baseHeight uint64) (batch []byte, next uint64)
	ReadSnapshot(height uint64, take func(piece []byte) error) error
}

// backsUp reports whether this gateway is to write the backup now. One that is not listed knows by its first segment whether it is a guest.
func (a *Archive) backsUp() bool {
	c := a.catalog.Load()
	return a.config.Node != nil && !a.config.InData && a.config.Node.CaughtUp() && c.known &&
		(len(a.chain.Tip().Settings.Gateways) == 0 || a.isListed() || c.segments() > 0 && !a.isGuest())
}

// cachedRecords is how many segments' and tail objects' heads a Backup keeps in memory.
const cachedRecords = 256

// A Backup reads a bucket for a chain that may be behind it, and writes nothing. It finds each segment by its name, so no
// hole hides a later one. It takes any key's manifests, since such a chain cannot know which gateways were listed later.
// So its caller must check all that it gives, as it would a peer's answers. It is safe for concurrent use.
//
// Restores, the last balances and Verify all read through it, so they agree on what a bucket has.
type Backup struct {
	archive *Archive // that trusts anyone, has no chain, and is never run

	tail      atomic.Pointer[tail] // nil until the bucket has been listed
	end       atomic.Uint64        // of the segments, if they went beyond the tail
	sealed    atomic.Uint64        // the segments are known to go on to just below this height
	noted     atomic.Uint64        // the height in the note of its end, when it was first listed or since lowered
	snapshots atomic.Pointer[[]savedSnapshot]
	listing   snapshotListing
	records   *lru.Cache[string, []blockRecord] // by the name of a segment's folder or a tail object
}

// NewBackup reads nothing until it is refreshed.
func NewBackup(in bucket.Bucket, genesis *ledger.Genesis) *Backup {
	return newBackup(&bucket.Limited{Bucket: in}, genesis)
}

func newBackup(in *bucket.Limited, genesis *ledger.Genesis) *Backup {
	nobody := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)) // it signs nothing
	b := &Backup{archive: newArchive(Config{Genesis: genesis, Key: nobody}, in)}
	b.archive.trustsAnyone, b.listing.spent = true, map[string]bool{}
	b.snapshots.Store(new([]savedSnapshot))
	b.records, _ = lru.New[string, []blockRecord](cachedRecords) // only a size of zero is an error
	return b
}

// Backup is the archive's own bucket, as a chain that is behind it sees it. Run keeps it fresh.
func (a *Archive) Backup() *Backup { return a.backup }

// Refresh learns how far the bucket goes, and the first time which snapshots it has. Later the snapshots' writer sees to those.
func (b *Backup) Refresh(ctx context.Context) error {
	_, err := b.refresh(ctx)
	return err
}

// refresh also says why the snapshots could not be listed, which keeps nobody from the blocks.
func (b *Backup) refresh(ctx context.Context) (unlisted, _ error) {
	b.records.Purge() // a segment may have been mended or replaced
	isFirst := !b.IsListed()
	if isFirst {
		if err := b.archive.checkGenesis(ctx); err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, bucket.ErrUnreadable) {
			return nil, err
		}
		noted, err := b.archive.readEnd(ctx, endObject) // before the tail, since a gateway may be writing
		if err != nil {
			return nil, err
		}
		b.noted.Store(noted)
	}
	t, err := b.listTail(ctx)
	if err == nil && isFirst {
		err = b.lookBeyond(ctx, t)
	}
	if err != nil {
		return nil, err
	}
	if isFirst {
		_, unlisted = b.listSnapshots(ctx, max(t.newest.Height, b.end.Load()))
	}
	b.tail.Store(t)
	return unlisted, nil
}

// lastBlock returns the height of the newest block that seems to be in a segment or in the tail.
func (b *Backup) lastBlock() uint64 {
	newest, _ := b.Newest()
	return max(max(b.end.Load(), 1)-1, newest.Height)
}

// Top returns the height of the newest block that the bucket seems to have, or to have the accounts after.
func (b *Backup) Top() uint64 {
	if saved := *b.snapshots.Load(); len(saved) > 0 {
		return max(b.lastBlock(), saved[0].Height)
	}
	return b.lastBlock()
}

// Reached returns the height of the newest block that the bucket's writer is known to have had. Whoever begins a segment has
// the block after it, a damaged object of the tail still has its name, and the note of the end outlasts objects that are gone.
func (b *Backup) Reached() uint64 {
	reached := max(b.end.Load(), b.Top(), b.noted.Load())
	if t := b.tail.Load(); t != nil && len(t.spoiled) > 0 {
		return max(reached, t.spoiled[0].Last)
	}
	return reached
}

// listedSegments take a server ten pages to list.
const listedSegments = 10_000

// lookBeyond finds the last segment if that lies beyond the tail, as when an earlier release has written the bucket.
func (b *Backup) lookBeyond(ctx context.Context, t *tail) error {
	if len(t.objects) > 0 {
		if next, err := b.segmentRecords(ctx, (t.newest.Height+1)/SegmentBlocks); len(next) == 0 {
			return err
		}
	}
	err := b.archive.discover(ctx)
	end, _ := b.archive.Next()
	var folders []string
	if err == nil && end < listedSegments*SegmentBlocks {
		folders, err = b.archive.bucket.List(ctx, "segments") // it sees past lost manifests
	}
	for _, name := range slices.Backward(slices.Sorted(slices.Values(folders))) {
		if first, err := strconv.ParseUint(name, 10, 64); err == nil && end <= first && first < chain.MaxHeight && !b.isSetAside(ctx, first/SegmentBlocks) {
			end = first + SegmentBlocks
		}
	}
	b.end.Store(end)
	return err
}

// ErrEmpty means that nothing shows a bucket to be this chain's.
var ErrEmpty = errors.New("it has neither a genesis nor any block; check its address")

// Open is Refresh for a bucket that somebody has named, perhaps by mistake. It fails if nothing there is of this chain.
// It returns the bucket's name, which a copy shares until a gateway starts on it, or zero if that is lost.
func (b *Backup) Open(ctx context.Context) (name ledger.Hash, _ error) {
	if unlisted, err := b.refresh(ctx); err != nil || unlisted != nil {
		return name, cmp.Or(err, unlisted)
	}
	if b.Top() == 0 && b.archive.checkGenesis(ctx) != nil {
		return name, ErrEmpty
	}
	data, err := b.archive.get(ctx, nameObject, 0, int64(len(name)))
	if copy(name[:], data); errors.Is(err, ErrDamaged) || errors.Is(err, bucket.ErrUnreadable) {
		return name, nil
	}
	return name, err
}

// Writer returns the key that signed the newest of the bucket's segments. It reports false if none of the last few can be read.
func (b *Backup) Writer(ctx context.Context) (_ ledger.Key, known bool, _ error) {
	const lastFew = 16
	top := b.Top()/SegmentBlocks + 1
	for end := top; end > top-min(top, lastFew); end-- {
		if m, err := b.archive.readManifest(ctx, span{end - 1, 1}, 0); err == nil {
			return m.signer, true, nil
		} else if !errors.Is(err, ErrDamaged) && !errors.Is(err, bucket.ErrUnreadable) {
			return ledger.Key{}, false, err
		}
	}
	return ledger.Key{}, false, nil
}

// Block returns the first sound copy of a block whose head passes a test, or nil. An error means that there may be one.
func (b *Backup) Block(ctx context.Context, height uint64, passes func(*ledger.Signed) bool) (*ledger.Block, *ledger.Signed, error) {
	records, failure := b.readRecords(ctx, chain.Span{First: height, Last: height})
	for _, record := range records {
		if !record.hasPages(pagesOf(record.Count)) || !passes(&record.Signed) {
			continue
		}
		if block, err := record.read(ctx, b.archive); err == nil {
			return block, &record.Signed, nil
		} else if !errors.Is(err, ErrDamaged) {
			failure = err
		}
	}
	return nil, nil, failure
}

// Newest returns the highest certificate in the tail, unchecked. It reports false until the bucket has been listed, and if the
// bucket has no tail that can be read. It never waits: it answers from the last listing, and from the writes since.
func (b *Backup) Newest() (_ ledger.Anchor, found bool) {
	if t := b.tail.Load(); t != nil && t.newest.Height > 0 {
		return t.newest, true
	}
	return ledger.Anchor{}, false
}

// Heads returns the signed head for each height of a span, or nil for one that the bucket does not give.
func (b *Backup) Heads(ctx context.Context, heights chain.Span) []*ledger.Signed {
	heads := make([]*ledger.Signed, heights.Len())
	for _, record := range b.recordsIn(ctx, heights) {
		if at := record.Height - heights.First; heads[at] == nil {
			heads[at] = new(record.Signed)
		}
	}
	for _, s := range *b.snapshots.Load() {
		if at := s.Height - heights.First; at < heights.Len() && heads[at] == nil {
			heads[at] = new(s.Signed)
		}
	}
	return heads
}

// TransferRun returns the numbered run of ledger.RunTransfers in a block, and its path to the block's transfer root.
func (b *Backup) TransferRun(ctx context.Context, height uint64, hash ledger.Hash, number uint64) (path []ledger.Hash, transfers []ledger.Transfer, err error) {
	err = chain.ErrNotFound
	for _, record := range b.recordsIn(ctx, chain.Span{First: height, Last: height}) {
		if record.Hash() != hash {
			continue
		}
		if path, transfers, err = record.readRun(ctx, b.archive, number); err == nil {
			break
		}
	}
	return path, transfers, err
}

// recordsIn returns every record that the bucket gives of some blocks, the segments' before the tail's.
func (b *Backup) recordsIn(ctx context.Context, heights chain.Span) []*blockRecord {
	records, _ := b.readRecords(ctx, heights) // the caller goes on to its peers
	return records
}

// readRecords also returns the first failure that may have hidden a record.
func (b *Backup) readRecords(ctx context.Context, heights chain.Span) (found []*blockRecord, _ error) {
	if heights.Len() == 0 {
		return nil, nil
	}
	first, objects := heights.First/SegmentBlocks, b.tail.Load().meeting(heights)
	segments := int(heights.Last/SegmentBlocks + 1 - first)
	lists, errs := inParallel(segments+len(objects), func(i int) ([]blockRecord, error) {
		if i < segments {
			return b.segmentRecords(ctx, first+uint64(i))
		}
		return b.tailRecords(ctx, objects[i-segments])
	})
	for _, list := range lists {
		for i := range list {
			if heights.First <= list[i].Height && list[i].Height <= heights.Last {
				found = append(found, &list[i])
			}
		}
	}
	return found, cmp.Or(slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, ErrDamaged) })...)
}

// segmentRecords returns those of all a segment's manifests, whole or partial. The spare stands in for a whole one that cannot be had.
func (b *Backup) segmentRecords(ctx context.Context, segment uint64) (records []blockRecord, _ error) {
	s := span{segment, 1}
	if cached, ok := b.records.Get(s.folder()); ok {
		return cached, nil
	}
	partial, err := b.archive.listPartial(ctx, segment)
	if err != nil {
		return nil, err
	}
	for _, missing := range append([]blockSet{0}, partial...) {
		m, err := b.archive.readManifest(ctx, s, missing)
		if missing == 0 && (errors.Is(err, ErrDamaged) || errors.Is(err, bucket.ErrUnreadable)) {
			if spare, unread := b.archive.readSpare(ctx, s); unread == nil {
				m, err = spare, nil
			} else if errors.Is(err, ErrDamaged) && !errors.Is(unread, bucket.ErrUnreadable) {
				err = unread
			}
		}
		if err == nil {
			records = append(records, m.blocks...)
		} else if !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	records = slices.DeleteFunc(records, func(r blockRecord) bool { return r.Height/SegmentBlocks != segment })
	b.records.Add(s.folder(), records)
	return records, nil
}
