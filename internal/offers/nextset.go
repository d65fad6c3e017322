package offers

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/rollcall"
	"github.com/tallyport/quillway/internal/standing"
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

// couldSign reports whether those that an offer waits for say, now, that they could go on after the switch. Their word
// is enough: they have been approved, and could as well stop a moment later.
func (b *Book) couldSign(ctx context.Context, o *offer) bool {
	if o.adds && !b.noticeIsFinal() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, nextSetPatience)
	defer cancel()
	if o.change.Signers != nil && b.isHeldForClocks(ctx) {
		return false
	}
	for _, members := range o.oneOf {
		asked := make([]ledger.Signer, len(members))
		for i, m := range members {
			asked[i] = ledger.Signer{Key: m.Key, Weight: 1}
		}
		if !b.enoughAreReady(ctx, asked, o.change, func(weight uint64) bool { return weight > 0 }) {
			return false
		}
	}
	return o.next == nil || b.enoughAreReady(ctx, o.next.Signers, o.change, o.next.IsQuorum)
}

// noticeIsFinal reports whether the switch that named those who are joining is final. It goes by the depth on the present
// fork: the final height outlives an anchor that the base chain has lost, and a node on an old disk would not know that height.
func (b *Book) noticeIsFinal() bool {
	switches := b.Chain.Switches()
	return len(switches) == 0 || b.Tracker.View().Depth(switches[len(switches)-1]) >= ledger.FinalDepth
}

func (b *Book) enoughAreReady(ctx context.Context, asked []ledger.Signer, change *ledger.Switch, enough func(weight uint64) bool) bool {
	return holdsOfEnough(ctx, asked, func(ctx context.Context, signer ledger.Signer) bool { return b.IsReadyFor(ctx, signer, change) }, enough)
}

// holdsOfEnough asks all at once, and stops waiting when the weight of those of whom something holds is enough.
func holdsOfEnough(ctx context.Context, asked []ledger.Signer, holds func(context.Context, ledger.Signer) bool, enough func(weight uint64) bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var weight atomic.Uint64
	var asking sync.WaitGroup
	for _, signer := range asked {
		asking.Go(func() {
			if holds(ctx, signer) && enough(weight.Add(signer.Weight)) {
				cancel()
			}
		})
	}
	asking.Wait()
	return enough(weight.Load())
}

// IsReadyFor asks a node whether it follows the chain, knows a switch's rules, and holds its vote key, which is zero in other roles.
func (b *Book) IsReadyFor(ctx context.Context, signer ledger.Signer, change *ledger.Switch) bool {
	tip, m, ruleVersion := b.Chain.Tip(), rollcall.Member{Key: signer.Key}, change.Settings.RuleVersion
	isOutOfReach := make(chan bool, 1) // asked side by side, since a switch block's pledge waits for the answers
	go func() { isOutOfReach <- change.Signers != nil && b.isOutOfGatewaysReach(ctx, signer.Key) }()
	if ruleVersion != tip.Settings.RuleVersion || m.Key == b.Roll.Self {
		b.Roll.Ask(ctx, &m)
	} else if c, err := rollcall.AskCondition(ctx, b.Network, m.Key); err == nil { // one that follows the chain knows its rules
		m.Condition = c
	}
	if <-isOutOfReach {
		return false
	}
	if c := m.Condition; c != nil && c.Fetching > 0 && b.Chain.HasBody(c.Fetching) {
		return false // those who leave may have the only copies; a block that this signer cannot give holds nothing up
	}
	c, lag := m.Condition, nextSetLagBlocks+uint64(nextSetPatience/tip.BlockInterval())
	return c != nil && c.UnfitForSwitch(signer.VoteKey, change.Signers != nil) == standing.Ready && c.Height >= tip.Height-min(tip.Height, lag) &&
		(m.Release == nil || m.Release.NewestRules >= ruleVersion)
}

// isOutOfGatewaysReach reports whether a signer says that it has no listed gateway, though this one has. A set of such signers would
// vouch for no gateway, so nobody could pay or undo the change. If this signer has none either, they may all be dead, and must be replaceable.
func (b *Book) isOutOfGatewaysReach(ctx context.Context, key ledger.Key) bool {
	return key != b.Roll.Self && !b.Roll.Condition().NoGateway && (rollcall.SaysNoGateway(ctx, b.Network, key) || ctx.Err() != nil)
}

// ReportChecked gives the rules a block's verdict. A signer holds its pledge for a switch block back until the next set
// has answered, or ctx ends.
func (b *Book) ReportChecked(ctx context.Context, event tenure.Event) {
	if checked, ok := event.(tenure.Checked); ok && checked.Valid && checked.Head.Switch != nil && b.Role == tenure.Signer {
		if o := b.holdSwitch(b.Chain.Tip(), checked.Head.Switch); o.waits() {
			checked.Waits = true
			b.Post(checked)
			for !b.couldSign(ctx, o) {
				if !wait.For(ctx, nextSetAskEvery) {
					return
				}
			}
		}
	}
	b.Post(event)
}

// Vouch is a signer's part. It tells the producers, and the rules, which offers could take effect now.
func (b *Book) Vouch(ctx context.Context) error {
	for wait.For(ctx, VouchEvery) {
		offers := b.lookAtOffers()
		if len(offers) == 0 {
			continue
		}
		b.Redial()
		var asking sync.WaitGroup
		for _, o := range offers {
			asking.Go(func() { b.vouch(ctx, o) })
		}
		asking.Wait()
		b.Post(tenure.Approved{Epoch: offers[0].change.Epoch, Waits: !slices.ContainsFunc(b.lookAtOffers(), (*offer).isPossible)})
	}
	return nil
}

func (b *Book) vouch(ctx context.Context, o *offer) {
	o.answered.Store(o.waits() && b.asks() && b.couldSign(ctx, o))
	if o.answered.Load() {
		frame := append([]byte{FrameVouch}, o.hash[:]...)
		for _, producer := range b.Producers() {
			b.Network.Send(producer.Key, peer.Votes, frame)
		}
	}
}
