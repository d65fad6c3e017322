package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
)

// The walk takes a stopped node's chain forward as far as any source leads: its own disk and votes, the blocks in the other
// nodes' tips, and every bucket. No source is believed. A running node would first wait for the heads of every anchor, which a
// chain that has stopped for good may have lost.

// A source returns a copy of a block whose head passes a test, or nil. An error means that it may have one.
type source func(ctx context.Context, height uint64, passes func(*ledger.Signed) bool) (*ledger.Block, *ledger.Signed, error)

// An openBucket is one that the walk could read.
type openBucket struct {
	*archive.Backup
	name    ledger.Hash
	writer  *ledger.Key // of its newest segment, if it has any
	address string      // empty for the node's own
	failure error       // of its last read
	// unusable says why a snapshot that seems sound could not be installed, and unusableAt has its height.
	unusable   error
	unusableAt uint64
}

func (b *openBucket) block(ctx context.Context, height uint64, passes func(*ledger.Signed) bool) (block *ledger.Block, signed *ledger.Signed, _ error) {
	block, signed, b.failure = b.Block(ctx, height, passes)
	return block, signed, b.failure
}

// openBuckets fails for one that was given by its address. The node's own may be lost with the rest, so its tip only says so.
func (d *disk) openBuckets(ctx context.Context) error {
	open := func(in bucket.Bucket, address string) error {
		guests, err := archive.NewBackup(in, d.Chain.Tip().Genesis).Guests(ctx)
		for _, guest := range append([]ledger.Key{{}}, guests...) {
			if err == nil {
				err = d.openAs(ctx, in, address, guest)
			}
		}
		return err
	}
	if d.Archive != nil {
		if err := open(d.Archive.Bucket, ""); err != nil && (!d.Archive.InData || !errors.Is(err, archive.ErrEmpty)) {
			d.Log.Warn("this gateway's bucket cannot be read; mend the cause if you can, and run this again", "cause", err)
			d.tip.BucketUnread = true
		}
	}
	for _, address := range d.OtherBuckets {
		in, err := service.OpenBucket(address)
		if err == nil {
			err = open(in, address)
		}
		if err != nil {
			return fmt.Errorf("reading the bucket %s: %w", address, err)
		}
	}
	return nil
}

// openAs adds a bucket as a guest sees it, whose folder may go on long after the rest has ended. The zero key is no guest.
func (d *disk) openAs(ctx context.Context, in bucket.Bucket, address string, guest ledger.Key) (err error) {
	b := &openBucket{Backup: archive.NewBackup(in, d.Chain.Tip().Genesis), address: address}
	if err := b.SeeAs(ctx, guest); err != nil {
		return err
	}
	if b.name, err = b.Open(ctx); err != nil {
		return err
	}
	writer, known, err := b.Writer(ctx)
	if known {
		b.writer = &writer
	}
	if err == nil {
		d.buckets = append(d.buckets, b)
	}
	return err
}

// walk also notes in the tip what the node's own bucket has.
func (d *disk) walk(ctx context.Context, tips []Tip) error {
	if err := d.openBuckets(ctx); err != nil {
		return err
	}
	before, sources := d.Chain.Tip().Height, []source{d.ownBlock, carriedIn(tips)}
	for _, b := range d.buckets {
		sources = append(sources, b.block)
	}
	if err := d.jump(ctx); err != nil {
		return err
	}
	if err := d.replay(ctx, sources); err != nil {
		return err
	}
	for _, b := range d.buckets {
		if b.Reached() > d.Chain.Tip().Height { // a snapshot might have led past what stopped the replay
			b.failure = cmp.Or(b.failure, b.UnreadSnapshot())
		}
		if b.failure != nil && b.address != "" {
			return fmt.Errorf("reading the bucket %s: %w", b.address, b.failure)
		} else if b.address == "" {
			d.tip.BucketName, d.tip.BucketEnd = b.name, max(d.tip.BucketEnd, b.Top()+1)
			d.tip.WentBack, d.tip.BucketUnread = d.tip.WentBack || b.Reached() > before, d.tip.BucketUnread || b.failure != nil
		}
		if height := d.Chain.Tip().Height; b.Top() > height {
			d.Log.Warn("a bucket has later blocks than this disk could take; mend the cause if you can, and run this again", "after", height, "bucket_ends", b.Top(),
				"cause", cmp.Or(b.failure, errors.New("no source has a sound copy of the next block, or of the accounts")))
		}
	}
	return ctx.Err()
}

// ownBlock finds what the votes have, and what damage to an earlier block or snapshot has left above the tip.
func (d *disk) ownBlock(_ context.Context, height uint64, passes func(*ledger.Signed) bool) (*ledger.Block, *ledger.Signed, error) {
	if head := d.Chain.SavedAboveTip(height); passes(head) {
		if block := d.Chain.SavedBody(height, head.Hash()); block != nil {
			return block, head, nil
		}
	}
	if d.Recent != nil {
		if head := d.Recent.Signed(height); passes(head) {
			return d.Recent.Block(height, head.Hash()), head, nil
		}
	}
	return nil, nil, nil
}

// replay ends once every source has failed to give the next block. It stays with one that gives, since another may be slow to fail.
func (d *disk) replay(ctx context.Context, sources []source) error {
	for at, inVain := 0, 0; inVain < len(sources) && !d.Chain.NeedsSnapshot() && ctx.Err() == nil; {
		switch added, err := d.replayNext(ctx, sources[at]); {
		case err != nil:
			return err
		case added:
			inVain = 0
		default:
			at, inVain = (at+1)%len(sources), inVain+1
		}
	}
	return ctx.Err()
}

// replayNext fails only if this machine does.
func (d *disk) replayNext(ctx context.Context, from source) (added bool, _ error) {
	tip := d.Chain.Tip()
	block, signed, _ := from(ctx, tip.Height+1, leadsOn(tip)) // a bucket remembers its failure
	if block == nil {
		return false, nil
	}
	if err := d.Chain.Hold(block, nil); errors.Is(err, chain.ErrInvalid) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, d.Chain.Commit(block.Hash(), signed.Certificate)
}

// jump installs the newest snapshot in any bucket that is above the tip and can be had. That passes holes, and spares a replay
// that could take days.
func (d *disk) jump(ctx context.Context) error {
	type offer struct {
		chain.Snapshot
		from *openBucket
	}
	var offers []offer
	for _, b := range d.buckets {
		for _, s := range b.Snapshots() {
			offers = append(offers, offer{s, b})
		}
	}
	slices.SortStableFunc(offers, func(a, b offer) int { return cmp.Compare(b.Height, a.Height) })
	for _, o := range offers {
		if o.Height <= d.Chain.Tip().Height && !d.Chain.NeedsSnapshot() {
			break
		}
		if err := d.addHeads(ctx, o.Height); err != nil {
			return err
		}
		err := d.install(ctx, o.from, o.Height)
		if last := d.Chain.LastHead().Height; err != nil && last < o.Height {
			err = fmt.Errorf("no bucket has a sound head of block %d, which belongs in segments/%012d: %w", last+1, (last+1)/archive.SegmentBlocks*archive.SegmentBlocks, errUnusable)
		}
		if errors.Is(err, errUnusable) && o.from.unusable == nil {
			o.from.unusable, o.from.unusableAt = err, o.Height
		} else if !errors.Is(err, errUnusable) && !errors.Is(err, chain.ErrStale) && !errors.Is(err, chain.ErrInvalid) {
			return err
		}
	}
	return nil
}

// addHeads gives the chain the certified heads that the buckets and the disk have, up to a height.
func (d *disk) addHeads(ctx context.Context, height uint64) error {
	const atOnce = 16 * archive.SegmentBlocks
	for last := d.Chain.LastHead(); last.Height < height && ctx.Err() == nil; {
		heights, copies := chain.Span{First: last.Height + 1, Last: min(last.Height+atOnce, height)}, [][]*ledger.Signed{}
		for _, b := range d.buckets {
			copies = append(copies, b.Heads(ctx, heights))
		}
		var heads []*ledger.Signed
		for i := range heights.Len() {
			candidates := []*ledger.Signed{d.Chain.SavedAboveTip(heights.First + i)}
			for _, list := range copies {
				candidates = append(candidates, list[i])
			}
			at := slices.IndexFunc(candidates, leadsOn(last))
			if at < 0 {
				break
			}
			heads, last = append(heads, candidates[at]), last.After(*candidates[at])
		}
		if err := d.Chain.AddHeads(heads); errors.Is(err, chain.ErrInvalid) {
			break
		} else if err != nil {
			return err
		}
		if uint64(len(heads)) < heights.Len() {
			if crossed, err := d.crossLostHeads(ctx, height); !crossed {
				return err
			}
			last = d.Chain.LastHead()
		}
	}
	return ctx.Err()
}

// crossLostHeads takes the chain's heads past some that no source has, to one that the same signers have certified.
func (d *disk) crossLostHeads(ctx context.Context, upTo uint64) (crossed bool, _ error) {
	for _, b := range d.buckets {
		if bridge := b.Bridge(ctx, d.Chain.LastHead().Height, upTo); bridge != nil {
			if err := d.Chain.SkipTo(bridge.Heads, bridge.Peaks); !errors.Is(err, chain.ErrInvalid) && !errors.Is(err, chain.ErrStale) {
				return err == nil, err
			}
		}
	}
	return false, ctx.Err()
}

// links returns what the buckets have of the links from a base height on.
func (d *disk) links(ctx context.Context) func(baseHeight uint64) [][]finality.Link {
	return func(baseHeight uint64) (lists [][]finality.Link) {
		for _, b := range d.buckets {
			lists = append(lists, b.Links(ctx, baseHeight))
		}
		return lists
	}
}

// leadsOn returns the test for a certified head that follows a tip.
func leadsOn(tip *ledger.Tip) func(*ledger.Signed) bool {
	return func(head *ledger.Signed) bool {
		if head == nil {
			return false
		}
		_, err := tip.Extend(*head)
		return err == nil
	}
}

// addMandate reports whether a mandate, which may be nil, is that of the last head's turn.
func (d *disk) addMandate(mandate *ledger.Mandate) bool {
	last := d.Chain.LastHead()
	return mandate != nil && mandate.Verify(last.Genesis.ChainID(), last.Epoch.Number, last.Signers) == nil && d.Chain.AddMandate(mandate) == nil
}

var errUnusable = errors.New("the snapshot cannot be used without it")

// install returns ErrStale or ErrInvalid if the snapshot is damaged, and errUnusable if it may be sound.
func (d *disk) install(ctx context.Context, from *openBucket, height uint64) error {
	install, err := d.Chain.BeginInstall(height)
	if errors.Is(err, chain.ErrNoMandate) && d.addMandate(from.Mandate(ctx, height)) {
		install, err = d.Chain.BeginInstall(height)
	}
	if errors.Is(err, chain.ErrNoMandate) {
		return fmt.Errorf("the head with the producer's mandate is lost: %w", errUnusable)
	} else if err != nil {
		return err
	}
	defer install.Abort()
	for missing := install.Missing(); len(missing) > 0; missing = install.Missing() {
		for _, index := range missing {
			piece, err := from.SnapshotPiece(ctx, height, index)
			if errors.Is(err, archive.ErrDamaged) || errors.Is(err, chain.ErrNotFound) {
				return chain.ErrStale
			} else if errors.Is(err, bucket.ErrUnreadable) {
				return fmt.Errorf("%w: %w", err, errUnusable)
			} else if err != nil {
				return fmt.Errorf("reading the snapshot of block %d: %w", height, err)
			}
			if err := install.Put(index, piece); err != nil {
				return err
			}
		}
	}
	return install.Finish()
}
