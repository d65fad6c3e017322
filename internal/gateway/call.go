package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/gateway/index"
)

// patience is how long a request waits, in all, for this gateway to reach what it is about. One
// that is further behind than that is better left for another.
const patience = time.Second

var (
	errBehind     = api.NewProblem(api.CodeBehind, "this gateway has not yet seen all that you have; try again, or ask another")
	errCatchingUp = api.NewProblem(api.CodeCatchingUp, "this gateway is catching up with the chain; try again, or ask another")
	errIndexing   = api.NewProblem(api.CodeCatchingUp, "this gateway is still indexing the chain; try again, or ask another")
	errHalted     = api.NewProblem(api.CodeHalted, "an alarm has halted this gateway, so it serves only what is final; /v1/status, asked with no token, says why")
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
	return api.NewProblem(api.CodeUnavailable, err.Error())
}

// A call is one request's dealings with the gateway: what its client has seen, and how much longer
// it will wait for the gateway to have seen as much.
type call struct {
	*Gateway
	ctx     context.Context
	seen    token
	givesUp time.Time // zero until it first has to wait
}

// begin refuses a request unless the gateway has caught up.
func (g *Gateway) begin(ctx context.Context, seen string) (*call, error) {
	t, ok := parseToken(seen)
	if !ok {
		return nil, malformed("the %s header is not a token; send back exactly what a gateway gave", api.SeenHeader)
	}
	if !g.now().caughtUp {
		return nil, errCatchingUp
	}
	return &call{Gateway: g, ctx: ctx, seen: t}, nil
}

// pause waits for an event, and reports false if the call has run out of patience first.
func (c *call) pause(event <-chan struct{}) bool {
	if c.givesUp.IsZero() {
		c.givesUp = time.Now().Add(patience)
	}
	return c.sleep(event, time.Until(c.givesUp))
}

// sleep waits for an event, and reports false if the time, the client or the gateway has gone first.
func (c *call) sleep(event <-chan struct{}, most time.Duration) bool {
	if most <= 0 {
		return false
	}
	timer := time.NewTimer(most)
	defer timer.Stop()
	select {
	case <-event:
		return true
	case <-timer.C:
	case <-c.ctx.Done():
	case <-c.stopped:
	}
	return false
}

// renew gives a call that has waited on purpose its patience back.
func (c *call) renew() { c.givesUp = time.Time{} }

// reach returns a state that is no older than a token.
func (c *call) reach(t token) (*state, error) {
	for {
		switch s := c.now(); {
		case !s.caughtUp:
			return nil, errCatchingUp
		case s.tip.Height >= t.height && s.view.Fork.Tip().Work.Compare(t.work) >= 0:
			return s, nil
		case s.view.Halted && s.tip.Height >= c.chain.Tip().Height:
			return nil, errHalted
		case s.leftBehind(t.height), !c.pause(s.replaced):
			return nil, errBehind
		}
	}
}

// blocks returns a state with every block that the client has seen. It also has every block on
// disk, since a balance may have shown one to a client that keeps no token.
func (c *call) blocks() (*state, error) {
	return c.reach(token{height: max(c.seen.height, c.chain.Tip().Height)})
}

// anchors is blocks for a reply that speaks of anchors, and so waits for the base chain too.
func (c *call) anchors() (*state, error) {
	return c.reach(c.seen.merge(token{height: c.chain.Tip().Height}))
}

// consult runs a read of the index, waiting for the index to reach what it asks about.
func (c *call) consult(read func() error) error {
	for {
		grown := c.indexGrown()
		if err := read(); !errors.Is(err, index.ErrNotReached) {
			return err
		}
		if !c.pause(grown) {
			return errIndexing
		}
	}
}
