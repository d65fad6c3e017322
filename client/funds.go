package client

import (
	"fmt"
	"math"

	"github.com/tallyport/quillway/client/internal/once"
)

// ErrFundsInUse is an ErrInsufficientFunds that may pass with no deposit. The proven balance covers the payment, but not
// together with the wallet's undecided payments, and those may never be paid. Order it again once they are decided.
var ErrFundsInUse = fmt.Errorf("%w, while other payments are undecided", ErrInsufficientFunds)

type fundsInUseError struct{ error }

func (fundsInUseError) Unwrap() error { return ErrFundsInUse }

// checkFreeFunds refuses new payments that a proven account does not cover beside the open orders and the claims. The caller holds w.mu.
func (w *Wallet) checkFreeFunds(cost uint64, claims []Payment, account Account) error {
	spare, held := account.Balance-min(account.Balance, w.reserve()), w.orders.owed
	for i := range claims {
		held += min(w.heldFor(&claims[i], spare), math.MaxUint64-held)
	}
	if cost > spare-min(spare, held) {
		view := w.view()
		for _, o := range w.orders.byRef {
			if !o.holdsFunds(view, max(spare, w.spare())) { // a newer proof may have admitted it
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

// holdsFunds is false for an open order that the account no longer covers, as when another wallet has spent its funds, and for one
// that no call will sign again, if its transfer has lapsed.
func (o *order) holdsFunds(view once.View, spare uint64) bool {
	willBeRepeated := o.isRepeated && o.Evidence(view).Ends == ""
	return o.cost <= spare && (o.calls > 0 || !o.HasLapsed(view) || willBeRepeated)
}

// heldFor returns the most that a claim can cost: with a new pocket, or the amount that opens its receiver. It is 0 if the account
// does not cover the least. The caller holds w.mu.
func (w *Wallet) heldFor(claim *Payment, spare uint64) uint64 {
	p := *claim
	if p.Amount > spare || w.leastFee(p) > spare-p.Amount {
		return 0
	}
	if p.isFirstHold = true; !p.kind().NeedsAmount() {
		p.Amount = min(max(p.Amount, w.currency.Reserve, 1), spare)
	}
	return p.Amount + min(w.leastFee(p), spare-p.Amount)
}
