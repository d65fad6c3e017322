package bitcoin

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/ledger"
)

const (
	// With a spare at hand, a node gets this long to name its tip.
	tipTimeout = 5 * time.Second
	lookEvery  = time.Second
	// A spare takes over once it has been ahead for longer than a block takes to spread.
	leadLasts = 2 * time.Second
	// A node that has failed does not take over for being ahead at once, since it may name blocks that it cannot give. It rests
	// for firstRest, and for twice as long each time that it fails again with no block given between.
	firstRest, longestRest = time.Second, time.Minute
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
	all    []*node
	origin *ledger.BaseGenesis // may be nil

	mu     sync.Mutex
	inUse  int
	height uint64 // as the node in use last gave it
	// proven is the highest tip that a node has made good, and prover the last that did.
	proven uint64
	prover *node
}

type node struct {
	*RPC
	hasOrigin, failedSend       atomic.Bool
	asking                      bool
	askedAt, aheadSince, failed time.Time
	rest                        time.Duration
}

func (n *nodes) current() *node {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.all[n.inUse]
}

var errOtherChain = errors.New("the Bitcoin node is on another chain than the genesis names")

// checkChain comes before a node is asked anything else. Another chain may well be higher, and a wallet that took it
// for a reorg would forget its coins.
func (n *nodes) checkChain(ctx context.Context, asked *node) error {
	if n.origin == nil || len(n.all) == 1 || asked.hasOrigin.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, tipTimeout)
	defer cancel()
	hash, err := asked.callForHash(ctx, "getblockhash", n.origin.Height)
	if err == nil && ledger.Hash(hash) != n.origin.Header.Hash() {
		return errOtherChain
	}
	asked.hasOrigin.Store(err == nil)
	return err
}

// use makes a call to the node in use, and turns to the next if that fails.
func use[T any](ctx context.Context, n *nodes, call func(*RPC) (T, error)) (result T, err error) {
	used := n.current()
	if err = n.checkChain(ctx, used); err == nil {
		result, err = call(used.RPC)
	}
	if err != nil && ctx.Err() == nil {
		n.passOver(used)
	}
	return result, err
}

// passOver turns from a node that has failed, if it is still in use. So calls that fail side by side skip no node.
func (n *nodes) passOver(failed *node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.all[n.inUse] == failed {
		failed.fail()
		n.turnTo((n.inUse + 1) % len(n.all))
	}
}

// fail needs the nodes' mu.
func (n *node) fail() { n.failed, n.rest = time.Now(), min(max(2*n.rest, firstRest), longestRest) }

// madeGood notes that the follower has taken a node's tip, unless it has passed that node over meanwhile.
func (n *nodes) madeGood(by *node, height uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.all[n.inUse] == by && height > n.proven {
		n.proven, n.prover, by.rest = height, by, 0
	}
}

// isFarBehind reports whether a spare's tip is so far below one that was made good that a wallet would forget its coins.
func (n *nodes) isFarBehind(height uint64) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return height+undoBlocks <= n.proven && n.all[n.inUse] != n.prover
}

// mayTakeOver lets the node that has served best come back at once, if the one in use lacks blocks that it gave. It needs n.mu.
func (n *nodes) mayTakeOver(spare *node) bool {
	return time.Since(spare.failed) >= spare.rest || spare == n.prover && n.height < n.proven
}

// offer has the node in use take a transaction. If it refuses, or fails twice in a row, the first spare that does not takes its place.
// A refusal alone
// says nothing of the node, since the transaction may be at fault.
func (n *nodes) offer(ctx context.Context, send func(context.Context, *RPC) error) error {
	used := n.current()
	err := send(ctx, used.RPC)
	switch _, refused := errors.AsType[*refusal](err); {
	case !used.failedSend.Swap(err != nil) && !refused, err == nil: // one lost reply is no reason to leave the mempool that may have it
		return err
	case ctx.Err() != nil:
		n.passOver(used) // no time is left for a spare
		return err
	}
	for i, spare := range n.all {
		bounded, cancel := context.WithTimeout(ctx, tipTimeout)
		takes := spare != used && n.checkChain(bounded, spare) == nil && send(bounded, spare.RPC) == nil
		if cancel(); takes {
			n.mu.Lock()
			defer n.mu.Unlock()
			used.fail()
			n.turnTo(i)
			return nil
		}
	}
	return err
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
		if i != n.inUse && !spare.asking && time.Since(spare.askedAt) >= lookEvery && n.mayTakeOver(spare) {
			spare.asking, spare.askedAt = true, time.Now()
			go func() {
				ctx := context.WithoutCancel(ctx)
				tip, err := ask(ctx, spare.RPC)
				n.compare(i, err == nil && n.checkChain(ctx, spare) == nil, tip.height)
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
