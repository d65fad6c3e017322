package catchup

import (
	"context"
	"slices"
	"sync"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A certificate names only the last block of a branch, and each head names only its parent. A node that asked for one head at
// a time would need a round trip for each height of the window, which is more than a turn lasts. So it asks for the whole
// branch at once, and keeps the ancestors' heads until they are wanted.

// maxTracedHeads is room for the branches that a few signers may report at one hand-off.
const maxTracedHeads = 4 * ledger.MaxWindow

// A tracedHead came from a peer that is likely to have its block.
type tracedHead struct {
	hash ledger.Hash
	head *ledger.Head
	from ledger.Key
}

// tracedHeads is safe for concurrent use.
type tracedHeads struct {
	mu    sync.Mutex
	heads []tracedHead // oldest first
}

// keep takes a head, and those before it in a list that are its ancestors.
func (t *tracedHeads) keep(heads headList, from ledger.Key) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := len(heads) - 2; i >= max(len(heads)-ledger.MaxWindow, 0) && heads[i].Hash() == heads[i+1].Parent; i-- {
		t.heads = append(t.heads, tracedHead{heads[i+1].Parent, new(heads[i]), from})
	}
	t.heads = slices.Delete(t.heads, 0, max(len(t.heads)-maxTracedHeads, 0))
}

func (t *tracedHeads) find(hash ledger.Hash) (tracedHead, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, traced := range slices.Backward(t.heads) {
		if traced.hash == hash {
			return traced, true
		}
	}
	return tracedHead{}, false
}

// fetchHead returns the head with a hash, and the peer that is likeliest to have its block.
func (s *Syncer) fetchHead(ctx context.Context, height uint64, hash ledger.Hash, hint ledger.Key) (*ledger.Head, ledger.Key, error) {
	if traced, found := s.traced.find(hash); found {
		return traced.head, traced.from, nil
	}
	var head *ledger.Head
	err := s.ask(ctx, question{
		request: request{kind: kindTrace, height: height, hash: hash, number: min(height, s.chain.Tip().Height+1)},
		hint:    hint,
		take: func(a answer) error {
			var heads headList
			if codec.Decode(a.reply, &heads) != nil {
				return errLie
			}
			i := slices.IndexFunc(heads, func(h ledger.Head) bool { return h.Hash() == hash })
			if i < 0 {
				return errLie
			}
			s.traced.keep(heads[:i+1], a.from)
			head, hint = &heads[i], a.from
			return nil
		},
	})
	return head, hint, err
}
