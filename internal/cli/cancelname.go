package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/iso20022"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/ledger"
)

// The --ref of `send` is the ref of a single payment, but only the name of a payout or a refund, whose payments have other refs. To
// close a ref that no payment has would stop nothing. So `cancel --ref` ends all that the name stands for. It then closes the name's
// own ref, which every command that takes a name looks for before it signs.

// namedOrders are all that an account's files have under a name.
type namedOrders struct {
	roster  keyring.Roster
	single  ledger.Transfer            // whose ref is the name itself
	signed  map[string]ledger.Transfer // the others, by ref
	planned []string
}

func (n namedOrders) isEmpty() bool {
	return n.single == nil && len(n.signed)+len(n.planned) == 0 && !n.roster.Partial
}

func byRef(records []client.Record) map[string]ledger.Transfer {
	signed := make(map[string]ledger.Transfer, len(records))
	for _, r := range records {
		if r.Ref != "" {
			signed[r.Ref] = r.Transfer
		}
	}
	return signed
}

func readNamed(account keyring.Account, name string, signed map[string]ledger.Transfer) (namedOrders, error) {
	roster, unread := account.Roster(name)
	planned, err := readPlanned(account)
	// The note of an invented ref looks like that of a payout from before there were rosters.
	roster.Partial = roster.Partial && !payout.IsInvented(name)
	found := namedOrders{roster: roster, single: signed[name], signed: map[string]ledger.Transfer{}}
	listed, origins := keyring.Roster{Refs: roster.Refs}, account.Origins()
	isRow := func(ref string) bool { return listed.MayHave(ref) || payout.IsNumberedBy(name, ref) }
	for ref, t := range signed {
		isLink := payout.PaysLink(ref, t)
		if isLink && string(t.Memo()) == name || !isLink && isRow(ref) || client.IsRefundNamed(t.Memo(), name) || iso20022.IsOrigin(origins[ref], name) {
			found.signed[ref] = t
		}
	}
	found.planned = slices.DeleteFunc(slices.Sorted(maps.Keys(planned)), func(ref string) bool { return !isRow(ref) })
	return found, cmp.Or(unread, err)
}

// cancelByName ends what the account has ordered under a name, and closes the name. The command does the same for its other accounts.
func (p *payer) cancelByName(ctx context.Context, d *cancellation, name string, accounts []source) error {
	found, err := readNamed(p.folder, name, p.signedByRef())
	isAlone := len(found.signed)+len(found.planned) == 0
	switch {
	case err != nil:
	case found.roster.Partial:
		err = fmt.Errorf("nothing was cancelled: %q names a payout, and the list of its rows is lost, or it was run by a release that kept none; use --all", name)
	case found.single != nil && isAlone:
		d.outcomes, err = p.cancelSigned(ctx, map[string]ledger.Transfer{name: found.single})
		if err != nil || d.outcomes[0].Status != client.Rejected {
			return err
		}
		return p.noteCancelled(ctx, name) // a link with this memo cannot tell this close from that of the payment alone
	case found.isEmpty() && len(accounts) > 1 && p.isFrozen(ctx): // its close would stay pending, and it has ordered nothing
		d.cannotClose = "is frozen"
		return p.noteCancelled(ctx, name)
	case found.single != nil && found.signed[name] == nil:
		err = fmt.Errorf("nothing was cancelled: %q names a payout, and also the payment %s; give that id, or use --all", name, found.single.ID(p.client.Genesis().ChainID()))
	case isAlone:
		err = p.refuseMisaimed(name, accounts)
	case len(found.signed) > 0:
		d.outcomes, err = p.cancelSigned(ctx, found.signed)
	}
	if err != nil {
		return err
	} else if slices.ContainsFunc(d.outcomes, isPending) {
		d.name = &client.Outcome{Status: client.Pending} // the next run does the rest
		return nil
	}
	err = p.closeName(ctx, d, name, found)
	switch {
	case errors.Is(err, client.ErrNoRefs) && len(d.outcomes) > 0: // nothing can close it
		return nil
	case errors.Is(err, client.ErrNoRefs):
		return fmt.Errorf("%q has signed no such ref on this machine, and %w", p.name, err)
	case isNeverPaid(err) && isAlone:
		d.cannotClose = "has never been paid"
		return p.noteCancelled(ctx, name)
	case err != nil && (len(d.outcomes) > 0 || d.name != nil):
		return exitError{fmt.Errorf("not all that has the name is cancelled yet; run the same command again: %w", err), exitUndecided}
	}
	return err
}

func (p *payer) isFrozen(ctx context.Context) bool {
	account, err := p.client.Account(ctx, p.Key())
	return err == nil && account.Frozen
}

// noteCancelled has this machine refuse a name from the account.
func (p *payer) noteCancelled(ctx context.Context, name string) error {
	return p.folder.Alone(context.WithoutCancel(ctx), func() error { return p.folder.NoteCancelled(name) })
}

// cancelSigned cancels payments in the order of their nonces. One from the network before a refounding can be named only by its ref.
func (p *payer) cancelSigned(ctx context.Context, signed map[string]ledger.Transfer) ([]client.Outcome, error) {
	refs := slices.SortedFunc(maps.Keys(signed), func(a, b string) int {
		return cmp.Or(cmp.Compare(signed[a].SignedNonce(), signed[b].SignedNonce()), cmp.Compare(a, b))
	})
	transfers := make([]ledger.Transfer, len(refs))
	for i, ref := range refs {
		if transfers[i] = signed[ref]; p.earlier != "" && !transfers[i].IsSignedFor(p.client.Genesis().ChainID()) {
			return p.CloseRefs(ctx, client.ReasonCancelled, refs...)
		}
	}
	return p.CancelAll(ctx, transfers)
}

// closeName closes a name's own ref, and only then reads what other machines have paid under it, so that nothing comes between the two.
// The close takes a nonce, which ends any order of the payout's that has not begun. One that has begun needs its rows closed.
func (p *payer) closeName(ctx context.Context, d *cancellation, name string, found namedOrders) error {
	closed, err := p.CloseRefs(ctx, client.ReasonCancelled, name)
	if err != nil {
		return err
	} else if d.name = &closed[0]; isPending(closed[0]) || found.isEmpty() && p.IsNewRef(name) { // a new ref needs no history
		return nil
	}
	book, err := p.readBook(ctx)
	if book == nil {
		return cmp.Or(err, client.ErrBookBehind)
	}
	renumbered, _ := displacedAmong(book, found.signed)
	isRenumbered := map[ledger.Ref]bool{}
	for _, ref := range renumbered {
		isRenumbered[ledger.NamedRef(p.Key(), ref)] = true
	}
	d.outcomes = slices.DeleteFunc(d.outcomes, func(o client.Outcome) bool { // its later number tells what has become of it
		return o.Status == client.Rejected && o.Transfer != nil && isRenumbered[o.Transfer.Ref()]
	})
	if paid := p.paidElsewhere(book, name, found); len(paid) > 0 {
		outcomes, err := p.CloseRefs(ctx, client.ReasonCancelled, paid...) // which finds them in the book, and sends nothing
		if d.outcomes = append(withoutRowsIn(outcomes, d.outcomes, name, found), outcomes...); err != nil {
			return err
		}
	}
	for _, e := range book.ByRef {
		if client.IsRefundNamed(e.Transfer.Memo(), name) && !slices.ContainsFunc(d.outcomes, func(o client.Outcome) bool { return o.ID == e.ID }) {
			paid := []client.Outcome{outcomeOf(e)}
			d.outcomes = append(withoutRowsIn(paid, d.outcomes, name, found), paid...)
		}
	}
	isUsed := func(ref string) bool { _, isUsed := book.Use(ref); return isUsed }
	hasBegun := func(o keptOrder) bool { return o.Payout == name && p.standing().hasBegun(o) }
	if !slices.ContainsFunc(found.planned, isUsed) && len(p.ownOrders(hasBegun)) == 0 {
		return nil
	}
	return p.closeUnused(ctx, d, found.planned)
}

// withoutRowsIn leaves out of some outcomes each rejected row or refund that one of the paid ones is, under another number.
func withoutRowsIn(paid, outcomes []client.Outcome, name string, found namedOrders) []client.Outcome {
	spare, isNumbered := map[rowTerms]int{}, map[ledger.Ref]bool{}
	for _, o := range paid {
		if o.Transfer != nil {
			spare[identityOf(o.Transfer)]++
		}
	}
	for ref, t := range found.signed {
		isNumbered[t.Ref()] = t.HasRef() && (payout.IsRowOf(name, ref, t.To()) || client.IsRefundNamed(t.Memo(), name))
	}
	return slices.DeleteFunc(outcomes, func(o client.Outcome) bool {
		if o.Status != client.Rejected || o.Transfer == nil || !isNumbered[o.Transfer.Ref()] {
			return false
		}
		spare[identityOf(o.Transfer)]--
		return spare[identityOf(o.Transfer)] >= 0
	})
}

func outcomeOf(e client.Entry) client.Outcome {
	return client.Outcome{Transfer: e.Transfer, ID: e.ID, Status: client.Confirmed, Height: e.Height, BlockHash: e.BlockHash, Time: e.Time}
}

// paidElsewhere returns the refs of a payout's rows that the book has as paid, and that this machine has not signed.
func (p *payer) paidElsewhere(book *sentBook, name string, found namedOrders) (refs []string) {
	past := payout.Past{Name: name, Planned: map[string]ledger.Transfer{}}
	for _, ref := range slices.Concat(found.roster.Refs, found.planned) {
		past.Planned[ref] = nil
	}
	past.Learn(maps.Clone(found.signed), book.refs(), nil)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(past.Signed)), func(ref string) bool { return found.signed[ref] != nil && past.Overruled[ref] == nil })
}

// refuseMisaimed fails if this wallet has used a name from an account that the command leaves out, or on another network.
func (p *payer) refuseMisaimed(name string, accounts []source) error {
	others, err := p.othersThatCount()
	for _, other := range others {
		isHere := other.Chain() == p.folder.Chain()
		if p.separateRefs && other.Address() != p.folder.Address() || isHere && slices.ContainsFunc(accounts, func(s source) bool { return s.address.Address() == other.Address() }) {
			continue
		}
		records, _ := client.ReadFileStore(other.StorePath()) // files that are damaged must not stop a cancellation
		if found, _ := readNamed(other, name, byRef(records)); found.isEmpty() {
			continue
		} else if !isHere {
			return fmt.Errorf("nothing was cancelled: this wallet signed %.160q on the network %s, and may have paid it there. "+
				"If that network was only a trial, add %s", name, other.Chain(), separating(other))
		}
		return fmt.Errorf("nothing was cancelled: this wallet signed %.160q from its account %s; name that with --from. "+
			"If you mean another payment, add --separate-refs", name, other.Address())
	}
	return err
}

// refuseNotedCancel fails if a name was cancelled on this machine before the account could close it.
func (p *payer) refuseNotedCancel(name string) error {
	cancelled, err := p.folder.Cancelled()
	if err == nil && cancelled.MayHave(name) {
		return fmt.Errorf("the name %q was cancelled on this machine, so nothing is paid under it. Nothing was sent. To pay anew, use another name", name)
	}
	return err
}

// refuseCancelledName fails if a name is closed, and the ref of a new payment under it is not used yet.
func (p *payer) refuseCancelledName(ctx context.Context, name, ref string) error {
	book, err := p.vouchedBook(ctx)
	if _, isUsed := book.refs().Use(ref); isUsed || err != nil {
		return err
	} else if closed, isClosed := book.refs().CloseOf(name); isClosed {
		return fmt.Errorf("the name %q was cancelled on %s, so nothing more is paid under it. Nothing was sent. To pay anew, use another name", name, formatTime(closed.Time))
	}
	return p.refuseNotedCancel(name)
}
