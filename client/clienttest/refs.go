package clienttest

import (
	"net/url"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// placeObstacle is the part of obstacle that gives a transfer its place among its sender's. The window is bounded only in blocks.
func (n *Network) placeObstacle(sender account, t ledger.Transfer) string {
	floor, uses := n.floor(), n.refs[t.Stub()]
	switch {
	case !t.HasRef() && t.SignedNonce() < sender.Nonce:
		return api.CodeNonceUsed
	case !t.HasRef() && sender.Fenced && len(t.Tag()) > 0 && t.Kind() != ledger.Seize:
		return api.CodeFenced
	case !t.HasRef():
	case len(uses) > 0 && uses[len(uses)-1].height > floor:
		return api.CodeRefUsed
	case t.SignedNonce() >= sender.Nonce:
	case t.Follows() && n.leads[t.LeadStub()] <= floor, !t.Follows() && t.Since() < max(floor, 1):
		return api.CodeLapsed
	}
	return ""
}

func (n *Network) floor() uint64 {
	return n.tip.Height - min(n.tip.Height, uint64(n.tip.Settings.RefWindow().Blocks))
}

func (n *Network) noteRef(t ledger.Transfer, at place) {
	if t.HasRef() {
		n.refs[t.Stub()] = append(n.refs[t.Stub()], at)
	}
	if t.Leads() {
		n.leads[t.LeadStub()] = at.height
	}
}

// closesFirst has a cancellation win against a payment that waits with it.
func closesFirst(a, b ledger.Transfer) int {
	switch {
	case a.IsClose() == b.IsClose():
		return 0
	case a.IsClose():
		return -1
	}
	return 1
}

func (n *Network) winner(sender ledger.Key, text string, query url.Values) any {
	var ref ledger.Ref
	if ref.UnmarshalText([]byte(text)) != nil || n.refs[ledger.StubOf(sender, ref)] == nil {
		return errNotFound
	}
	return api.Receipt{Receipt: n.receipt(n.refs[ledger.StubOf(sender, ref)][0], query)}
}

// Sent returns the truth about the transfers that an account has sent, in the chain's order.
func (n *Network) Sent(key ledger.Key) (transfers []ledger.Transfer) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, b := range n.blocks {
		for _, t := range b.transfers {
			if t.From() == key {
				transfers = append(transfers, t)
			}
		}
	}
	return transfers
}
