package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// Ref transfers have no order, so an unfreeze that was given up could be confirmed after a later freeze. Those that have no ref of the
// caller's therefore take numbered turns: an account's first has the ref of turn 0, and so on, whatever its kind and whichever machine
// signs it. Only the first free turn is signed. So a later one takes the very ref of any that is still out, or else comes after it.

const freezeDomain = "quillway/freeze-ref/v1"

// takesTurn leaves out admissions, which undo nothing.
func (p Payment) takesTurn() bool {
	return (p.Kind == ledger.Freeze || p.Kind == ledger.Unfreeze) && p.Ref == "" && p.heir == nil
}

// turnRef has the chain's id, so that a book of an earlier network knows none of these.
func (w *Wallet) turnRef(to ledger.Key, number uint32) ledger.Ref {
	chainID := w.client.Genesis().ChainID()
	return hashedRef(binary.BigEndian.AppendUint32(slices.Concat([]byte(freezeDomain), chainID[:], to[:]), number))
}

// rankAt orders the transfers for one turn as text: by their claims, and then an unfreeze before a freeze.
func rankAt(since uint64, kind ledger.TransferKind) string {
	if kind == ledger.Freeze {
		return fmt.Sprintf("%016x%016x", since, 1)
	}
	return fmt.Sprintf("%016x%016x", since, 0)
}

// rankOf is empty for a transfer that takes no turn.
func rankOf(t ledger.Transfer) string {
	if t == nil || t.Kind() != ledger.Freeze && t.Kind() != ledger.Unfreeze || t.Since() == 0 || t.Ref().IsNamed() {
		return ""
	}
	return rankAt(t.Since(), t.Kind())
}

// withRank has the close of a turn say which transfers it is meant for. Another machine's later one has the same ref, and must go on.
func (o *order) withRank(reason string) string {
	if rank := max(o.unwantedRank, rankOf(o.paying)); rank != "" && once.IsReason(reason) {
		return reason + ":" + rank
	}
	return reason
}

// freeTurn returns an account's first turn, from a number on, that no gateway shows to be taken. The gateway that has just proven the
// wallet's account is believed that it is free, so that no freeze waits for one that hangs.
func (w *Wallet) freeTurn(ctx context.Context, to ledger.Key, number uint32) (uint32, error) {
	for c := w.client; ; number++ {
		ref, gateway := w.turnRef(to, number), c.config.Gateways[c.preferred.Load()%uint64(len(c.config.Gateways))]
		r := refRequest(w.key, ref, decision.Search).allowingStale()
		if IsNotFound(c.ask(ctx, gateway, r, new(api.Receipt))) {
			return number, nil
		} else if receipt, err := c.winnerBy(ctx, w.key, ref, r); receipt == nil {
			return number, err
		}
	}
}

// A turnTaker is one of a call's payments.
type turnTaker struct {
	Payment
	outcome *Outcome
	number  uint32 // of its turn
	order   *order
}

// payInTurns is payAll for payments of which some take turns.
func (w *Wallet) payInTurns(ctx context.Context, payments []Payment, options Options) ([]Outcome, error) {
	began, outcomes := time.Now(), make([]Outcome, len(payments))
	var left []*turnTaker
	repeats, firstFor := map[int]int{}, map[ledger.Key]int{}
	for i, p := range payments {
		if first, isRepeat := firstFor[p.To]; p.takesTurn() && isRepeat {
			if repeats[i] = first; p.Kind != payments[first].Kind {
				return nil, invalidPaymentError{fmt.Errorf("payments %d and %d freeze and unfreeze one account, and a call's payments have no order; send one after the other", first+1, i+1)}
			}
			continue
		} else if p.takesTurn() {
			firstFor[p.To] = i
		}
		left = append(left, &turnTaker{Payment: p, outcome: &outcomes[i]})
	}
	if w.provenAccount().Proof != nil {
		_ = w.tryRead(ctx, began, request{goal: decision.Try, oldProofWillDo: true}) // an older proof will do
	} else if err := w.refreshIfVouched(ctx, began); err != nil {
		return nil, w.asRefusal(err)
	}
	since, round := w.provenAccount().checkpoint(), options
	var orderedAt time.Time // by the chain's dates, if nobody vouches that since is of the present
	if !w.wasReadSince(began.Add(-time.Millisecond)) {
		w.mu.Lock()
		orderedAt = w.chainTimeAt(began)
		w.mu.Unlock()
	}
	round.Wait = "" // one that must take another turn does not wait for the others' anchors
	for isFirst := true; len(left) > 0; isFirst, round = false, (Options{}) {
		if err := w.takeTurns(ctx, left, since, began, round); err != nil && isFirst {
			return nil, err
		} else if err != nil {
			break // they stay rejected
		}
		left = slices.DeleteFunc(left, func(t *turnTaker) bool { return !w.hasLostToEarlier(t, since.Height, orderedAt) })
	}
	for i, first := range repeats {
		outcomes[i] = outcomes[first]
	}
	return outcomes, w.client.Await(ctx, outcomes, options.Wait)
}

// takeTurns orders each payment once. The checkpoint was proven before any turn was found free, so it is a true claim.
func (w *Wallet) takeTurns(ctx context.Context, all []*turnTaker, since once.Checkpoint, began time.Time, options Options) error {
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(maxReadsAtOnce)
	payments := make([]Payment, len(all))
	for i, t := range all {
		if payments[i] = t.Payment; t.takesTurn() {
			reads.Go(func() (err error) {
				t.number, err = w.freeTurn(reading, t.To, t.number)
				payments[i].heir = &heir{w.turnRef(t.To, t.number), since}
				return err
			})
		}
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	var orders []*order
	outcomes, err := w.carryOut(ctx, options, func() []*order {
		orders = w.ordersFor(withTimeLeft(payments, began), options)
		w.mu.Lock()
		defer w.mu.Unlock()
		for i, o := range orders {
			if rival := w.orders.byRef[o.ref]; rival != nil && all[i].takesTurn() {
				w.orders.drop(rival, 0) // it is another order, and the ledger decides between the two
			}
		}
		return orders
	})
	if errors.Is(err, ErrRefReused) && w.passTakenTurns(all, orders) {
		return w.takeTurns(ctx, all, since, began, options)
	}
	for i := range outcomes {
		*all[i].outcome, all[i].order = outcomes[i], orders[i]
	}
	return err
}

// passTakenTurns reports whether the wallet has found any turn taken before it signed, as its book may.
func (w *Wallet) passTakenTurns(all []*turnTaker, orders []*order) (found bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, t := range all {
		if t.takesTurn() && orders[i].isUsed() {
			t.number, found = t.number+1, true
		}
	}
	return found
}

// hasLostToEarlier reports whether a payment must take the next turn, since its own went to one that was signed before its call began.
// It yields to a later one. Between the same two blocks nothing shows which was later, and a freeze then goes on. If the proof
// at since may be old, a block above it may still be from before the call, and its date shows that. A close counts as what it was meant for.
func (w *Wallet) hasLostToEarlier(t *turnTaker, since uint64, orderedAt time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	rival := t.order.use
	if !t.takesTurn() || rival == nil {
		return false
	}
	_, closed := splitClose(rival.Transfer.Memo())
	switch order := cmp.Compare(rival.Transfer.Since(), since); {
	case !orderedAt.IsZero() && rival.Time.Before(orderedAt) && !slices.Equal(rival.Transfer, t.order.out):
	case rival.Transfer.IsClose() && closed != "" && closed < rankAt(since, t.Kind) && t.order.Closing == "":
	case t.outcome.Paid() && rival.Height > since, order > 0 || order == 0 && (t.Kind != ledger.Freeze || rival.Transfer.IsClose()):
		return false
	}
	t.number++
	*t.outcome = Outcome{Transfer: t.outcome.Transfer, ID: t.outcome.ID, Status: Rejected, Reason: ReasonRefReused, Rival: rival.ID}
	return true
}
