package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// sign returns each payment's transfer, which is in the store by then. It adds to recalled the nonces of those that were there before.
func (w *legacyWallet) sign(ctx context.Context, payments []Payment, recalled map[uint64]bool) ([]ledger.Transfer, error) {
	transfers := make([]ledger.Transfer, len(payments))
	// If every payment was signed before, no gateway is needed here, so a retry ends Pending at worst and
	// never in an error.
	w.mu.Lock()
	missing, err := w.recall(payments, transfers)
	if w.forgets && slices.ContainsFunc(payments, hasRef) {
		err = ErrNoStore
	}
	w.mu.Unlock()
	if errors.Is(err, ErrNoStore) { // unless the network has switched
		if failure := w.refreshIfVouched(ctx, time.Now().Add(-trustFor/6)); failure != nil && !errors.Is(failure, ErrUnknownAccount) {
			return nil, errors.Join(err, failure)
		}
	}
	for _, t := range transfers {
		if t != nil && t.HasRef() {
			return nil, errSwitched
		} else if t != nil {
			recalled[t.SignedNonce()] = true
		}
	}
	if err != nil || missing == 0 {
		return transfers, err
	}
	if err := w.checkNew(payments, transfers); err != nil {
		return nil, err
	}
	for i, p := range payments {
		if p.To == w.key && transfers[i] == nil && bytes.HasPrefix(p.Memo, []byte(headMemo)) {
			return nil, invalidPaymentError{fmt.Errorf("payment %d: in a payment to itself, a memo that begins with %q is the wallet's own", i+1, headMemo)}
		}
	}
	if err := w.client.verifier.Err(); err != nil {
		return nil, err // no outcome could be proven
	}
	turn := w.joinLine()
	defer turn.leave()
	remembers, err := w.proveOrRemember(ctx)
	if remembers {
		// What the wallet remembers may let a payment go, but only a new proof may refuse it: funds may have come.
		err = w.signFromAccount(ctx, turn, payments, transfers, true)
		if !errors.Is(err, ErrBlocked) && !slices.ContainsFunc(mayPass, func(refusal error) bool { return errors.Is(err, refusal) }) {
			return transfers, err
		}
		err = w.refresh(ctx, time.Now())
	}
	if err != nil {
		return nil, w.asRefusal(err)
	}
	return transfers, w.signFromRecentProof(ctx, turn, payments, transfers)
}

// signFromRecentProof waits a while if the newest block is too old to sign from, as it is for a moment after every outage.
func (w *legacyWallet) signFromRecentProof(ctx context.Context, turn *spot, payments []Payment, transfers []ledger.Transfer) error {
	for began, misses := time.Now(), 0; ; misses++ {
		err := w.signFromAccount(ctx, turn, payments, transfers, false)
		if !errors.Is(err, errOnlyOldProofs) || time.Since(began) > w.client.currentWithin() {
			return err
		}
		if w.client.pause(ctx, misses); w.refresh(ctx, time.Now()) != nil {
			return err
		}
	}
}

func (w *legacyWallet) signFromAccount(ctx context.Context, turn *spot, payments []Payment, transfers []ledger.Transfer, remembered bool) error {
	if err := w.checkStore(ctx); err != nil {
		return err
	}
	if err := w.checkPricesProven(payments, transfers); err != nil {
		return err
	}
	payments, err := w.checkReceivers(ctx, payments, transfers)
	if err == nil {
		err = w.checkHolds(ctx, payments, transfers)
	}
	if err != nil {
		return err
	}
	w.findBlockingHolds(ctx)
	turn.awaitTurn(ctx)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.saveAgain(payments); err != nil {
		return err
	}
	// Look again, since a concurrent call may have signed for the same refs while the lock was free.
	if _, err := w.recall(payments, transfers); err != nil {
		return err
	}
	if err := w.review(); err != nil {
		return err
	}
	var fresh []Payment
	for i, p := range payments {
		if transfers[i] == nil {
			fresh = append(fresh, p)
		}
	}
	if len(fresh) == 0 {
		return nil
	}
	if err := w.checkNotBlocked(); err != nil {
		return err
	}
	at := w.placeFor(fresh)
	if err := w.checkAffordable(payments, transfers, w.gaps()+at.first-w.end); err != nil {
		return err
	}
	return w.signMissing(payments, transfers, at, remembered)
}

// signingOrder puts last each payment below the reserve whose receiver an earlier one may open, and each later hold in a new pocket.
// Gateways refuse it until the earlier one is confirmed, so in its own place each would hold up all the rest for a whole wait.
func signingOrder(payments []Payment, reserve uint64) []int {
	var first, last []int
	opened := map[ledger.Key]bool{}
	for i, p := range payments {
		if (p.Amount < reserve || p.holds()) && opened[p.To] {
			last = append(last, i)
		} else {
			first, opened[p.To] = append(first, i), p.isFirstHold || p.Amount >= reserve && !p.holds()
		}
	}
	return append(first, last...)
}

// signMissing signs the new payments in their place. The caller holds w.mu, and has checked their terms.
// If it fails it leaves transfers as they were, since another try takes whatever is there for stored.
func (w *legacyWallet) signMissing(payments []Payment, transfers []ledger.Transfer, at place, remembered bool) error {
	var records []Record
	nonce, signed := at.first, slices.Clone(transfers)
	for _, i := range signingOrder(payments, max(w.currency.Reserve, 1)) {
		p := payments[i]
		if transfers[i] != nil {
			continue
		}
		if !w.maySign(nonce, remembered) {
			return errOnlyOldProofs
		}
		transfer, err := w.signPayment(w.complete(p, nonce))
		if err != nil {
			return fmt.Errorf("payment %d: %w", i+1, err)
		}
		signed[i], w.unpriced[nonce] = transfer, remembered && p.Fee == 0
		records, nonce = append(records, Record{p.Ref, transfer}), nonce+1
	}
	if at.signsHead {
		head, err := w.signFiller(at.head, nonce)
		if err != nil {
			return err
		}
		records = append(records, Record{Transfer: head})
	}
	opensRound := at.first > w.end
	if err := w.save(records); err != nil {
		return err
	}
	copy(transfers, signed)
	if opensRound {
		w.heads = append(w.heads, at.head)
	}
	return nil
}

// checkAffordable keeps back the fees of the fillers that must go first. The caller holds w.mu.
func (w *legacyWallet) checkAffordable(payments []Payment, transfers []ledger.Transfer, fillers uint64) error {
	cost, err := w.checkTerms(payments, transfers)
	if err != nil {
		return err
	}
	if fillers > 0 {
		cost = max(cost, 1) // a filler's 1 comes back, but must be there
		cost += min(w.currency.MinFee, (math.MaxUint64-cost)/fillers) * fillers
	}
	return w.checkFunds(cost, w.funds)
}

// complete fills in what a payment leaves to the wallet. The caller holds w.mu.
func (w *legacyWallet) complete(p Payment, nonce uint64) ledger.Payment {
	return ledger.Payment{
		Kind: p.Kind, To: p.To, Amount: p.Amount, Fee: max(p.Fee, w.leastFee(p)), Nonce: nonce, ValidUntil: w.expiry(p, nonce), Memo: p.Memo, Tag: ledger.NewTag(),
		Pocket: p.Pocket, HoldSeconds: p.holdSeconds(),
	}
}

// expiry is a height, since these rules know no other.
func (w *legacyWallet) expiry(p Payment, nonce uint64) uint64 {
	if p.Expires > 0 {
		now := w.chainTimeAt(time.Now())
		byTime := w.lastHeight(Payment{}, uint64((p.timeFrom(now)-1)/w.settings.BlockInterval(w.client.Genesis()))+1)
		if !p.EndsAt.IsZero() && !now.Before(p.EndsAt) {
			byTime = max(w.account.Height, 1) // which no new block has
		}
		return min(cmp.Or(w.lastHeight(p, 0), byTime), byTime)
	} else if !w.mayFreeze() && !p.holds() {
		return w.lastHeight(p, 0)
	}
	return w.lastHeight(p, w.blocksIn(DefaultLifetime+time.Duration(nonce-w.account.Nonce)*lifetimePerQueued))
}

// completeOrder is complete for NewOrder.
func (w *legacyWallet) completeOrder(p Payment, nonce uint64) ledger.Payment {
	if p.Expires == 0 {
		p.ValidFor = cmp.Or(p.ValidFor, w.blocksIn(OrderLifetime))
	}
	return w.complete(p, nonce)
}
