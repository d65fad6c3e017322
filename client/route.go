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

var (
	errCutOff      = errors.New("it holds the transfer, but is cut off from the chain")
	errBehindChain = errors.New("it lacks blocks that may bear on the transfer")
	errMoved       = errors.New("the sender has moved to another gateway")
	errUnsent      = errors.New("it takes no more transfers from this client")
)

// A route keeps all of one sender's open transfers at one gateway. In full blocks a gateway is owed only a sender's
// next nonces, so a sender that is spread over gateways gets about one run of them in each block.
type route struct {
	client *Client
	calls  int // that use it; the client's lock guards this

	mu        sync.Mutex
	stop      *stop
	servedAt  time.Time // when a transfer was last proven confirmed at this stop
	orderedAt time.Time // when that transfer's call began
	misses    int       // stops in a row that were left because nothing was confirmed there, up to maxMisses
	transfers int       // of the calls that use the route
	lap       []int     // the gateways that the sender has lately left
}

// A stop is a sender's stay at one gateway.
type stop struct {
	gateway uint64 // modulo their number
	began   time.Time
	ended   chan struct{}

	// Of the oldest posting that was lately seen in an open request here: when its call began, and when it was seen.
	// The route's lock guards them.
	oldest, seenAt time.Time
	stall          choice.Stall
	hedging        context.Context // of the posting that may be hedged
}

func newStop(gateway uint64) *stop {
	return &stop{gateway: gateway, began: time.Now(), ended: make(chan struct{})}
}

// routeFor returns the route of some transfers' sender, until release is called. Calls with many senders share one.
func (c *Client) routeFor(transfers []ledger.Transfer) (r *route, release func()) {
	var sender ledger.Key
	if !slices.ContainsFunc(transfers, func(t ledger.Transfer) bool { return t.From() != transfers[0].From() }) {
		sender = transfers[0].From()
	}
	return c.routeOf(sender, len(transfers))
}

// routeOf is routeFor for so many transfers of one sender.
func (c *Client) routeOf(sender ledger.Key, transfers int) (r *route, release func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	r = c.routes[sender]
	if r == nil {
		r = &route{client: c, stop: newStop(c.preferred.Load())}
		c.routes[sender] = r
	}
	r.add(transfers)
	r.calls++
	return r, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		r.add(-transfers)
		if r.calls--; r.calls == 0 {
			delete(c.routes, sender)
		}
	}
}

func (r *route) add(transfers int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.transfers += transfers
}

func (r *route) now() (_ *stop, misses int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.stop, r.misses
}

func (r *route) noteServed(orderedAt time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.servedAt, r.orderedAt, r.misses = time.Now(), orderedAt, 0
}

// lately is how long a proven confirmation speaks for a gateway: one whole wait, and the next.
func (r *route) lately(t time.Time) bool { return time.Since(t) < 2*r.client.config.Patience }

// noteMiss is told of a wait that decided nothing. Unless the gateway has lately proven one of the sender's transfers
// confirmed, it may be withholding them, so the sender moves on.
//
// A move sends all of the sender's open transfers again. So in an outage all its calls lengthen their waits together,
// or each new one would move a busy sender's whole backlog after a single Patience.
func (r *route) noteMiss(at *stop) {
	if r.countMiss(at) {
		r.move(at)
	}
}

func (r *route) countMiss(at *stop) (mustMove bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	unserved := r.stop == at && !r.lately(r.servedAt)
	if unserved && len(r.client.queues) > 1 {
		r.misses = min(r.misses+1, maxMisses)
	}
	return unserved
}

// noteCutShort is told of a post that its caller gave up. The sender's other calls stay until the gateway has had its time,
// or while another has lately agreed that the chain has stopped.
func (r *route) noteCutShort(ctx context.Context, at *stop) {
	r.mu.Lock()
	served, isNew, isStalled := r.lately(r.servedAt), r.lately(at.began), time.Since(at.stall.ConfirmedAt) < longestStay*r.client.config.Patience
	r.mu.Unlock()
	if !served && isNew {
		r.client.noteDeadline(ctx, at.gateway, r.client.placeOf(at.gateway))
	} else if !served && !isStalled {
		r.move(at)
	}
}

// longestStay counts in Config.Patience.
const longestStay = 15

// hasOutstayed reports whether a call has spent too long at one stop. A gateway that confirms one transfer in each wait
// seems to be serving the sender, and could otherwise hold a payout until it expired.
func (r *route) hasOutstayed(at *stop, p posting) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return min(time.Since(at.began), time.Since(at.stall.ConfirmedAt), time.Since(p.since)) >= longestStay*r.client.config.Patience
}

// bearsOverload reports whether to wait for a gateway that has no room. A lone transfer has nothing to keep together,
// so it goes elsewhere at once.
func (r *route) bearsOverload() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.transfers > 1 && (r.lately(r.stop.began) || r.lately(r.servedAt))
}

// isHeldUp is asked of each posting once in a Patience. It reports whether it is unsent, and not for waiting behind an
// older one of its sender's. In an outage a busy sender's calls fill a queue's requests. How those end says whether to
// move; if the unsent ones decided, the whole backlog would be sent again twice as often.
func (r *route) isHeldUp(at *stop, p posting, sent bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if sent && (!p.since.After(at.oldest) || time.Since(at.seenAt) > r.client.config.Patience) {
		at.oldest, at.seenAt = p.since, time.Now()
	}
	return !sent && (!r.lately(at.seenAt) || p.since.Before(at.oldest))
}

// move takes the sender on from a stop, unless another of its calls has done so.
func (r *route) move(from *stop) {
	r.moveBy(from, func(lap []int) int { return r.client.choice.After(lap...) })
}

// moveTo is move, to the gateway of a hedge.
func (r *route) moveTo(from *stop, gateway int) { r.moveBy(from, func([]int) int { return gateway }) }

func (r *route) moveBy(from *stop, next func(lap []int) int) {
	c := r.client
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stop == from && len(c.queues) > 1 {
		r.lap = c.choice.Leave(r.lap, c.placeOf(from.gateway))
		r.stop, r.servedAt = newStop(forwardTo(from.gateway, next(r.lap), uint64(len(c.queues)))), time.Time{}
		c.preferred.Store(r.stop.gateway)
		close(from.ended)
	}
}

// post sends transfers until some gateway gives a good answer, and returns it with the stop that gave it. On a slow link
// it sends only the first ones, and the answer has only their results.
func (r *route) post(ctx context.Context, p posting) (answer, *stop, error) {
	c := r.client
	var last error
	round := decision.Round{Gateways: len(c.queues)}
	for laps := 0; ctx.Err() == nil; {
		at, misses := r.now()
		if r.hasOutstayed(at, p) {
			r.move(at)
			at, misses = r.now()
		}
		p.misses = max(p.misses, misses)
		if ceiling := c.queueOf(at.gateway).ceiling.get(); slices.ContainsFunc(p.transfers, func(t ledger.Transfer) bool { return t.IsBulk() && postWeight(t) > ceiling }) {
			return answer{}, nil, errBulkTooLong
		}
		a, at, err := r.postAt(ctx, at, p)
		q := c.queueOf(at.gateway)
		if errors.Is(err, errSmallerNext) {
			continue
		}
		if err != nil && !errors.Is(err, errMoved) && (ctx.Err() == nil || last == nil) {
			last = c.report(ctx, q.gateway, err)
		}
		if err != nil && ctx.Err() != nil {
			r.noteCutShort(ctx, at)
			break
		}
		if errors.Is(err, errCutOff) {
			c.choice.NoteLost(c.placeOf(at.gateway))
		}
		reply := classify(err)
		if asksToWait(err) && r.bearsOverload() {
			reply.Kind = decision.Early // the queue waits as long as it was told to
		}
		round.Replies = append(round.Replies, reply)
		switch action, _ := decision.Next(decision.Pay, round); action {
		case decision.Accept:
			return a, at, nil
		case decision.Fail:
			return answer{}, nil, last
		case decision.AskAgain:
			round.Replies = round.Replies[:len(round.Replies)-1]
		case decision.AskNext:
			r.move(at)
		case decision.Pause:
			r.move(at)
			c.pause(ctx, laps)
			round.Replies, laps = nil, laps+1
		}
	}
	return answer{}, nil, unanswered(ctx, last)
}

func asksToWait(err error) bool {
	problem, ok := errors.AsType[*api.Problem](err)
	return ok && problem.Code == api.CodeOverloaded && !retryAt(err).IsZero()
}

// postAt sends transfers once, and hedges them if they are late. A request's own timeout begins only when it leaves the queue.
// It returns the stop at which the wait ended: if the first gateway gives nothing, a hedge takes its place.
func (r *route) postAt(ctx context.Context, at *stop, p posting) (answer, *stop, error) {
	c, q, began := r.client, r.client.queueOf(at.gateway), time.Now()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.transfers = leading(p.transfers, q.mostWeight())
	t := q.join(ctx, p)
	defer q.leave(t)
	patience := time.NewTicker(c.config.Patience)
	defer patience.Stop()
	late := r.whenLate(ctx, at, t, began, nil)
	isFirstWait := late != nil
	var second int
	var refused []int
	var hedge *ticket
	var hedgeAnswered chan struct{}
	for {
		select {
		case <-t.answered:
			a, err := t.answer()
			if isFirstWait && len(a.receipts) > 0 {
				c.choice.NoteConfirmed(time.Since(began))
			}
			if hedgeAnswered == nil || err == nil && !a.onlyWaits() {
				return a, at, err
			}
			if r.countMiss(at) {
				r.moveTo(at, second)
			}
			next, _ := r.now()
			if c.queueOf(next.gateway) != hedge.queue {
				return a, at, err
			}
			at, t, hedgeAnswered = next, hedge, nil
		case second = <-late:
			hedge = c.queues[second].join(ctx, p)
			hedgeAnswered = hedge.answered
			defer hedge.queue.leave(hedge)
		case <-hedgeAnswered:
			if a, err := hedge.answer(); err != nil {
				refused = append(refused, second)
				late = r.whenLate(ctx, at, t, began, refused)
			} else if a.proves(c.Genesis().ChainID(), p.transfers) {
				c.choice.NoteLost(c.placeOf(at.gateway))
				r.moveTo(at, second)
				return a, at, nil
			}
			hedgeAnswered = nil
		case <-ctx.Done():
			return answer{}, at, ctx.Err()
		case <-at.ended:
			return answer{}, at, errMoved
		case <-patience.C:
			if r.isHeldUp(at, p, t.queue.isSent(t)) && !r.bearsOverload() && len(c.queues) > 1 {
				return answer{}, at, errUnsent
			}
		}
	}
}

// answer returns a ticket's part of its batch's.
func (t *ticket) answer() (answer, error) {
	if t.batch.err != nil {
		return answer{}, t.batch.err
	}
	results := t.batch.results[t.offset:][:len(t.transfers)]
	switch {
	case all(results, isOverloaded):
		return answer{}, later(errOverloaded, 0)
	case t.wait && all(results, isCutOff):
		return answer{}, errCutOff
	case all(results, isBehindChain):
		return answer{}, errBehindChain
	}
	return answer{results, t.batch.receipts, t.batch.unvouched}, nil
}
