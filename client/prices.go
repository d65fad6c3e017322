package client

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/tallyport/quillway/ledger"
)

// LimitFee sets the most that the wallet may pay for one transfer. Up to that, it answers a rise of
// the least fee by signing its open payments again, and only one transfer of each
// can be confirmed. With no limit it signs a new payment at the fee in force, and replaces nothing
// once it has seen that fee proven.
func (w *Wallet) LimitFee(most uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.feeLimit = &most
}

// hasGuessedFee reports whether the order's payment has a fee that may have been lowered since the wallet proved it.
func (o *order) hasGuessedFee() bool { return o.GuessedAt != 0 && o.Fee > 0 && o.Closing == "" }

// doubtPricesAfter has the next payment prove the prices again, if a receipt shows that the settings have changed.
func (w *Wallet) doubtPricesAfter(outcomes []Outcome) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, o := range outcomes {
		if w.pricesProven && o.Receipt != nil && o.Height > w.account.Height {
			w.pricesProven = o.Receipt.Proof.Header.NextSettings == w.account.Proof.Header.NextSettings
		}
	}
}

// checkPricesProven refuses to pay a fee that only an old proof asks for, since it may have been lowered. A caller who
// has named a fee or a limit has agreed to that much.
func (w *Wallet) checkPricesProven(payments []Payment, signed []ledger.Transfer) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.feeLimit != nil || w.pricesProven {
		return nil
	}
	for i, p := range payments {
		if p.isFirstHold = true; signed[i] == nil && p.Fee == 0 && w.leastFee(p) > 0 {
			return fmt.Errorf("the least fee may have been lowered, so name a fee or a limit on fees: %w", errOnlyOldProofs)
		}
	}
	return nil
}

// feeFor returns what to pay for a payment, given any fee that it asks for. The caller holds w.mu.
func (w *Wallet) feeFor(p Payment) (uint64, error) {
	fee, limit := max(p.Fee, w.leastFee(p)), cmp.Or(p.Fee, w.leastFee(p))
	if w.feeLimit != nil {
		limit = *w.feeLimit
	}
	if fee > limit {
		return 0, fmt.Errorf("%w: it would be %s, and the limit is %s", ErrFeeAboveLimit, w.currency.Format(fee), w.currency.Format(limit))
	}
	return fee, nil
}

// samePayment reports whether two transfers were signed for one payment. Only a tag or a ref can show that.
func samePayment(a, b ledger.Transfer) bool {
	return len(a.Tag()) > 0 && equalButForFee(a, b) || a.HasRef() && a.Ref() == b.Ref() && haveSameTerms(a, b)
}

// equalButForFee compares the kinds too, since a seizure can copy every other field of the owner's payment. No leg of
// an exchange stands for another, since their partners may differ.
func equalButForFee(a, b ledger.Transfer) bool {
	return a.Kind() == b.Kind() && a.From() == b.From() && a.SignedNonce() == b.SignedNonce() && a.To() == b.To() && a.Amount() == b.Amount() &&
		!isLeg(a) && a.HoldSeconds() == b.HoldSeconds() && a.ValidUntil() == b.ValidUntil() && a.DeadlineMillis() == b.DeadlineMillis() && a.Ref() == b.Ref() &&
		bytes.Equal(a.Memo(), b.Memo()) && bytes.Equal(a.Tag(), b.Tag()) && isSameChange(a.Approval(), b.Approval())
}
