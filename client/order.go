package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// OrderLifetime is how long an order stays valid if it does not say. That is time for co-signers to come back from a
// weekend. It is no longer, since whoever holds a copy with enough signatures can send it at any moment until then.
const OrderLifetime = 72 * time.Hour

// A Draft says what an order is to do.
type Draft struct {
	// Policy signs. It is the paying account's own, or in a seizure the seizer's. It is zero for a plain key.
	// If the account's keys have changed, it is the present spender, and From is needed.
	// A take needs neither this nor From, since its Pocket gives both.
	Policy ledger.Policy
	// From is the account that pays, or that is seized from. Left out, it is Policy's in the currency of To.
	From ledger.Key
	// Payment has no Ref here: the order's file is its record. It is by default valid for OrderLifetime, and a
	// seizure or a take with no Amount takes all but the fee and any reserve.
	Payment
	// Nonce is by default the account's next. Of two orders with one nonce, only one can be confirmed. So give later
	// nonces to orders that are to wait for signatures side by side, and to replace an order, give its nonce.
	Nonce *uint64
}

// NewOrder begins a transfer whose keys are elsewhere, and needs none of them. It proves the account and the prices,
// and refuses as a wallet would. Each co-signer then calls Sign on a copy, which needs no network. Merge the
// copies, and give what Finish returns to Submit.
func (c *Client) NewOrder(ctx context.Context, d Draft) (*ledger.Order, error) {
	c.KnowPocket(d.Pocket)
	if d.Payment = d.addressed(); d.Pocket != nil && d.holds() {
		d.From = cmp.Or(d.From, d.Pocket.Home)
	} else if d.Pocket != nil {
		if cmp.Or(d.From, d.Pocket.Address()) != d.Pocket.Address() || !d.Policy.IsZero() && d.Policy.Address(0) != d.Pocket.Takers.Address(0) {
			return nil, errors.New("a take is from its pocket, and is signed by the pocket's takers")
		}
		d.From, d.Policy = d.Pocket.Address(), d.Pocket.Takers
	}
	switch {
	case d.Kind.OfPocket() && d.Pocket == nil:
		return nil, d.checkPocket(d.From)
	case d.Ref != "":
		return nil, errors.New("an order has no ref; keep its file, and submit that again to learn what became of it")
	case d.From == ledger.Key{} && (d.Policy.IsZero() || d.Kind == ledger.Seize):
		return nil, errors.New("a seizure, or an order with no policy, must name the account that it is from")
	}
	w := c.newWallet(cmp.Or(d.From, d.Policy.Address(d.To.Currency())), d.Policy, nil) // nobody else has it, so it needs no lock
	if err := d.check(w.key); err != nil {
		return nil, err
	}
	if err := w.refresh(ctx, time.Now()); err != nil {
		return nil, w.asRefusal(err)
	}
	if !w.pricesProven { // the amount and the nonce rest on the same proof, and a draft is never urgent
		if _, err := c.Account(ctx, w.key); err != nil {
			return nil, err
		} else if err := w.refresh(ctx, time.Now()); err != nil {
			return nil, err
		}
	}
	nonce := *cmp.Or(d.Nonce, &w.account.Nonce)
	if nonce < w.account.Nonce {
		return nil, fmt.Errorf("nonce %d has been used, and the account's next is %d; if an order had it, see what became of that one", nonce, w.account.Nonce)
	}
	if (d.Kind == ledger.Take || d.Kind == ledger.Seize) && d.Amount == 0 {
		d.Amount = max(w.spare()-min(w.spare(), max(d.Fee, w.currency.MinFee)), 1)
	}
	unsigned := []ledger.Transfer{nil}
	payments, err := w.checkReceivers(ctx, []Payment{d.Payment}, unsigned)
	if err == nil {
		err = w.checkHolds(ctx, payments, unsigned)
	}
	if err != nil {
		return nil, err
	}
	cost, err := w.checkTerms(payments, unsigned)
	if err := cmp.Or(err, w.checkFunds(cost, w.spare())); err != nil {
		return nil, err
	}
	if !w.hasSeenRefs() {
		return w.legacy.completeOrder(payments[0], nonce).Order(c.Genesis().ChainID(), w.key, d.Policy)
	}
	payment := w.completeOrder(payments[0], nonce)
	if d.takesTurn() && nonce == w.account.Nonce { // which turn is free at a later nonce is not known yet
		number, err := w.freeTurn(ctx, d.To, 0)
		if err != nil {
			return nil, err
		}
		payment.Ref = w.turnRef(d.To, number)
	}
	if payment.Kind != ledger.Seize {
		d.Policy = w.policyFor(payment.Generation)
	}
	return payment.Order(c.Genesis().ChainID(), w.key, d.Policy)
}

// completeOrder fills in what a draft leaves out. An order needs its exact nonce, so that it never lapses while it waits for
// signatures. It has a ref where it can, since an account that has used one can send nothing with a tag.
func (w *Wallet) completeOrder(p Payment, nonce uint64) ledger.Payment {
	expiry, _ := w.expiryOf(p, time.Now(), OrderLifetime)
	o := order{ref: ledger.NewUnnamedRef(), payment: &p, Order: once.Order{Expiry: expiry}}
	t := w.transferOf(&o, once.Draft{Nonce: nonce, Fee: max(p.Fee, w.leastFee(p))})
	if !p.kind().MayHaveRef() {
		t.Ref, t.Tag = ledger.Ref{}, ledger.NewTag()
	}
	return t
}
