package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/choice"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/ledger"
)

// whenLate returns a channel that gets the gateway to which a posting should go too, or else nil. Only its first wait may be
// hedged. After that the sender moves from gateway to gateway, or sits out a stall.
func (r *route) whenLate(ctx context.Context, at *stop, t *ticket, sentAt time.Time, refused []int) <-chan int {
	c := r.client
	p := choice.Posting{Gateway: c.placeOf(at.gateway), Transfers: len(t.transfers), Interval: c.interval(), SentAt: sentAt, Refused: refused}
	isLinkSlow := t.queue.portion.of(api.MaxBatch) < api.MaxBatch
	if !t.wait || t.misses > 0 || !c.choice.MayHedge(p) || p.IsLarge() && isLinkSlow {
		return nil
	}
	p.Ask = func(ctx context.Context, gateway int, q choice.Question) (choice.Status, bool) {
		if gateway != p.Gateway && c.queues[gateway].isCongested() {
			return choice.Status{}, false
		}
		return c.askStatus(ctx, gateway, q)
	}
	p.IsHeldBack = func(late time.Duration) bool { return !r.claimHedge(ctx, at, t, p, late) }
	p.OnStall = func(height uint64) { r.noteStall(at, choice.StallAt(height)) }
	second := make(chan int, 1)
	timer := time.AfterFunc(c.choice.FirstLook(p), func() {
		if gateway, ok := c.choice.Second(ctx, p); ok {
			second <- gateway
		}
	})
	context.AfterFunc(ctx, func() { timer.Stop() })
	return second
}

// claimHedge lets one of a sender's postings at a time be hedged, until its ctx ends: a hedge that wins moves the sender whole.
// None is while the sender is being served.
func (r *route) claimHedge(ctx context.Context, at *stop, t *ticket, p choice.Posting, late time.Duration) bool {
	if !t.queue.isSent(t) || t.queue.isCongested() {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if p.IsServedMeanwhile(r.transfers, r.orderedAt, r.servedAt, late) || r.misses > 0 || at.hedging != nil && at.hedging != ctx && at.hedging.Err() == nil {
		return false
	}
	at.hedging = ctx
	return true
}

// proves reports whether an answer has a checked receipt for each transfer.
func (a answer) proves(chainID ledger.Hash, transfers []ledger.Transfer) bool {
	return !slices.ContainsFunc(transfers, func(t ledger.Transfer) bool { return a.receipts[t.ID(chainID)] == nil })
}

// onlyWaits reports whether an answer says of each transfer only that it is pending.
func (a answer) onlyWaits() bool {
	return all(a.results, func(r api.Result) bool { return r.Status == api.Pending })
}

var errOutrun = errors.New("another gateway has answered first")

// tryHedged is a read's try at the last gateway in order. If that is late it asks elsewhere too, and returns that attempt if it is
// good, or says that there is no such account. A liar there can cut the late gateway short, so a call does this only once.
func (k *caller[T]) tryHedged(whole context.Context, order []int, onLate func()) (_ attempt[T], isHedge bool) {
	c, r, place := k.client, k.request, order[len(order)-1]
	ctx, cancel := context.WithCancelCause(whole)
	defer cancel(nil)
	read := choice.Read[attempt[T]]{Tried: slices.Clone(order), Late: choice.LateRead, IsBalance: r.account != nil, Ask: c.askStatus}
	if r.oldProofWillDo {
		read.Late = choice.LateOldRead
	}
	read.Try = func(ctx context.Context, gateway int) (attempt[T], bool) {
		a := attempt[T]{gateway: c.config.Gateways[gateway], body: new(T)}
		a.stamp, a.err = c.askStamped(ctx, a.gateway, r, a.body)
		_, isProblem := errors.AsType[*api.Problem](a.err)
		return a, a.err == nil || isProblem
	}
	read.IsPutOff = func(a attempt[T]) bool { return a.stamp.stale != nil || classify(a.err).Kind == decision.Busy }
	var second attempt[T]
	var turnedLate sync.Once
	timer := time.AfterFunc(read.Late, func() {
		turnedLate.Do(onLate)
		if _, a, ok := choice.Elsewhere(ctx, c.choice, read); ok && a.err == nil {
			second = a
			cancel(errOutrun)
		}
	})
	k.request.onReply = func() { // a wait for the survey, or for the rest of a long reply, is not the gateway's silence
		if timer.Stop() && len(order) == 1 {
			c.choice.NoteOnTime()
		}
	}
	a := k.try(ctx, c.config.Gateways[place])
	k.request.onReply()
	turnedLate.Do(func() {}) // so onLate has ended, or never begins
	if a.err == nil || !errors.Is(context.Cause(ctx), errOutrun) {
		return a, false
	}
	delete(k.failures, a.gateway)
	k.last, second.err = nil, k.check(second.body, second.stamp)
	switch second.Reply = classify(second.err); {
	case second.Kind == decision.Good:
		_ = c.report(whole, a.gateway, errOutrun) // the call goes on without it
	case second.Kind != decision.Absent || r.goal != decision.ProveAbsent:
		return k.try(whole, a.gateway), false
	}
	c.choice.NoteLost(place)
	return second, true
}
