package gateway

import (
	"context"
	"time"

	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

const (
	// flushBlocks bounds what a quiet chain has to index again after a restart. On a busy one the
	// index saves itself sooner, whenever its memory fills.
	flushBlocks = 1024
	// indexRetry is how soon a repaired block, or damage to the index, is noticed with no new block.
	indexRetry = 250 * time.Millisecond
)

// partTransfers cuts the index of the window into about eight parts.
func (g *Gateway) partTransfers() uint64 {
	const parts, leastTransfers = 8, 10_000
	if g.archive == nil {
		return 100 * leastTransfers
	}
	return max(g.archive.WindowBytes()/uint64(ledger.MinTransferBytes)/parts, leastTransfers)
}

// checkIndex empties any part of the index that describes blocks which the chain does not have.
func (g *Gateway) checkIndex() error {
	err := g.index.Check(g.chain.Tip().Height, func(height uint64, hash ledger.Hash) bool {
		ours, err := g.chain.HashAt(height)
		return err == nil && ours == hash
	})
	if err != nil {
		return err
	}
	return g.index.Mend()
}

func (g *Gateway) keepIndex(ctx context.Context) error {
	for ctx.Err() == nil {
		if err := g.fitIndex(); err != nil {
			return err
		}
		s := g.now()
		block, ids := g.nextToIndex(s)
		if block == nil {
			wait.Unless(ctx, indexRetry, s.replaced)
			continue
		}
		if err := g.index.Add(block, ids); err != nil {
			return err
		}
		g.announceIndex()
		if block.Height%flushBlocks == 0 {
			if err := g.index.Flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

// fitIndex makes the index's range match the blocks that are on disk or being fetched.
func (g *Gateway) fitIndex() error {
	if err := g.index.Mend(); err != nil {
		return err
	}
	gap := g.node.Gap()
	if gap.Last > g.index.Height() { // new blocks must not wait for those that a snapshot skipped
		if err := g.index.Begin(gap.Last + 1); err != nil {
			return err
		}
	}
	first := min(gap.First, gap.Last+1)
	if g.index.Floor() >= first {
		return g.index.Begin(first)
	}
	return g.index.Drop(first - 1)
}

// nextToIndex returns the newest block that the index wants and that can be had now, or nil. A damaged
// or skipped block cannot, until the chain has fetched it.
func (g *Gateway) nextToIndex(s *state) (*ledger.Block, []ledger.Hash) {
	for _, height := range g.index.Wanted() {
		if height > s.tip.Height {
			continue
		}
		if b := s.block(height); b != nil {
			return b.Block, b.ids
		}
		if block, err := g.chain.Block(height); err == nil {
			return block, g.ids(block)
		}
	}
	return nil, nil
}

func (g *Gateway) announceIndex() {
	if old := g.indexed.Swap(new(make(chan struct{}))); old != nil {
		close(*old)
	}
}

// indexGrown returns a channel that is closed when the index next takes a block.
func (g *Gateway) indexGrown() <-chan struct{} { return *g.indexed.Load() }
