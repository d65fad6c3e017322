package node

import (
	"time"

	"github.com/tallyport/quillway/internal/tenure"
)

// Leave returns once a running signer or producer has handed its work over, or has tried for as long as a hand-off may take.
// The caller then ends Run.
func (n *Node) Leave() {
	patience := time.NewTimer(2 * tenure.WaitLimit(n.chain.Tip()))
	defer patience.Stop()
	for toRules, changed := n.inbox.local, n.Changed(); !n.rules().HasLeft; changed = n.Changed() {
		select {
		case toRules <- tenure.Leave{}:
			toRules = nil
		case <-changed:
		case <-n.inbox.closed:
			return
		case <-patience.C:
			n.log.Warn("stopping before its work was handed over, since blocks are slow")
			return
		}
	}
}

// IsSettling reports whether the node has caught up so lately that another's restart could still cost wallets a wait.
func (n *Node) IsSettling() bool { return n.rules().Settling }
