package client

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/ledger"
)

// raisedFee returns the least that an open transfer must now pay, and whether the wallet may sign that. The caller holds w.mu.
func (w *legacyWallet) raisedFee(t ledger.Transfer) (fee uint64, allowed bool) {
	fee = w.leastFee(Payment{Kind: t.Kind(), isFirstHold: w.firstHolds[t.SignedNonce()]})
	if w.feeLimit != nil {
		return fee, fee <= *w.feeLimit
	}
	return fee, w.unpriced[t.SignedNonce()] && w.pricesProven
}

// replacement returns the same payment at the least fee, or nil if the transfer needs none or the
// limit or the funds allow none. The caller holds w.mu.
func (w *legacyWallet) replacement(t ledger.Transfer, funds uint64) (ledger.Transfer, error) {
	fee, allowed := w.raisedFee(t)
	if t.Fee() >= fee || !allowed || fee-t.Fee() > funds {
		return nil, nil
	}
	if err := w.checkOwn(t); err != nil {
		return nil, err
	}
	payment := t.Payment()
	payment.Fee = fee
	return w.signPayment(payment)
}

// followReplacements points each outcome at the transfer with the highest fee that was signed for its
// payment.
func (w *legacyWallet) followReplacements(pending []*Outcome) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, o := range pending {
		for _, t := range w.open[o.Transfer.SignedNonce()] {
			if t.Fee() > o.Transfer.Fee() && samePayment(t, o.Transfer) {
				*o = w.client.newOutcome(t)
			}
		}
	}
}

// findBlockingHolds lets checkNotBlocked know the first holds. Only other prices can make one's fee too low, so it asks once for
// each of the settings, and then only about holds that would have a payment refused.
func (w *legacyWallet) findBlockingHolds(ctx context.Context) {
	w.mu.Lock()
	isKnown := w.firstHoldsUnder == w.settings && len(w.firstHolds) == 0
	w.mu.Unlock()
	if !isKnown {
		ctx, cancel := context.WithTimeout(ctx, 3*w.client.config.Patience) // an outage must not keep the wallet from signing
		defer cancel()
		w.findFirstHolds(ctx)
	}
}

// findFirstHolds learns which open holds must pay a first hold's fee and do not.
func (w *legacyWallet) findFirstHolds(ctx context.Context) {
	w.mu.Lock()
	earliest, fee, settings := map[ledger.Key]ledger.Transfer{}, w.currency.HoldFee(true), w.settings
	isReviewed := w.review() == nil
	for nonce := range w.open {
		if t := w.newest(nonce); t.Kind() == ledger.Hold && (earliest[t.To()] == nil || nonce < earliest[t.To()].SignedNonce()) {
			earliest[t.To()] = t
		}
	}
	w.mu.Unlock()
	if !isReviewed {
		return
	}
	var reads errgroup.Group
	reads.SetLimit(maxReadsAtOnce)
	found := map[uint64]bool{}
	for address, t := range earliest {
		if t.Fee() >= fee {
			continue
		}
		reads.Go(func() error {
			pocket, err := w.readPocket(ctx, address)
			w.mu.Lock()
			defer w.mu.Unlock()
			if err == nil && pocket.Deadline == 0 {
				found[t.SignedNonce()] = true
			}
			return err
		})
	}
	if reads.Wait() != nil {
		settings = nil // so the pockets are read again
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.firstHolds, w.firstHoldsUnder, w.reviewed = found, settings, w.reviewed && len(found) == 0
}
