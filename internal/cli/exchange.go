package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

func newExchangeCommand() *cobra.Command {
	f := new(sendFlags)
	command := &cobra.Command{
		Use:   "exchange POCKET AMOUNT POCKET AMOUNT --order FILE",
		Short: "Write an order in which two pockets pay their payees, both or neither",
		Long: `Write an order in which two pockets pay their payees, both or neither. They must have the
same takers, who sign it; see "quillway order". Each pocket pays the least fee too.

Whoever signs last can wait to see how the rate moves, so the order expires soon. It has the
pockets' next nonces, so of the orders that are open at once only one can be confirmed.`,
		Example: "  quillway pocket exchange qw1... 100USD qw1... 1705MXN --memo quote-4471 --order trade.json",
		Args:    cobra.ExactArgs(4),
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
			if f.validFor == 0 && cmd.Flags().Changed("valid-for") {
				return errors.New("an exchange must expire, so --valid-for cannot be 0")
			}
			var legs [2]client.Leg
			for i := range legs {
				terms, from, err := f.pocketSource(ctx, c, args[2*i])
				if legs[i] = (client.Leg{Pocket: terms, Memo: []byte(f.memo), EvenIfFrozen: f.evenIfFrozen}); err == nil {
					legs[i].Amount, err = from.amounts.Parse(args[2*i+1])
				}
				if err != nil {
					return fmt.Errorf("leg %d: %w", i+1, err)
				}
			}
			trade, err := c.NewTrade(ctx, legs[0], legs[1], f.validFor)
			if err != nil {
				return err
			}
			return f.saveOrder(ctx, cmd, c, tradeOrder{trade})
		}),
	}
	f.bind(command, time.Minute)
	bindUnit(command, &f.unit)
	bindEvenIfFrozen(command, &f.evenIfFrozen)
	flags := command.Flags()
	flags.StringVar(&f.memo, "memo", "", "a public note of up to 64 bytes, on both legs")
	flags.Uint64Var(&f.validFor, "valid-for", 0, "let it expire after this many `blocks` (default: those of 30 s, and at least 15)")
	flags.StringVar(&f.order, "order", "", "the `file` to write for the takers")
	_ = command.MarkFlagRequired("order") // it exists
	return command
}

// checkExchange comes before a signature. Only the chain's height says how long an expiry is, so it uses the network,
// unless the signer has named the last block that they accept.
func checkExchange(cmd *cobra.Command, trade *ledger.Trade, trust offlineFlags, until uint64) error {
	legs := trade.Preview()
	switch end := legs[0].ValidUntil(); {
	case slices.ContainsFunc(legs[:], ledger.Transfer.IsRefund):
		return errors.New("a leg pays its own pocket's home, and so gives the other party nothing")
	case until >= end:
		return nil
	case until > 0:
		return fmt.Errorf("it is valid until block %d, which is after --until", end)
	}
	network := networkFlags{genesis: trust.genesis, signers: trust.signers, timeout: 10 * time.Second}
	err := network.run(func(ctx context.Context, _ *cobra.Command, c *client.Client, _ []string) error {
		return c.CheckTrade(ctx, trade, 0)
	})(cmd, nil)
	if err != nil {
		return fmt.Errorf("%w. To sign offline, or to allow longer, give --until with the last block that you accept", err)
	}
	return nil
}

// showExchange is showOutcome for both legs, which have one status.
func showExchange(cmd *cobra.Command, asJSON bool, legs []client.Outcome, known currencies) error {
	report, text := struct {
		ID     ledger.Hash     `json:"id"`
		Status client.Status   `json:"status"`
		Legs   []outcomeReport `json:"legs"`
	}{ID: legs[0].ID, Status: legs[0].Status}, ""
	for _, o := range legs {
		currency := known.shown(o.Transfer.Currency())
		report.Legs, text = append(report.Legs, reportOutcome(o, currency)), text+describeOutcome(o, currency)
	}
	return show(cmd, asJSON, report, "%s", text)
}
