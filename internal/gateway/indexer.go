package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/wait"
	"github.com/tallyport/quillway/ledger"
)

const (
	// flushBlocks bounds what a quiet chain has to index again after a restart. On a busy one the
	// index saves itself sooner, whenever its memory fills.
	flushBlocks = 1024
	// indexRetry is how soon a repaired block, or damage to the index, is noticed with no new block.
	indexRetry = 250 * time.Millisecond
)

// checkIndex empties an index that speaks of blocks which the chain does not have.
func (g *Gateway) checkIndex() error {
	reach := g.index.Reach()
	if hash, err := g.chain.HashAt(reach.Height); reach.Height == 0 || err == nil && hash == reach.Hash {
		return nil
	}
	g.config.Log.Warn("the index does not match the chain; rebuilding it", "height", reach.Height)
	return g.index.Reset()
}

func (g *Gateway) keepIndex(ctx context.Context) error {
	for ctx.Err() == nil {
		if err := g.mendIndex(); err != nil {
			return err
		}
		s := g.now()
		block, ids, ok := g.nextToIndex(s)
		if !ok {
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

func (g *Gateway) mendIndex() error {
	if !g.index.Damaged() {
		return g.index.Failure()
	}
	g.config.Log.Warn("the index is damaged; rebuilding it from the chain")
	return g.index.Reset()
}

// nextToIndex returns the block after the index's reach, if it can be had now. A damaged block
// cannot, until the chain has fetched it again.
func (g *Gateway) nextToIndex(s *state) (block *ledger.Block, ids []ledger.Hash, ok bool) {
	height := g.index.Reach().Height + 1
	if height > s.tip.Height {
		return nil, nil, false
	}
	if b := s.block(height); b != nil {
		return b.Block, b.ids, true
	}
	block, err := g.chain.Block(height)
	if err == nil {
		return block, g.ids(block), true
	}
	if errors.Is(err, chain.ErrPruned) {
		if signed, err := g.chain.Signed(height); err == nil {
			return &ledger.Block{Head: signed.Head}, nil, true
		}
	}
	return nil, nil, false
}

func (g *Gateway) announceIndex() {
	if old := g.indexed.Swap(new(make(chan struct{}))); old != nil {
		close(*old)
	}
}

// indexGrown returns a channel that is closed when the index next takes a block.
func (g *Gateway) indexGrown() <-chan struct{} { return *g.indexed.Load() }
