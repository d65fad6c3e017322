package accounts

import (
	"fmt"

	"github.com/tallyport/quillway/ledger"
)

// Invariant: a transfer that an owner signed is in no block after the one that changed its sender's keys. It names its
// generation, every change raises the account's, and the two must be equal.

// Why a transfer's signers lack a role, because of a change of keys. A seizure names no generation. So the account whose
// policy seizes cannot change its keys, and the policy of one that has changed them cannot seize.
var (
	ErrSeizersKeys   = fmt.Errorf("%w; the seizer's keys change only when the signers name another seizer", ErrNotAllowed)
	ErrRekeyByOpener = fmt.Errorf("%w; in this currency only an opener may send a change of keys", ErrNotAllowed)
)

// DependsOnKeys reports whether CheckKeys could refuse a transfer whose sender is not Rekeyed.
func DependsOnKeys(t ledger.Transfer) bool {
	return t.Generation() != 0 || t.Kind() == ledger.Rekey || t.Kind() == ledger.Seize
}

// CheckKeys checks that those who signed a transfer may still do so, in the state before its block.
func (r *Rules) CheckKeys(t ledger.Transfer, sender Account, read ledger.State) error {
	switch err := read.CheckSender(t, sender); {
	case err != nil:
		return err
	case t.Kind() == ledger.Rekey:
		return read.CheckApproval(t.Approval())
	case t.Kind() == ledger.Seize && ledger.KeyChanges.In(r.Version) && read(r.Of(t).SeizesAs()).Rekeyed:
		return ErrSeizersKeys
	}
	return nil
}

// checkRekeyTerms is the rest of CheckTerms for a rekey.
func (r *Rules) checkRekeyTerms(t ledger.Transfer) error {
	switch currency := r.Of(t); {
	case t.To() == currency.SeizesAs():
		return ErrSeizersKeys
	case r.hasOpeners(t.Currency()) && !r.Openers.Has(t.From()):
		return ErrRekeyByOpener
	case t.Fee() < currency.RekeyFee(t.Approval().Change()):
		return ErrFeeTooLow
	}
	return nil
}

// checkKeys is given the sender as it was before the draft. So a change takes effect at the end of its block, and within
// a block one spender sends from an account.
func (d *Draft) checkKeys(t ledger.Transfer, sender Account) error {
	err := d.rules.CheckKeys(t, sender, func(key ledger.Key) Account { return d.before(key).Account })
	if err == nil && t.Kind() == ledger.Rekey && ledger.State(d.Account).KeysOf(t.To()).Generation >= t.Approval().Change().Generation {
		return ledger.ErrKeysChanged // earlier in this block
	}
	return err
}

// rekey follows the payment in a rekey.
func (d *Draft) rekey(to ledger.KeyChange, account *change) {
	record := func(key ledger.Key) *change {
		before := d.before(key)
		return d.touch(&before)
	}
	d.touch(account).Rekeyed = true
	keys := record(ledger.KeysRecordOf(to.Account))
	keys.Nonce = ledger.KeysIn(keys.Nonce).After(to).Nonce()
	record(ledger.SpenderRecordOf(to.Account, to.Generation, to.Spender)).Nonce = uint64(to.Generation)
	if !to.Master.IsZero() {
		record(ledger.MasterRecordOf(to.Account, to.Generation, to.Master)).Nonce = uint64(to.Generation)
	}
}
