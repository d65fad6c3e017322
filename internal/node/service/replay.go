package service

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
)

var errBucketEnds = errors.New("the bucket cannot be replayed")

// ReplayBucket adds to a stopped gateway's chain the later blocks that its bucket has. A running node would first wait for
// the heads of every anchor, which a chain that has stopped for good may have lost. The bucket may be lost too, so its
// failures are only logged: BucketEnd and the blocks' anchors then show that the disk is behind.
func (n *Stopped) ReplayBucket(ctx context.Context) error {
	s := n.service
	options, err := s.config.archiveOptions(s.env.FS)
	if options == nil {
		return err
	}
	key := n.secret
	if key == nil { // it signs nothing, and listed gateways' manifests count under any key
		if _, key, err = ed25519.GenerateKey(nil); err != nil {
			return err
		}
	}
	err = n.replay(ctx, archive.New(archive.Config{Options: *options, Genesis: s.genesis, Chain: n.Chain, Key: key, Alarms: alarm.NewBoard(nil, nil)}))
	if errors.Is(err, errBucketEnds) {
		s.log.Warn("this gateway's bucket may have later blocks than its disk; mend the cause if you can, and run this again", "after", n.Chain.Tip().Height, "cause", err)
		return ctx.Err()
	}
	return err
}

func (n *Stopped) replay(ctx context.Context, from *archive.Archive) error {
	for { // the blocks may list more gateways, whose manifests then count
		end, err := from.UncheckedEnd(ctx)
		n.BucketEnd = max(n.BucketEnd, end)
		n.WentBack = n.WentBack || end > n.Chain.Tip().Height
		switch {
		case err != nil:
			return fmt.Errorf("%w: %w", errBucketEnds, err)
		case end <= n.Chain.Tip().Height+1:
			return nil
		case n.Chain.NeedsSnapshot():
			return fmt.Errorf("%w without accounts; give the gateway balances.bin", errBucketEnds)
		}
		n.service.log.Warn("this gateway's disk is behind its bucket, whose blocks are being replayed", "from", n.Chain.Tip().Height+1, "to", end-1)
		for n.Chain.Tip().Height+1 < end {
			if err := n.replayNext(ctx, from); err != nil {
				return err
			}
		}
	}
}

func (n *Stopped) replayNext(ctx context.Context, from *archive.Archive) error {
	block, certificate, err := certifiedAfter(ctx, from, n.Chain.Tip())
	if err != nil {
		return fmt.Errorf("%w: %w", errBucketEnds, err)
	}
	if err := n.Chain.Hold(block, nil); errors.Is(err, chain.ErrInvalid) {
		return fmt.Errorf("%w: %w", errBucketEnds, err)
	} else if err != nil {
		return err
	}
	return n.Chain.Commit(block.Hash(), certificate)
}

func certifiedAfter(ctx context.Context, from *archive.Archive, tip *ledger.Tip) (_ *ledger.Block, none ledger.Certificate, _ error) {
	head, err := from.UncheckedHead(ctx, tip.Height+1)
	if err != nil {
		return nil, none, err
	}
	block, err := from.UncheckedBlock(ctx, tip.Height+1)
	if err != nil {
		return nil, none, err
	}
	anchor := ledger.Anchor{Height: block.Height, Hash: block.Hash(), Certificate: head.Certificate}
	return block, head.Certificate, anchor.Verify(tip.Genesis.ChainID(), tip.Signers)
}
