package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// checkpointEvery is how often a wallet whose calls overlap saves its checkpoint. After a crash it looks up the transfers since.
const checkpointEvery = 2 * time.Second

// maxSeizures is the most missing nonces that are searched for seizures. A store that lacks more is behind.
const maxSeizures = 1000

// A tally matches the nonces that an account has used with the transfers in its wallet's store. A nonce is accounted for
// once a stored transfer or a seizure is proven to have used it, or Reconcile has settled it. That the store has some transfer with the
// nonce is not enough: that one may have expired, or been signed on an old proof.
type tally struct {
	off   bool // the wallet has no store, or shares its key
	begun bool
	// sawPresent says that some proof of the account was vouched for and had a recent date, and so hid no transfer from before a restore.
	sawPresent bool
	inherited  uint64          // the nonce in the first such proof
	checked    uint64          // every nonce below this is accounted for
	own        map[uint64]bool // the higher ones that are
	scanned    uint64          // every nonce below this is accounted for, or has a call waiting for it
	saved      uint64          // the store has this as its checkpoint
	savedAt    time.Time
	// newHead is the nonce of a head that replaces a seized one. A wallet that began there would send the head's rival.
	newHead uint64
}

// maySign reports whether a new order may take a nonce. An old proof may hide transfers that the store lacks. They would
// have used the first nonce that is not accounted for, so an order that takes that one cannot be paid twice. A later one may be free.
// The caller holds w.mu.
func (w *legacyWallet) maySign(nonce uint64, remembered bool) bool {
	isInDoubt := remembered && w.readAt.IsZero()
	return w.tally.off || w.tally.rulesOutRestore() && !isInDoubt || nonce <= w.tally.checked
}

func (t *tally) notePresent(nonce uint64) {
	if !t.sawPresent {
		t.sawPresent, t.inherited, t.scanned = true, nonce, 0
	}
}

// rulesOutRestore needs more than sawPresent, since one call may get that proof after another has checked the store.
func (t *tally) rulesOutRestore() bool { return t.sawPresent && t.checked >= t.inherited }

// isAwaited reports whether a used nonce can be left to the call that waits for it. An inherited one cannot: that call's
// transfer may have been signed on an old proof, for a nonce that a lost transfer had used. The caller holds w.mu.
func (w *legacyWallet) isAwaited(nonce uint64) bool {
	return nonce >= w.tally.inherited && w.pursued[nonce] != nil
}

func (t *tally) accountFor(nonce uint64) {
	if !t.begun || nonce < t.checked {
		return
	}
	t.own[nonce] = true
	t.advance()
}

func (t *tally) advance() {
	for ; t.own[t.checked]; t.checked++ {
		delete(t.own, t.checked)
	}
}

// checkStore returns a *StoreBehindError unless the store accounts for the nonces of the account as last proven. It asks
// a gateway only about transfers whose outcome the wallet has not seen.
func (w *legacyWallet) checkStore(ctx context.Context) error {
	select {
	case w.checking <- struct{}{}:
		defer func() { <-w.checking }()
	case <-ctx.Done():
		return fmt.Errorf("the store has not been compared with the account: %w", ctx.Err())
	}
	w.mu.Lock()
	w.resumeTally()
	off, begun, end := w.tally.off || w.account.Proof == nil, w.tally.begun, w.account.Nonce
	hasSwitched := w.hasSeenRefs()
	w.mu.Unlock()
	if hasSwitched {
		return errSwitched
	} else if off {
		return nil
	}
	if !begun {
		if err := w.beginTally(end); err != nil {
			return err
		}
	}
	first, doubtful := w.doubtfulNonces(end)
	if first == end {
		return nil
	}
	stored, err := w.storedSince(first)
	if err != nil {
		return err
	}
	own, inHole, err := w.accountedFor(ctx, stored, first, end, doubtful)
	w.accountForAll(own) // even if time ran out, so that the next check begins further on
	if err != nil {
		return err
	}
	isMissing := func(nonce uint64) bool {
		_, isOwn := slices.BinarySearch(own, nonce)
		return doubtful(nonce) && !isOwn
	}
	seized, err := w.seizedAmong(ctx, first, end, isMissing)
	if err == nil {
		err = w.replaceSeizedHead(seized, stored, end)
	}
	if err != nil {
		return err
	}
	own = slices.Sorted(slices.Values(append(own, seized...)))
	w.accountForAll(seized)
	for nonce := first; nonce < end; nonce++ {
		if isMissing(nonce) {
			return &StoreBehindError{First: nonce, End: end, InHole: inHole}
		}
	}
	return nil
}

func (w *legacyWallet) accountForAll(nonces []uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, nonce := range nonces {
		w.tally.accountFor(nonce)
	}
	w.saveCheckpoint()
}

// seizedAmong returns the missing nonces that seizures are proven to have used. No store has those, and they paid no ref.
func (w *legacyWallet) seizedAmong(ctx context.Context, first, end uint64, isMissing func(uint64) bool) (seized []uint64, _ error) {
	w.mu.Lock()
	mayFreeze := w.mayFreeze()
	w.mu.Unlock()
	nonces := map[uint64][]*Outcome{}
	for nonce := first; nonce < end && mayFreeze; nonce++ {
		if isMissing(nonce) {
			nonces[nonce] = []*Outcome{}
		}
		if len(nonces) > maxSeizures {
			return nil, nil
		}
	}
	blocks, err := w.client.findUsers(ctx, w.Key(), nonces)
	for _, users := range blocks {
		users = slices.DeleteFunc(users, func(o *Outcome) bool { return o.Transfer.Kind() != ledger.Seize })
		if len(users) > 0 && ctx.Err() == nil {
			err = cmp.Or(w.client.proveConfirmed(ctx, users), err)
		}
		for _, o := range users {
			if o.Paid() {
				seized = append(seized, o.Transfer.SignedNonce())
			}
		}
	}
	if err != nil && !isUnavailable(err) && !isRefusal(err) { // after those two, the store counts as behind
		return nil, fmt.Errorf("the store could not be compared with the account: %w", err)
	}
	return seized, nil
}

// doubtfulNonces says which nonces below end are neither accounted for nor waited for, and returns the first, or else end.
func (w *legacyWallet) doubtfulNonces(end uint64) (first uint64, doubtful func(uint64) bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	t := &w.tally
	for t.scanned = max(t.scanned, t.checked); t.scanned < end && (t.own[t.scanned] || w.isAwaited(t.scanned)); {
		t.scanned++
	}
	if t.scanned >= end {
		return end, nil
	}
	sure := map[uint64]bool{}
	for nonce := range t.own {
		sure[nonce] = true
	}
	for nonce := range w.pursued {
		sure[nonce] = sure[nonce] || w.isAwaited(nonce)
	}
	return t.scanned, func(nonce uint64) bool { return !sure[nonce] }
}

// resumeTally starts from the checkpoint of a store that keeps one, or from the first nonce if that is lost. The caller holds w.mu.
func (w *legacyWallet) resumeTally() {
	if store, ok := w.store.(CheckpointStore); ok && !w.tally.begun && !w.tally.off {
		start, found := store.Checkpoint()
		if !found {
			start = 0
			store.SetCheckpoint(0) // in place of any that counts for nothing
		}
		w.startTally(start)
	}
}

// beginTally starts from the last mark in any other store. No nonce is taken on trust: a wallet that shared its key, or was of an
// earlier release, signed without checking those below.
func (w *legacyWallet) beginTally(end uint64) error {
	var start uint64
	for first, back := end, uint64(2*noncesPerMark); start == 0 && first > 0; back *= 2 {
		first = end - min(end, back)
		stored, err := w.storedSince(first)
		if err != nil {
			return err
		}
		start = afterLastMark(stored)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.startTally(start)
	return nil
}

func (w *legacyWallet) startTally(start uint64) {
	w.tally.begun, w.tally.checked, w.tally.saved, w.tally.own, w.reviewed = true, start, start, map[uint64]bool{}, false
}

// accountedFor returns, in order, those of some used nonces that the stored transfers account for, and whether a hole
// hid any. A nonce in a hole is not accounted for: any gateway can claim a hole, and another transfer may have used the nonce.
func (w *legacyWallet) accountedFor(ctx context.Context, stored map[uint64][]ledger.Transfer, first, end uint64, wanted func(uint64) bool) (own []uint64, inHole bool, _ error) {
	for settled := min(afterLastMark(stored), end); first < settled; first++ {
		own = append(own, first)
	}
	var newest, others []*Outcome
	for _, nonce := range slices.Sorted(maps.Keys(stored)) {
		if transfers := stored[nonce]; first <= nonce && nonce < end && wanted(nonce) {
			newest = append(newest, new(w.client.newOutcome(transfers[len(transfers)-1])))
		}
	}
	err := w.client.confirmByReceipts(ctx, newest)
	for _, o := range pendingOf(newest) {
		transfers := stored[o.Transfer.SignedNonce()]
		_, earlier := w.client.newOutcomes(transfers[:len(transfers)-1])
		others = append(others, earlier...)
	}
	if err == nil {
		err = w.client.confirmByReceipts(ctx, others)
	}
	outcomes := slices.Concat(newest, others)
	if paid := paidNonces(outcomes); err == nil {
		err = w.lookUp(ctx, slices.DeleteFunc(slices.Clone(outcomes), func(o *Outcome) bool { return paid[o.Transfer.SignedNonce()] }))
	}
	inHole = holeAt(err, Cursor{}) != nil
	used := paidNonces(outcomes)
	// Where the blocks are gone, an earlier release's check is all that there can be.
	if store, ok := w.store.(interface{ looseCheckpoint() uint64 }); ok && inHole {
		end := store.looseCheckpoint()
		for _, o := range pendingOf(outcomes) {
			if nonce := o.Transfer.SignedNonce(); end > nonce {
				used[nonce] = true
			}
		}
	}
	own = append(own, slices.Sorted(maps.Keys(used))...)
	if err != nil && !inHole {
		return own, false, fmt.Errorf("the store could not be compared with the account: %w", err)
	}
	return own, inHole, nil
}

func paidNonces(outcomes []*Outcome) map[uint64]bool {
	paid := map[uint64]bool{}
	for _, o := range outcomes {
		if o.Paid() {
			paid[o.Transfer.SignedNonce()] = true
		}
	}
	return paid
}

// tallyOutcomes takes the outcomes of a call that no longer waits for them. The caller holds w.mu.
func (w *legacyWallet) tallyOutcomes(outcomes []*Outcome) {
	for _, o := range outcomes {
		if nonce := o.Transfer.SignedNonce(); o.Paid() {
			w.tally.accountFor(nonce)
		} else {
			w.tally.scanned = min(w.tally.scanned, nonce)
		}
	}
	if len(w.pursued) == 0 || time.Since(w.tally.savedAt) >= checkpointEvery {
		w.saveCheckpoint()
	}
	select {
	case w.tallied <- struct{}{}:
	default:
	}
}

// saveCheckpoint is called with w.mu held. A checkpoint that is not saved costs only time.
func (w *legacyWallet) saveCheckpoint() {
	t := &w.tally
	switch store, keepsOne := w.store.(CheckpointStore); {
	case t.checked == t.newHead:
		return
	case keepsOne && t.checked > t.saved:
		store.SetCheckpoint(t.checked)
	case !keepsOne && t.checked >= t.saved+noncesPerMark:
		_ = w.saveWithMark(nil, t.checked)
	default:
		return
	}
	t.saved, t.savedAt = t.checked, time.Now()
}

// withholdRejections leaves a rejected payment pending until the store is proven whole. Rejected would mean that it
// is safe to pay again, and one of the missing transfers may have paid this very order.
func (w *legacyWallet) withholdRejections(ctx context.Context, outcomes []Outcome) {
	w.mu.Lock()
	off := w.tally.off
	w.mu.Unlock()
	if !slices.ContainsFunc(outcomes, func(o Outcome) bool { return o.Status == Rejected }) {
		return
	} else if off {
		_ = w.tryRefresh(ctx, time.Now()) // the network may have switched
		return
	}
	err := w.proveStore(ctx)
	for i, o := range outcomes {
		switch {
		case err == nil || o.Status != Rejected:
		case o.Reason == api.CodeNonceUsed:
			outcomes[i].Status, outcomes[i].Reason = Pending, "another transfer has used its nonce, and "+err.Error()
		default:
			outcomes[i].Status, outcomes[i].Reason = Pending, "it has expired, but "+err.Error()
		}
	}
}
