package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// IsRefusal reports whether a wallet's error is a verdict on a payment, from its terms or from what is proven of the ledger. Any
// other error is a failure to find out, or to sign.
func IsRefusal(err error) bool {
	return mayPassOn(err) && !errors.Is(err, errOnlyOldProofs) || errors.Is(err, ErrInvalidPayment) || errors.Is(err, ErrRefReused)
}

// CheckCloses says why this wallet could not have so many closes confirmed at once, by a proof that is at most a
// second old. One that is signed all the same waits, and ends its ref whenever the obstacle goes. It is for
// a caller who closes a ref because of a refusal. It gives ErrFundsInUse if the fees would leave too little for an undecided
// payment, or for the claims, which are as in Options.
func (w *Wallet) CheckCloses(ctx context.Context, count int, claims ...Payment) error {
	since := time.Now()
	if len(claims) == 0 {
		since = since.Add(-time.Second)
	}
	if err := w.refresh(ctx, since); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	fee, err := w.checkTerms([]Payment{{To: w.key}}, make([]ledger.Transfer, 1))
	if err == nil {
		account := w.account
		account.Balance += w.reserve() // which a close may spend
		err = w.checkFreeFunds(fee*uint64(count), nil, account)
	}
	if err == nil && w.expectsPayments(claims) { // which may not, and so would lack the fees if they came second
		if err = w.checkFreeFunds(fee*uint64(count), claims, w.account); err != nil {
			err = fundsInUseError{err}
		}
	}
	if err != nil {
		return fmt.Errorf("no ref can be closed now: %w", err)
	}
	return nil
}

// expectsPayments reports whether any payment or claim holds funds. The caller holds w.mu.
func (w *Wallet) expectsPayments(claims []Payment) bool {
	spare, view := w.spare(), w.view()
	for _, o := range w.orders.byRef {
		if o.payment != nil && o.holdsFunds(view, spare) {
			return true
		}
	}
	return slices.ContainsFunc(claims, func(p Payment) bool { return w.heldFor(&p, spare) > 0 })
}
