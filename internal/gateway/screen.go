package gateway

import (
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/internal/pool"
)

// screen judges a plain body by its first transfer, so a batch of thousands costs no more to refuse than one transfer, and
// need not even be kept while it arrives.
//
// The order is how far that transfer is ahead of its account. When a client sends more than the gateway has time for, the
// batches that blocks can take soonest go first, and those that are refused leave no hole ahead of them.
func (g *Gateway) screen(raw *front.Request, body []byte) (order uint64, refused bool) {
	first, err := firstTransfer(body)
	if err != nil {
		return 0, false
	}
	if account, _ := g.chain.Account(first.From()); first.SignedNonce() > account.Nonce {
		order = min(first.SignedNonce()-account.Nonce, pool.MaxNonceAhead)
	}
	outbox := g.node.Outbox()
	return order, g.front.Hopeless(raw.Client, front.Submissions, order) || outbox.Shedding() && outbox.Refuses(first, pool.Client(raw.Client))
}

// Screen implements front.Screener.
func (h *handler) Screen(raw *front.Request, beginning []byte) (refused bool) {
	if h.MaxBodyBytes(raw) == maxBatchBytes {
		_, refused = (*Gateway)(h).screen(raw, beginning)
	}
	return refused
}
