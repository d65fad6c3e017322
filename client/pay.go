package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// Under rule version 4 a call's orders are admitted (admit.go), and then carried to their ends (carrier.go). Package once
// decides; the wallet only reads, signs and sends.

// payAll is SendAll where the ledger has refs.
func (w *Wallet) payAll(ctx context.Context, payments []Payment, options Options) ([]Outcome, error) {
	if slices.ContainsFunc(payments, Payment.takesTurn) {
		return w.payInTurns(ctx, payments, options)
	}
	var orders []*order
	began := time.Now()
	outcomes, err := w.carryOut(ctx, options, func() []*order {
		orders = w.ordersFor(payments, options)
		return orders
	})
	if len(outcomes) > 0 && !slices.ContainsFunc(outcomes, func(o Outcome) bool { return o.Reason != ReasonRefReused }) && w.refusesAsReused(orders, began) {
		return nil, fmt.Errorf("%w: %q was paid by %s, with other terms", ErrRefReused, payments[0].Ref, outcomes[0].Rival)
	}
	return outcomes, err
}

func (w *Wallet) ordersFor(payments []Payment, options Options) []*order {
	orders := make([]*order, len(payments))
	for i, p := range payments {
		orders[i] = w.newOrder(p.Ref)
		orders[i].payment, orders[i].ref = &p, cmp.Or(p.early, orders[i].ref)
		if orders[i].goesAlone = options.Singly; p.heir != nil {
			orders[i].ref, orders[i].Naming, orders[i].Clear, orders[i].isClear = p.heir.ref, once.Minted, p.heir.clear, true
		}
	}
	return orders
}

// refusesAsReused is for orders whose refs have all paid other terms. That is an error if it was so when their call began, and the
// wallet had only failed to know. It is always an error for a refund, which
// has lost only its number.
func (w *Wallet) refusesAsReused(orders []*order, began time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !slices.ContainsFunc(orders, func(o *order) bool {
		if o.paying == nil {
			return false
		}
		_, isRefund := RefundedID(o.paying.Memo())
		return !isRefund && o.use.Time.After(w.chainTimeAt(began))
	})
}

// carryOut admits some orders, and returns what became of them.
func (w *Wallet) carryOut(ctx context.Context, options Options, newOrders func() []*order) ([]Outcome, error) {
	proven := max(w.client.prove(0), w.client.provenFinal().Height)
	defer w.keepBookCurrent(ctx)()
	var a *admission
	err := errAdmitAgain
	for errors.Is(err, errAdmitAgain) {
		if a, err = w.newAdmission(newOrders()); err != nil {
			return nil, err
		}
		a.claims, a.repeats = options.Claims, options.Repeats
		err = a.admit(ctx)
	}
	if err != nil && !a.endsPending(ctx, err) {
		return nil, err
	} else if err == nil {
		if options.Signed != nil {
			options.Signed()
		}
		c := &carrier{Wallet: w, began: a.began, orders: a.orders, pending: slices.Clone(a.orders), progress: options.Progress}
		c.deliver(ctx)
		c.leave()
	}
	outcomes := a.outcomes(err)
	w.proveEndedByKeys(ctx, a.orders, outcomes)
	w.conclude(ctx, outcomes, a.began, proven, options.Wait)
	return outcomes, nil
}

// endsPending reports whether a call that could not be admitted has outcomes all the same. An earlier run may have sent a
// named ref, so a call that learns nothing about it must not look like one that was refused.
func (a *admission) endsPending(ctx context.Context, err error) bool {
	if _, isJournal := a.store.(Journal); isJournal { // it knows which have been sent
		return !slices.ContainsFunc(a.fresh(nil), func(o *order) bool { return o.old == nil && o.noted == nil }) && !errors.Is(err, ErrRefReused)
	}
	isUnread := ctx.Err() != nil || errors.Is(err, ErrOmission)
	isResumed := !slices.ContainsFunc(a.fresh(nil), func(o *order) bool { return o.old == nil })
	return (isUnread && slices.ContainsFunc(a.orders, hasPast) || isResumed && isStoreBehind(err)) && !mustStop(err)
}

// outcomes gives each payment a transfer, by which Check and Cancel can find it. If none was signed, that is one whose claim
// is always true, and which is not sent.
func (a *admission) outcomes(unadmitted error) []Outcome {
	a.mu.Lock()
	defer a.mu.Unlock()
	outcomes, view, chainID := make([]Outcome, len(a.orders)), a.view(), a.client.Genesis().ChainID()
	for i, o := range a.orders {
		wanted, outcome := a.wanted[i], &outcomes[i]
		*outcome = Outcome{Transfer: o.lastPayment(), Status: Pending, Reason: o.reason}
		if unadmitted != nil {
			outcome.Reason = unadmitted.Error()
		}
		q := inquiry{Outcome: outcome, subject: once.Subject{Naming: o.Naming}, evidence: o.Evidence(view), refUser: o.use}
		if wanted != nil {
			q.subject.IsUnsigned, q.hasTerms, q.memo = o.paying == nil, wanted.wasSignedAs, wanted.Memo
		}
		if q.settle(); outcome.Status == Rejected {
			a.Wallet.orders.drop(o, 0)
		}
		if u := o.use; u != nil {
			outcome.mayBeAnchored = u.receipt == nil && o.out == nil || !slices.Equal(o.out, u.Transfer) || o.noted != nil || o.mayBeAnchored
		}
		if outcome.Transfer == nil && wanted != nil && wanted.check(a.key) == nil {
			standIn := a.transferOf(&order{ref: o.ref, payment: wanted}, once.Draft{Fee: wanted.Fee})
			standIn.ValidUntil = 1 // it names the ref and the terms for Check and Cancel, and must not be paid itself
			outcome.Transfer, _ = a.signPayment(standIn)
		}
		if !outcome.Paid() && outcome.Transfer != nil {
			outcome.ID = outcome.Transfer.ID(chainID)
		}
	}
	return outcomes
}

func (o *order) lastPayment() ledger.Transfer {
	for _, t := range []ledger.Transfer{o.paying, o.noted, o.old} {
		if t != nil {
			return t
		}
	}
	return nil
}

// conclude fetches the receipts that the book does not keep, and waits for a status.
func (w *Wallet) conclude(ctx context.Context, outcomes []Outcome, began time.Time, proven uint64, goal Status) {
	var all, unproven []*Outcome
	for i := range outcomes {
		switch o := &outcomes[i]; {
		case o.Paid() && o.Height == 0 && w.client.earlierChain().ChainID != ledger.Hash{}:
			o.Status, o.mayBeAnchored = Final, false // it is in the opening balances
		case o.Paid() && o.Height == 0:
			o.mayBeAnchored = false // only Reconcile's caller knows where it is
		case o.Paid() && o.Receipt == nil && len(outcomes) <= transfersPerReceipt:
			unproven = append(unproven, o)
			fallthrough
		default:
			all = append(all, o)
		}
	}
	brief, cancel := context.WithTimeout(ctx, 2*w.client.config.Patience)
	defer cancel()
	eachAtOnce(unproven, func(o *Outcome) {
		if receipt, err := w.client.receipt(brief, o.ID, "", w.client.about(o.Transfer, request{tokenless: true, goal: decision.Search})); err == nil {
			o.confirm(receipt)
		}
	})
	w.client.conclude(ctx, all, began, proven, goal)
	w.doubtPricesAfter(outcomes)
}
