package gateway

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/internal/history"
	"github.com/tallyport/quillway/internal/standing"
)

// catchUpTimeout is how long a request waits, in all, for this gateway to reach what it is about. One
// that is further behind than that is better left for another.
const catchUpTimeout = time.Second

var (
	errBehind     = api.NewProblem(api.CodeBehind, "this gateway has not yet seen all that you have; try again, or ask another")
	errCatchingUp = api.NewProblem(api.CodeCatchingUp, "this gateway is catching up with the chain; try again, or ask another")
	errHalted     = api.NewProblem(api.CodeHalted, "an alarm has halted this gateway, so it serves only what is final; /v1/status, asked with no token, says why")
	errStopping   = api.NewProblem(api.CodeUnavailable, "this gateway is stopping; try again, or ask another")
	errFailed     = api.NewProblem(api.CodeUnavailable, "this gateway failed on the request; ask another")
	errOverloaded = api.NewProblem(api.CodeOverloaded, "this gateway is doing all it can; try again, or ask another")
)

func malformed(format string, args ...any) *api.Problem {
	return api.NewProblem(api.CodeMalformed, fmt.Sprintf(format, args...))
}

func notFound(format string, args ...any) *api.Problem {
	return api.NewProblem(api.CodeNotFound, fmt.Sprintf(format, args...))
}

// problem gives any error a code. One without is a read that failed on this node.
func problem(err error) *api.Problem {
	if p, ok := errors.AsType[*api.Problem](err); ok {
		return p
	}
	if _, ok := errors.AsType[*fs.PathError](err); ok { // where its files are is no client's business
		return api.NewProblem(api.CodeUnavailable, "this gateway cannot read its disk now; try again, or ask another")
	}
	if errors.Is(err, chain.NotIndexed) {
		return api.NewProblem(api.CodeCatchingUp, err.Error())
	}
	p := api.NewProblem(api.CodeUnavailable, err.Error())
	if hole := chain.HoleIn(err); hole != nil {
		p.Hole = &api.Hole{FirstHeight: hole.First, LastHeight: hole.Last, Lost: hole.Cause == chain.GivenUp}
	}
	return p
}

// A request is one HTTP request as its handler sees it: what its client has seen, and how much longer
// it will wait for the gateway to have seen as much.
type request struct {
	*Gateway
	raw      *front.Request
	ctx      context.Context
	route    string    // as the metrics name it
	own      *ownRoute // nil if huma serves it
	inline   bool      // it runs on the goroutine that reads its connection, so it may not block
	wakes    bool      // the next state wakes it, so it need not block for that
	seen     token
	hasToken bool      // seen alone cannot tell, since a cursor raises it
	givesUp  time.Time // zero until it first has to wait
	askedAt  time.Time // zero unless it has waited for the signers in a cohort
	sentOn   bool      // its wait ended early because the gateway was cut off

	preferred   time.Duration // what its Prefer header said, before a wait dropped that
	interrupted *api.Problem  // why its wait ended before its timeout, if it did

	allowStale bool       // its client takes an answer that too few signers vouch for
	stale      *api.Stale // is set if it gets one
	outdated   bool       // only for its statuses: the signers vouch for the gateway's blocks

	wantsBytes bool // its client takes a proof as api.AttachedType

	admission *admission // on a private network, unless anyone may make the request

	history history.Reader
}

func (g *Gateway) newRequest(raw *front.Request) *request {
	req := &request{Gateway: g, raw: raw, ctx: raw}
	req.history = g.store.Reader((*caller)(req))
	return req
}

// begin refuses a request unless the gateway has caught up.
func (req *request) begin(seen string) error {
	var ok bool
	req.seen, ok = req.now().parseToken(seen)
	if !ok {
		return malformed("the %s header is not a token; send back exactly what a gateway gave", api.SeenHeader)
	}
	req.hasToken = req.seen != token{}
	if !req.now().caughtUp {
		return errCatchingUp
	}
	return nil
}

// inSlot returns a pending result that runs work once admission gives the client a slot of this class.
func (req *request) inSlot(class front.Class, work func() front.Result) front.Result {
	req.inline = false
	return front.Result{Pending: front.Pending{Resume: work, Class: class}}
}

// blocked releases the request's slot while it waits for something other than this machine's processor or
// disk.
func (req *request) blocked(wait func()) {
	req.raw.ReleaseSlot()
	defer req.raw.AcquireSlot()
	wait()
}

// yield lets other clients go first, between the pieces of a long request.
func (req *request) yield() { req.blocked(func() {}) }

// yieldIfDue is for each entry of a list that is read from the disk. Otherwise a few long lists would hold every slot.
func (req *request) yieldIfDue() {
	if req.raw.HasHadItsTurn() {
		req.yield()
	}
}

// hold reserves memory that the request is about to use, and charges it to the client until the handler
// returns.
func (req *request) hold(bytes int) error {
	if !req.raw.Hold(bytes) {
		return errOverloaded
	}
	return nil
}

// holdEntries charges for a page of history before it is read, since thousands of requests may each have most of
// theirs while they wait for the bucket, or for their turn.
func (req *request) holdEntries(count int) error { return req.hold(count * history.EntryBytes) }

// pause waits for an event, and reports false if the request has used up its catchUpTimeout first.
func (req *request) pause(event <-chan struct{}) bool { return req.sleep(event, req.patience()) }

// patience returns what is left of the request's catchUpTimeout.
func (req *request) patience() time.Duration {
	if req.givesUp.IsZero() && !req.inline {
		req.givesUp = time.Now().Add(catchUpTimeout)
	}
	return time.Until(req.givesUp)
}

// sleep waits for an event. It reports false if the time runs out, the client leaves or the gateway stops.
func (req *request) sleep(event <-chan struct{}, most time.Duration) (happened bool) {
	if most <= 0 || req.inline {
		return false
	}
	timer := time.NewTimer(most)
	defer timer.Stop()
	req.blocked(func() {
		select {
		case <-event:
			happened = true
		case <-timer.C:
		case <-req.ctx.Done():
		case <-req.stopped:
		}
	})
	return happened
}

// renew restarts catchUpTimeout, so that a wait which the client asked for does not count against it.
func (req *request) renew() { req.givesUp = time.Time{} }

// reach returns a state that is no older than a token.
func (req *request) reach(t token) (*state, error) {
	for {
		switch s := req.now(); {
		case !s.caughtUp:
			return nil, errCatchingUp
		case s.tip.Height >= t.height && s.view.Fork.Tip().Work.Compare(t.work) >= 0:
			return s, nil
		case s.view.Halted && s.tip.Height >= req.chain.Tip().Height:
			return nil, errHalted
		case s.leftBehind(t.height, req.chain.Tip().Height), !req.pause(s.replaced):
			return nil, errBehind
		}
	}
}

// blocks returns a state with every block that the client has seen. It also has every block on
// disk, since a balance may have shown one to a client that keeps no token.
func (req *request) blocks() (*state, error) {
	return req.reach(token{height: max(req.seen.height, req.chain.Tip().Height)})
}

// anchorsOf is blocks for a reply that gives one block's status, and so waits for the base chain too.
func (req *request) anchorsOf(height uint64) (*state, error) {
	if err := req.awaitStatuses(standing.Heights{First: height, Last: height}); err != nil {
		return nil, err
	}
	return req.bothChains()
}

// bothChains is blocks, with as much of the base chain as the client has seen.
func (req *request) bothChains() (*state, error) {
	s, err := req.reach(req.seen.merge(token{height: req.chain.Tip().Height}))
	if err == nil {
		req.readAt(s.tip.Height)
	}
	return s, err
}
