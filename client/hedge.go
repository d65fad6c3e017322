package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// A gateway can die, or lose its producer, while a payment waits there. So a payment that is late goes to the next nearest
// gateway too, and the first proof wins. Under overload every payment is late, so such hedges are rationed.

const (
	// A posting of over maxHedged transfers is dear to send twice, and may be late only for its size. So it is hedged only where
	// blocks are quicker than quickInterval, and only if its gateway does not show within silentAfter that it is well.
	maxHedged                  = 16
	quickInterval, silentAfter = 500 * time.Millisecond, 250 * time.Millisecond
	// A client may hedge so many postings in a row, and after that one for each postsPerHedge that are confirmed, or reads that are on time.
	hedgeBurst, postsPerHedge = 8, 10
	// askAgainAfter follows the word of a second gateway that its own payments are late.
	askAgainAfter = 500 * time.Millisecond
	// worldwideVotes is how long after its block is sealed a payment may be unconfirmed, in calm, with signers in five regions.
	worldwideVotes = 650 * time.Millisecond
)

// hedging is what a client has measured of its waits, and how many hedges it may send.
type hedging struct {
	mu    sync.Mutex
	usual time.Duration // a moving average of the waits that ended in a confirmation
	debt  int           // in confirmed postings
}

func expectedWait(interval time.Duration) time.Duration {
	return interval + interval/4 + worldwideVotes
}

// lateAfter is half as much again as the usual wait. A gateway can stretch that, so it stays near what the interval implies.
func (h *hedging) lateAfter(interval time.Duration) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	expected := expectedWait(interval)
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

func (h *hedging) noteOnTime() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.debt = max(h.debt-1, 0)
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

// whenLate returns a channel that is closed once a posting may need a hedge, or else nil. Only its first wait may. After that the
// sender moves from gateway to gateway, or sits out a stall.
func (r *route) whenLate(ctx context.Context, q *queue, p posting) <-chan struct{} {
	c, isLarge := r.client, len(p.transfers) > maxHedged
	isLinkSlow := q.portion.of(api.MaxBatch) < api.MaxBatch
	if !p.wait || p.misses > 0 || len(c.queues) == 1 || isLarge && (c.interval() >= quickInterval || isLinkSlow) {
		return nil
	}
	late, after := make(chan struct{}), c.hedging.lateAfter(c.interval())
	if isLarge {
		after -= silentAfter
	}
	timer := time.AfterFunc(after, func() {
		if !isLarge || !c.showsItIsWell(ctx, q.gateway) {
			close(late)
		}
	})
	context.AfterFunc(ctx, func() { timer.Stop() })
	return late
}

func (c *Client) showsItIsWell(ctx context.Context, gateway string) bool {
	ctx, cancel := context.WithTimeout(ctx, silentAfter)
	defer cancel()
	stale, err := c.staleness(ctx, gateway)
	return stale == nil && err == nil
}

// askAboutHedge asks the next gateway whether the chain goes on, since in a stall a hedge would only add to its backlog. So it would
// while that gateway's own payments are late, and in a surge that would double the load. The channel gets a value once neither is so.
// It does not ask if the sender has been served since the posting was sent, or has hedged another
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
		stale, backlog, err := c.condition(ctx, next.gateway)
		for stale == nil && backlog > expectedWait(c.interval()) && sleep(ctx, askAgainAfter) {
			stale, backlog, err = c.condition(ctx, next.gateway)
		}
		if err == nil && stale == nil {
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

// A read of a balance is late after these. A gateway gives an answer that may be old at once, and any other after a round
// of questions to the signers.
const lateOldRead, lateRead = 350 * time.Millisecond, worldwideVotes

var errOutrun = errors.New("the next gateway has answered first")

// tryHedged is a call's first try at a balance. If that is late it asks the next gateway too, and returns that one's attempt if it is good.
// A liar there can cut the first gateway short, but only this once.
func (k *caller[T]) tryHedged(whole context.Context, first uint64) (_ attempt[T], isHedge bool) {
	c, late := k.client, lateRead
	if k.request.oldProofWillDo {
		late = lateOldRead
	}
	ctx, cancel := context.WithCancelCause(whole)
	defer cancel(nil)
	next := c.after(first)
	second := attempt[T]{gateway: c.queueOf(next).gateway, body: new(T)}
	timer := time.AfterFunc(late, func() {
		if !c.hedging.spend() {
			return
		}
		if s, err := c.askStamped(ctx, second.gateway, k.request, second.body); err == nil && s.stale == nil {
			second.stamp = s
			cancel(errOutrun)
		}
	})
	a := k.try(ctx, c.queueOf(first).gateway)
	if timer.Stop() {
		c.hedging.noteOnTime()
	}
	if a.err == nil || !errors.Is(context.Cause(ctx), errOutrun) {
		return a, false
	}
	delete(k.failures, a.gateway)
	if k.last = nil; k.check(second.body, second.stamp) != nil {
		return k.try(whole, a.gateway), false
	}
	_ = c.report(whole, a.gateway, errOutrun) // the call goes on without it
	c.preferred.CompareAndSwap(first, next)
	return second, true
}
