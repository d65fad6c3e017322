package client

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// A call may be given a ref that the wallet has open, or that its journal has. Each field of the payment then counts so:
//
//	Kind, To, Amount, Memo, Approval, Pocket, HoldFor   must be the same, or the call fails with ErrRefReused
//	Expires, EndsAt, ValidUntil, ValidFor               the earlier end stands
//	Fee                                                 one that is named replaces the order's, within the limit
//	EvenIfFrozen                                        is each call's own, as is the check that it waives

// copied shares no memory with the caller's payment, since its order may outlive the call.
func (p Payment) copied() Payment {
	if p.Memo = bytes.Clone(p.Memo); p.Pocket != nil {
		p.Pocket = new(*p.Pocket)
		p.Pocket.Takers.Keys = slices.Clone(p.Pocket.Takers.Keys)
	}
	return p
}

// checkNotReused is called with w.mu held.
func (a *admission) checkNotReused() error {
	for i, o := range a.orders {
		var earlier ledger.Transfer
		if shared := a.Wallet.orders.byRef[o.ref]; o.isUsed() {
			earlier = o.use.Transfer
		} else if shared != nil {
			earlier = shared.paying
		}
		if p := a.wanted[i]; p != nil && earlier != nil && !earlier.IsClose() && !p.wasSignedAs(earlier) {
			return a.errReused(o.text, earlier)
		}
	}
	return nil
}

// join has an order heed a later call's payment, which is nil if that call is only to close the ref. The caller holds w.mu.
func (a *admission) join(o *order, p *Payment, closing string) {
	retry := once.Retry{Closing: closing}
	if p != nil && o.payment != nil && p.early.IsZero() {
		var span time.Duration
		if retry.Expiry, span = a.expiryOf(*p, a.began, 0); span > 0 {
			retry.CloseAtMillis = a.millisAt(a.began) + uint64(span.Milliseconds())
		}
		retry.Fee = p.Fee
	}
	o.Join(retry)
}

// checkRetriedReceivers refuses to send an open order again to a receiver that has been frozen since, unless it has been paid.
func (a *admission) checkRetriedReceivers(ctx context.Context) error {
	retried, err := a.askAfterRetried(ctx)
	if !errors.Is(err, ErrReceiverFrozen) {
		return err
	} else if err := a.refresh(ctx, time.Now()); err != nil {
		return err
	} else if err := a.follow(ctx, retried, a.provenAccount()); err != nil {
		return err
	}
	_, err = a.askAfterRetried(ctx)
	return err
}

// askAfterRetried returns the open orders that the call would send again, and whether their receivers could spend the money.
func (a *admission) askAfterRetried(ctx context.Context) (retried []*order, _ error) {
	var payments []Payment
	var exempt []ledger.Transfer
	a.mu.Lock()
	for i, o := range a.orders {
		shared := a.Wallet.orders.byRef[o.ref]
		if p := a.wanted[i]; a.mayFreeze() && p != nil && p.kind().NeedsAmount() && !o.isUsed() && shared != nil && !shared.IsOver(a.view()) {
			if retried = append(retried, shared); payments == nil {
				payments, exempt = make([]Payment, len(a.orders)), slices.Repeat([]ledger.Transfer{{}}, len(a.orders))
			}
			payments[i], exempt[i] = *p, nil
		}
	}
	a.mu.Unlock()
	if retried == nil {
		return nil, nil
	}
	_, err := a.checkReceivers(ctx, payments, exempt)
	if errors.Is(err, ErrBelowReserve) || errors.Is(err, ErrNotOpened) { // another open order may open the account
		err = nil
	}
	return retried, err
}
