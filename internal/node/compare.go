package node

import (
	"context"
	"time"

	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tenure"
)

// Any peer can name any old height as its tip, and to find this node's hash there may mean scanning a file. So
// the rules' goroutine compares only tips near its own. Older ones are compared elsewhere, at a limited rate, or
// dropped: peers repeat their tips.
const (
	nearTipBlocks = 8
	oldTipsQueued = 16
	oldTipPause   = 20 * time.Millisecond
)

// compareTips has the syncer hear of a peer that is ahead, and the tracker of one that is on another chain.
func (n *Node) compareTips(e tenure.Compare) {
	switch own := n.chain.Tip().Height; {
	case e.Tip.Height > own:
		n.syncer.Heard(e.Peer, e.Tip.Height)
	case own-e.Tip.Height <= nearTipBlocks:
		n.reportRival(e)
	default:
		select {
		case n.oldTips <- e:
		default:
		}
	}
}

func (n *Node) compareOldTips(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case e := <-n.oldTips:
			n.reportRival(e)
			wait.For(ctx, oldTipPause)
		}
	}
}

func (n *Node) reportRival(e tenure.Compare) {
	if ours, err := n.chain.HashAt(e.Tip.Height); err == nil && ours != e.Tip.Hash {
		n.tracker.Rival(e.Peer, e.Tip)
	}
}
