package client

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// Two kinds of order do harm if a transfer from another machine overtakes them: a hold that is priced as its pocket's first, and
// an unfreeze that takes no turn. Signed for the account's exact nonce, such a transfer is ended by any that overtakes it, and its
// wallet looks again. Only one transfer in a block can have that nonce, so an order among others goes with the usual claim.

const (
	// exactTries keeps an account that is busy elsewhere from starving the order.
	exactTries = 3
	// leastTimeForExact is how long an order must last to afford those tries.
	leastTimeForExact = time.Minute
)

// soleExact returns the order that may have the exact nonce, if any. Later holds for its pocket do not count against it, since they
// wait for it. The caller holds w.mu.
func (a *admission) soleExact() *order {
	first := a.orders[0]
	p := first.payment
	if p == nil || !p.holds() && (p.Kind != ledger.Unfreeze || p.Ref == "") {
		return nil
	}
	isRival := func(o *order) bool {
		return o != first && (o.payment == nil || !p.holds() || !o.payment.holds() || o.payment.To != p.To)
	}
	for _, o := range a.Wallet.orders.byRef {
		if o.calls > 0 && isRival(o) {
			return nil
		}
	}
	if slices.ContainsFunc(a.orders, isRival) {
		return nil
	}
	return first
}

// tryExact is for an order that has just been priced. The caller holds w.mu.
func (a *admission) tryExact(o *order) {
	p := o.payment
	paysReserves := p.holds() && p.Fee == 0 && o.Fee > a.currency.HoldFee(false)
	hasTime := o.CloseAtMillis >= a.millisAt(a.began.Add(leastTimeForExact))
	if (paysReserves || !p.holds()) && hasTime && (o.noted == nil || o.noted.Since() == 0) && o == a.soleExact() {
		o.ExactTries = exactTries
	}
}
