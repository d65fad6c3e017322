package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// callsPerKeeper is half of what a link allows, so that clients' questions leave room for the node's own.
const callsPerKeeper = 4

// A Lender answers the call of a gateway that keeps no history.
type Lender func(ctx context.Context, from ledger.Key, call []byte) ([]byte, error)

// borrowing connects a gateway's history to other gateways'.
type borrowing struct {
	lender atomic.Pointer[Lender]
	limits sync.Map // a semaphore for each keeper's key, one under the zero key for whole blocks, and one under this node's for heads
}

// Lend names who answers calls for history.
func (n *Node) Lend(lender Lender) { n.borrowing.lender.Store(&lender) }

func (b *borrowing) serve(ctx context.Context, from ledger.Key, call []byte) ([]byte, error) {
	if lender := b.lender.Load(); lender != nil {
		return (*lender)(ctx, from, call)
	}
	return nil, errors.New("this node serves no history now")
}

func limited[T any](ctx context.Context, b *borrowing, key ledger.Key, atOnce int64, call func() (T, error)) (none T, _ error) {
	stored, _ := b.limits.LoadOrStore(key, semaphore.NewWeighted(atOnce))
	limit, _ := stored.(*semaphore.Weighted)
	if err := limit.Acquire(ctx, 1); err != nil {
		return none, err
	}
	defer limit.Release(1)
	return call()
}

// Keepers implements history.Keepers. If the settings name none, any listed gateway may have an archive.
func (n *Node) Keepers() []ledger.Key {
	settings := n.chain.Tip().Settings
	keepers := settings.Keepers()
	if len(keepers) == 0 {
		keepers = settings.Gateways
	}
	return slices.DeleteFunc(keepers.Keys(), func(key ledger.Key) bool { return key == n.self })
}

// AskKeeper implements history.Keepers.
func (n *Node) AskKeeper(ctx context.Context, keeper ledger.Key, call []byte) ([]byte, error) {
	return limited(ctx, &n.borrowing, keeper, callsPerKeeper, func() ([]byte, error) { return n.network.Call(ctx, keeper, call, peer.MaxReplyBytes) })
}

// FetchBody implements history.Keepers. It fetches one block at a time, since one can take all of a link's calls.
func (n *Node) FetchBody(ctx context.Context, head *ledger.Head) (*ledger.Block, error) {
	return limited(ctx, &n.borrowing, ledger.Key{}, 1, func() (*ledger.Block, error) { return n.syncer.FetchBody(ctx, head) })
}

// FetchAncestor implements history.Keepers. It too fetches one at a time, to leave room for the node's own calls to signers.
func (n *Node) FetchAncestor(ctx context.Context, height uint64, of *ledger.Head) (signed *ledger.Signed, path []ledger.Hash, err error) {
	signed, err = limited(ctx, &n.borrowing, n.self, 1, func() (signed *ledger.Signed, err error) {
		signed, path, err = n.syncer.FetchAncestor(ctx, height, of)
		return signed, err
	})
	return signed, path, err
}
