package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

const (
	// flushBlocks bounds what a quiet chain has to index again after a restart. On a busy one the
	// index saves itself sooner, whenever its memory fills.
	flushBlocks = 1024
	// indexRetry is how soon a repaired block, or damage to the index, is noticed with no new block.
	indexRetry = 250 * time.Millisecond
	// repairPatience is how long the index waits for a damaged block before it leaves that to the archive.
	repairPatience = 3 * time.Second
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
	var wanted repairWait
	for ctx.Err() == nil {
		if err := g.fitIndex(wanted.givenUp); err != nil {
			return err
		}
		s := g.now()
		block, ids := g.nextToIndex(s)
		if block == nil {
			g.awaitRepair(&wanted)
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

// A repairWait is the index's wait for a block that is damaged on the disk.
type repairWait struct {
	height  uint64
	since   time.Time
	givenUp uint64 // the archive answers for the blocks up to this one
}

// awaitRepair gives up on a damaged block that the archive covers. It may be in a hole as well, and must not then
// cost the look-ups of all later blocks.
func (g *Gateway) awaitRepair(w *repairWait) {
	if g.archive == nil {
		return
	}
	for _, height := range g.index.Wanted() {
		if height > g.archive.Through() {
			continue
		}
		if _, err := g.chain.Block(height); !errors.Is(err, chain.ErrDamaged) {
			continue
		}
		if height != w.height {
			w.height, w.since = height, time.Now()
		} else if time.Since(w.since) >= repairPatience {
			w.givenUp = height - height%archive.SegmentBlocks + archive.SegmentBlocks - 1
		}
		return
	}
}

// fitIndex makes the index's range match the blocks above a height that are on disk or being fetched.
func (g *Gateway) fitIndex(above uint64) error {
	if err := g.index.Mend(); err != nil {
		return err
	}
	gap := g.node.Gap()
	if gap.Last > g.index.Height() { // new blocks must not wait for those that a snapshot skipped
		if err := g.index.Begin(gap.Last + 1); err != nil {
			return err
		}
	}
	first := max(min(gap.First, gap.Last+1), above+1)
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
