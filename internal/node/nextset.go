package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

const (
	nextSetPatience = 2 * time.Second
	nextSetAskEvery = 100 * time.Millisecond

	// A signer of the next set may be behind by this many blocks, and by the blocks of nextSetPatience.
	nextSetLagBlocks = 10
)

// couldSign reports whether a quorum of an offer's next set says, now, that it could sign after the switch. Their word
// is enough: they have been approved, and could as well stop signing a moment later.
func (n *Node) couldSign(ctx context.Context, o *offer) bool {
	ctx, cancel := context.WithTimeout(ctx, nextSetPatience)
	defer cancel()
	var weight atomic.Uint64
	var asking sync.WaitGroup
	for _, signer := range o.next.Signers {
		asking.Go(func() {
			if n.isReadyFor(ctx, signer, o.change.Settings.RuleVersion) && o.next.IsQuorum(weight.Add(signer.Weight)) {
				cancel()
			}
		})
	}
	asking.Wait()
	return o.next.IsQuorum(weight.Load())
}

// isReadyFor asks a signer whether it follows the chain, holds its vote key and knows a rule version.
func (n *Node) isReadyFor(ctx context.Context, signer ledger.Signer, ruleVersion uint32) bool {
	tip, m := n.chain.Tip(), Member{Key: signer.Key}
	if ruleVersion != tip.Settings.RuleVersion || m.Key == n.self {
		n.call(ctx, &m)
	} else if c, err := AskCondition(ctx, n.network, m.Key); err == nil { // one that follows the chain knows its rules
		m.Condition = c
	}
	if c := m.Condition; c != nil && c.LostVotes && c.Phase == tenure.Asking {
		return false // only a signer that has its answers before the switch block is spared sitting out the block after it
	}
	c, lag := m.Condition, nextSetLagBlocks+uint64(nextSetPatience/tip.Genesis.BlockInterval())
	return c != nil && c.VoteKey == signer.VoteKey && c.BaseRead && !c.NeedsAccounts && !c.Halted && c.Height >= tip.Height-min(tip.Height, lag) &&
		(m.Release == nil || m.Release.NewestRules >= ruleVersion)
}

// reportChecked gives the rules a block's verdict. A signer holds its pledge for a switch block back until the next set
// has answered, or ctx ends.
func (n *Node) reportChecked(ctx context.Context, event tenure.Event) {
	if checked, ok := event.(tenure.Checked); ok && checked.Valid && checked.Head.Switch != nil && n.config.Role == Signer {
		if o := n.holdSwitch(n.chain.Tip(), checked.Head.Switch); o.next != nil {
			checked.Waits = true
			n.inbox.post(checked)
			for !n.couldSign(ctx, o) {
				if !wait.For(ctx, nextSetAskEvery) {
					return
				}
			}
		}
	}
	n.inbox.post(event)
}
