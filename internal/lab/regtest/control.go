package regtest

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/tallyport/quillway/internal/base/simchain"
)

// trapTimeout is how long a broken reorg waits for a node to start reading the fork.
const trapTimeout = 20 * time.Second

// BreakRPC cuts every node's calls to btcd for d. A new call replaces the last, so 0 mends them.
func (c *Chain) BreakRPC(_ context.Context, d time.Duration) error {
	c.proxy.mu.Lock()
	defer c.proxy.mu.Unlock()
	c.proxy.brokenUntil = time.Now().Add(d)
	return nil
}

// BrokenReorg is a Reorg in the middle of which the RPC breaks for d: as soon as a node asks for the
// new fork's second block and the first has been served. It returns once that has happened.
func (c *Chain) BrokenReorg(ctx context.Context, depth int, d time.Duration) (simchain.Reorg, error) {
	t := newTrap(d)
	defer t.arm()     // so that no call is held back for ever
	c.proxy.mu.Lock() // no reply leaves until the trap is set
	reorg, err := c.Reorg(ctx, depth)
	if err == nil {
		t.first, t.second = chainhash.Hash(reorg.Fork[0].Hash).String(), chainhash.Hash(reorg.Fork[1].Hash).String()
		c.proxy.trap = t
	}
	c.proxy.mu.Unlock()
	if err != nil {
		return reorg, err
	}
	select {
	case <-t.sprung:
		return reorg, nil
	case <-ctx.Done():
	case <-time.After(trapTimeout):
	}
	c.proxy.mu.Lock()
	defer c.proxy.mu.Unlock()
	c.proxy.trap = nil
	return reorg, errors.New("the base chain reorganised, but no node read the fork, so its RPC was not broken")
}

// ControlHandler serves a Control, or a simchain.Control. It asks for no credentials: serve it on a
// unix socket that only its owner can reach.
func (c *Chain) ControlHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", c.Chain.ControlHandler())
	mux.Handle("POST /break_rpc", simchain.Endpoint(func(r *http.Request) (any, error) {
		var o simchain.Order
		if err := json.NewDecoder(r.Body).Decode(&o); err != nil {
			return nil, err
		}
		if o.Blocks == 0 {
			return nil, c.BreakRPC(r.Context(), o.Duration())
		}
		return c.BrokenReorg(r.Context(), o.Blocks, o.Duration())
	}))
	mux.Handle("POST /replies_cut", simchain.Endpoint(func(*http.Request) (any, error) {
		c.proxy.mu.Lock()
		defer c.proxy.mu.Unlock()
		return c.proxy.cut, nil
	}))
	return mux
}

// Control adds the faults that only a Bitcoin node has.
type Control struct{ *simchain.Control }

// BreakRPC calls Chain.BreakRPC.
func (c Control) BreakRPC(ctx context.Context, d time.Duration) error {
	return c.Send(ctx, "break_rpc", simchain.Order{ForMillis: d.Milliseconds()}, new(any))
}

// RepliesCut counts the replies that the present break has cut short.
func (c Control) RepliesCut(ctx context.Context) (cut int, err error) {
	err = c.Send(ctx, "replies_cut", simchain.Order{}, &cut)
	return cut, err
}

// BrokenReorg calls Chain.BrokenReorg.
func (c Control) BrokenReorg(ctx context.Context, depth int, d time.Duration) (reorg simchain.Reorg, err error) {
	err = c.Send(ctx, "break_rpc", simchain.Order{Blocks: depth, ForMillis: d.Milliseconds()}, &reorg)
	return reorg, err
}
