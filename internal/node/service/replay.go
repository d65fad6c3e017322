package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// A blockSource may have blocks above a stopped node's tip. None is believed.
type blockSource struct {
	block   func(ctx context.Context, height uint64) (*ledger.Block, ledger.Certificate, error) // nil if it lacks that one
	failure error                                                                               // of its last read
}

// A bucketSource is a blockSource that also knows where it ends.
type bucketSource struct {
	blockSource
	remains *archive.Remains
	address string // empty for the node's own
}

// ReplayBuckets adds to a stopped node's chain the later blocks that its disk, its own bucket and OtherBuckets have between
// them. A running node would first wait for the heads of every anchor, which a chain that has stopped for good may have lost.
// The node's own bucket may be lost too, so a failure of that one only sets BucketUnread.
func (n *Stopped) ReplayBuckets(ctx context.Context) error {
	buckets, err := n.openBuckets()
	if len(buckets) == 0 {
		return err
	}
	sources, before := []*blockSource{{block: n.savedBlock}}, n.Chain.Tip().Height
	for _, b := range buckets {
		sources = append(sources, &b.blockSource)
	}
	if err := n.replay(ctx, sources); err != nil {
		return err
	}
	for _, b := range buckets {
		end, err := b.remains.End(ctx)
		if err = cmp.Or(b.failure, err); err != nil && b.address != "" {
			return fmt.Errorf("reading the bucket %s: %w", b.address, err)
		}
		if n.BucketEnd = max(n.BucketEnd, end); b.address == "" {
			n.WentBack, n.BucketUnread = end > before, err != nil
		}
		n.warnIfShort(end, err)
	}
	return ctx.Err()
}

func (n *Stopped) openBuckets() (buckets []*bucketSource, _ error) {
	s := n.service
	add := func(in bucket.Bucket, address string) {
		remains := archive.NewRemains(in, s.genesis, n.Chain)
		buckets = append(buckets, &bucketSource{blockSource{block: remains.Block}, remains, address})
	}
	if own, err := s.config.archiveOptions(s.env.FS); err != nil {
		return nil, err
	} else if own != nil {
		add(own.Bucket, "")
	}
	for _, address := range n.OtherBuckets {
		if address == "" {
			return nil, errors.New("a bucket needs a folder or an s3:// URL")
		} else if !bucket.IsS3(address) {
			add(bucket.Folder{FS: s.env.FS, Dir: address, MustExist: true}, address)
			continue
		}
		server, err := bucket.OpenS3(address)
		if err != nil {
			return nil, err
		}
		add(server, address)
	}
	return buckets, nil
}

func (n *Stopped) warnIfShort(end uint64, cause error) {
	height := n.Chain.Tip().Height
	switch {
	case cause != nil:
	case end <= height+1:
		return
	case n.Chain.NeedsSnapshot():
		cause = errors.New("this node has no accounts; give it balances.bin")
	default:
		cause = fmt.Errorf("it goes up to block %d, but has no sound copy of block %d", end-1, height+1)
	}
	n.service.log.Warn("a bucket may have later blocks than this disk; mend the cause if you can, and run this again", "after", height, "cause", cause)
}

// savedBlock finds what damage to an earlier block or snapshot has left above the tip.
func (n *Stopped) savedBlock(_ context.Context, height uint64) (_ *ledger.Block, none ledger.Certificate, _ error) {
	head := n.Chain.SavedAboveTip(height)
	if head == nil {
		return nil, none, nil
	}
	return n.Chain.SavedBody(height, head.Hash()), head.Certificate, nil
}

// replay ends once every source has failed to give the next block. It stays with one that gives, since another may be slow to fail.
func (n *Stopped) replay(ctx context.Context, sources []*blockSource) error {
	first := n.Chain.Tip().Height + 1
	for at, inVain := 0, 0; inVain < len(sources) && !n.Chain.NeedsSnapshot() && ctx.Err() == nil; {
		switch added, err := n.replayNext(ctx, sources[at]); {
		case err != nil:
			return err
		case !added:
			at, inVain = (at+1)%len(sources), inVain+1
		default:
			if inVain = 0; n.Chain.Tip().Height == first {
				n.service.log.Warn("this disk is behind a bucket, whose blocks are being replayed", "from", first)
			}
		}
	}
	return ctx.Err()
}

// replayNext fails only if this machine does.
func (n *Stopped) replayNext(ctx context.Context, from *blockSource) (added bool, _ error) {
	tip := n.Chain.Tip()
	block, certificate, failure := from.block(ctx, tip.Height+1)
	if from.failure = failure; block == nil {
		return false, nil
	}
	anchor := ledger.Anchor{Height: tip.Height + 1, Hash: block.Hash(), Certificate: certificate}
	if certified := anchor.Verify(tip.Genesis.ChainID(), tip.Signers) == nil; !certified {
		return false, nil
	}
	if err := n.Chain.Hold(block, nil); errors.Is(err, chain.ErrInvalid) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, n.Chain.Commit(block.Hash(), certificate)
}
