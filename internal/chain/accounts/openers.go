package accounts

import (
	"errors"

	"github.com/tallyport/quillway/ledger"
)

// Invariant: in a currency that has openers, each record that a block adds is one of these. It is the receiver of an opener's
// transfer, a key record of an opener's rekey, the home record of a pocket that an opener added, or named in the settings.

// ErrNotOpened refuses a transfer to an account or a pocket that does not exist, where only openers can add one.
var ErrNotOpened = errors.New("the receiver has yet to be opened, which in this currency only an opener can do")

// AwaitsReceiver reports whether an error of CheckOpening ends once the receiver exists.
func AwaitsReceiver(err error) bool {
	return errors.Is(err, ErrOpensBelowReserve) || errors.Is(err, ErrNotOpened)
}

// isUnpaid reports whether an account has never had money or sent anything. A statement cannot tell such an account from one
// that does not exist, so the two earn the same fees.
func isUnpaid(a Account) bool { return a.Empty() || a.Opened && a.Nonce == 0 }

func (r *Rules) hasOpeners(currency uint8) bool { return r.withOpeners&(1<<currency) != 0 }

func (r *Rules) isOpenersAdmit(t ledger.Transfer) bool {
	return t.Kind() == ledger.Admit && r.Openers.Has(t.From())
}

// checkOpener is CheckOpening in a currency that has openers. A pocket's first hold still pays any reserve for it.
func (r *Rules) checkOpener(t ledger.Transfer, receiver Account) error {
	switch currency := r.Of(t); {
	case !receiver.Empty():
		return nil
	case !r.Openers.Opens(currency, t.Kind(), t.From(), t.To()):
		return ErrNotOpened
	case t.To().IsPocket():
		return nil
	case t.Amount() < currency.Reserve, t.Amount() == 0 && t.To() == t.From():
		return ErrOpensBelowReserve
	}
	return nil
}
