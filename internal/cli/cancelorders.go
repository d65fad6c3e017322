package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

// An order for co-signers needs its exact nonce, so any transfer that takes that nonce ends it. Only a payout that has begun
// outlives its nonce.

// mostNoncesUsedUp bounds the fees that go to reach an order which was drafted for a later nonce.
const mostNoncesUsedUp = 32

// openOrders returns those of the account's noted orders that pass a test, and that may yet be paid.
func (p *payer) openOrders(ctx context.Context, counts func(keyring.OrderNote) bool) ([]keyring.OrderNote, error) {
	notes, err := p.folder.Orders()
	if notes = slices.DeleteFunc(notes, func(note keyring.OrderNote) bool { return !counts(note) }); len(notes) == 0 {
		return nil, err
	}
	account, err := p.client.Account(ctx, p.Key())
	if err != nil {
		return nil, err
	} else if _, err := p.readBook(ctx); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(notes, func(note keyring.OrderNote) bool {
		hasExpired := note.ValidUntil != 0 && note.ValidUntil <= account.Height || note.DeadlineMillis != 0 && note.DeadlineMillis < account.Proof.Header.TimeMillis
		_, isUnfinished := p.book.progressOf(note)
		return hasExpired || note.Nonce < account.Nonce && !isUnfinished
	}), nil
}

// progressOf returns the transfer with which an order was paid or has begun, if there is one, and whether it has parts left.
func (b *sentBook) progressOf(note keyring.OrderNote) (first client.Entry, isUnfinished bool) {
	if b == nil {
		return first, false
	}
	first, parts := b.byID[note.ID], 0
	for _, e := range b.ByRef {
		if e.ID == note.ID {
			first = e
		}
		if e.Transfer.IsPart() && e.Transfer.SignedNonce() == note.Nonce {
			parts++
		}
	}
	return first, first.Transfer != nil && parts < note.Parts
}

// useUpNonce closes a ref of no payment's, and reports whether that is confirmed.
func (p *payer) useUpNonce(ctx context.Context) (isClosed bool, _ error) {
	ref, err := p.NewRef(ctx)
	if err != nil {
		return false, err
	}
	closed, err := p.CloseRefs(ctx, client.ReasonCancelled, ref)
	return err == nil && !isPending(closed[0]), err
}

// endOrders uses up the nonces of some orders, and adds their outcomes. A payout that has begun needs its rows closed.
func (p *payer) endOrders(ctx context.Context, d *cancellation, orders []keyring.OrderNote) error {
	if len(orders) == 0 {
		return nil
	}
	last := slices.MaxFunc(orders, func(a, b keyring.OrderNote) int { return cmp.Compare(a.Nonce, b.Nonce) })
	book, err := p.readBook(ctx)
	for ; book != nil && book.Nonce <= last.Nonce && last.Nonce-book.Nonce < mostNoncesUsedUp; book, err = p.readBook(ctx) {
		if isClosed, err := p.useUpNonce(ctx); err != nil {
			return err
		} else if !isClosed {
			break
		}
	}
	if err != nil {
		return exitError{fmt.Errorf("an order is still possible; run the same command again: %w", err), exitUndecided}
	}
	for _, note := range orders {
		outcome := client.Outcome{ID: note.ID, Status: client.Pending}
		switch first, isUnfinished := book.progressOf(note); {
		case book == nil || book.Nonce <= note.Nonce:
			d.unstopped = errors.Join(d.unstopped, fmt.Errorf("the order %s can be paid until it expires, or another transfer has its nonce, %d", note.ID, note.Nonce))
		case isUnfinished && note.Payout != "":
			found, err := readNamed(p.folder, note.Payout, nil)
			if err := cmp.Or(err, p.closeUnused(ctx, d, found.planned)); err != nil {
				return err
			}
			continue
		case isUnfinished:
			d.unstopped = errors.Join(d.unstopped, fmt.Errorf("the order %s has begun, and its other parts can be paid until it expires. "+
				"To close their rows, run `quillway cancel --ref` with the payout's name, on the machine that drafted it", note.ID))
		case first.Transfer != nil:
			outcome = outcomeOf(first)
			if first.Transfer.Kind() == ledger.Bulk {
				outcome.Transfer = nil // it has no one amount or receiver
			}
		default:
			outcome.Status, outcome.Reason = client.Rejected, api.CodeNonceUsed
			p.folder.ForgetOrder(note.ID)
		}
		d.outcomes = append(d.outcomes, outcome)
	}
	return nil
}
