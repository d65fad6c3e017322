package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	// hedgeDelay, plus the usual time for the answer, is how long to wait for one peer before asking another too.
	hedgeDelay = 50 * time.Millisecond
	// lapDelay is how soon a peer may be asked the same again.
	lapDelay = 100 * time.Millisecond
	// largeBytes is the size from which duplicate answers waste enough bandwidth to be limited further.
	largeBytes = 256 << 10
	// How many peers may have one question at once.
	maxSmallCalls = 16
	maxLargeCalls = 4
	// A call is given up after callLimit and the time that its answer takes at slowestBytesPerSecond.
	callLimit             = 3 * time.Second
	slowestBytesPerSecond = 128 << 10
)

var (
	errLie        = errors.New("a peer's answer is false")
	errAgain      = errors.New("the answer is good, but another peer's is wanted")
	errLacking    = errors.New("no peer that answered has it")
	errUnanswered = errors.New("no peer has answered; check this node's connections")
)

func lie(why error) error { return fmt.Errorf("%w: %w", errLie, why) }

// A question is a request, and how to get it answered.
type question struct {
	request
	bytes         int        // about how large the answer is
	hint          ledger.Key // is asked first
	claimantsOnly bool       // only peers that claim the request's height are asked
	// take checks an answer and uses it. After errLie, errLacking or errAgain other peers are tried.
	take func(from ledger.Key, reply []byte) error
	// denied, if it is set, hears of each peer that says it lacks the answer.
	denied func(by ledger.Key)
}

type call struct {
	to     ledger.Key
	began  time.Time
	due    time.Time // after this it counts as slow
	cancel context.CancelFunc
}

type answer struct {
	*call
	reply []byte
	err   error
}

// A round is a hedged request: it puts one question to one peer after another until an answer is accepted. It
// does not wait for a slow peer before trying the next, so a dead or lying one costs little.
type round struct {
	*Syncer
	*question
	asked   map[ledger.Key]bool
	open    []*call // oldest first
	answers chan answer
	hedges  int
	lacking int
	lacked  []ledger.Key // in this lap
	lapped  time.Time
}

// ask returns nil, errLacking, errUnanswered, or an error of take or ctx.
func (s *Syncer) ask(ctx context.Context, q question) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := round{Syncer: s, question: &q, asked: map[ledger.Key]bool{}, answers: make(chan answer), lapped: time.Now()}
	defer r.restLaggards()
	for r.launch(ctx); len(r.open) > 0; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(max(time.Until(r.open[len(r.open)-1].due), hedgeDelay/2)):
			r.hedge(ctx)
		case a := <-r.answers:
			// A call that was given up has been replaced already. To replace it again would give up the
			// next, and so on through every peer, each of which would send the whole answer.
			if a.err != nil && !slices.Contains(r.open, a.call) {
				continue
			}
			if done, err := r.weigh(a); done {
				return err
			}
			// When few peers have it, widen the search.
			r.launch(ctx)
			if r.lacking > 1 && len(r.open) < r.maxCalls() {
				r.launch(ctx)
			}
		}
	}
	if r.lacking > 0 {
		return errLacking
	}
	return errUnanswered
}

// hedge tries another peer because the last one is overdue. Once all have been tried, it lets those that lacked
// the answer be asked again: they may have it by now, and a peer that hangs must not hold up the round.
func (r *round) hedge(ctx context.Context) {
	if r.launch(ctx) {
		r.hedges++
	} else if time.Since(r.lapped) >= lapDelay {
		for _, key := range r.lacked {
			delete(r.asked, key)
		}
		r.lacked, r.lapped = nil, time.Now()
	}
}

func (r *round) maxCalls() int {
	if r.bytes >= largeBytes {
		return maxLargeCalls
	}
	return maxSmallCalls
}

// launch calls the next peer, and reports whether there was one. If too many calls are open, it cancels the
// oldest.
func (r *round) launch(ctx context.Context) bool {
	to, ok := r.peers.pick(r.question, r.chain.Tip().Signers, r.asked)
	if !ok {
		return false
	}
	if len(r.open) == r.maxCalls() {
		r.open[0].cancel()
		r.peers.rest(r.open[0].to, restAfterFailing)
		r.open = r.open[1:]
	}
	// If one peer after another is slow with a large answer, our own link is the likely cause.
	usual := r.peers.usualTime(r.bytes) << min(r.hedges, 8)
	limited, cancel := context.WithTimeout(ctx, callLimit+time.Duration(r.bytes)*time.Second/slowestBytesPerSecond)
	c := &call{to: to, began: time.Now(), cancel: cancel}
	c.due = c.began.Add(hedgeDelay + 2*r.network.RoundTrip(to) + 2*usual)
	r.asked[to], r.open = true, append(r.open, c)
	go func() {
		defer cancel()
		reply, err := r.network.Call(limited, to, codec.Encode(&r.request), r.maxReplyBytes())
		r.peers.update(to, func(s *peerScore) { s.calls-- })
		select {
		case r.answers <- answer{c, reply, err}:
		case <-ctx.Done():
		}
	}()
	return true
}

// weigh checks an answer, scores the peer that gave it, and reports whether it ends the round.
func (r *round) weigh(a answer) (done bool, err error) {
	r.open = slices.DeleteFunc(r.open, func(c *call) bool { return c == a.call })
	took := time.Since(a.began)
	if a.err != nil {
		r.count("failed", 0)
		r.peers.rest(a.to, restAfterFailing)
		return false, nil
	}
	err = errLacking // unless the reply has something
	if len(a.reply) > 0 {
		err = r.take(a.to, a.reply)
	} else if r.denied != nil {
		r.denied(a.to)
	}
	switch {
	case errors.Is(err, errAgain):
		return false, nil
	case errors.Is(err, errLie):
		r.count("false", len(a.reply))
		r.log.Debug("a peer gave a false answer", "peer", a.to, "error", err)
		r.peers.rest(a.to, restAfterLying)
	case errors.Is(err, errLacking):
		r.count("lacking", len(a.reply))
		r.peers.rest(a.to, restAfterLacking)
		r.lacking, r.lacked = r.lacking+1, append(r.lacked, a.to)
	default:
		r.count("good", len(a.reply))
		r.peers.answered(a.to, took, len(a.reply))
		return true, err
	}
	if r.kind == kindHeads {
		r.peers.update(a.to, func(s *peerScore) { s.claim = min(s.claim, r.height-1) })
	}
	return false, nil
}

// restLaggards backs off from the peers that were overdue when the round ended.
func (r *round) restLaggards() {
	for _, c := range r.open {
		if time.Now().After(c.due) {
			r.peers.rest(c.to, restAfterFailing)
		}
	}
}
