package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/ledger"
)

type payoutReport struct {
	Name          string      `json:"name"`
	Paid          int         `json:"paid"`
	Pending       int         `json:"pending"`
	Rejected      int         `json:"rejected"`
	SignedEarlier int         `json:"signed_earlier"`
	Count         int         `json:"count"`
	Total         uint64      `json:"total,string"`
	TotalToSign   uint64      `json:"total_to_sign,string"` // of the rows that no earlier run signed
	DryRun        bool        `json:"dry_run,omitempty"`
	Notes         []int       `json:"notes,omitempty"`        // the lines of those that hold an address
	SignedNotes   []rowReport `json:"signed_notes,omitempty"` // what earlier runs paid, or may have, for those
	Rows          []rowReport `json:"rows,omitempty"`
	currencyReport
}

type rowReport struct {
	Line int `json:"line"`
	outcomeReport
}

func (f *sendFlags) sendFile(ctx context.Context, cmd *cobra.Command, p *payer, file []byte, terms client.Payment) error {
	f.readBook = func() (*sentBook, error) {
		if p.unproven != nil || f.dryRun && p.proveAccount(ctx) != nil {
			return nil, nil // it goes on to say so
		}
		return p.readBook(ctx)
	}
	read, err := f.readPayout(p, file, func(read payoutFile) error { return p.refuseOpen(ctx, read, f.dryRun) },
		func(read payoutFile) error { return f.refuseOtherOrders(p, read) })
	if err != nil {
		return err
	}
	name, rows := read.Name, read.Rows
	report, payments := payoutReport{Name: name, Count: len(rows), DryRun: f.dryRun, Notes: read.SetAside, currencyReport: p.shown()}, make([]client.Payment, len(rows))
	report.SignedNotes = p.tellOfUnpaid(ctx, cmd, read)
	for i, row := range rows {
		payments[i] = row.Payment
		payments[i].Fee, payments[i].ValidUntil, payments[i].EvenIfFrozen = terms.Fee, terms.ValidUntil, terms.EvenIfFrozen
		report.Total += row.Amount
		if read.Signed[row.Ref] != nil {
			report.SignedEarlier++
		} else {
			report.TotalToSign += row.Amount
		}
	}
	hasUnsigned := report.SignedEarlier < len(rows)
	if f.dryRun && hasUnsigned {
		if err := p.refuseUnchecked(); err != nil {
			return err
		}
	}
	if hasUnsigned && p.unproven != nil {
		if !f.dryRun {
			return p.unproven
		}
		report.unproven = true
		return cmp.Or(cmd.Context().Err(), report.showFileAlone(cmd, f.asJSON, p.unproven))
	}
	if f.dryRun && hasUnsigned {
		unsigned := slices.DeleteFunc(slices.Clone(rows), func(row payout.Row) bool { return read.Signed[row.Ref] != nil })
		err := p.proveAccount(ctx)
		if unknown, ok := errors.AsType[*client.UnknownAccountError](err); ok && len(unknown.Unanswered) == 0 {
			cmd.PrintErrf("No gateway knows %s, so it needs its funds first.\n", p.Key().Address())
		} else if err != nil {
			return cmp.Or(cmd.Context().Err(), report.showFileAlone(cmd, f.asJSON, err))
		} else if err := f.rehearse(ctx, p, unsigned); err != nil {
			return err
		}
	}
	if f.dryRun {
		return show(cmd, f.asJSON, &report, "%s", report.plan()+nothingSent)
	}
	cmd.PrintErr(report.plan())
	left := f.timeLeft()
	for i := range payments {
		payments[i].Expires = left
	}
	if f.order != "" {
		return f.writePayout(ctx, cmd, p, read, payments)
	}
	outcomes, err := p.confirm(ctx, payments, func() error { return cmp.Or(p.checkAgain(read), p.refuseUnchecked()) }, client.Options{Wait: f.wait, Progress: func(decided, total int) {
		cmd.PrintErrf("  %d of %d done\n", decided, total)
	}})
	if err != nil {
		return withFrozenLines(err, rows)
	}
	_ = p.store.Close() // each save was synced
	await(ctx, p.client, outcomes, f.wait)
	if f.asJSON {
		report.Rows = make([]rowReport, len(rows))
		for i, o := range outcomes {
			report.Rows[i] = rowReport{rows[i].Line, reportOutcome(o, report.currencyReport)}
		}
	}
	if err := show(cmd, f.asJSON, &report, "%s", report.tally(rows, outcomes)); err != nil {
		return exitError{err, exitUndecided}
	}
	return verdict(f.wait, outcomes...)
}

// readsAtOnce bounds the accounts that a command asks about together.
const readsAtOnce = 512

// dryRunPatience is short, since a dry run can check its file with no network.
const dryRunPatience = 10 * time.Second

// proveAccount is for a dry run, which waits for the network only once.
func (p *payer) proveAccount(ctx context.Context) error {
	if p.unreached != nil {
		return p.unreached
	}
	ctx, cancel := context.WithTimeout(ctx, dryRunPatience)
	defer cancel()
	_, p.unreached = p.client.Account(ctx, p.Key())
	return p.unreached
}

// rehearse makes the checks of the chain that a payout would make before it signs these rows.
func (f *sendFlags) rehearse(ctx context.Context, p *payer, rows []payout.Row) error {
	err := p.CheckStore(ctx) // or rows that are paid would count as yet to pay
	if err != nil || f.evenIfFrozen || p.amounts.Currency.Freezer == (ledger.Key{}) {
		return err
	}
	receivers := make([]ledger.Key, len(rows))
	for i, row := range rows {
		receivers[i] = row.To
	}
	return withFrozenLines(p.Prepare(ctx, receivers...), rows)
}

// withFrozenLines names the rows whose receivers are frozen, if that is why they were refused.
func withFrozenLines(err error, rows []payout.Row) error {
	frozen, ok := errors.AsType[*client.FrozenReceiversError](err)
	if !ok {
		return err
	}
	var lines strings.Builder
	for _, i := range frozen.Payments {
		fmt.Fprintf(&lines, "\n  line %d: %s", rows[i].Line, rows[i].To.Address())
	}
	return fmt.Errorf("%w:%s\nThis run has signed nothing", client.ErrReceiverFrozen, &lines)
}

// A payoutFile is a file that may be paid, and its payout's past.
type payoutFile struct {
	*payout.File
	payout.Past
	paidElsewhere map[string]bool // the refs in Signed that only the book has
}

// readPayout reads a file, and compares it with what its payout has signed. With no --ref, it recognises a file that was
// run before by its contents, or else by its name. A file that fails one of the further checks is not noted as the payout's.
func (f *sendFlags) readPayout(p *payer, data []byte, checks ...func(payoutFile) error) (read payoutFile, err error) {
	_, err = p.folder.Payout(f.ref, filepath.Base(f.csv), data, func(name string) error {
		roster, err := p.folder.Roster(name)
		if err != nil {
			return err
		}
		unended, err := p.folder.Unended()
		if err != nil {
			return err
		}
		mark := fmt.Appendf(nil, "reconciled %q %s", name, data)
		reconciledAs, err := p.folder.GivenRef(mark)
		if err != nil {
			return err
		}
		// A row that another machine has paid is taken for this payout's, since nothing says that it is another's.
		read.paidElsewhere = map[string]bool{}
		mayHaveHad := func(ref string) bool { return read.paidElsewhere[ref] || roster.MayHave(ref) }
		read.Past = payout.Past{Name: name, IsGiven: f.ref != "", IsReconciled: reconciledAs != "" || f.onlyMatches, Signed: p.signedByRef(), MayHaveHad: mayHaveHad, MayBeCut: unended.MayHave}
		if err := f.checkPayout(p, data, &read); err != nil {
			return fmt.Errorf("%s: %w", f.csv, err)
		}
		for _, check := range checks {
			if err := check(read); err != nil {
				return fmt.Errorf("%s: %w", f.csv, err)
			}
		}
		if f.dryRun {
			return errDryRun
		}
		if f.onlyMatches {
			if _, err := p.folder.Ref(name, mark); err != nil {
				return err
			}
		}
		return p.folder.Enrol(name, roster, read.OwnRefs())
	})
	if errors.Is(err, errDryRun) {
		err = nil
	}
	return read, err
}

func (f *sendFlags) checkPayout(p *payer, data []byte, read *payoutFile) (err error) {
	read.File, err = payout.Parse(data, read.Name, p.amounts)
	if err == nil && !f.onlyMatches {
		err = read.Settle(f.expectTotal)
	}
	var book *sentBook
	if err == nil && f.readBook != nil && slices.ContainsFunc(read.Rows, func(row payout.Row) bool { return read.Signed[row.Ref] == nil }) {
		book, err = f.readBook()
	}
	if err == nil && book != nil {
		p.learnRows(book, read)
	}
	if err == nil {
		read.Recognise(read.Rows)
	}
	if err == nil && !f.onlyMatches {
		read.Elsewhere, err = p.signedElsewhere(read.Rows...)
	}
	if err != nil {
		return err
	}
	if err := read.Compare(read.Rows, p.amounts.Currency); err != nil || book == nil {
		return err
	}
	if err := p.refuseCancelled(book, read); err != nil {
		return err
	}
	return p.refuseUnknown(book, read, f.dryRun)
}

// errDryRun keeps a dry run from noting which payout its file belongs to, since later runs would go by that.
var errDryRun = errors.New("a dry run")

// plan says what is about to be paid.
func (r *payoutReport) plan() string {
	return fmt.Sprintf("Payout %q has %d rows, with a total of %s. An earlier run signed %d of them, which leaves %s to pay, plus fees.\n",
		r.Name, r.Count, r.format(r.Total), r.SignedEarlier, r.format(r.TotalToSign))
}

// showFileAlone ends a dry run that could not read the account. It does not say what is left to pay, since the store may lack paid rows.
func (r *payoutReport) showFileAlone(cmd *cobra.Command, asJSON bool, why error) error {
	file := struct {
		Name      string `json:"name"`
		Count     int    `json:"count"`
		Total     uint64 `json:"total,string"`
		DryRun    bool   `json:"dry_run"`
		Notes     []int  `json:"notes,omitempty"`
		Unchecked string `json:"unchecked"`
		currencyReport
	}{r.Name, r.Count, r.Total, true, r.Notes, oneLine(why.Error()), r.currencyReport}
	return show(cmd, asJSON, file, "Payout %q has %d rows, with a total of %s. How much of that is paid already is NOT known: %s.\n%s",
		r.Name, r.Count, r.format(r.Total), file.Unchecked, nothingSent)
}

const nothingSent = "This was a dry run: nothing was signed or sent.\n"

// tally fills in the report's counts, and returns it in words.
func (r *payoutReport) tally(rows []payout.Row, outcomes []client.Outcome) string {
	const maxPendingShown = 10
	const ownRefs = "A row that has a ref of its own needs a new one instead, since --ref does not apply to it.\n"
	var text strings.Builder
	for i, o := range outcomes {
		switch {
		case o.Paid():
			r.Paid++
			continue
		case o.Status == client.Rejected:
			r.Rejected++
		default:
			r.Pending++
			if r.Pending > maxPendingShown {
				continue
			}
		}
		fmt.Fprintf(&text, "line %d: %s (%s), id %s\n", rows[i].Line, o.Status, oneLine(o.Reason), o.ID)
	}
	fmt.Fprintf(&text, "%d paid, %d pending, %d rejected.\n", r.Paid, r.Pending, r.Rejected)
	if r.Rejected > 0 {
		text.WriteString("To pay the rejected rows, put those alone in a file, and give it a new --ref.\n" + ownRefs)
	} else if r.SignedEarlier == len(rows) && r.Paid == len(rows) {
		text.WriteString("This run signed nothing new. To pay these people again, name a new payout with --ref.\n" + ownRefs)
	}
	return text.String()
}
