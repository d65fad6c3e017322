package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// A keeper replaces a rival chain's objects by itself once its own chain has passed them. But one that was on the losing side
// of a fork, and starts with no chain, would first fetch the loser back from its bucket. So its operator sets the loser aside.
const rivalsFolder = "rivals"

// SetAside has a bucket end before the block at which a chain that was given up forks. The blocks from there on go under rivals/,
// since wallets may have been told of them, and whatever was worked out from them is deleted. It returns the heights that it took
// out. No gateway may run on the bucket meanwhile. If it fails, it has lost nothing and can be run again.
//
// If the gateway has been a guest in the bucket, only its own objects are moved. It may be zero.
func SetAside(ctx context.Context, in bucket.Bucket, gateway ledger.Key, genesis *ledger.Genesis, fork uint64) (_ chain.Span, err error) {
	if fork == 0 {
		return chain.Span{}, errors.New("no chain forks at the genesis; the first block is 1")
	}
	if genesis == nil {
		if genesis, err = readGenesis(ctx, in); err != nil {
			return chain.Span{}, err
		}
	}
	b := NewBackup(in, genesis)
	if err := b.SeeAs(ctx, gateway); err != nil {
		return chain.Span{}, err
	}
	if _, err := b.Open(ctx); err != nil {
		return chain.Span{}, err
	}
	losers := chain.Span{First: fork}
	if losers.Last, err = b.ownTop(ctx, genesis); err != nil {
		return chain.Span{}, err
	}
	for _, step := range []func(context.Context, uint64) error{b.checkNotFinal, b.keepShared, b.dropDerived, b.moveSegments, b.moveTail, b.lowerEnd} {
		if err := step(ctx, fork); err != nil {
			return chain.Span{}, err
		}
	}
	return losers, nil
}

// tombstone takes the place of an object that the bucket's credentials do not let go. Every reader takes it for damage.
const tombstone = "set aside\n"

func (a *Archive) isTombstone(ctx context.Context, name string) bool {
	data, _ := a.get(ctx, name, 0, int64(len(tombstone))+1) // what cannot be read may be anything
	return string(data) == tombstone
}

// remove deletes an object, or else writes something harmless over it. A gateway's credentials need allow no more than that.
func (a *Archive) remove(ctx context.Context, name string, harmless []byte) error {
	if a.bucket.Delete(ctx, name) == nil {
		return nil
	} else if err := a.bucket.Put(ctx, name, harmless); err != nil {
		return fmt.Errorf("%s can be neither deleted nor written over: %w", name, err)
	}
	return nil
}

// isSetAside reports whether a segment's folder has only what SetAside could not delete.
func (b *Backup) isSetAside(ctx context.Context, segment uint64) bool {
	if !b.archive.isTombstone(ctx, span{segment, 1}.manifestName(0)) {
		return false
	}
	records, err := b.segmentRecords(ctx, segment)
	return err == nil && len(records) == 0
}

func (b *Backup) lowerEnd(ctx context.Context, fork uint64) error {
	if b.noted.Load() >= fork {
		if err := b.archive.bucket.Put(ctx, endObject, endNote(fork-1)); err != nil {
			return err
		}
	}
	return b.archive.bucket.Put(ctx, setAsideEnd, endNote(fork-1))
}

// setAsideEnd notes where SetAside last left the bucket.
const setAsideEnd = rivalsFolder + "/" + endObject

// MayHoldLoser reports whether the bucket of a gateway that has given its chain up may still have that chain. It has none
// if it ends at a final block or where SetAside left it, or if it has one of the blocks that were rivals to that chain.
// A guest that knows of no rival answers only for its own objects.
func MayHoldLoser(ctx context.Context, in bucket.Bucket, gateway ledger.Key, genesis *ledger.Genesis, final uint64, rivals []ledger.Anchor) (bool, error) {
	b := NewBackup(in, genesis)
	if err := b.SeeAs(ctx, gateway); err != nil {
		return false, err
	}
	if _, err := b.Open(ctx); errors.Is(err, ErrEmpty) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	isInBucket := func(rival ledger.Anchor) bool {
		head := b.Heads(ctx, chain.Span{First: rival.Height, Last: rival.Height})[0]
		return head != nil && head.Hash() == rival.Hash
	}
	top, err := b.ownTop(ctx, genesis)
	if err != nil {
		return false, err
	} else if len(rivals) > 0 { // they tell the winner from the loser among a keeper's blocks too
		top = b.Top()
	}
	leftAt, err := b.archive.readEnd(ctx, setAsideEnd)
	return top > max(final, leftAt) && !slices.ContainsFunc(rivals, isInBucket), err
}

// checkNotFinal catches a height that is far too low. The links are of final anchors, though not of the last few.
func (b *Backup) checkNotFinal(ctx context.Context, fork uint64) error {
	starts, err := b.archive.listBatches(ctx)
	if err != nil || len(starts) == 0 {
		return err
	}
	links, err := b.archive.readBatch(ctx, starts[len(starts)-1])
	if errors.Is(err, ErrDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	if final := links[len(links)-1].Head.Height; final >= fork {
		return fmt.Errorf("block %d is final, so no chain that the nodes would follow forks at block %d; check the height", final, fork)
	}
	return nil
}

// keepShared writes to the tail the blocks before the fork that lie in one segment or object with later ones. The bucket may
// have their only copy.
func (b *Backup) keepShared(ctx context.Context, fork uint64) error {
	first := max(fork/SegmentBlocks*SegmentBlocks, 1)
	for _, o := range b.tail.Load().meeting(chain.Span{First: fork, Last: fork}) {
		first = min(first, o.First)
	}
	var failure error
	find := func(height uint64) (*ledger.Block, *ledger.Signed) {
		block, signed, err := b.Block(ctx, height, func(*ledger.Signed) bool { return true })
		failure = cmp.Or(failure, err)
		return block, signed
	}
	// The block before the fork is always written, since the tail is what says how far a bucket goes.
	for heights := (chain.Span{First: max(min(first, fork-1), 1), Last: fork - 1}); heights.Len() > 0 && failure == nil; {
		next, err := b.writeTail(ctx, b.archive, heights, find)
		heights.First, failure = next, cmp.Or(failure, err)
	}
	return failure
}

// dropDerived deletes the snapshots, merged indexes and roots that cover the fork or lie beyond it.
func (b *Backup) dropDerived(ctx context.Context, fork uint64) error {
	in := b.archive.bucket
	for folder, format := range map[string]string{snapshotsFolder: "%d-", indexesFolder: "%d-%d", peaksFolder: "%d"} {
		names, err := in.List(ctx, folder)
		if err != nil {
			return err
		}
		for _, name := range names {
			var first, last uint64
			if _, _ = fmt.Sscanf(name, format, &first, &last); max(first, last) < fork { // a name that does not parse is left alone
				continue
			}
			remove := in.DeleteAll
			if folder == peaksFolder {
				remove = func(ctx context.Context, name string) error { return b.archive.remove(ctx, name, []byte(tombstone)) }
			}
			if err := remove(ctx, path.Join(folder, name)); err != nil {
				return fmt.Errorf("deleting %s: %w", path.Join(folder, name), err)
			}
		}
	}
	return nil
}

// moveSegments works downwards, so that a run that was cut short leaves no gap for the next to miss segments beyond.
func (b *Backup) moveSegments(ctx context.Context, fork uint64) error {
	a, end := b.archive, b.Reached()/SegmentBlocks+1
	if end < listedSegments {
		folders, err := a.bucket.List(ctx, "segments")
		if err != nil {
			return err
		}
		for _, name := range folders {
			if first, err := strconv.ParseUint(name, 10, 64); err == nil && first < listedSegments*SegmentBlocks {
				end = max(end, first/SegmentBlocks+1)
			}
		}
	}
	for ; end > fork/SegmentBlocks; end-- {
		if err := b.moveSegment(ctx, span{end - 1, 1}); err != nil {
			return err
		}
	}
	return nil
}

func (b *Backup) moveSegment(ctx context.Context, s span) error {
	a := b.archive
	sizes, err := a.bucket.Sizes(ctx, s.folder())
	if err != nil {
		return err
	}
	for name, bytes := range sizes {
		data, err := a.getExactly(ctx, path.Join(s.folder(), name), 0, bytes)
		if err != nil {
			return err
		} else if string(data) == tombstone {
			continue
		}
		if hash := sha256.Sum256(data); path.Join(s.folder(), name) == s.manifestName(0) { // an earlier fork may have left one there
			name = fmt.Sprintf("%s-%x", name, hash[:16])
		}
		if err := a.put(ctx, path.Join(rivalsFolder, s.folder(), name), data); err != nil {
			return err
		}
	}
	m, err := a.readManifest(ctx, s, 0)
	if errors.Is(err, ErrDamaged) {
		m, err = a.readSpare(ctx, s)
	}
	if errors.Is(err, ErrDamaged) {
		m = new(manifest)
	} else if err != nil {
		return err
	}
	for _, name := range tableFiles(m) { // or queries would count both chains
		if err := a.remove(ctx, name, emptyTableFile()); err != nil {
			return err
		}
	}
	if err := a.remove(ctx, s.spareName(), []byte(tombstone)); err != nil || a.bucket.DeleteAll(ctx, s.folder()) == nil {
		return err
	}
	partial, err := a.listPartial(ctx, s.first)
	for _, missing := range append(partial, 0) { // the other objects are of no use without these
		err = cmp.Or(err, a.bucket.Put(ctx, s.manifestName(missing), []byte(tombstone)))
	}
	return err
}

func (b *Backup) moveTail(ctx context.Context, fork uint64) error {
	t, err := b.listTail(ctx)
	if err != nil {
		return err
	}
	for _, o := range slices.Concat(t.objects, t.spoiled) {
		if o.Last < fork {
			continue
		}
		if err := b.archive.copyRivalTail(ctx, o); err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
		if err := b.archive.bucket.Delete(ctx, o.name()); err != nil {
			return fmt.Errorf("deleting %s: %w", o.name(), err)
		}
	}
	return nil
}

func (a *Archive) copyRivalTail(ctx context.Context, o tailObject) error {
	return a.copyObject(ctx, o.name(), maxTailBytes, path.Join(rivalsFolder, path.Base(o.name())))
}
