package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// review brings the open transfers up to date with the store and the account. The caller holds w.mu.
//
// Invariant: a nonce is given to a new payment only once every transfer signed for it is proven to have
// expired. Anything less could leave two payments competing for one nonce.
func (w *legacyWallet) review() error {
	if w.loaded && w.reviewed {
		return nil
	}
	if !w.loaded {
		stored, err := w.storedOpen()
		if err != nil {
			return err
		}
		for _, t := range stored {
			w.hold(t)
		}
		w.loaded, w.abandonedEnd = true, w.end
		w.leftOver.Store(len(stored) > 0)
		if used := w.account.Nonce; used > 0 && !slices.Contains(w.heads, used-1) { // any used nonce may have been a head's
			w.heads = append(w.heads, used-1)
		}
	}
	for nonce, replacements := range w.open {
		w.open[nonce] = slices.DeleteFunc(replacements, func(t ledger.Transfer) bool { return t.ExpiredAt(w.account.Height + 1) })
		if nonce < w.account.Nonce || len(w.open[nonce]) == 0 {
			delete(w.open, nonce)
			delete(w.unpriced, nonce)
			w.expired[nonce] = true
		}
	}
	maps.DeleteFunc(w.expired, func(nonce uint64, _ bool) bool { return nonce < w.account.Nonce })
	w.funds, w.end, w.reviewed = w.spare(), max(w.account.Nonce, w.tally.checked), true
	for nonce, replacements := range w.open {
		w.funds -= min(w.funds, dearest(replacements))
		w.end = max(w.end, nonce+1)
	}
	w.heads = slices.DeleteFunc(w.heads, func(nonce uint64) bool { return nonce >= w.account.Nonce })
	w.underpriced = nil
	for nonce := max(w.account.Nonce, w.tally.checked); nonce < w.end; nonce++ {
		if t := w.newest(nonce); w.takesHead(nonce) {
			w.heads = append(w.heads, nonce)
		} else if t != nil && !isHead(t) && t.Fee() < w.leastFee(Payment{Kind: t.Kind(), isFirstHold: w.firstHolds[nonce]}) {
			w.underpriced = append(w.underpriced, nonce)
		}
	}
	return nil
}

// storedOpen returns the stored transfers whose nonces are unused. It reads from below any checkpoint, which would pass
// the check of a store that is another wallet's. The caller holds w.mu.
func (w *legacyWallet) storedOpen() ([]ledger.Transfer, error) {
	first := w.account.Nonce
	if first > 0 && w.tally.checked >= first {
		first--
	}
	stored, err := w.store.Since(first)
	if err = cmp.Or(err, w.checkOwn(stored...)); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(stored), func(t ledger.Transfer) bool { return t.SignedNonce() < w.account.Nonce }), nil
}

// newest returns the last of a nonce's open transfers, which is the one that the wallet sends again, or nil. The caller holds w.mu.
func (w *legacyWallet) newest(nonce uint64) ledger.Transfer {
	if replacements := w.open[nonce]; len(replacements) > 0 {
		return replacements[len(replacements)-1]
	}
	return nil
}

// gaps counts the free nonces that open transfers wait behind. The caller holds w.mu, and has reviewed them.
func (w *legacyWallet) gaps() uint64 {
	span := w.end - w.account.Nonce
	return span - min(span, uint64(len(w.open)))
}

func (w *legacyWallet) hold(t ledger.Transfer) {
	replacements := w.open[t.SignedNonce()]
	if !hasTransfer(replacements, t) {
		w.open[t.SignedNonce()], w.end = append(replacements, t), max(w.end, t.SignedNonce()+1)
		w.funds -= min(w.funds, dearest(w.open[t.SignedNonce()])-dearest(replacements))
	}
}

// dearest is the most that one nonce's transfers may take.
func dearest(replacements []ledger.Transfer) (most uint64) {
	for _, t := range replacements {
		if isHead(t) { // its 1 comes back before the round needs it
			most = max(most, t.Fee())
		} else {
			most = max(most, t.Cost())
		}
	}
	return most
}

// save makes transfers durable. No transfer may be sent before it succeeds, or a crash could make the
// wallet forget a payment and pay it again. The caller holds w.mu.
func (w *legacyWallet) save(records []Record) error {
	if len(records) == 0 {
		return nil
	} else if w.hasSeenRefs() {
		return errSwitched
	}
	if err := w.store.Save(records); err != nil {
		w.loaded = false // it may have kept some, whose nonces are then taken
		w.unsaved = append(w.unsaved, slices.DeleteFunc(slices.Clone(records), func(r Record) bool { return r.Ref == "" })...)
		return fmt.Errorf("%w: %w", ErrMayBeStored, err)
	}
	for _, r := range records {
		w.hold(r.Transfer)
	}
	return nil
}

// saveAgain repeats the saves that failed, since a database may yet commit them, and their refs must get no other
// transfer. But it may never take one, so other orders go on once it has taken a filler for that nonce. The record is
// then saved again only if its ref is ordered. The caller holds w.mu.
func (w *legacyWallet) saveAgain(payments []Payment) error {
	for ; len(w.unsaved) > 0; w.unsaved = w.unsaved[1:] {
		r := w.unsaved[0]
		err := w.saveIfMissing(r)
		if err == nil {
			continue
		}
		if !errors.Is(err, ErrMayBeStored) || slices.ContainsFunc(payments, func(p Payment) bool { return p.Ref == r.Ref }) {
			return err
		}
		filler, err := w.signFiller(r.Transfer.SignedNonce(), 0)
		if err == nil {
			err = w.save([]Record{{Transfer: filler}})
		}
		if err != nil {
			return err
		}
		w.setAside[r.Ref] = r
	}
	for _, p := range payments {
		if r, ok := w.setAside[p.Ref]; ok {
			if err := w.saveIfMissing(r); err != nil {
				return err
			}
			delete(w.setAside, p.Ref)
		}
	}
	return nil
}

func (w *legacyWallet) saveIfMissing(r Record) error {
	w.loaded = false // so that it counts as left over, and is sent
	if found, err := w.store.Find(r.Ref); err != nil || found != nil {
		return err
	}
	if err := w.store.Save([]Record{r}); err != nil {
		return fmt.Errorf("%w: %w", ErrMayBeStored, err)
	}
	return nil
}

// filler signs a payment from the wallet to itself, which uses up a nonce and costs only the least fee.
// The caller holds w.mu.
func (w *legacyWallet) filler(nonce uint64) (ledger.Transfer, error) {
	if w.takesHead(nonce) {
		return w.signFiller(nonce, w.end)
	}
	return w.signFiller(nonce, 0)
}

// mustWaitToFill reports whether a filler was refused for a reason that may pass.
func mustWaitToFill(err error) bool {
	return errors.Is(err, ErrFeeAboveLimit) || errors.Is(err, ErrFrozen) || errors.Is(err, errOnlyOldProofs)
}

// signFiller makes the filler the head of the nonces below end, unless that is 0. The caller holds w.mu.
func (w *legacyWallet) signFiller(nonce, end uint64) (ledger.Transfer, error) {
	if w.account.Frozen { // the next nonce is the seizer's to use
		return nil, w.errFrozen()
	}
	fee, err := w.feeFor(Payment{})
	if err != nil {
		return nil, err
	}
	if fee > 0 && w.feeLimit == nil && !w.pricesProven {
		return nil, fmt.Errorf("the least fee may have been lowered, so set a limit on fees: %w", errOnlyOldProofs)
	}
	filler := ledger.Payment{To: w.Key(), Amount: 1, Fee: fee, Nonce: nonce, Tag: ledger.NewTag()}
	if end > 0 {
		filler.Memo = fmt.Appendf(nil, "%s%d", headMemo, end-1)
	}
	return w.signPayment(filler)
}

// notePursued keeps unblock from sending some transfers, until done is called. A gateway that is merely slow would
// otherwise get the wallet's whole backlog again after each wait.
func (w *legacyWallet) notePursued(outcomes []*Outcome) (done func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, o := range outcomes {
		w.pursued[o.Transfer.SignedNonce()] = o.Transfer
	}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, o := range outcomes {
			delete(w.pursued, o.Transfer.SignedNonce())
		}
		w.tallyOutcomes(outcomes)
	}
}

// abandon has the next payment send the open transfers at once, since its deadline may come before it finds itself stuck.
func (w *legacyWallet) abandon() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.abandonedEnd = w.end
	w.leftOver.Store(true)
}

func (w *legacyWallet) whenStuck(ctx context.Context, pending []*Outcome) {
	w.unblock(ctx)
	w.followReplacements(pending)
}

// unblock sends what a payment may be queued behind: earlier transfers that nobody waits for any
// more, and that a gateway may have lost. Failing costs only time, since it is called again.
func (w *legacyWallet) unblock(ctx context.Context) {
	if !w.unblocking.TryLock() {
		return
	}
	defer w.unblocking.Unlock()
	isCurrent := w.tryRefresh(ctx, time.Now()) == nil
	if !isCurrent && !w.mayRemember(ctx) {
		return
	}
	w.findFirstHolds(ctx)
	var unpayable map[uint64]bool
	if isCurrent {
		unpayable = w.findUnpayable(ctx)
	}
	queue, err := w.queue(unpayable, isCurrent)
	w.mu.Lock()
	end := w.sendable()
	queue = slices.DeleteFunc(queue, func(t ledger.Transfer) bool {
		isHeld := t.SignedNonce() >= end && !isHead(t)
		if isHeld && t.SignedNonce() < w.abandonedEnd {
			w.leftOver.Store(true) // to be sent with the next head
		}
		return isHeld || bytes.Equal(w.pursued[t.SignedNonce()], t)
	})
	w.mu.Unlock()
	if err == nil && len(queue) > 0 {
		route, release := w.client.routeFor(queue)
		defer release()
		_, _, _ = route.post(ctx, posting{transfers: queue}) // with no time it goes first
	}
}

// queue returns the first batch of open transfers, having filled the gaps that expired ones left, cancelled the unpayable, and
// replaced those whose fee has become too low.
func (w *legacyWallet) queue(unpayable map[uint64]bool, isCurrent bool) (queue []ledger.Transfer, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	err = w.review()
	if err != nil || len(w.open) == 0 {
		return nil, err
	}
	var signed []Record
	last, funds := slices.Max(slices.Collect(maps.Keys(w.open))), w.funds
	for nonce := w.account.Nonce; nonce <= last && len(queue) < api.MaxBatch; nonce++ {
		var fresh ledger.Transfer
		held := w.newest(nonce)
		if held == nil && w.isStillJoined(nonce) {
			break
		}
		if held != nil && !unpayable[nonce] {
			if next := w.newest(nonce + 1); isHead(held) && next != nil { // a head must not hold up a payment that could go
				w.unpriced[nonce] = w.unpriced[nonce+1] || next.Fee() >= w.currency.MinFee
			}
			fresh, err = w.replacement(held, funds)
		} else {
			held = nil
			fresh, err = w.filler(nonce)
		}
		if isCurrent {
			delete(w.unpriced, nonce)
		}
		switch {
		case mustWaitToFill(err):
			return queue, w.save(signed) // all that follows waits for this nonce
		case err != nil:
			return nil, err
		case fresh == nil:
			queue = append(queue, held)
			continue
		case held != nil:
			funds -= fresh.Fee() - held.Fee()
		}
		queue, signed = append(queue, fresh), append(signed, Record{Transfer: fresh})
	}
	return queue, w.save(signed)
}
