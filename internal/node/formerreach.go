package node

import "github.com/tallyport/quillway/ledger"

// formerReach is tenure.Config's FormerReach.
func (n *Node) formerReach() (reach uint64) {
	tip, switches := n.chain.Tip(), n.chain.Switches()
	for i, height := range switches {
		if height+ledger.MaxWindow <= tip.Height {
			continue
		}
		window := tip.Genesis.Tip().Window()
		if i > 0 {
			window = ledger.MaxWindow
			if began, err := n.chain.Signed(switches[i-1]); err == nil {
				window = (&ledger.Tip{Settings: began.Switch.Settings, Genesis: tip.Genesis}).Window()
			}
		}
		reach = max(reach, height-1+window)
	}
	return reach
}
