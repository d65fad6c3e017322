package clienttest

import (
	"errors"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

func (s state) records() ledger.State {
	return func(key ledger.Key) ledger.Account { return s.get(key).Account }
}

// keysObstacle is the part of obstacle that concerns who signed. A change takes effect at the end of its block, and the
// state is the one within that block.
func (n *Network) keysObstacle(s state, t ledger.Transfer) string {
	before := n.state().records()
	err := before.CheckSender(t, before(t.From()))
	if err == nil && t.Kind() == ledger.Rekey {
		err = errors.Join(before.CheckApproval(t.Approval()), s.records().CheckApproval(t.Approval()))
	}
	switch {
	case errors.Is(err, ledger.ErrKeysChanged):
		return api.CodeKeysChanged
	case errors.Is(err, ledger.ErrWrongKeys):
		return api.CodeWrongKeys
	case err != nil:
		return api.CodeNotAllowed
	}
	return ""
}

// allows reports whether the signers of a transfer have the role that its kind needs.
func (n *Network) allows(t ledger.Transfer, currency *ledger.Currency) bool {
	openers := n.tip.Settings.Openers()
	if t.Kind() == ledger.Rekey {
		return t.To() != currency.SeizesAs() && (len(openers.Of(t.Currency())) == 0 || openers.Has(t.From()))
	}
	return currency.Allows(t) || t.Kind() == ledger.Admit && openers.Has(t.From())
}

// openingObstacle is the part of obstacle that concerns a receiver which does not exist.
func (n *Network) openingObstacle(s state, t ledger.Transfer, currency *ledger.Currency) string {
	switch openers := n.tip.Settings.Openers(); {
	case s.find(t.To()) >= 0:
	case len(openers.Of(t.Currency())) == 0:
		if t.Kind() != ledger.Hold && t.Amount() < max(currency.Reserve, 1) {
			return api.CodeBelowReserve
		}
	case !openers.Opens(currency, t.Kind(), t.From(), t.To()):
		return api.CodeNotOpened
	case !t.To().IsPocket() && t.Amount() < currency.Reserve:
		return api.CodeBelowReserve
	}
	return ""
}

// rekey follows the payment in a rekey.
func (s state) rekey(change ledger.KeyChange) state {
	set := func(record ledger.Key, number uint64) {
		if s.find(record) < 0 {
			s = append(s, account{key: record})
		}
		s[s.find(record)].Nonce = number
	}
	s[s.find(change.Account)].Rekeyed = true
	set(ledger.KeysRecordOf(change.Account), s.records().KeysOf(change.Account).After(change).Nonce())
	set(ledger.SpenderRecordOf(change.Account, change.Generation, change.Spender), uint64(change.Generation))
	if !change.Master.IsZero() {
		set(ledger.MasterRecordOf(change.Account, change.Generation, change.Master), uint64(change.Generation))
	}
	return s
}
