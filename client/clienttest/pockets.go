package clienttest

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// pocketObstacle is the part of obstacle that depends on a pocket's deadline. No gateway here sends returns by itself.
func (n *Network) pocketObstacle(s state, t ledger.Transfer, currency *ledger.Currency) string {
	if !t.Kind().OfPocket() {
		return ""
	}
	pocket := s.get(t.PocketAddress())
	switch state, kind := pocket.PocketAt(n.tip.Height+1), t.Kind(); {
	case kind == ledger.Return && (state != ledger.PocketDue || t.Amount() != pocket.Balance):
		return api.CodeNotDue
	case kind == ledger.Hold && state == ledger.PocketDue:
		return api.CodePocketDue
	case kind == ledger.Hold && t.Fee() < currency.HoldFee(pocket.Deadline == 0):
		return api.CodeFeeTooLow
	case kind == ledger.Return || kind == ledger.Hold:
	case state != ledger.PocketOpen:
		return api.CodeNotOpen
	case t.Fee() > currency.MinFee:
		return api.CodeFeeTooHigh
	}
	return ""
}

// extend gives a pocket the deadline of a hold that has just been applied.
func (n *Network) extend(s state, t ledger.Transfer) {
	if t.Kind() == ledger.Hold {
		pocket, span := &s[s.find(t.To())], time.Duration(t.HoldSeconds())*time.Second
		pocket.Deadline = max(pocket.Deadline, ledger.HoldDeadline(n.tip.Height+1, span, n.tip.Settings.BlockInterval(n.Genesis)))
	}
}

// isLoneLeg reports whether a transfer is a leg of an exchange whose partner cannot be beside it in a block.
func (n *Network) isLoneLeg(b *block, t ledger.Transfer, waiting []ledger.Transfer) bool {
	if t.Kind() != ledger.Exchange {
		return false
	} else if t.IsSecondLeg() {
		return len(b.transfers) == 0 || ledger.CheckPair(b.transfers[len(b.transfers)-1], t) != nil
	}
	next := 1 + slices.IndexFunc(waiting, func(other ledger.Transfer) bool { return slices.Equal(other, t) })
	return next == len(waiting) || ledger.CheckPair(t, waiting[next]) != nil || n.obstacle(b.state, waiting[next]) != ""
}
