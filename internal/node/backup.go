package node

import (
	"context"
	"fmt"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/votes/recent"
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

func (n *Node) openRecent() (err error) {
	if n.config.Role != Signer {
		return nil
	}
	if n.recent, err = recent.Open(n.config.FS, n.config.VotesDir, n.chain); err == nil {
		n.closers = append(n.closers, n.recent)
	}
	return err
}

// keepRecent copies each new block beside a signer's votes, so that its next lock need not wait for that.
func (n *Node) keepRecent(ctx context.Context) error {
	for {
		changed := n.chain.Changed()
		if isCaughtUp(n.rules()) && !n.lacksRoom() {
			if err := n.recent.Save(); err != nil {
				return fmt.Errorf("copying a block to the folder votes: %w", err)
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}
