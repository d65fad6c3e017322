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

// The --ref of `send` is the ref of a single payment, but only the name of a payout, whose rows have other refs. To close a ref
// that no row has would stop nothing. So `cancel --ref` first finds out what the name stands for.

// A payoutRecord is what an account's files say of a name as a payout's.
type payoutRecord struct {
	name   string
	roster keyring.Roster
	signed map[string]ledger.Transfer // its rows, by ref
}

func readPayoutRecord(account keyring.Account, name string, signed map[string]ledger.Transfer) (payoutRecord, error) {
	roster, err := account.Roster(name)
	// The note of an invented ref looks like that of a payout from before there were rosters.
	roster.Partial = roster.Partial && !payout.IsInvented(name)
	rows, listed := map[string]ledger.Transfer{}, keyring.Roster{Refs: roster.Refs}
	for ref, t := range signed {
		if listed.MayHave(ref) || payout.IsRowOf(name, ref, t.To()) {
			rows[ref] = t
		}
	}
	return payoutRecord{name, roster, rows}, err
}

func (r payoutRecord) hasBegun() bool { return len(r.signed) > 0 || r.roster.Partial }

// cancelByName cancels the payment or the payout that has a name, and reports whether it was a payout.
func (p *payer) cancelByName(ctx context.Context, name string) (outcomes []client.Outcome, isPayout bool, _ error) {
	signed := p.signedByRef()
	record, err := readPayoutRecord(p.folder, name, signed)
	single := signed[name]
	switch {
	case err != nil:
	case record.roster.Partial:
		err = fmt.Errorf("nothing was cancelled: %q names a payout, and the list of its rows is lost, or it was run by a release that kept none; use --all", name)
	case record.hasBegun() && single != nil && record.signed[name] == nil:
		err = fmt.Errorf("nothing was cancelled: %q names a payout, and also the payment %s; give that id, or use --all", name, single.ID(p.client.Genesis().ChainID()))
	case record.hasBegun():
		outcomes, err = p.cancelSigned(ctx, record.signed)
	case single != nil:
		outcomes, err = p.cancelSigned(ctx, map[string]ledger.Transfer{name: single})
		return outcomes, false, p.adviseReconciling(err)
	default:
		err = p.refuseMisaimed(name)
	}
	if err != nil {
		return nil, false, p.adviseReconciling(err)
	} else if slices.ContainsFunc(outcomes, func(o client.Outcome) bool { return o.Status == client.Pending }) {
		return outcomes, true, nil // the next run does the rest
	}
	outcomes, isPayout, err = p.closeName(ctx, record, outcomes)
	return outcomes, isPayout, p.adviseReconciling(err)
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

// closeName takes the outcomes of the rows that this machine has signed under a name, if any, and adds those that another machine
// has paid. It closes the name itself too, which refuseCancelled goes by, unless there are rows and it comes too late for all.
func (p *payer) closeName(ctx context.Context, record payoutRecord, rows []client.Outcome) (_ []client.Outcome, isPayout bool, err error) {
	var book *sentBook
	if len(rows) > 0 || !p.IsNewRef(record.name) { // a new ref needs no history
		if book, err = p.readBook(ctx); err != nil && len(rows) > 0 {
			return nil, true, exitError{fmt.Errorf("the payout's rows are decided, but its name is not closed yet; run the same command again: %w", err), exitUndecided}
		} else if err != nil {
			return nil, false, err
		} else if book == nil && len(rows) > 0 {
			return rows, true, nil
		}
	}
	if others := p.rowsPaidElsewhere(book, record); len(others) > 0 {
		paid, err := p.CloseRefs(ctx, client.ReasonCancelled, others...) // which finds them in the book, and sends nothing
		if rows = append(rows, paid...); err != nil {
			return nil, true, err
		}
	}
	if len(rows) > 0 && !slices.ContainsFunc(rows, func(o client.Outcome) bool { return !o.Paid() }) {
		return rows, true, nil
	}
	closed, err := p.CloseRefs(ctx, client.ReasonCancelled, record.name)
	switch {
	case errors.Is(err, client.ErrNoRefs):
		return nil, false, fmt.Errorf("%q has signed no such ref on this machine, and %w", p.name, err)
	case err != nil || len(rows) == 0:
		return closed, false, err
	case closed[0].Status != client.Rejected && record.signed[record.name] == nil:
		rows = append(rows, closed...)
	}
	return rows, true, nil
}

// rowsPaidElsewhere returns the refs of a payout's rows that the book has as paid, and that this machine has not signed.
func (p *payer) rowsPaidElsewhere(book *sentBook, record payoutRecord) []string {
	if book == nil {
		return nil
	}
	refs, paid := slices.Clone(record.roster.Refs), map[ledger.Key]int{}
	for ref, e := range book.byRef {
		if to := e.Transfer.To(); ref.IsNamed() && !e.Transfer.IsClose() {
			paid[to]++
			refs = append(refs, payout.NumberedRef(record.name, to, paid[to]))
		}
	}
	refs = slices.DeleteFunc(refs, func(ref string) bool {
		e, isUsed := book.byRef[ledger.NamedRef(p.Key(), ref)]
		return !isUsed || e.Transfer.IsClose() || record.signed[ref] != nil
	})
	slices.Sort(refs)
	return slices.Compact(refs)
}

// refuseMisaimed fails if this wallet has used a name from another account or on another network, where a close here stops nothing.
func (p *payer) refuseMisaimed(name string) error {
	others, err := p.othersThatCount()
	for _, other := range others {
		isOwn := other.Address() == p.folder.Address()
		if p.separateRefs && !isOwn {
			continue
		}
		records, _ := client.ReadFileStore(other.StorePath()) // files that are damaged must not stop a cancellation
		signed := map[string]ledger.Transfer{}
		for _, r := range records {
			signed[r.Ref] = r.Transfer
		}
		if record, _ := readPayoutRecord(other, name, signed); signed[name] == nil && !record.hasBegun() {
			continue
		} else if other.Chain() != p.folder.Chain() {
			return fmt.Errorf("nothing was cancelled: this wallet signed %.160q on the network %s, and may have paid it there. "+
				"If that network was only a trial, add %s", name, other.Chain(), separating(other))
		}
		return fmt.Errorf("nothing was cancelled: this wallet signed %.160q from its account %s; name that with --from, "+
			"and any currency but the first as NAME@CODE. If you mean another payment, add --separate-refs", name, other.Address())
	}
	return err
}

// refuseCancelled fails if a payout's name has been closed, and its file has a row that nothing has been signed for.
func (p *payer) refuseCancelled(book *sentBook, read *payoutFile) error {
	e, isUsed := book.byRef[ledger.NamedRef(p.Key(), read.Name)]
	if !isUsed || !e.Transfer.IsClose() || string(e.Transfer.Memo()) != client.ReasonCancelled {
		return nil
	}
	for _, row := range read.Rows {
		if _, isUsed := book.byRef[ledger.NamedRef(p.Key(), row.Ref)]; !isUsed && read.Signed[row.Ref] == nil {
			return atLine(row.Line, fmt.Errorf("the name %q was cancelled on %s, so no further row is paid under it. Nothing was sent. "+
				"Put the rows that are still owed, and no others, in a file with a new --ref", read.Name, formatTime(e.Time)))
		}
	}
	return nil
}
