package node

import (
	"github.com/tallyport/quillway/internal/blocks"
	"github.com/tallyport/quillway/internal/peer"
)

// openSigner adds the parts that only a signer has.
func (n *Node) openSigner() {
	n.parts = append(n.parts, n.offers.Vouch, n.selfUpgrade, n.heedOperators, n.keepRecent)
	n.openMarks()
}

func (n *Node) reportProgress(r blocks.Report) {
	if m := n.rules().Mandate; m != nil {
		if frame := r.Frame(m.Turn, n.chain.Tip(), n.self); frame != nil {
			n.network.Send(m.Producer().Key, peer.Votes, frame)
		}
	}
}
