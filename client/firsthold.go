package client

import (
	"context"
	"maps"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// A pocket's first hold pays for the pocket's records, and the ledger takes whatever fee a hold has. So of a wallet's holds for
// one new pocket only one is priced as the first. The others wait for it.

// maxFirstHolds bounds the decided holds that a wallet remembers. Only a read of the pocket that overlaps such a hold needs it.
const maxFirstHolds = 1024

// claimFirstHold reports whether an order's hold is to be priced as its pocket's first, given that no proof shows an earlier one.
// The caller holds w.mu.
func (w *Wallet) claimFirstHold(o *order, pocket ledger.Key) bool {
	if first := w.firstHoldOf[pocket]; first != nil && first != o {
		if first.isUsed() && first.use.Transfer != nil && !first.use.Transfer.IsClose() || !first.isUsed() && first.calls > 0 && first.Closing == "" {
			return false
		}
	}
	if len(w.firstHoldOf) >= maxFirstHolds {
		maps.DeleteFunc(w.firstHoldOf, func(_ ledger.Key, first *order) bool { return first.calls == 0 })
	}
	w.firstHoldOf[pocket] = o
	return true
}

// deferToFirstHolds takes the mark off each new hold whose pocket has a first one in another call. The caller holds w.mu.
func (a *admission) deferToFirstHolds(c *checked) {
	for i, o := range a.orders {
		if p := &c.payments[i]; p.isFirstHold && c.exempt[i] == nil && !a.claimFirstHold(o, p.To) {
			if p.Fee == 0 {
				o.feeIfFirst = a.leastFee(*p)
			}
			p.isFirstHold = false
		}
	}
}

// priceAsLaterHold takes the pocket's reserves off the fee of a hold whose caller named none. The caller holds w.mu.
func (w *Wallet) priceAsLaterHold(o *order) {
	o.feeIfFirst, o.Fee = max(o.feeIfFirst, o.Fee), min(o.Fee, w.currency.HoldFee(false))
}

// findFirstHolds learns which holds would now be their pockets' first, and so cost more, and which no longer would.
func (w *Wallet) findFirstHolds(ctx context.Context, orders []*order) {
	byPocket := map[ledger.Key][]*order{}
	w.mu.Lock()
	for _, o := range orders {
		if o.payment != nil && o.payment.holds() && o.Closing == "" && !o.isUsed() {
			byPocket[o.payment.To] = append(byPocket[o.payment.To], o)
		}
	}
	w.mu.Unlock()
	eachAtOnce(slices.Collect(maps.Keys(byPocket)), func(address ledger.Key) {
		pocket, err := w.readPocket(ctx, address)
		if err != nil {
			return
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, o := range byPocket[address] {
			if o.payment.isFirstHold = pocket.Deadline == 0 && w.claimFirstHold(o, address); o.payment.isFirstHold {
				o.Fee = max(o.Fee, o.feeIfFirst)
			} else if pocket.Deadline != 0 && o.payment.Fee == 0 {
				w.priceAsLaterHold(o)
			}
		}
	})
}
