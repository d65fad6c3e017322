package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

type cancelFlags struct {
	networkFlags
	payerFlags
	all, separateRefs bool
	ref               string
	trials            trials
}

func newCancelCommand() *cobra.Command {
	var f cancelFlags
	command := &cobra.Command{
		Use:   "cancel (ID | --ref NAME | --all)",
		Short: "Try to stop a pending transfer, or all of an account's",
		Long: `Race a pending payment with a close of its ref, and say which won. It succeeds only
if the payment is proven rejected. The close costs the least fee, and the ref is then
never paid, from any machine. --all cancels every pending payment that this machine
has signed for the account.

--ref takes a payment's ref, or a payout's name. For a payout it cancels each pending row,
and no machine then signs another row under that name. Cancel a payout on the machine
that runs it, since no other knows which rows it has signed.

Below rule version 4 the rival is a payment of 1 to yourself under the same nonce. Those
are confirmed in order, so if earlier transfers are pending it names them and stops.`,
		Example: "  quillway cancel 9f2c... --from shop\n  quillway cancel --ref order-1042 --from shop\n  quillway cancel --all --from shop",
		Args: func(_ *cobra.Command, args []string) error {
			if ways := slices.DeleteFunc([]bool{f.all, f.ref != "", len(args) == 1}, func(is bool) bool { return !is }); len(ways) != 1 || len(args) > 1 {
				return errors.New("give a transfer's id, or else --ref or --all; see `quillway cancel --help`")
			}
			return nil
		},
		RunE: f.run(f.cancel),
	}
	f.bind(command, time.Minute)
	f.bindPayer(command, defaultKey, fromUsage)
	command.Flags().BoolVar(&f.all, "all", false, "cancel every transfer that this machine has signed for the account, and that is still pending")
	command.Flags().StringVar(&f.ref, "ref", "", "cancel the payment or payout that has this `name`, even if it has yet to be ordered")
	command.Flags().BoolVar(&f.separateRefs, "separate-refs", false, "close a name even if this wallet has used it from another account")
	bindTrials(command, &f.trials)
	command.Flags().StringVar(&f.maxFee, "max-fee", "", "the greatest `amount` to pay for each cancellation (default: whatever the least fee is)")
	return command
}

func (f *cancelFlags) cancel(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
	known := currenciesOf(ctx, c)
	if f.maxFee == "" { // it needs the currency only to show amounts, and must reach a gateway before an outage ends
		known = known.within(time.Second)
	}
	from, err := f.source(f.from, 0, known)
	if err != nil {
		return err
	}
	p, err := f.openPayer(ctx, c, from)
	if err != nil {
		return err
	}
	defer p.store.Close()
	p.separateRefs, p.trials, p.separateNetwork = f.separateRefs, f.trials, c.Genesis().Opening.Dev != nil
	outcomes, isPayout, err := f.cancelNamed(ctx, p, args)
	if earlier, ok := errors.AsType[*client.EarlierOpenError](err); ok {
		return fmt.Errorf("%w. With --all it cancels every one.%s", err, listPayments(c, earlier.Transfers, p.shown()))
	}
	if err == nil {
		err = f.report(cmd, outcomes, isPayout, p.shown())
	}
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(outcomes, waitsForReconciling):
		return errMayBePaid
	case slices.ContainsFunc(outcomes, func(o client.Outcome) bool { return o.Status == client.Pending }):
		return exitError{errors.New("it is still possible; run the same command again"), exitUndecided}
	case isPayout && slices.ContainsFunc(outcomes, client.Outcome.Paid):
		return fmt.Errorf("it is too late for the rows above: %q names a payout, and they are confirmed", f.ref)
	case slices.ContainsFunc(outcomes, client.Outcome.Paid):
		return errors.New("it is too late: the transfer is confirmed")
	}
	return nil
}

// cancelNamed also reports whether --ref has named a payout.
func (f *cancelFlags) cancelNamed(ctx context.Context, p *payer, args []string) (_ []client.Outcome, isPayout bool, err error) {
	var unwanted []ledger.Transfer
	switch {
	case f.ref != "":
		return p.cancelByName(ctx, f.ref)
	case f.all:
		unwanted, err = p.openPayments(ctx)
	default:
		unwanted, err = p.signedAs(ctx, args[0])
	}
	if err != nil {
		return nil, false, err
	}
	outcomes, err := p.CancelAll(ctx, unwanted)
	return outcomes, false, err
}

func (f *cancelFlags) report(cmd *cobra.Command, outcomes []client.Outcome, isPayout bool, currency currencyReport) error {
	if !f.all && !isPayout {
		if o := outcomes[0]; o.Status == client.Rejected && o.Transfer == nil {
			cmd.PrintErrf("The ref %q is closed. If another machine has begun a payout with that name, its rows are NOT cancelled: run this there.\n", f.ref)
		}
		return showOutcome(cmd, f.asJSON, outcomes[0], currency)
	}
	report := struct {
		Cancelled int             `json:"cancelled"`
		Transfers []outcomeReport `json:"transfers"`
	}{Transfers: []outcomeReport{}}
	var text strings.Builder
	for _, o := range outcomes {
		report.Transfers = append(report.Transfers, reportOutcome(o, currency))
		switch {
		case o.Status == client.Rejected:
			report.Cancelled++
		case o.Paid() && o.Transfer == nil:
			fmt.Fprintf(&text, "too late: id %s\n", o.ID)
		case o.Paid():
			fmt.Fprintf(&text, "too late: %s to %s, id %s\n", currency.format(o.Transfer.Amount()), o.Transfer.To().Address(), o.ID)
		}
	}
	if isPayout {
		return show(cmd, f.asJSON, report, "%s%d of the %d rows that this machine knows of the payout %q are cancelled.\n", &text, report.Cancelled, len(outcomes), f.ref)
	}
	return show(cmd, f.asJSON, report, "%s%d of %d pending transfers are cancelled. Any that were paid before this run stay paid.\n", &text, report.Cancelled, len(outcomes))
}

// signedAs returns the account's transfer that has an id. One with a ref may have been signed on any machine.
func (p *payer) signedAs(ctx context.Context, id string) ([]ledger.Transfer, error) {
	signed, err := p.store.Since(0)
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(signed, func(t ledger.Transfer) bool { return t.ID(p.client.Genesis().ChainID()).String() == id }); i >= 0 {
		return signed[i : i+1], nil
	}
	if hash := new(ledger.Hash); hash.UnmarshalText([]byte(id)) == nil {
		brief, cancel := context.WithTimeout(ctx, dryRunPatience)
		defer cancel()
		if o, _ := p.client.Lookup(brief, *hash); o.Transfer != nil && o.Transfer.HasRef() && o.Transfer.From() == p.Key() {
			return []ledger.Transfer{o.Transfer}, nil
		}
	}
	return nil, fmt.Errorf("%q signed no such transfer on this machine; name its sender with --from, and any currency but the first as NAME@CODE", p.name)
}

// openPayments returns one transfer for each stored payment to another account that could still be made.
func (p *payer) openPayments(ctx context.Context) (open []ledger.Transfer, _ error) {
	book, err := p.readBook(ctx)
	if err != nil {
		return nil, err
	} else if book == nil {
		account, err := p.client.Account(ctx, p.Key())
		if err != nil {
			return nil, err
		}
		return p.openAfter(account)
	}
	texts := map[string]string{} // by payment
	for text, t := range p.signedByRef() {
		texts[paymentOf(t)] = text
	}
	signed, err := p.store.Since(0)
	seen := map[string]bool{}
	for _, t := range signed {
		text := texts[paymentOf(t)]
		name := paymentOf(t)
		if text != "" {
			name = ledger.NamedRef(p.Key(), text).String()
		}
		if !seen[name] && t.To() != t.From() && p.isUndecided(book, text, t) && t.IsSignedFor(p.client.Genesis().ChainID()) {
			open, seen[name] = append(open, t), true
		}
	}
	return open, err
}

// paymentOf is the same for all the transfers that were signed for one payment.
func paymentOf(t ledger.Transfer) string {
	if t.HasRef() {
		return t.Ref().String()
	}
	return fmt.Sprint(t.SignedNonce(), t.Tag())
}

// openAfter is openPayments below rule version 4.
func (p *payer) openAfter(account client.Account) ([]ledger.Transfer, error) {
	signed, err := p.store.Since(account.Nonce)
	seen := map[string]bool{}
	return slices.DeleteFunc(signed, func(t ledger.Transfer) bool {
		payment := paymentOf(t)
		isLeftOut := seen[payment] || t.To() == t.From() || t.ExpiredAt(account.Height+1)
		seen[payment] = seen[payment] || !isLeftOut
		return isLeftOut
	}), err
}

// listPayments gives the first few of some payments, each on a new line.
func listPayments(c *client.Client, transfers []ledger.Transfer, currency currencyReport) (text string) {
	const maxShown = 10
	for _, t := range transfers[:min(len(transfers), maxShown)] {
		text += fmt.Sprintf("\n  %s to %s, id %s", currency.format(t.Amount()), t.To().Address(), t.ID(c.Genesis().ChainID()))
	}
	return text
}
