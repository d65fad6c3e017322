package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

func (w *legacyWallet) cancelAll(ctx context.Context, transfers []ledger.Transfer) ([]Outcome, error) {
	outcomes, all := w.client.newOutcomes(transfers)
	defer w.withholdRejections(ctx, outcomes)
	defer w.client.keepFinal(ctx, all...)
	if err := w.lookUp(ctx, all); err != nil || len(pendingOf(all)) == 0 {
		return outcomes, err
	}
	if err := w.proveStore(ctx); err != nil && !isStoreBehind(err) { // a store that is behind may still cancel
		return outcomes, err
	}
	rivals, err := w.signRivals(transfersOf(pendingOf(all)))
	if err != nil {
		return outcomes, err
	}
	w.sendFillers(ctx, rivals)
	_ = w.lookUp(ctx, all) // what it cannot decide stays pending
	return outcomes, nil
}

// signRivals returns fillers for all nonces up to the last of some transfers.
func (w *legacyWallet) signRivals(transfers []ledger.Transfer) ([]ledger.Transfer, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.review(); err != nil {
		return nil, err
	}
	var end uint64
	unwanted := map[uint64]bool{}
	for _, t := range transfers {
		unwanted[t.SignedNonce()], end = true, max(end, t.SignedNonce()+1)
	}
	var earlier []ledger.Transfer
	for nonce := w.account.Nonce; nonce < end; nonce++ {
		switch t := w.newest(nonce); {
		case unwanted[nonce]:
		case nonce >= w.end:
			return nil, fmt.Errorf("nothing was cancelled, since nonce %d comes first, and this wallet has signed nothing with it; cancel that transfer too", nonce)
		case t != nil && !isFiller(t):
			earlier = append(earlier, t)
		}
	}
	if earlier != nil {
		return nil, &EarlierOpenError{earlier}
	}
	return w.fillUpTo(end, unwanted)
}

// fillUpTo returns a stored filler for each unused nonce below end. It takes those that it has, unless they are unwanted.
// The caller holds w.mu, and has reviewed the open transfers.
func (w *legacyWallet) fillUpTo(end uint64, unwanted map[uint64]bool) (fillers []ledger.Transfer, err error) {
	var signed []Record
	for nonce := w.account.Nonce; nonce < end; nonce++ {
		t := w.newest(nonce)
		if t == nil || !isFiller(t) || t.Fee() < w.currency.MinFee || unwanted[nonce] {
			if t, err = w.filler(nonce); err != nil {
				return nil, err
			}
			signed = append(signed, Record{Transfer: t})
		}
		fillers = append(fillers, t)
	}
	return fillers, w.save(signed)
}

// sendFillers sends nothing else, and returns the outcomes that are still pending when it ends.
func (w *legacyWallet) sendFillers(ctx context.Context, fillers []ledger.Transfer) []*Outcome {
	_, all := w.client.newOutcomes(fillers)
	w.decide(ctx, time.Now(), all, Options{}, func(ctx context.Context, pending []*Outcome) {
		if w.tryRefresh(ctx, time.Now()) == nil {
			w.raiseFees(transfersOf(pending))
			w.followReplacements(pending)
		}
	})
	return pendingOf(all)
}

// raiseFees stores replacements for those of some transfers that need and may have one. Failing costs only time.
func (w *legacyWallet) raiseFees(transfers []ledger.Transfer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.review() != nil {
		return
	}
	var signed []Record
	for _, t := range slices.DeleteFunc(transfers, func(t ledger.Transfer) bool { return t.SignedNonce() < w.account.Nonce }) {
		if dearer, err := w.replacement(t, w.spare()); err == nil && dearer != nil {
			signed = append(signed, Record{Transfer: dearer})
		}
	}
	_ = w.save(signed) // one that is not saved is not followed
}

// An EarlierOpenError says that nothing was cancelled, because payments with lower nonces are still open. Nonces are used in
// order, so those must be paid first, or be cancelled too.
type EarlierOpenError struct {
	Transfers []ledger.Transfer // by nonce
}

func (e *EarlierOpenError) Error() string {
	return fmt.Sprintf("nothing was cancelled, since earlier payments are still open (%d, from nonce %d); cancel those too, or send them first",
		len(e.Transfers), e.Transfers[0].SignedNonce())
}
