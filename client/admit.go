package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// A Journal is a Store that wants each payment written down before it leaves, under rule version 4 too. No
// safety rests on that. It serves a program that lists what it has ordered, and a ref that Find then gives keeps its terms,
// its fee and its deadline from run to run.
type Journal interface {
	Store
	// Note is like Save. A record with no Ref is of a payment that has none, or is a later transfer for one that it already has.
	Note([]Record) error
}

// An admission is one call's orders, from when it is given them until they have been signed.
type admission struct {
	*Wallet
	began  time.Time
	orders []*order
	// wanted has the payment of each order, or nil for one that is only to be closed.
	wanted []*Payment
	claims []Payment // as in Options

	repeats bool // likewise
}

// newAdmission reads the old store, and asks no gateway.
func (w *Wallet) newAdmission(orders []*order) (*admission, error) {
	a := &admission{Wallet: w, began: time.Now(), orders: orders}
	var stored []ledger.Transfer
	isRefounded := w.client.earlierChain().ChainID != ledger.Hash{}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, o := range orders {
		a.wanted = append(a.wanted, o.payment)
		if o.text == "" {
			continue
		}
		if err := w.readMinted(o); err != nil {
			return nil, err
		}
		t, err := w.find(o.text)
		switch {
		case err != nil:
			return nil, err
		case t == nil:
			continue
		case t.HasRef() && isRefounded && !t.IsSignedFor(w.client.Genesis().ChainID()):
			o.earlier = t
		case t.HasRef():
			o.noted = t
		default:
			o.old = t
		}
		if stored = append(stored, t); t.From() != w.key || o.payment != nil && !o.payment.wasSignedAs(t) {
			return nil, w.errReused(o.text, t)
		}
	}
	return a, w.checkOwn(stored...)
}

func (w *Wallet) errReused(text string, t ledger.Transfer) error {
	return fmt.Errorf("%w: %q was to %s %s, with the amount %s and memo %q", ErrRefReused, text, t.Kind(), t.To().Address(), w.currency.Format(t.Amount()), t.Memo())
}

// admit finds out which refs are used, checks the other payments, and signs those. It does that for all or for none.
func (a *admission) admit(ctx context.Context) error {
	if err := a.client.verifier.Err(); err != nil {
		return err // no outcome could be proven
	}
	if err := a.checkRetriedReceivers(ctx); err != nil {
		return err
	}
	// A book that is behind or that cannot vouch may still have every ref, and the call then needs no gateway.
	if err := a.consultBook(ctx, a.fresh(hasPast)); err != nil && !isStoreBehind(err) {
		return err
	}
	if len(a.fresh(nil)) == 0 {
		return a.accept(ctx, a.provenAccount(), nil, false)
	}
	if len(a.claims) > 0 { // a balance that is out of date could seem to cover them too
		if err := a.refresh(ctx, a.began); err != nil {
			return a.asRefusal(err)
		}
	}
	remembers, err := a.proveOrRemember(ctx)
	if err != nil {
		return a.asRefusal(err)
	}
	a.mu.Lock()
	account, isRough := a.account, a.isRough
	a.mu.Unlock()
	if err := a.follow(ctx, a.fresh(a.lags), account); err != nil {
		return err
	}
	err = a.checkAndAccept(ctx, account, remembers)
	// What the wallet remembers may let a payment go, but only a new proof may refuse it. Funds may have come. Or the
	// payment has been made, and so needs none.
	for isFirst, misses := true, 0; isFirst && mayPassOn(err) || errors.Is(err, errOnlyOldProofs) && time.Since(a.began) <= a.client.currentWithin(); misses++ {
		if !isFirst {
			a.client.pause(ctx, misses) // for a moment after every outage, the newest block is too old to take prices from
		}
		if isFirst = false; remembers || isRough || misses > 0 {
			if failure := a.refresh(ctx, time.Now()); failure != nil && misses > 0 {
				return err
			} else if failure != nil {
				return a.asRefusal(failure)
			}
		}
		account = a.provenAccount()
		if err := a.follow(ctx, a.fresh(hasPast), account); err != nil {
			return err
		}
		_ = a.follow(ctx, a.allOpen(), account) // one that is not found paid still counts against the funds
		err = a.checkAndAccept(ctx, account, false)
	}
	return err
}

func mayPassOn(err error) bool {
	return errors.Is(err, ErrReceiverFrozen) || slices.ContainsFunc(mayPass, func(refusal error) bool { return errors.Is(err, refusal) })
}

// hasPast reports whether an order's ref may have been ordered before.
func hasPast(o *order) bool { return o.Naming != once.Unnamed || o.isClear }

// lags reports whether an order needs the book brought up to date before it is signed. The caller holds w.mu.
func (a *admission) lags(o *order) bool {
	if o == a.orders[0] && hasPast(o) && o.Clear.Nonce != a.account.Nonce && o == a.soleExact() {
		return true
	}
	if o.Naming != once.Named { // a minted claim that has lapsed would be signed in vain, and a hole would then leave its ref in doubt
		return o.Naming == once.Minted && a.account.Nonce != o.Clear.Nonce && a.account.Height > o.Clear.Height+uint64(a.settings.RefWindow().Blocks)
	}
	trial := o.Order
	return !o.isClear || trial.Next(a.view()).Do == once.Follow
}

// fresh returns the orders that are neither decided nor open already, and that pass a test if there is one.
func (a *admission) fresh(passes func(*order) bool) (fresh []*order) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, o := range a.orders {
		if !o.isUsed() && a.Wallet.orders.byRef[o.ref] == nil && (passes == nil || passes(o)) {
			fresh = append(fresh, o)
		}
	}
	return fresh
}

func (w *Wallet) allOpen() []*order {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Collect(maps.Values(w.orders.byRef))
}

// isNew reports whether an order's payment may be refused. One that may have left before ends pending at worst, and one
// that has run out of time is closed. The caller holds w.mu.
func (a *admission) isNew(o *order) bool {
	if o.isUsed() || o.payment == nil || o.old != nil || o.noted != nil || a.Wallet.orders.byRef[o.ref] != nil {
		return false
	}
	return o.Naming == once.Unnamed || !(once.Expiry{Height: o.payment.ValidUntil}).EndsBy(a.account.checkpoint())
}

// checked is what the checks that ask gateways make of a call's payments. Those that are not new have a mark in exempt.
type checked struct {
	payments []Payment
	exempt   []ledger.Transfer
}

// markOld is called with w.mu held.
func (a *admission) markOld(c *checked) {
	for i, o := range a.orders {
		if !a.isNew(o) {
			c.exempt[i] = ledger.Transfer{}
		}
	}
}

func (a *admission) checkAndAccept(ctx context.Context, account Account, remembered bool) (err error) {
	c := checked{payments: make([]Payment, len(a.orders)), exempt: make([]ledger.Transfer, len(a.orders))}
	for i, p := range a.wanted {
		if p != nil {
			c.payments[i] = *p
		}
	}
	a.mu.Lock()
	a.markOld(&c)
	a.mu.Unlock()
	if err := cmp.Or(a.checkNew(c.payments, c.exempt), a.checkPricesProven(c.payments, c.exempt)); err != nil {
		return err
	}
	if c.payments, err = a.checkReceivers(ctx, c.payments, c.exempt); err != nil {
		return err
	}
	if err := a.checkHolds(ctx, c.payments, c.exempt); err != nil {
		return err
	}
	return a.accept(ctx, account, &c, remembered)
}

// accept makes the call's orders the wallet's. An order that another call has opened meanwhile takes the place of the call's own.
// The funds are those of the proof up to which the refs have been looked for, or a row that was paid since would count twice.
func (a *admission) accept(ctx context.Context, account Account, c *checked, remembered bool) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	open := &a.Wallet.orders
	if account.Height < open.prunedAt { // what was spent since that proof is no longer counted
		account = a.account
	}
	if account.Height > open.prunedAt {
		open.prune(account.Height)
	}
	if err := a.checkNotReused(); err != nil {
		return err
	}
	if c != nil {
		a.markOld(c)
		a.deferToFirstHolds(c)
		cost, err := a.checkTerms(c.payments, c.exempt)
		if err := cmp.Or(err, a.checkFreeFunds(cost, a.claims, account)); err != nil {
			return err
		}
		a.setDependentsApart(c.payments)
	}
	var opened, signing []*order
	view := a.view()
	view.Followed = true
	for i, o := range a.orders {
		if o.isUsed() || open.byRef[o.ref] != nil {
			continue
		} else if c == nil { // it was open a moment ago, and its call has decided it
			return errAdmitAgain
		}
		if opened = append(opened, o); o.payment != nil {
			o.payment = &c.payments[i]
			a.price(o, i, remembered)
			a.tryExact(o)
		}
		if o.Naming == once.Unnamed && !o.isClear {
			o.Clear, o.isClear = view.Account, true
		}
		if !o.isClear {
			return errAdmitAgain // another call had it when the book was asked
		} else if a.next(o, view).Do == once.Sign {
			signing = append(signing, o)
		}
	}
	if err := a.signDrafts(signing); err != nil {
		return err
	}
	if err := a.noteRefs(); err != nil {
		return err
	}
	open.byRef = withRoom(open.byRef, len(opened))
	for _, o := range opened {
		cost := a.currency.MinFee
		if o.paying != nil {
			cost = o.paying.Cost()
		}
		open.add(o, cost)
	}
	for i, o := range a.orders {
		if shared := open.byRef[o.ref]; shared != nil && !o.isUsed() {
			if a.orders[i] = shared; shared != o {
				shared.goesAlone = shared.goesAlone || o.goesAlone
				a.join(shared, a.wanted[i], o.Closing)
			}
		}
		a.orders[i].calls++
		a.orders[i].isRepeated = a.orders[i].isRepeated || a.repeats
	}
	return nil
}

var errAdmitAgain = errors.New("another call had an order when this one looked")

// price fills in an order's fee and expiry. A payment that has been signed before begins with what it had, and this call is its retry. The caller holds w.mu.
func (a *admission) price(o *order, place int, remembered bool) {
	p := o.payment
	if len(a.orders) > transfersPerReceipt && !o.goesAlone {
		place = len(a.orders) - 1 // so that any of them can share a bulk transfer
	}
	a.setExpiry(o, a.began, place)
	if o.Fee = max(p.Fee, a.leastFee(*p)); remembered && p.Fee == 0 {
		o.GuessedAt = a.account.Height
	}
	if t := o.old; t != nil {
		if p.Amount = t.Amount(); a.client.earlierChain().ChainID == (ledger.Hash{}) {
			o.Fee = cmp.Or(p.Fee, t.Fee())
		}
	}
	if t := o.noted; t != nil {
		p.Amount, o.Fee, o.GuessedAt = t.Amount(), t.Fee(), 0
		o.Expiry, o.CloseAtMillis = once.Expiry{Height: t.ValidUntil(), DateMillis: t.DeadlineMillis()}, 0
		if now := time.Now(); t.DeadlineMillis() != 0 {
			o.CloseAtMillis = a.millisAt(now) + uint64(max(int64(t.DeadlineMillis())-a.chainTimeAt(now).UnixMilli(), 0))
		}
		if !t.IsRow() && (t.Since() > 0 || o.Clear.Nonce == t.SignedNonce()) { // the same bytes go again, unless they have lapsed
			o.Signed, o.out, o.paying = &once.Draft{Since: t.Since(), Nonce: t.SignedNonce(), Fee: t.Fee()}, t, t
		} else if p.holds() && p.Fee == 0 && !t.IsRow() { // what took its nonce may have opened the pocket
			a.priceAsLaterHold(o)
		}
		a.join(o, p, "")
	}
}

// noteRefs tells a Journal of the payments that it lacks. The caller holds w.mu.
func (a *admission) noteRefs() error {
	journal, isJournal := a.store.(Journal)
	if !isJournal {
		return nil
	}
	records := make([]Record, 0, len(a.orders))
	for _, o := range a.orders {
		t := o.paying
		if o.isUsed() && o.use.Transfer != nil && !o.use.Transfer.IsClose() {
			t = o.use.Transfer
		}
		if t != nil && o.text == "" && !o.isUsed() {
			records = append(records, Record{Transfer: t})
		}
		if t == nil || o.text == "" || o.isUsed() && o.use.Height == 0 || slices.Equal(t, o.noted) || slices.Equal(t, o.old) {
			continue
		}
		if found, err := journal.Find(o.text); err != nil {
			return err
		} else if found == nil {
			records = append(records, Record{o.text, t})
		} else if !o.isUsed() {
			records = append(records, Record{Transfer: t})
		}
	}
	if len(records) == 0 {
		return nil
	}
	return journal.Note(records)
}
