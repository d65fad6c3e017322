package client

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// A restored store may have lost transfers that are still pending, and no proof shows those. So a payment with a ref leaves
// the wallet only in one of two ways:
//
//   - alone, when the store accounts for every nonce below it; or
//   - in a round, when the store accounts for every nonce up to the round's head.
//
// A head is a filler below the round's payments. It is saved after them, and its memo gives their last nonce. A copy of the
// store that has the head therefore has the payments. A copy that lacks it either takes the head's nonce, and then the
// payments never left, or is found to be behind, and then Reconcile reads from the head which nonces to use up.
// journal/rounds.md has the whole argument.

const headMemo = "round to "

func isFiller(t ledger.Transfer) bool {
	return t.Kind() == ledger.Pay && t.To() == t.From() && t.Amount() == 1
}

// roundEnd returns the nonce after the round that a transfer heads, or 0 if it is no head.
func roundEnd(t ledger.Transfer) uint64 {
	if !isFiller(t) {
		return 0
	}
	digits, isHead := strings.CutPrefix(string(t.Memo()), headMemo)
	last, err := strconv.ParseUint(digits, 10, 53)
	if !isHead || err != nil {
		return 0
	}
	return last + 1
}

func isHead(t ledger.Transfer) bool { return roundEnd(t) > 0 }

// takesHead reports whether a nonce has a head, or is a gap that will get one. The caller holds w.mu.
func (w *legacyWallet) takesHead(nonce uint64) bool {
	return !w.tally.off && nonce < w.end && (w.open[nonce] == nil || slices.ContainsFunc(w.open[nonce], isHead))
}

// awaitedHeads returns the nonces of the heads that still hold payments back. The caller holds w.mu.
func (w *legacyWallet) awaitedHeads() []uint64 {
	passed, _ := slices.BinarySearch(w.heads, w.tally.checked)
	w.heads = w.heads[passed:]
	return w.heads
}

// isStillJoined reports whether a free nonce is kept for the head of a round that cannot leave yet. Signing that head would
// close the round, and each further round costs a block. The caller holds w.mu.
func (w *legacyWallet) isStillJoined(nonce uint64) bool {
	heads := w.awaitedHeads()
	return len(heads) > 1 && nonce == heads[len(heads)-1] && !w.expired[nonce]
}

// A place is where the new payments of one call go.
type place struct {
	first uint64 // their first nonce
	// In a round they wait for the head with this nonce. Until that is signed, later calls join the round.
	head      uint64
	signsHead bool
}

// placeFor puts new payments above all that are open, so that they are confirmed in the order in which they were given.
// The caller holds w.mu, and has reviewed the open transfers.
func (w *legacyWallet) placeFor(fresh []Payment) place {
	if w.tally.off || !slices.ContainsFunc(fresh, hasRef) || len(fresh) == 1 && w.end <= w.tally.checked {
		return place{first: w.end}
	}
	at, earlier := place{first: w.end + 1, head: w.end}, w.awaitedHeads()
	if last := len(earlier) - 1; last >= 0 && earlier[last] >= w.account.Nonce && w.open[earlier[last]] == nil {
		at.first, at.head, earlier = w.end, earlier[last], earlier[:last]
	}
	// To a later wallet with an older proof, an expired transfer would hide that its nonce waits for a head.
	at.signsHead = len(earlier) == 0 || w.expired[at.head]
	return at
}

// replaceSeizedHead gives a round a new head, at the cost of its first payment, if a seizure has used the old head's nonce.
// Otherwise the round would leave with nothing on the chain to say how far it reaches. Next is the account's nonce.
func (w *legacyWallet) replaceSeizedHead(seized []uint64, stored map[uint64][]ledger.Transfer, next uint64) error {
	wasHeads := func(nonce uint64) bool { return stored[nonce] == nil || slices.ContainsFunc(stored[nonce], isHead) }
	if !slices.Contains(seized, next-1) || !slices.ContainsFunc(seized, wasHeads) {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.review(); err != nil || w.end <= next+1 || next < w.account.Nonce {
		return err
	}
	if !w.takesHead(next) {
		head, err := w.signFiller(next, w.end)
		if err == nil {
			err = w.save([]Record{{Transfer: head}})
		}
		if err != nil {
			return err
		}
	}
	w.tally.newHead, w.reviewed = next, false
	return nil
}

// sendable returns the nonce below which payments may leave. The caller holds w.mu.
func (w *legacyWallet) sendable() uint64 {
	if w.tally.off {
		return math.MaxUint64
	}
	end := max(w.tally.checked+1, w.account.Nonce) // a transfer whose nonce is used can do no harm
	if w.account.Proof == nil || w.review() != nil {
		return end
	}
	if heads := w.awaitedHeads(); len(heads) > 0 {
		return max(w.account.Nonce, heads[0])
	}
	return math.MaxUint64
}

// deliver decides a call's transfers, which are in the order of their nonces, a round at a time.
func (w *legacyWallet) deliver(ctx context.Context, since time.Time, all []*Outcome, progress func(decided, total int)) {
	for rest := all; len(rest) > 0; {
		if w.isHeldForWantOfProof(rest[len(rest)-1].Transfer) {
			_ = w.tryRefresh(ctx, time.Now()) // with no proof, the first of them may still leave
		}
		count, err := w.awaitRound(ctx, since, rest)
		if err != nil {
			for _, o := range pendingOf(rest) {
				o.Reason = "it waits for an earlier nonce: " + err.Error()
			}
			break
		}
		if w.leftOver.Swap(false) {
			w.unblock(ctx)
		}
		var options Options
		if before := len(all) - len(rest); progress != nil {
			options.Progress = func(decided, _ int) { progress(before+decided, len(all)) }
		}
		w.decide(ctx, since, rest[:count], options, w.whenStuck)
		rest = pendingOf(rest[count:])
	}
	if len(pendingOf(all)) > 0 {
		w.abandon()
	}
}

// isHeldForWantOfProof reports whether a transfer may not leave, and the account has never been read. That is so in a call
// whose payments were all signed before, which would then send one in each block.
func (w *legacyWallet) isHeldForWantOfProof(t ledger.Transfer) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.resumeTally()
	return w.account.Proof == nil && t.SignedNonce() >= w.sendable()
}

// decide sends transfers until each is decided, and tallies them.
func (w *legacyWallet) decide(ctx context.Context, since time.Time, outcomes []*Outcome, options Options, stuck func(context.Context, []*Outcome)) {
	defer w.notePursued(outcomes)()
	w.client.decideAll(ctx, since, outcomes, options, watch{stuck: stuck})
}

// awaitRound waits until the first of some transfers may leave or has expired, and returns how many may leave. Of the calls
// that wait, one at a time works for all.
func (w *legacyWallet) awaitRound(ctx context.Context, since time.Time, held []*Outcome) (int, error) {
	for waited := false; ; waited = true {
		w.mu.Lock()
		w.resumeTally()
		end, account, leader := w.sendable(), w.account, w.leading
		count := sort.Search(len(held), func(i int) bool { return held[i].Transfer.SignedNonce() >= end })
		for _, o := range held[count:] {
			if account.Proof != nil && o.Transfer.ExpiredAt(account.Height+1) {
				o.reject(api.CodeExpired)
			}
		}
		isOver := count > 0 || held[0].Status == Rejected
		if !isOver && leader == nil {
			w.leading = make(chan struct{})
		}
		w.mu.Unlock()
		var err error
		switch {
		case isOver:
			if waited {
				w.followReplacements(held[:count])
			}
			return count, nil
		case leader == nil:
			err = w.passHead(ctx, since, held[0].Transfer)
			w.mu.Lock()
			close(w.leading)
			w.leading = nil
			w.mu.Unlock()
		default:
			select {
			case <-leader:
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		if err != nil {
			return 0, err
		}
	}
}

// passHead takes a step towards accounting for every nonce up to the first head that holds a transfer back.
func (w *legacyWallet) passHead(ctx context.Context, since time.Time, held ledger.Transfer) error {
	w.mu.Lock()
	isUnread := w.account.Proof == nil
	w.mu.Unlock()
	if isUnread {
		return w.refreshIfVouched(ctx, time.Now()) // which may show that the transfer's nonce is used
	}
	if err := w.checkStore(ctx); err != nil {
		return err
	}
	nonce, head, err := w.nextHead(held.SignedNonce())
	if mustWaitToFill(err) && w.awaitTally(ctx, nonce) == nil && w.refresh(ctx, time.Now()) == nil {
		return nil
	}
	if err != nil || nonce > held.SignedNonce() {
		return err
	}
	if head != nil {
		if isDecided, err := w.sendHead(ctx, since, head); !isDecided {
			return err
		}
	}
	if first, _ := w.doubtfulNonces(nonce + 1); first <= nonce {
		if err := w.proveStore(ctx); err != nil {
			return err
		}
	}
	return w.awaitTally(ctx, nonce)
}

// nextHead returns the nonce of the first head that holds a nonce back, or else a later nonce. Unless the head's nonce is known
// to be used it also returns the head, which it signs if need be.
func (w *legacyWallet) nextHead(held uint64) (nonce uint64, head ledger.Transfer, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.review(); err != nil || held < w.sendable() {
		return held + 1, nil, err
	}
	nonce = w.awaitedHeads()[0]
	if nonce < w.account.Nonce || w.tally.own[nonce] {
		return nonce, nil, nil
	}
	if w.expired[nonce] {
		w.leftOver.Store(true) // so that all gaps are filled together
	}
	if head = w.newest(nonce); head != nil {
		return nonce, head, nil
	}
	head, err = w.filler(nonce)
	if err == nil {
		err = w.save([]Record{{Transfer: head}})
	}
	return nonce, head, err
}

// sendHead reports whether a head was decided. It gives up with no error when another transfer expires, since a call may be
// waiting to hear of that.
func (w *legacyWallet) sendHead(ctx context.Context, since time.Time, head ledger.Transfer) (isDecided bool, _ error) {
	sending, stop := context.WithCancel(ctx)
	defer stop()
	countExpired := func() int {
		w.mu.Lock()
		defer w.mu.Unlock()
		return len(w.expired)
	}
	outcome, before := w.client.newOutcome(head), countExpired()
	stuck := func(ctx context.Context, pending []*Outcome) {
		if w.whenStuck(ctx, pending); countExpired() > before {
			stop()
		}
	}
	if w.leftOver.Swap(false) {
		stuck(ctx, []*Outcome{&outcome})
	}
	w.decide(sending, since, []*Outcome{&outcome}, Options{}, stuck)
	if outcome.Status != Pending || sending.Err() != nil && ctx.Err() == nil {
		return outcome.Status != Pending, nil
	}
	return false, fmt.Errorf("the head of its round is pending (%s)", outcome.Reason)
}

// awaitTally waits a while for the calls that are about to account for the nonces up to this one.
func (w *legacyWallet) awaitTally(ctx context.Context, nonce uint64) error {
	w.mu.Lock()
	isPassed := nonce < w.tally.checked
	w.mu.Unlock()
	if isPassed {
		return nil
	}
	select {
	case <-w.tallied:
	case <-time.After(w.client.config.Patience):
	case <-ctx.Done():
	}
	return ctx.Err()
}
