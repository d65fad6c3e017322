package client

import (
	"fmt"
	"math"
)

// ErrFundsInUse is an ErrInsufficientFunds that may pass with no deposit. The proven balance covers the payment, but not
// together with the wallet's undecided payments, and those may never be paid. Order it again once they are decided.
var ErrFundsInUse = fmt.Errorf("%w, while other payments are undecided", ErrInsufficientFunds)

type fundsInUseError struct{ error }

func (fundsInUseError) Unwrap() error { return ErrFundsInUse }

// checkFreeFunds refuses new payments that a proven account does not cover beside the open orders. An open order that the
// account no longer covers, as when another wallet has spent its funds, holds none. Nor does one that no call will sign again,
// if its transfer has lapsed, nor a claim that the account does not cover. The caller holds w.mu.
func (w *Wallet) checkFreeFunds(cost uint64, claims []uint64, account Account) error {
	spare, held := account.Balance-min(account.Balance, w.reserve()), w.orders.owed
	for _, amount := range claims {
		if w.coversClaim(spare, amount) {
			held += min(amount+w.currency.MinFee, math.MaxUint64-held)
		}
	}
	if cost > spare-min(spare, held) {
		view := w.view()
		for _, o := range w.orders.byRef {
			if o.calls == 0 && o.HasLapsed(view) || o.cost > max(spare, w.spare()) { // a newer proof may have admitted it
				held -= o.cost
			}
		}
	}
	err := w.checkFunds(cost, spare-min(spare, held))
	if err != nil && cost <= spare {
		return fundsInUseError{err}
	}
	return err
}

func (w *Wallet) coversClaim(spare, amount uint64) bool {
	return amount <= spare && w.currency.MinFee <= spare-amount
}
