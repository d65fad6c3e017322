package cli

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

const draftAgain = "run the same `quillway send --csv` with a new --order, which leaves out the rows that are paid"

type payoutOrder struct{ *ledger.Payout }

func (o payoutOrder) preview() []ledger.Transfer { return o.Preview() }

func (o payoutOrder) finish() ([]ledger.Transfer, error) { return o.Finish() }

func (o payoutOrder) merge(other orderFile) error {
	if payout, ok := other.(payoutOrder); ok {
		return o.Merge(payout.Payout)
	}
	return errMixedOrders
}

// writePayout drafts a file's payments for co-signers.
func (f *sendFlags) writePayout(ctx context.Context, cmd *cobra.Command, p *payer, read payoutFile, payments []client.Payment) error {
	if err := cmp.Or(p.unproven, p.checkAgain(read), p.refuseUnchecked()); err != nil {
		return err
	}
	payout, err := p.DraftPayout(ctx, payments)
	if errors.Is(err, client.ErrAllPaid) {
		return show(cmd, f.asJSON, map[string]int{"count": 0}, "Every row is paid already, so no order was written.\n")
	} else if err != nil {
		return withFrozenLines(err, read.Rows)
	}
	refs := make([]string, len(payments))
	for i := range payments {
		refs[i] = payments[i].Ref
	}
	if err := p.folder.NoteDrafted(refs); err != nil {
		return err
	} else if err := writeDocument(f.order, encodeOrder(payout)); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s exists, and may be an order that is still valid; choose another --order", f.order)
	} else if err != nil {
		return err
	}
	return showOrder(cmd, f.asJSON, payoutOrder{payout}, currenciesOf(ctx, p.client), fmt.Sprintf("\nNothing has been sent. Give %s to the co-signers, for `quillway order sign`.\n", f.order))
}

func showPayout(cmd *cobra.Command, asJSON bool, order payoutOrder, known currencies, last string) error {
	t := order.Preview()[0]
	report := struct {
		ID      ledger.Hash  `json:"id"`
		From    string       `json:"from"`
		Count   int          `json:"count"`
		Total   uint64       `json:"total,string"`
		Fees    uint64       `json:"fees,string"`
		Signed  []ledger.Key `json:"signed"`
		Missing int          `json:"missing"`
		currencyReport
	}{ID: order.ID(), From: t.From().Address(), Signed: order.Signers(), Missing: order.Missing(), currencyReport: known.shown(t.Currency())}
	received := map[ledger.Key]uint64{}
	var most ledger.Key
	for _, row := range order.Rows() {
		report.Count, report.Total, report.Fees = report.Count+1, report.Total+row.Amount, report.Fees+t.FeeEach()
		if received[row.To] += row.Amount; received[row.To] > received[most] {
			most = row.To
		}
	}
	text := fmt.Sprintf("A payout on chain %s:\n  from    %s\n  rows    %d, to %d receivers; `quillway order show --rows` lists them\n  total   %s\n  fees    %s\n  most    %s to %s\n  nonce   %d\n  expires %s\n  id      %s\n\n%s",
		order.ChainID().Short(), report.From, report.Count, len(received), report.format(report.Total), report.format(report.Fees),
		report.format(received[most]), most.Address(), t.SignedNonce(), describeExpiry(t), report.ID, describeSigning(order, maySign(t)))
	if report.Code == "" {
		text += unnamedCurrency
	}
	return show(cmd, asJSON, report, "%s%s", text, last)
}

// listRows prints CSV. A memo is a stranger's text, which must not pass for another line, or for a formula.
func listRows(cmd *cobra.Command, order orderFile, known currencies) error {
	payout, ok := order.(payoutOrder)
	if !ok {
		return errors.New("only a payout has rows")
	}
	currency, out := known.shown(payout.Preview()[0].Currency()), csv.NewWriter(cmd.OutOrStdout())
	lines := [][]string{{"to", "amount", "memo"}}
	for _, row := range payout.Rows() {
		memo := strconv.QuoteToGraphic(string(row.Memo))
		if plain := string(row.Memo); memo[1:len(memo)-1] == plain && strings.IndexAny(plain, "=+-@") != 0 {
			memo = plain
		}
		lines = append(lines, []string{row.To.Address(), currency.format(row.Amount), memo})
	}
	return out.WriteAll(lines)
}

func submitPayout(ctx context.Context, cmd *cobra.Command, c *client.Client, order payoutOrder, wait client.Status, asJSON bool) error {
	const maxShown = 10
	if err := readAsCosigner(c, order.Preview()[0]); err != nil {
		return err
	}
	outcomes, stopped := c.SubmitPayout(ctx, order.Payout, client.Options{Wait: wait})
	if outcomes == nil || errors.Is(stopped, client.ErrNeedsPass) && !outcomes[0].Paid() { // it has sent nothing
		return stopped
	}
	report := struct {
		Paid     int   `json:"paid"`
		Pending  int   `json:"pending"`
		Rejected int   `json:"rejected"`
		Skipped  []int `json:"skipped,omitempty"` // the rows' numbers, from 1
	}{}
	text, first, reasons := "", 1, map[client.Status]string{}
	for _, o := range outcomes {
		count, skipped := o.Transfer.RowCount(), o.Transfer.SkippedRows()
		switch reasons[o.Status] = oneLine(o.Reason); {
		case o.Status == client.Rejected:
			report.Rejected += count
		case !o.Paid():
			report.Pending += count
		default:
			report.Paid += count - len(skipped)
		}
		for _, row := range skipped {
			if report.Skipped = append(report.Skipped, first+row); len(report.Skipped) <= maxShown {
				text += fmt.Sprintf("row %d was skipped: its ref is used, its receiver may not be paid that, or the funds ran out\n", first+row)
			}
		}
		first += count
	}
	if err := show(cmd, asJSON, report, "%s%d paid, %d skipped, %d pending, %d rejected.\n", text, report.Paid, len(report.Skipped), report.Pending, report.Rejected); err != nil {
		return exitError{err, exitUndecided}
	}
	switch {
	case stopped != nil:
		return exitError{fmt.Errorf("%w; run this again once that is mended", stopped), exitUndecided}
	case report.Pending > 0:
		return exitError{fmt.Errorf("some rows are pending (%s); run this again, or if they have lapsed or the fee has risen, %s", reasons[client.Pending], draftAgain), exitUndecided}
	case report.Rejected > 0:
		return exitError{fmt.Errorf("the unpaid rows of this order are rejected (%s); %s", reasons[client.Rejected], draftAgain), exitRejected}
	case report.Skipped != nil:
		return exitError{errors.New("some rows were skipped; " + draftAgain), exitRejected}
	}
	return verdict(wait, outcomes...)
}
