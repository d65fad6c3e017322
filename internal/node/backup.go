package node

import (
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// backedUp is a gateway as its archive's backup sees it.
type backedUp struct {
	*chain.Chain
	node *Node
}

// CaughtUp implements archive.Node.
func (b backedUp) CaughtUp() bool { return isCaughtUp(b.node.rules()) }

// LinkBatch implements archive.Node.
func (b backedUp) LinkBatch(baseHeight uint64) (batch []byte, next uint64) {
	return b.node.syncer.LinkBatch(baseHeight)
}

// peak is archive.Config's. Links have a few of the nodes over hashes that every node has lost.
func (n *Node) peak(level int, run uint64) (ledger.Hash, bool) {
	if root, known := n.chain.Subtree(level, run); known {
		return root, true
	}
	return n.tracker.Peak(level, run)
}
