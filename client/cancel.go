package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// Why a ref was closed. Each is the memo of the close, and the Reason of every order that it rejects.
const (
	ReasonCancelled = once.Cancelled
	ReasonExpired   = once.Expired
	ReasonNoFunds   = once.NoFunds
	ReasonRefused   = once.Refused
)

// ReasonRefReused is the Reason of a rejected payment whose ref has paid other terms. A wallet that knows so beforehand returns ErrRefReused.
const ReasonRefReused = once.Reused

// ReasonNotSent is the Reason of a rejected payment with no ref, whose call ended before it could be signed.
const ReasonNotSent = once.NotSent

// Cancel races a pending transfer with a close of its ref, and returns what became of the payment: Rejected, or confirmed
// after all. The close costs the least fee. While it cannot be paid, as from a frozen account, the payment stays Pending.
//
// Below rule version 4 the rival is a payment of 1 to the wallet itself, under the same nonce. No other payment is sent, so if
// earlier ones are open the error is an *EarlierOpenError. While the store is behind, a transfer that has lost stays Pending.
func (w *Wallet) Cancel(ctx context.Context, t ledger.Transfer) (Outcome, error) {
	outcomes, err := w.CancelAll(ctx, []ledger.Transfer{t})
	if len(outcomes) == 0 {
		return Outcome{}, err
	}
	return outcomes[0], err
}

// CancelAll is Cancel for many transfers at once, with outcomes in their order.
func (w *Wallet) CancelAll(ctx context.Context, transfers []ledger.Transfer) ([]Outcome, error) {
	for _, t := range transfers {
		if err := w.client.checkSigned(t); err != nil {
			return nil, err
		}
		if t.From() != w.Key() {
			return nil, errors.New("only a transfer's sender can cancel it")
		}
	}
	if !w.usesRefs(ctx) && !slices.ContainsFunc(transfers, ledger.Transfer.HasRef) {
		if outcomes, err := w.legacy.cancelAll(ctx, transfers); !w.usesRefs(ctx) {
			return outcomes, err
		}
	}
	return w.closeAll(ctx, transfers)
}

// CloseRefs is Cancel for one who has only the refs, on any machine and whether or not they have been ordered. A ref that is
// Rejected is never paid, and each later order for it has the same reason, which is one of ReasonCancelled, ReasonExpired,
// ReasonNoFunds and ReasonRefused. It needs rule version 4.
func (w *Wallet) CloseRefs(ctx context.Context, reason string, refs ...string) ([]Outcome, error) {
	payments := make([]Payment, len(refs))
	for i, ref := range refs {
		payments[i].Ref = ref
	}
	if !once.IsReason(reason) || slices.Contains(refs, "") {
		return nil, fmt.Errorf("a close needs a ref, and one of the reasons %s, %s, %s and %s", ReasonCancelled, ReasonExpired, ReasonNoFunds, ReasonRefused)
	}
	if err := errors.Join(w.badKey, checkPayments(payments)); err != nil {
		return nil, err
	}
	if err := w.needRefs(ctx); err != nil {
		return nil, err
	}
	return w.carryOut(ctx, Options{}, func() (orders []*order) {
		for _, ref := range refs {
			o := w.newOrder(ref)
			o.Cancel(reason)
			orders = append(orders, o)
		}
		return orders
	})
}

// closeAll is CancelAll where the ledger has refs.
func (w *Wallet) closeAll(ctx context.Context, transfers []ledger.Transfer) ([]Outcome, error) {
	outcomes, all := w.client.newOutcomes(transfers)
	if w.badKey != nil {
		return outcomes, w.badKey
	}
	texts := w.textsOf(transfers)
	// A transfer for an exact nonce says nothing of the blocks since that nonce was used, unless its text is known.
	var exact, refless []*Outcome
	for i, o := range all {
		if t := o.Transfer; texts[i] == "" && isExact(t) && !t.Ref().IsNamed() {
			exact = append(exact, o)
		}
	}
	if _, err := w.proveOrRemember(ctx); err != nil {
		return outcomes, w.asRefusal(err)
	}
	w.markHiddenRefs(exact)
	defer func() {
		for _, o := range exact {
			o.mayHideRef = false // callers may compare outcomes
		}
	}()
	isAhead := func(o *Outcome) bool { return o.Transfer.SignedNonce() > w.provenAccount().Nonce }
	if slices.ContainsFunc(exact, isAhead) {
		_ = w.tryRefresh(ctx, time.Now()) // one that still is cannot be closed yet
	}
	account := w.provenAccount() // a transfer whose nonce was free here is closed from here
	if err := w.lookUp(ctx, exact); err != nil {
		return outcomes, err
	}
	var closing []*Outcome
	var named []string
	for i, o := range all {
		t, ref := o.Transfer, o.Transfer.Ref()
		if texts[i] != "" {
			ref = ledger.NamedRef(w.key, texts[i])
		}
		switch {
		case !o.isOpen(), texts[i] == "" && t.HasRef() && !ref.IsNamed() && isExact(t) && t.SignedNonce() < account.Nonce:
		case ref.IsZero(), !ref.IsNamed() && isExact(t) && t.SignedNonce() > account.Nonce:
			refless = append(refless, o)
		default:
			closing, named = append(closing, o), append(named, texts[i])
		}
	}
	opening, err := w.openingIfNeeded(ctx, transfers, account)
	if err == nil {
		err = w.closeRefsOf(ctx, closing, func(i int) *order { return w.orderToClose(closing[i].Transfer, named[i], opening, account) })
	}
	if err == nil {
		err = w.endRefless(ctx, refless)
	}
	if failure := w.closeHeirs(ctx, exact); ctx.Err() == nil {
		err = cmp.Or(err, failure)
	}
	w.client.keepFinal(ctx, exact...)
	return outcomes, err
}

// closeRefsOf decides each of some outcomes by closing the ref of its order. Several may have one ref.
func (w *Wallet) closeRefsOf(ctx context.Context, outcomes []*Outcome, orderOf func(int) *order) error {
	if len(outcomes) == 0 {
		return nil
	}
	var orders []*order
	places := make([]int, len(outcomes))
	closed, err := w.carryOut(ctx, Options{}, func() []*order {
		orders = nil
		byRef := map[ledger.Ref]int{}
		for i := range outcomes {
			o := orderOf(i)
			place, isKnown := byRef[o.ref]
			if !isKnown {
				o.Cancel(ReasonCancelled)
				place, byRef[o.ref], orders = len(orders), len(orders), append(orders, o)
			}
			places[i], orders[place].unwantedRank = place, max(orders[place].unwantedRank, rankOf(o.unwanted))
		}
		return orders
	})
	for i := 0; i < len(outcomes) && err == nil; i++ {
		w.takeOutcomeOfRef(outcomes[i], closed[places[i]], orders[places[i]])
	}
	return err
}

// takeOutcomeOfRef gives a transfer the outcome of the order that was to close its ref, unless that ref has paid other terms.
func (w *Wallet) takeOutcomeOfRef(o *Outcome, ofRef Outcome, closing *order) {
	q := inquiryInto(o)
	w.mu.Lock()
	q.refUser = closing.use
	w.mu.Unlock()
	if !ofRef.Paid() {
		o.Status, o.Reason, o.Rival = ofRef.Status, ofRef.Reason, ofRef.Rival
		if q.refUser != nil && ClosesAnother(q.refUser.Transfer, q.memo) {
			q.settle()
		}
	} else if q.settle(); o.Paid() {
		ofRef.Transfer = o.Transfer
		*o = ofRef
	}
}

// vouchesForClaim reports whether the wallet's own keys have signed a transfer's claim. A row has no signature, and anyone can
// sign for a later generation, under a policy of their own.
func (w *Wallet) vouchesForClaim(t ledger.Transfer) bool {
	return !t.IsRow() && (t.Generation() == 0 || bytes.Equal(t.Policy().Bytes(), w.spender().Bytes()))
}

// openingIfNeeded returns the account as the network began, if an unnamed ref must be looked for from there.
func (w *Wallet) openingIfNeeded(ctx context.Context, transfers []ledger.Transfer, account Account) (once.Checkpoint, error) {
	if !slices.ContainsFunc(transfers, func(t ledger.Transfer) bool { return !isExact(t) && !t.Ref().IsNamed() && !w.vouchesForClaim(t) }) {
		return once.Checkpoint{}, nil
	}
	return w.openingOf(ctx, account)
}

// orderToClose begins from what a transfer's own claim says, unless its text is known. The nonce of an unnamed transfer that has
// no height in its claim is still free in the account.
func (w *Wallet) orderToClose(t ledger.Transfer, text string, opening once.Checkpoint, account Account) *order {
	o := &order{ref: t.Ref(), Order: once.Order{Naming: once.Minted, Clear: claimOf(t)}, isClear: true}
	switch {
	case text != "":
		o = w.newOrder(text)
	case !w.vouchesForClaim(t) && !isExact(t) && t.Ref().IsNamed():
		o.Naming, o.Clear, o.isClear = once.Named, once.Checkpoint{}, false
	case !t.Ref().IsNamed():
		if o.Naming, o.Expiry = once.Unnamed, (once.Expiry{Height: t.ValidUntil(), DateMillis: t.DeadlineMillis()}); isExact(t) {
			o.Clear = account.checkpoint()
		} else if !w.vouchesForClaim(t) {
			o.Clear = opening
		}
		o.Signed = &once.Draft{Since: t.Since(), Nonce: t.SignedNonce(), Fee: t.Fee()}
	case isExact(t): // an earlier release may have signed for its ref too, and that transfer had these terms
		o.Naming, o.Clear, o.isClear, o.likeOld = once.Named, once.Checkpoint{}, false, t
	}
	o.unwanted = t
	return o
}

// endRefless uses up the account's next nonce with a close, which ends a transfer for that nonce and all that have a tag.
func (w *Wallet) endRefless(ctx context.Context, outcomes []*Outcome) error {
	if len(outcomes) == 0 {
		return nil
	}
	if err := w.refresh(ctx, time.Now()); err != nil {
		return err
	}
	account := w.provenAccount()
	for _, o := range outcomes {
		if t := o.Transfer; !isFencedOff(t) && t.SignedNonce() > account.Nonce {
			return fmt.Errorf("nothing was cancelled, since nonce %d comes first; cancel the transfer that has it", account.Nonce)
		}
	}
	if err := w.closeUnnamed(ctx, ReasonCancelled); err != nil && ctx.Err() == nil {
		return err
	}
	_ = w.lookUp(ctx, outcomes) // what it cannot decide stays pending
	return nil
}

// closeUnnamed returns once a close with this memo, and a ref of no payment's, is confirmed.
func (w *Wallet) closeUnnamed(ctx context.Context, memo string) error {
	outcomes, err := w.carryOut(ctx, Options{}, func() []*order {
		o := w.newOrder("")
		o.Cancel(memo)
		return []*order{o}
	})
	if err == nil && outcomes[0].Status == Pending {
		return fmt.Errorf("a close is still pending (%s)", outcomes[0].Reason)
	}
	return err
}
