package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// An order for co-signers needs its exact nonce, so any transfer that takes that nonce ends it. Only a payout that has begun
// outlives its nonce.

// mostNoncesUsedUp bounds the fees that go to reach an order which was drafted for a later nonce.
const mostNoncesUsedUp = 32

// ownOrders returns those that pass a test, and that the account can end by itself.
func (p *payer) ownOrders(counts func(keptOrder) bool) []keptOrder {
	orders, _ := readKept(p.client.Genesis().ChainID()) // the last check reports that, and it must not stop the rest
	return slices.DeleteFunc(orders, func(o keptOrder) bool { return !o.needsNonceOf(p.Key()) || !counts(o) })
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

// endOrders uses up the nonces of some orders, and adds their outcomes. One that has begun counts as paid.
func (p *payer) endOrders(ctx context.Context, d *cancellation, orders []keptOrder) error {
	if len(orders) == 0 {
		return nil
	}
	book, err := p.readBook(ctx)
	isNear := func(o keptOrder) bool {
		return o.nonce >= book.Nonce && o.nonce-book.Nonce < mostNoncesUsedUp && p.standing().mayConfirm(o)
	}
	for ; book != nil && slices.ContainsFunc(orders, isNear); book, err = p.readBook(ctx) {
		if isClosed, err := p.useUpNonce(ctx); err != nil {
			return err
		} else if !isClosed {
			break
		}
	}
	if err != nil {
		return exitError{fmt.Errorf("an order is still possible; run the same command again: %w", err), exitUndecided}
	}
	for i := 0; i < len(orders) && book != nil && err == nil; i++ {
		if outcome, isKnown := p.outcomeOfOrder(orders[i]); isKnown {
			d.outcomes = append(d.outcomes, outcome)
		}
		err = p.closeRows(ctx, d, orders[i])
	}
	return err
}

// closeRows closes the open rows of a payout that has begun. That takes their texts, which only the machine that drafted it has.
func (p *payer) closeRows(ctx context.Context, d *cancellation, o keptOrder) error {
	if !p.standing().hasBegun(o) {
		return nil
	}
	planned, err := readPlanned(p.folder)
	texts := make(map[ledger.Ref]string, len(planned))
	for text := range planned {
		texts[ledger.NamedRef(p.Key(), text)] = text
	}
	var refs []string
	for _, row := range p.standing().openRows(o) {
		if text := texts[row]; text != "" {
			refs = append(refs, text)
		}
	}
	return cmp.Or(err, p.closeUnused(ctx, d, refs))
}

// outcomeOfOrder goes by the book. It knows nothing of an order that has ended where the book has a gap.
func (p *payer) outcomeOfOrder(o keptOrder) (_ client.Outcome, isKnown bool) {
	if first, isPaid := p.book.entryOf(o.ID); isPaid {
		outcome := outcomeOf(first)
		if first.Transfer.Kind() == ledger.Bulk {
			outcome.Transfer = nil // it has no one amount or receiver
		}
		return outcome, true
	}
	switch {
	case p.standing().mayConfirm(o):
		return client.Outcome{ID: o.ID, Status: client.Pending}, true
	case o.nonce < p.book.Unread:
		return client.Outcome{}, false
	}
	p.folder.ForgetOrder(o.ID) // so that an equal one can be drafted
	if o.nonce >= p.book.Nonce {
		return client.Outcome{ID: o.ID, Status: client.Rejected, Reason: api.CodeExpired}, true
	}
	return client.Outcome{ID: o.ID, Status: client.Rejected, Reason: api.CodeNonceUsed}, true
}
