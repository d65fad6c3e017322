package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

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
	if d.outcomes, err = p.CancelAll(ctx, open); err != nil {
		return err
	} else if err := p.closeUnused(ctx, d, p.waitingAmong(planned)); err != nil {
		return err
	} else if err := p.endOrders(ctx, d, orders); err != nil {
		return err
	}
	if p.book == nil || slices.ContainsFunc(d.outcomes, isPending) { // the next run does the rest
		return nil
	} else if err := cmp.Or(p.endUnnotedOrders(ctx, d), p.endDisplaced(ctx, d)); err != nil {
		return exitError{fmt.Errorf("not all is cancelled yet; run the same command again: %w", err), exitUndecided}
	}
	return nil
}

// waitingAmong returns the numbered rows of the payouts that this machine pays in turn. A draft's rows are its order's to end.
func (p *payer) waitingAmong(planned map[string]ledger.Transfer) (refs []string) {
	isInTurn := map[string]bool{}
	for _, ref := range slices.Sorted(maps.Keys(planned)) {
		name, isNumbered := payout.NameOf(ref, planned[ref])
		if _, isKnown := isInTurn[name]; isNumbered && !isKnown {
			marked, err := p.folder.GivenRef(inTurnMark(name))
			isInTurn[name] = marked != "" || err != nil
		}
		if isNumbered && isInTurn[name] {
			refs = append(refs, ref)
		}
	}
	return refs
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

// endDisplaced closes the next number of each refund or row whose own number has gone to another. Its command would take that one.
func (p *payer) endDisplaced(ctx context.Context, d *cancellation) error {
	signed := p.signedByRef()
	for _, ref := range slices.Sorted(maps.Keys(signed)) {
		t := signed[ref]
		e, isUsed := p.book.Use(ref)
		_, isRefund := client.RefundedID(t.Memo())
		if !isUsed || decides(e.Transfer, t) || !isRefund && !payout.IsNumbered(ref, t) {
			continue
		}
		book, err := p.readBook(ctx)
		if book == nil {
			return cmp.Or(err, client.ErrBookBehind)
		}
		next := nextNumberFor(book, ref, t)
		if next == "" {
			continue
		}
		p.guarded.overruled = map[string]ledger.Transfer{next: t} // so that the close names a refund, and the outcome shows it
		closed, err := p.CloseRefs(ctx, client.ReasonCancelled, next)
		if p.guarded.overruled = nil; err != nil {
			return err
		} else if d.outcomes = append(d.outcomes, closed...); closed[0].Status != client.Rejected {
			return fmt.Errorf("the ref %s is not closed", next)
		} else if e, isUsed := p.bookAfter(ctx).Use(next); !isUsed || !decides(e.Transfer, t) {
			return fmt.Errorf("another machine may have taken the ref %s", next)
		}
	}
	return nil
}

// bookAfter is the book with what the wallet has just seen confirmed, or nil.
func (p *payer) bookAfter(ctx context.Context) *payout.Book {
	book, _ := p.keptBook(ctx) // one that cannot be read proves nothing
	return book.refs()
}

// decides reports whether the user of a number has paid or rejected a refund or a row, and not only taken its number.
func decides(user, t ledger.Transfer) bool {
	return termsOfTransfer(user) == termsOfTransfer(t) || user.IsClose() && !client.ClosesAnother(user, t.Memo())
}

// nextNumberFor returns the lowest free ref among the numbers of a refund or a row, or nothing if one of them has decided it.
func nextNumberFor(book *sentBook, ref string, t ledger.Transfer) string {
	for stem, number := strings.TrimRight(ref, "0123456789"), 1; ; number++ {
		next := stem + strconv.Itoa(number)
		if e, isUsed := book.Use(next); !isUsed {
			return next
		} else if decides(e.Transfer, t) {
			return ""
		}
	}
}
