package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

func (w *legacyWallet) proveStore(ctx context.Context) error {
	if w.badKey != nil {
		return w.badKey
	}
	if err := w.refresh(ctx, time.Now()); err != nil {
		return err
	}
	return w.checkStore(ctx)
}

// A listing is what Missing has read of some nonces.
type listing struct {
	first, end uint64
	roundsEnd  uint64 // the lost rounds have no nonce from this on
}

func newListing(behind *StoreBehindError, missing []Outcome) *listing {
	l := &listing{first: behind.First, end: behind.End}
	for _, o := range missing {
		l.roundsEnd = max(l.roundsEnd, roundEnd(o.Transfer))
	}
	return l
}

func (w *legacyWallet) missing(ctx context.Context, behind *StoreBehindError) ([]Outcome, error) {
	missing, err := w.readMissing(ctx, behind)
	if err == nil || errors.Is(err, ErrOmission) {
		w.listed.Store(newListing(behind, missing))
	}
	return missing, err
}

func (w *legacyWallet) reconcile(ctx context.Context, behind *StoreBehindError, paid []Record) error {
	err := w.proveStore(ctx)
	if err != nil && !isStoreBehind(err) {
		return err
	}
	isBehind := err != nil
	earlier, err := w.checkNamed(behind, paid)
	if err == nil {
		err = w.checkWaitingOrders(ctx, behind, paid)
	}
	if err == nil && isBehind {
		err = w.closeRounds(ctx, behind)
	}
	if err != nil {
		return err
	}
	records, err := w.recordsFor(ctx, paid, earlier)
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.saveWithMark(records, behind.End); err != nil {
		return err
	}
	maps.DeleteFunc(w.tally.own, func(nonce uint64, _ bool) bool { return nonce < behind.End })
	w.tally.checked = max(w.tally.checked, behind.End)
	w.tally.advance()
	w.saveCheckpoint()
	return nil
}

// saveWithMark settles all nonces below end. A store holds only transfers, so that is saved as one that can never be confirmed.
// It comes last: a save that is cut short leaves the store behind. The caller holds w.mu.
func (w *legacyWallet) saveWithMark(records []Record, end uint64) error {
	mark, err := w.signPayment(ledger.Payment{To: w.Key(), Amount: 1, Nonce: end - 1, ValidUntil: 1, Memo: []byte(reconciledMemo)})
	if err != nil {
		return err
	}
	return w.store.Save(append(records, Record{Transfer: mark}))
}

// closeRounds uses up every nonce at which a ref could still be paid a second time: those of the rounds that the missing
// transfers head, and those that the wallet signed before it knew that its store was behind.
func (w *legacyWallet) closeRounds(ctx context.Context, behind *StoreBehindError) error {
	w.mu.Lock()
	unsettled := StoreBehindError{First: min(w.tally.checked, behind.End), End: behind.End}
	w.mu.Unlock()
	read := w.listed.Load() // a caller of Missing has been told of any that cannot be read
	if read == nil || read.first > unsettled.First || read.end < unsettled.End {
		missing, err := w.readWithinReach(ctx, &unsettled)
		if err != nil {
			return err
		}
		read = newListing(&unsettled, missing)
	}
	fillers, err := w.fillRounds(read.roundsEnd)
	if err != nil || len(fillers) == 0 {
		return err
	}
	if pending := w.sendFillers(ctx, fillers); len(pending) > 0 {
		return fmt.Errorf("%d nonces at which a lost payment may wait are not used up yet (%s); reconcile again", len(pending), pending[0].Reason)
	}
	return w.refresh(ctx, time.Now())
}

func (w *legacyWallet) fillRounds(end uint64) ([]ledger.Transfer, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.review(); err != nil {
		return nil, err
	}
	end = max(end, w.end)
	if count, fee := end-w.account.Nonce, w.currency.MinFee; fee > 0 && count > w.spare()/fee {
		return nil, fmt.Errorf("%w: lost payments may wait at %d nonces, and using up each costs %s", ErrInsufficientFunds, count, w.currency.Format(fee))
	}
	return w.fillUpTo(end, nil)
}

// recordsFor returns the records that the store needs for what was paid. A ref has an earlier transfer if it was signed
// again before the wallet could know that its store was behind.
func (w *legacyWallet) recordsFor(ctx context.Context, paid []Record, earlier []ledger.Transfer) (records []Record, _ error) {
	_, signed := w.client.newOutcomes(slices.DeleteFunc(slices.Clone(earlier), func(t ledger.Transfer) bool { return t == nil }))
	if err := w.lookUp(ctx, signed); err != nil {
		return nil, err
	}
	for i, r := range paid {
		if earlier[i] == nil {
			records = append(records, r)
			continue
		}
		outcome := signed[0]
		switch signed = signed[1:]; {
		case outcome.Status == Rejected:
			records = append(records, Record{w.insteadOf(earlier[i]), r.Transfer})
		case !slices.Equal(outcome.Transfer.Unsigned(), r.Transfer.Unsigned()):
			return nil, fmt.Errorf("%w: %q has transfer %s, which is %s", ErrRefReused, r.Ref, outcome.ID, outcome.Status)
		}
	}
	return records, nil
}
