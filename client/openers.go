package client

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// ErrNotOpened says that a receiver or a pocket does not exist, in a currency where only openers can add one.
var ErrNotOpened = errors.New("the receiver has yet to be opened")

// isOpener is called with w.mu held.
func (w *Wallet) isOpener() bool { return slices.Contains(w.openers, w.key) }

// openingRules say which payments of one account's open their receivers.
type openingRules struct {
	from     ledger.Key
	currency ledger.Currency
	openers  ledger.OpenerList // of that currency
}

// openingRules is called with w.mu held.
func (w *Wallet) openingRules() openingRules { return openingRules{w.key, w.currency, w.openers} }

// open returns the amount with which a payment would open its receiver, if that did not exist, or why it could not.
func (r openingRules) open(p Payment) (amount uint64, _ error) {
	least, hasOpeners := max(r.currency.Reserve, 1), len(r.openers) > 0
	if hasOpeners {
		least = r.currency.Reserve
	}
	switch {
	case hasOpeners && !r.openers.Opens(&r.currency, p.kind(), r.from, p.To):
		return 0, fmt.Errorf("%w: no gateway that answered knows %s, and in %s only an opener can open an account or a pocket", ErrNotOpened, p.To.Address(), r.currency.Code)
	case p.holds() || hasOpeners && p.To.IsPocket():
	case p.To.IsPocket():
		return 0, fmt.Errorf("no gateway that answered knows the pocket %s, and only a hold can open it", p.To.Address())
	case !p.kind().NeedsAmount():
		return max(p.Amount, least), nil
	case p.Amount < least:
		return 0, fmt.Errorf("%w: no gateway that answered knows %s, and a first payment must be at least %s", ErrBelowReserve, p.To.Address(), r.currency.Format(least))
	}
	return p.Amount, nil
}

// opensAnyone reports whether a payment goes as it is, whether or not its receiver exists.
func (r openingRules) opensAnyone(p Payment) bool {
	if len(r.openers) == 0 && p.Amount >= max(r.currency.Reserve, 1) { // as nearly all do
		return true
	}
	amount, err := r.open(p)
	return err == nil && amount == p.Amount
}

// mustBeOpenForTake reports whether a take from a pocket could not open this payee.
func (r openingRules) mustBeOpenForTake(payee ledger.Key) bool {
	return len(r.openers) > 0 && !r.openers.Opens(&r.currency, ledger.Take, ledger.Key{}, payee)
}
