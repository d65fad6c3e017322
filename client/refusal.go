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
// a caller who closes a ref because of a refusal. It gives ErrFundsInUse if the fees would leave too little for a payment that
// a call is waiting for, or for the claims, which are as in Options.
func (w *Wallet) CheckCloses(ctx context.Context, count int, claims ...uint64) error {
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

// expectsPayments reports whether the account covers a claim, or a payment that a call is waiting for. The caller holds w.mu.
func (w *Wallet) expectsPayments(claims []uint64) bool {
	spare := w.spare()
	for _, o := range w.orders.byRef {
		if o.payment != nil && o.calls > 0 && o.cost <= spare {
			return true
		}
	}
	return slices.ContainsFunc(claims, func(amount uint64) bool { return w.coversClaim(spare, amount) })
}
