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

// cancelAll ends the transfers that are signed, the rows that wait for a number, and the orders for co-signers.
func (p *payer) cancelAll(ctx context.Context, d *cancellation) error {
	open, inherited, err := p.openRecords(ctx)
	if d.isNeverPaid = isNeverPaid(err); d.isNeverPaid { // it can close nothing
		return nil
	} else if err != nil {
		return err
	}
	planned, _ := readPlanned(p.folder) // the last check reports that
	waiting, signed := waitingAmong(p.folder, planned), p.store.ByRef()
	unsigned := slices.DeleteFunc(slices.Sorted(maps.Keys(waiting)), func(ref string) bool { return signed[ref] != nil })
	orders := p.ownOrders(p.standing().mayConfirm)
	begun := slices.DeleteFunc(slices.Clone(orders), func(o keptOrder) bool { return !p.standing().hasBegun(o) })
	orders = slices.DeleteFunc(orders, p.standing().hasBegun)
	if d.outcomes, err = p.CancelAll(ctx, open); err != nil {
		return err
	} else if err := p.closeUnused(ctx, d, slices.Concat(inherited, unsigned)); err != nil {
		return err
	} else if err := p.endOrders(ctx, d, orders); err != nil {
		return err
	}
	for _, o := range begun { // what they had paid before this run is no failure of its own
		if err := p.closeRows(ctx, d, o); err != nil {
			return err
		}
	}
	if p.book == nil || slices.ContainsFunc(d.outcomes, isPending) { // the next run does the rest
		return nil
	} else if err := cmp.Or(p.endUnnotedOrders(ctx, d), p.endDisplaced(ctx, d, waiting)); err != nil {
		return exitError{fmt.Errorf("not all is cancelled yet; run the same command again: %w", err), exitUndecided}
	}
	d.hasEndedUnnoted = true
	return nil
}

// waitingAmong returns the numbered rows of the payouts that this machine pays in turn. A draft's rows are its order's to end.
func waitingAmong(folder keyring.Account, planned map[string]ledger.Transfer) map[string]ledger.Transfer {
	isInTurn, waiting := map[string]bool{}, map[string]ledger.Transfer{}
	for ref, t := range planned {
		name, isNumbered := payout.NameOf(ref, t)
		if _, isKnown := isInTurn[name]; isNumbered && !isKnown {
			marked, err := folder.GivenRef(inTurnMark(name))
			isInTurn[name] = marked != "" || err != nil
		}
		if isNumbered && isInTurn[name] {
			waiting[ref] = t
		}
	}
	return waiting
}

// closeUnused closes those of some refs that the book lacks, and that this run has no outcome for.
func (p *payer) closeUnused(ctx context.Context, d *cancellation, refs []string) error {
	if len(refs) == 0 || p.book == nil {
		return nil
	}
	book, isRaced := p.bookAfter(ctx), map[ledger.Ref]bool{}
	for _, o := range d.outcomes {
		if o.Transfer != nil {
			isRaced[o.Transfer.Ref()] = true
		}
	}
	refs = slices.DeleteFunc(slices.Clone(refs), func(ref string) bool {
		_, isUsed := book.Use(ref)
		return isUsed || isRaced[ledger.NamedRef(p.Key(), ref)]
	})
	if len(refs) == 0 {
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
