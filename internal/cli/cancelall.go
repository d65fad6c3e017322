package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/ledger"
)

// cancelAll ends the payments that are signed, those that wait for a number, and the orders for co-signers.
func (p *payer) cancelAll(ctx context.Context, d *cancellation) error {
	open, err := p.openPayments(ctx)
	if err != nil {
		return err
	}
	planned, unread := readPlanned(p.folder)
	orders, err := p.openOrders(ctx, func(keyring.OrderNote) bool { return true })
	d.unstopped = errors.Join(unread, err)
	waiting := p.waitingAmong(planned)
	if d.outcomes, err = p.CancelAll(ctx, open); err != nil {
		return err
	} else if err := p.closeInherited(ctx, d, open); err != nil {
		return err
	} else if err := p.closeUnused(ctx, d, slices.Sorted(maps.Keys(waiting))); err != nil {
		return err
	} else if err := p.endOrders(ctx, d, orders); err != nil {
		return err
	}
	if p.book == nil || slices.ContainsFunc(d.outcomes, isPending) { // the next run does the rest
		return nil
	} else if err := cmp.Or(p.endUnnotedOrders(ctx, d), p.endDisplaced(ctx, d, waiting)); err != nil {
		return exitError{fmt.Errorf("not all is cancelled yet; run the same command again: %w", err), exitUndecided}
	}
	return nil
}

// waitingAmong returns the numbered rows of the payouts that this machine pays in turn. A draft's rows are its order's to end.
func (p *payer) waitingAmong(planned map[string]ledger.Transfer) map[string]ledger.Transfer {
	isInTurn, waiting := map[string]bool{}, map[string]ledger.Transfer{}
	for ref, t := range planned {
		name, isNumbered := payout.NameOf(ref, t)
		if _, isKnown := isInTurn[name]; isNumbered && !isKnown {
			marked, err := p.folder.GivenRef(inTurnMark(name))
			isInTurn[name] = marked != "" || err != nil
		}
		if isNumbered && isInTurn[name] {
			waiting[ref] = t
		}
	}
	return waiting
}

// closeUnused closes those of some refs that this machine has not signed, and that the book lacks.
func (p *payer) closeUnused(ctx context.Context, d *cancellation, refs []string) error {
	refs = slices.DeleteFunc(slices.Clone(refs), func(ref string) bool {
		signed, _ := p.store.Find(ref) // it never fails
		_, isUsed := p.book.refs().Use(ref)
		return signed != nil || isUsed
	})
	if len(refs) == 0 || p.book == nil {
		return nil
	}
	closed, err := p.CloseRefs(ctx, client.ReasonCancelled, refs...)
	d.outcomes = append(d.outcomes, closed...)
	return err
}

// endUnnotedOrders ends the payouts that an earlier release drafted, of which it noted only the refs. A close takes the nonce of one
// that has not begun. Their rows are closed only if some order of several parts may be under way.
func (p *payer) endUnnotedOrders(ctx context.Context, d *cancellation) error {
	drafted := p.folder.Drafted()
	if !drafted.Partial && !slices.ContainsFunc(drafted.Refs, func(ref string) bool { _, isUsed := p.book.Use(ref); return !isUsed }) {
		return nil
	} else if isClosed, err := p.useUpNonce(ctx); err != nil || !isClosed {
		return cmp.Or(err, errors.New("a close is pending"))
	} else if _, err := p.readBook(ctx); err != nil {
		return err
	}
	for _, e := range p.book.ByRef {
		if t := e.Transfer; !t.Leads() || t.RowCount() < client.SurelyOnePart || t.DeadlineMillis() != 0 && t.DeadlineMillis() < p.book.TimeMillis {
			continue
		} else if drafted.Partial {
			return fmt.Errorf("%s.drafted is damaged, and the order %s may have parts left; see it to its end, and remove that file", p.folder, e.ID)
		}
		return p.closeUnused(ctx, d, drafted.Refs)
	}
	return nil
}

// closeInherited closes the refs of payments that were pending when the earlier network ended, and that have not been signed again here.
func (p *payer) closeInherited(ctx context.Context, d *cancellation, signedAgain []ledger.Transfer) error {
	if p.earlier == "" || p.book == nil {
		return nil
	}
	isClosed := map[ledger.Ref]bool{}
	for _, t := range signedAgain {
		isClosed[t.Ref()] = true
	}
	isTakenEarlier := map[uint64]bool{} // by a transfer with no ref, which is either the payment or its end
	for _, e := range p.book.byID {
		if e.Height == 0 {
			isTakenEarlier[e.Transfer.SignedNonce()] = true
		}
	}
	var refs []string
	genesis := p.client.Genesis()
	for text, t := range p.signedByRef() {
		ref := ledger.NamedRef(p.Key(), text)
		isOpen := t.Ref() == ref
		if nonce := t.SignedNonce(); !t.HasRef() { // from below rule version 4, so its last height is of the earlier network
			isOpen = !isTakenEarlier[nonce] && (nonce >= p.book.Unread || p.guarded.NeverPaid(text)) && !t.ExpiredAt(genesis.Settings.Additions().Earlier.Height+1)
		}
		if _, isUsed := p.book.ByRef[ref]; isOpen && !isUsed && !isClosed[ref] && t.To() != t.From() && !t.IsSignedFor(genesis.ChainID()) {
			refs = append(refs, text)
		}
	}
	if slices.Sort(refs); len(refs) == 0 {
		return nil
	}
	closed, err := p.CloseRefs(ctx, client.ReasonCancelled, refs...)
	d.outcomes = append(d.outcomes, closed...)
	return err
}
