package offers

import (
	"slices"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// GatewaysChange reports whether an approved change of the listed gateways, or a notice, waits for nothing but a block. A signer that
// is too far behind to ask the next gateways must suppose so, since the change may need its vote.
func (b *Book) GatewaysChange() bool {
	return slices.ContainsFunc(b.lookAtOffers(), func(o *offer) bool {
		return o.next == nil && (b.relistsGateways(o.change) || b.isNotice(o.change)) && (!o.waits() || o.answered.Load() || !b.asks() || b.missesFinality(o))
	})
}

// missesFinality reports whether an offer's notice may be final by an anchor that this signer is behind, and so cannot count.
func (b *Book) missesFinality(o *offer) bool {
	return o.adds && !b.noticeIsFinal() && b.Tracker.View().HasAnchorAbove(b.Chain.Tip().Height)
}

// isNotice reports whether a switch names other nodes as joining. It does not say in which role, so one may replace a dead gateway.
func (b *Book) isNotice(change *ledger.Switch) bool {
	joining := change.Settings.Additions().Joining
	return len(joining) > 0 && !slices.Equal(joining, b.Chain.Tip().Settings.Additions().Joining)
}

// relistsGateways reports whether a switch changes the listed gateways, or which or how many of them the signers keep blocks for.
func (b *Book) relistsGateways(change *ledger.Switch) bool {
	old, next := b.Chain.Tip().Settings, change.Settings
	return !slices.Equal(next.Gateways, old.Gateways) || !slices.Equal(next.Keepers(), old.Keepers()) || next.Copies() != old.Copies()
}

// HasRoomFor reports whether a signer that lacks room still takes a block with this switch. False vouches can make a switch
// fail in turn after turn, and each leaves a block on its disk. So the last of the reserve is kept for a change of the gateways,
// and for those that need no vouching, which producers would never put behind it.
func (b *Book) HasRoomFor(change *ledger.Switch) bool {
	set, oneOf := whoMustRun(b.Chain.Tip(), change)
	return b.Chain.Room() != chain.Spent || set == nil && (len(oneOf) == 0 || b.relistsGateways(change))
}

// OpensNoTurn reports whether a signer would vote for no block that a new turn could bring. If too few would, each
// turn would only leave one more block on every other node's disk, until those were full too.
func (b *Book) OpensNoTurn() bool {
	couldPass := func(o *offer) bool { return o.isPossible() && b.HasRoomFor(o.change) }
	return b.Chain.Room() != chain.Enough && !slices.ContainsFunc(b.lookAtOffers(), couldPass) && !b.GatewaysChange()
}
