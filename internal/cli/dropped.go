package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/ledger"
)

// refuseOpen fails if a row that has left the file can still be paid, since a gateway may hold it.
func (p *payer) refuseOpen(ctx context.Context, read payoutFile, isDryRun bool) (err error) {
	if read.Kin, err = p.folder.KinOf(read.Name, read.OwnRefs()); err != nil {
		return err
	}
	if len(read.Dropped(read.File, func(ledger.Transfer) bool { return true })) == 0 {
		return nil
	}
	if isOffline := isDryRun && cmp.Or(p.unproven, p.proveAccount(ctx)) != nil; isOffline { // it goes on to say so
		return nil
	}
	open, err := p.openPayments(ctx)
	if err != nil && slices.ContainsFunc(read.Rows, func(row payout.Row) bool { return read.Signed[row.Ref] != nil }) {
		return exitError{err, exitUndecided}
	}
	isOpen := map[string]bool{}
	for _, t := range open {
		isOpen[paymentOf(t)] = true
	}
	dropped := read.Dropped(read.File, func(t ledger.Transfer) bool { return isOpen[paymentOf(t)] })
	if err != nil || len(dropped) == 0 {
		return err
	}
	first := dropped[max(0, slices.IndexFunc(dropped, func(d payout.Dropped) bool { return d.Line != 0 }))]
	stop := fmt.Sprintf("`quillway cancel %s --from %s`", first.ID(p.client.Genesis().ChainID()), p.asFrom())
	fate := "may yet be paid"
	if p.book == nil {
		fate = "would be paid with the rest"
	}
	if p.book == nil && slices.ContainsFunc(open, func(t ledger.Transfer) bool { return t.SignedNonce() < first.SignedNonce() }) {
		stop = fmt.Sprintf("`quillway cancel --all --from %s`, since others are pending before it. That stops all %d", p.asFrom(), len(open))
	}
	return atLine(first.Line, fmt.Errorf("an earlier run signed %s to %s, which is no row of this file, but is still pending and %s. Nothing was sent. "+
		"If that payment is right, first run its command or file again, as it was. If not, stop it with %s. Then run this again",
		p.amounts.Currency.Format(first.Amount()), first.To().Address(), fate, stop))
}

// tellOfUnpaid names the lines that look like rows, but that this run will not pay. It returns what earlier runs signed for
// the notes among them, unless that is proven rejected.
func (p *payer) tellOfUnpaid(ctx context.Context, cmd *cobra.Command, read payoutFile) (signed []rowReport) {
	ctx, cancel := context.WithTimeout(ctx, dryRunPatience)
	defer cancel()
	transfers, isRejected := read.SignedNotes(read.File), map[ledger.Hash]bool{}
	for _, line := range read.SetAside {
		news, mayBePaid := "", false
		for _, t := range transfers[line] {
			id := t.ID(p.client.Genesis().ChainID())
			if _, isTold := isRejected[id]; !isTold {
				outcome, err := p.client.Check(ctx, t)
				if err != nil {
					outcome = client.Outcome{ID: id, Transfer: t, Status: client.Pending}
				}
				if isRejected[id] = outcome.Status == client.Rejected; !isRejected[id] {
					signed, news = append(signed, rowReport{line, reportOutcome(outcome, p.shown())}), news+p.describeEarlier(outcome)
				}
			}
			mayBePaid = mayBePaid || !isRejected[id]
		}
		if mayBePaid {
			cmd.PrintErrf("line %d is a note, but an earlier run signed a row for its receiver.%s\n", line, news)
		} else {
			cmd.PrintErrf("line %d is a note, and is not paid.\n", line)
		}
	}
	var elsewhere []int
	for _, row := range read.Rows {
		if read.IsAnothers(row) && read.IsPaidElsewhere(row.Ref) {
			elsewhere = append(elsewhere, row.Line)
		} else if read.IsAnothers(row) {
			cmd.PrintErrf("line %d: the ref %q was signed outside this payout, and is not paid again.\n", row.Line, row.Ref)
		}
	}
	if len(elsewhere) > 0 {
		cmd.PrintErrf("Another machine has paid the refs of %d rows, the first on line %d, perhaps in another payout. They are not paid again.\n", len(elsewhere), elsewhere[0])
	}
	return signed
}

func (p *payer) describeEarlier(o client.Outcome) string {
	fate := "may have been paid"
	if o.Paid() {
		fate = "HAS been paid"
	}
	return fmt.Sprintf(" %s %s, with the id %s.", p.amounts.Currency.Format(o.Transfer.Amount()), fate, o.ID)
}
