package cli

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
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

// draft writes the payout's unpaid rows as an order for co-signers.
func (r *payoutRun) draft(ctx context.Context, cmd *cobra.Command) error {
	if err := cmp.Or(r.unproven, r.check()); err != nil {
		return err
	}
	turn, err := r.nextTurn()
	if err != nil {
		return err
	}
	for _, places := range turn.Closing {
		return atLine(r.read.Rows[places[0]].Line, errors.New("its payout, or an earlier row for its receiver, has been cancelled or rejected, so it is never paid under this name. "+
			"No order was written. Put it in a file with a new --ref"))
	}
	all := slices.Sorted(slices.Values(slices.Concat(turn.Used, turn.Free, slices.Concat(turn.Lines...))))
	order, err := r.draftInTurn(ctx, all, turn.Unequal(r.read.Rows))
	if errors.Is(err, client.ErrAllPaid) {
		return show(cmd, r.flags.asJSON, map[string]int{"count": 0}, "Every row is paid already, so no order was written.\n")
	} else if err != nil {
		return err
	} else if err := r.notePlanned(ctx, order); err != nil {
		return err
	}
	file := r.flags.order
	if err := writeDraft(cmd, file, order, r.read.Name); err != nil {
		return err
	}
	return showOrder(cmd, r.flags.asJSON, payoutOrder{order}, currenciesOf(ctx, r.client),
		describeSteps(order.Preview())+fmt.Sprintf("\nNothing has been sent. Give %s to the co-signers, for `quillway order sign`.\n", file))
}

// draftInTurn drafts the rows at some sorted places, of which those in turn must be paid in their order. An order of one part is paid
// whole, so it keeps the file's.
func (r *payoutRun) draftInTurn(ctx context.Context, all, inTurn []int) (*ledger.Payout, error) {
	order, err := r.draftRows(ctx, all)
	if err != nil || len(inTurn) == 0 || len(order.Preview()) == 1 {
		return order, err
	}
	indexes := make([]int, len(inTurn))
	for n, place := range inTurn {
		indexes[n], _ = slices.BinarySearch(all, place)
	}
	order, err = r.DraftPayoutInTurn(ctx, r.payments(all), indexes)
	return order, withFrozenLines(err, r.read.Rows, all)
}

// describeSteps tells of an order that takes many blocks to send.
func describeSteps(parts []ledger.Transfer) string {
	steps := 1
	for i := 1; i < len(parts); i++ {
		if parts[i].BeginsStep(parts[i-1]) {
			steps++
		}
	}
	if steps <= mostRoundsSingly {
		return ""
	}
	return fmt.Sprintf("\nIt takes %d blocks to send, since a receiver's different rows that have no ref are paid in turn. With a column named ref it would take 2.\n", steps)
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
		if plain := string(row.Memo); memo[1:len(memo)-1] == plain && strings.IndexAny(plain, "=+-@") != 0 && !strings.Contains(plain, ";") {
			memo = plain
		}
		lines = append(lines, []string{row.To.Address(), currency.format(row.Amount), memo})
	}
	return out.WriteAll(lines)
}

// refuseFrozenRows fails if a part that may yet be confirmed pays a receiver who has been frozen since the draft.
func refuseFrozenRows(ctx context.Context, c *client.Client, order payoutOrder) error {
	parts, err := order.Finish()
	if err != nil {
		return err
	}
	if settings, err := c.Settings(ctx); err != nil || settings.Currencies().Of(parts[0].Currency()).Freezer == (ledger.Key{}) {
		return err
	}
	var receivers []ledger.Key
	var partOf []int
	for n, part := range parts {
		for _, row := range part.Rows() {
			receivers, partOf = append(receivers, row.To), append(partOf, n)
		}
	}
	err = c.NewKeylessWallet(parts[0].From(), parts[0].Policy(), nil).Prepare(ctx, receivers...)
	frozen, isFrozen := errors.AsType[*client.FrozenReceiversError](err)
	if !isFrozen {
		return err
	}
	var lines strings.Builder
	isDecided := map[int]bool{}
	for _, i := range frozen.Payments {
		if _, isAsked := isDecided[partOf[i]]; !isAsked {
			o, _ := c.Check(ctx, parts[partOf[i]]) // one that cannot be checked may be pending
			isDecided[partOf[i]] = o.Paid() || o.Status == client.Rejected
		}
		if !isDecided[partOf[i]] {
			fmt.Fprintf(&lines, "\n  row %d: %s", i+1, receivers[i].Address())
		}
	}
	if lines.Len() == 0 {
		return nil
	}
	return fmt.Errorf("%w:%s\nThis run has sent nothing. Add --even-if-frozen, or stop the order with `quillway cancel`, and draft the other rows again", client.ErrReceiverFrozen, &lines)
}

func submitPayout(ctx context.Context, cmd *cobra.Command, c *client.Client, order payoutOrder, wait client.Status, asJSON, evenIfFrozen bool) error {
	const maxShown = 10
	if err := readAsCosigner(c, order.Preview()[0]); err != nil {
		return err
	}
	if !evenIfFrozen {
		if err := refuseFrozenRows(ctx, c, order); err != nil && ctx.Err() == nil { // too late to send, so the rows end pending
			return err
		}
	}
	_, unkept := keepOrder(order, keyring.KeptOrder{})
	warnIfUnnoted(cmd, unkept)
	outcomes, stopped := c.SubmitPayout(ctx, order.Payout, client.Options{Wait: wait})
	if outcomes == nil || errors.Is(stopped, client.ErrNeedsPass) && !outcomes[0].Paid() { // it has sent nothing
		return stopped
	}
	keepEnd(order, outcomes)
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
	case reasons[client.Pending] == client.ReasonOutOfTurn:
		return exitError{fmt.Errorf("the pending rows are not sent, since they come after a row for the same receiver that this order did not pay; %s", draftAgain), exitUndecided}
	case report.Pending > 0:
		return exitError{fmt.Errorf("some rows are pending (%s); run this again, or if they have lapsed or the fee has risen, %s", reasons[client.Pending], draftAgain), exitUndecided}
	case report.Rejected > 0:
		return exitError{fmt.Errorf("the unpaid rows of this order are rejected (%s); %s", reasons[client.Rejected], draftAgain), exitRejected}
	case report.Skipped != nil:
		return exitError{errors.New("some rows were skipped; " + draftAgain), exitRejected}
	}
	return verdict(wait, outcomes...)
}
