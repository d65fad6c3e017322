package node

import (
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// testimonyBlocks is how far back old disks could replace a block. Older ones have long been anchored.
const testimonyBlocks = 4096

// A testimony is what a node can show against signers whose disks have gone back. It is kept in memory, so that a disk
// which fails just then does not silence it. It belongs to the rules' goroutine.
type testimony struct {
	chain    *chain.Chain
	switches map[uint64]*ledger.Anchor // by the epoch that each ended
}

// newTestimony also looks in the heads that damage has left above the tip, up to the highest that the node has reached.
func newTestimony(blocks *chain.Chain, reached uint64) *testimony {
	if top, _ := blocks.Reached(); top != nil { // only a gateway's record names it
		reached = max(reached, top.Height)
	}
	t := &testimony{chain: blocks, switches: map[uint64]*ledger.Anchor{}}
	for height := max(blocks.Tip().Height, reached-min(reached, testimonyBlocks)) + 1; height <= reached; height++ {
		if signed := blocks.SavedAboveTip(height); signed != nil && signed.Switch != nil {
			t.switches[signed.Epoch.Number] = new(signed.Anchor())
		}
	}
	t.keepSwitches()
	return t
}

// keepSwitches reads the recent switch blocks before anybody asks for them.
func (t *testimony) keepSwitches() {
	for epoch, height := range t.chain.Switches() {
		if height+testimonyBlocks > t.chain.Tip().Height {
			t.switchBlock(uint64(epoch))
		}
	}
}

// switchBlock is a tenure.Config's SwitchBlock. It reads each only once, since any peer may ask, and the rules wait.
func (t *testimony) switchBlock(epoch uint64) *ledger.Anchor {
	if heights := t.chain.Switches(); epoch < uint64(len(heights)) && (t.switches[epoch] == nil || t.switches[epoch].Height != heights[epoch]) {
		if signed, err := t.chain.Signed(heights[epoch]); err == nil {
			t.switches[epoch] = new(signed.Anchor())
		}
	}
	return t.switches[epoch]
}
