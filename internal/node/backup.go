package node

import (
	"context"
	"fmt"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/votes/recent"
)

// backedUp is a gateway as its archive's backup sees it.
type backedUp struct {
	*chain.Chain
	node *Node
}

// CaughtUp implements archive.Node.
func (b backedUp) CaughtUp() bool { return isCaughtUp(b.node.rules()) }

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
