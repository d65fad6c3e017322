package bitcoin

import (
	"context"
	"strings"
	"sync"
	"time"
)

const (
	// With a spare at hand, a node gets this long to name its tip.
	tipTimeout = 5 * time.Second
	lookEvery  = time.Second
	// A spare takes over once it has been ahead for longer than a block takes to spread.
	leadLasts = 2 * time.Second
	// A node that has failed does not take over for being ahead, since it may name blocks that it cannot give.
	failureCounts = time.Minute
)

// SplitURLs returns the URLs of a list. Spaces or commas divide them, but a password may have a comma.
func SplitURLs(list string) []string {
	urls := strings.Fields(strings.NewReplacer(",http://", " http://", ",https://", " https://").Replace(list))
	for i := range urls {
		urls[i] = strings.TrimSuffix(urls[i], ",")
	}
	return urls
}

// nodes are the Bitcoin nodes of one Source. It uses one at a time, since a wallet must see the mempool that it posts to,
// and stays with that one until it fails or falls behind.
type nodes struct {
	all []*node

	mu     sync.Mutex
	inUse  int
	height uint64 // as the node in use last gave it
}

type node struct {
	*RPC
	asking                      bool
	askedAt, aheadSince, failed time.Time
}

func (n *nodes) current() *RPC {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.all[n.inUse].RPC
}

// use makes a call to the node in use, and turns to the next if that fails.
func use[T any](ctx context.Context, n *nodes, call func(*RPC) (T, error)) (T, error) {
	rpc := n.current()
	result, err := call(rpc)
	if err != nil && ctx.Err() == nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		if used := n.all[n.inUse]; used.RPC == rpc { // calls that fail side by side skip no node
			used.failed = time.Now()
			n.turnTo((n.inUse + 1) % len(n.all))
		}
	}
	return result, err
}

// turnTo needs n.mu.
func (n *nodes) turnTo(i int) {
	n.inUse = i
	for _, each := range n.all {
		each.aheadSince = time.Time{}
	}
}

// tip asks the node in use. It also has the spares asked now and then, and waits for none of them.
func (n *nodes) tip(ctx context.Context) (chainTip, error) {
	if len(n.all) == 1 {
		return n.all[0].tip(ctx)
	}
	ask := func(ctx context.Context, rpc *RPC) (chainTip, error) {
		ctx, cancel := context.WithTimeout(ctx, tipTimeout)
		defer cancel()
		return rpc.tip(ctx)
	}
	tip, err := use(ctx, n, func(rpc *RPC) (chainTip, error) { return ask(ctx, rpc) })
	if err != nil {
		return tip, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.height = tip.height
	for i, spare := range n.all {
		if i != n.inUse && !spare.asking && time.Since(spare.askedAt) >= lookEvery && time.Since(spare.failed) >= failureCounts {
			spare.asking, spare.askedAt = true, time.Now()
			go func() {
				tip, err := ask(context.WithoutCancel(ctx), spare.RPC)
				n.compare(i, err == nil, tip.height)
			}()
		}
	}
	return tip, nil
}

func (n *nodes) compare(i int, answered bool, height uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	spare := n.all[i]
	switch spare.asking = false; {
	case !answered || height <= n.height:
		spare.aheadSince = time.Time{}
	case spare.aheadSince.IsZero():
		spare.aheadSince = time.Now()
	case time.Since(spare.aheadSince) >= leadLasts:
		n.turnTo(i)
		n.height = height
	}
}
