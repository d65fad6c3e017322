package node

import (
	"context"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// heights ends the work on each block once the tip has reached its height, or the rules have abandoned it. Only the loop uses it.
type heights struct {
	parent context.Context
	ended  uint64
	work   []blockWork
}

type blockWork struct {
	height uint64
	hash   ledger.Hash
	end    context.CancelFunc
}

func newHeights(ctx context.Context) heights { return heights{parent: ctx} }

// forBlock returns the context for some work on a block.
func (h *heights) forBlock(height uint64, hash ledger.Hash) context.Context {
	ctx, end := context.WithCancel(h.parent)
	h.work = append(h.work, blockWork{height, hash, end})
	h.endUpTo(h.ended)
	return ctx
}

func (h *heights) endUpTo(height uint64) {
	h.ended = height
	h.end(func(w blockWork) bool { return w.height <= height })
}

func (h *heights) abandon(hash ledger.Hash) {
	h.end(func(w blockWork) bool { return w.hash == hash })
}

func (h *heights) end(matches func(blockWork) bool) {
	h.work = slices.DeleteFunc(h.work, func(w blockWork) bool {
		ends := matches(w)
		if ends {
			w.end()
		}
		return ends
	})
}
