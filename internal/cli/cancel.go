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
	all bool
}

func newCancelCommand() *cobra.Command {
	var f cancelFlags
	command := &cobra.Command{
		Use:   "cancel (ID | --all)",
		Short: "Try to stop a pending transfer, or all of an account's",
		Long: `Race a pending transfer with a payment of 1 to yourself under the same nonce, and
say which won. It succeeds only if the transfer is proven rejected.

It sends no other payment. An account's transfers are confirmed in order, so if earlier
ones are pending it names them and stops. --all cancels every pending transfer of the
account, such as the rest of a wrong payout, at a fee for each.`,
		Example: "  quillway cancel 9f2c... --from shop\n  quillway cancel --all --from shop",
		Args: func(_ *cobra.Command, args []string) error {
			if f.all && len(args) != 0 || !f.all && len(args) != 1 {
				return errors.New("give a transfer's id, or else --all; see `quillway cancel --help`")
			}
			return nil
		},
		RunE: f.run(f.cancel),
	}
	f.bind(command, time.Minute)
	f.bindPayer(command, defaultKey, fromUsage)
	command.Flags().BoolVar(&f.all, "all", false, "cancel every transfer that this machine has signed for the account, and that is still pending")
	command.Flags().StringVar(&f.maxFee, "max-fee", "", "the greatest `amount` to pay for each cancellation (default: whatever the least fee is)")
	return command
}

func (f *cancelFlags) cancel(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
	p, err := f.openNamed(ctx, c)
	if err != nil {
		return err
	}
	defer p.store.Close()
	var unwanted []ledger.Transfer
	if f.all {
		unwanted, err = p.openPayments(ctx, c)
	} else {
		unwanted, err = p.signedAs(c, args[0])
	}
	if err != nil {
		return err
	}
	outcomes, err := p.CancelAll(ctx, unwanted)
	if earlier, ok := errors.AsType[*client.EarlierOpenError](err); ok {
		return fmt.Errorf("%w. With --all it cancels every one.%s", err, listPayments(c, earlier.Transfers, p.shown()))
	}
	if err == nil {
		err = f.report(cmd, outcomes, p.shown())
	}
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(outcomes, waitsForReconciling):
		return errMayBePaid
	case slices.ContainsFunc(outcomes, func(o client.Outcome) bool { return o.Status == client.Pending }):
		return exitError{errors.New("it is still possible; run the same command again"), exitUndecided}
	case slices.ContainsFunc(outcomes, client.Outcome.Paid):
		return errors.New("it is too late: the transfer is confirmed")
	}
	return nil
}

func (f *cancelFlags) report(cmd *cobra.Command, outcomes []client.Outcome, currency currencyReport) error {
	if !f.all {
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
		case o.Paid():
			fmt.Fprintf(&text, "too late: %s to %s, id %s\n", currency.format(o.Transfer.Amount()), o.Transfer.To().Address(), o.ID)
		}
	}
	return show(cmd, f.asJSON, report, "%s%d of %d pending transfers are cancelled. Any that were paid before this run stay paid.\n", &text, report.Cancelled, len(outcomes))
}

// signedAs returns the stored transfer that has an id.
func (p *payer) signedAs(c *client.Client, id string) ([]ledger.Transfer, error) {
	signed, err := p.store.Since(0)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(signed, func(t ledger.Transfer) bool { return t.ID(c.Genesis().ChainID()).String() == id })
	if i < 0 {
		return nil, fmt.Errorf("%q signed no such transfer on this machine; name its sender with --from, and any currency but the first as NAME@CODE", p.name)
	}
	return signed[i : i+1], nil
}

// openPayments returns one transfer for each stored payment to another account that could still be confirmed.
func (p *payer) openPayments(ctx context.Context, c *client.Client) ([]ledger.Transfer, error) {
	account, err := c.Account(ctx, p.Key())
	if err != nil {
		return nil, err
	}
	return p.openAfter(account)
}

func (p *payer) openAfter(account client.Account) ([]ledger.Transfer, error) {
	signed, err := p.store.Since(account.Nonce)
	seen := map[string]bool{}
	return slices.DeleteFunc(signed, func(t ledger.Transfer) bool {
		payment := fmt.Sprint(t.SignedNonce(), t.Tag()) // the same at any fee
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
