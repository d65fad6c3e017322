package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// A gateway can die, or lose its producer, while a payment waits there. So a payment that is late goes to the next nearest
// gateway too, and the first proof wins. Under overload every payment is late, so such hedges are rationed.

const (
	// maxHedged is the most transfers of a posting that is hedged. Nobody stands at a till for a larger one.
	maxHedged = 16
	// A client may hedge so many postings in a row, and after that one for each postsPerHedge that are confirmed.
	hedgeBurst, postsPerHedge = 8, 10
	// worldwideVotes is how long after its block is sealed a payment may be unconfirmed, in calm, with signers in five regions.
	worldwideVotes = 650 * time.Millisecond
)

// hedging is what a client has measured of its waits, and how many hedges it may send.
type hedging struct {
	mu    sync.Mutex
	usual time.Duration // a moving average of the waits that ended in a confirmation
	debt  int           // in confirmed postings
}

// lateAfter is half as much again as the usual wait. A gateway can stretch that, so it stays near what the interval implies.
func (h *hedging) lateAfter(interval time.Duration) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	expected := interval + interval/4 + worldwideVotes
	if h.usual == 0 {
		return expected
	}
	return min(max(h.usual+h.usual/2, expected-worldwideVotes/2), 2*expected)
}

func (h *hedging) noteConfirmed(took time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.debt = max(h.debt-1, 0); h.usual == 0 {
		h.usual = took
	}
	h.usual += (took - h.usual) / 8
}

func (h *hedging) spend() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.debt+postsPerHedge > hedgeBurst*postsPerHedge {
		return false
	}
	h.debt += postsPerHedge
	return true
}

// mayHedge is true only of a posting's first wait. After that the sender moves from gateway to gateway, or sits out a stall.
func (r *route) mayHedge(p posting) bool {
	return p.wait && p.misses == 0 && len(p.transfers) <= maxHedged && len(r.client.queues) > 1
}

// askAboutHedge asks the next gateway whether the chain goes on, since in a stall a hedge would only add to its backlog. The
// channel gets a value if so. It does not ask if the sender has been served since the posting was sent, or has hedged another
// since: a hedge that wins moves the sender whole.
func (r *route) askAboutHedge(ctx context.Context, at *stop, late *ticket, sentAt time.Time) (isWell chan struct{}) {
	c := r.client
	next := c.queueOf(c.after(at.gateway))
	if !late.queue.isSent(late) || late.queue.isCongested() || next.isCongested() {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.servedAt.After(sentAt) || at.hedgedAt.After(sentAt) || r.misses > 0 || !c.hedging.spend() {
		return nil
	}
	at.hedgedAt, isWell = time.Now(), make(chan struct{}, 1)
	go func() {
		if stale, err := c.staleness(ctx, next.gateway); err == nil && stale == nil {
			isWell <- struct{}{}
		} else if err == nil {
			r.noteStall(at, 1, stale.Height)
		}
	}()
	return isWell
}

// proves reports whether an answer has a checked receipt for each transfer.
func (a answer) proves(chainID ledger.Hash, transfers []ledger.Transfer) bool {
	return !slices.ContainsFunc(transfers, func(t ledger.Transfer) bool { return a.receipts[t.ID(chainID)] == nil })
}

// onlyWaits reports whether an answer says of each transfer only that it is pending.
func (a answer) onlyWaits() bool {
	return all(a.results, func(r api.Result) bool { return r.Status == api.Pending })
}
