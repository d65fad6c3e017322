package node

import (
	"context"

	"github.com/tallyport/quillway/ledger"
)

// fetchHead is fetchBlock for the head of a later block.
func (n *Node) fetchHead(ctx context.Context, height uint64, hash ledger.Hash, hint ledger.Key) (*ledger.Head, ledger.Key, error) {
	if block := n.lockedCopy(hash); block != nil {
		return &block.Head, hint, nil
	}
	return n.syncer.FetchHead(ctx, height, hash, hint)
}
