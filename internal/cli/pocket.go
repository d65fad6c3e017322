package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

func newPocketCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "pocket",
		Short: "Hold money for a pick-up or an exchange, with a refund if nobody takes it",
		Long: `A pocket holds money until a deadline. Until then its takers can pay its payee from it, or
give it back to its home, and can pay nobody else. Then the rest goes home by itself.

A POCKET is the address that "hold" prints. If no gateway has its history, give the hex of
its terms instead, which --json prints. docs/remittance.md is the guide.`,
	}
	command.AddCommand(newPocketAddressCommand(), newHoldCommand(), newTakeCommand(), newCancelHoldCommand(), newExchangeCommand(), newRefundCommand(), newShowPocketCommand(), newListPocketsCommand())
	return command
}

type holdFlags struct {
	sendFlags
	takers string
	span   time.Duration
	number uint8
}

func newHoldCommand() *cobra.Command {
	f := new(holdFlags)
	command := &cobra.Command{
		Use:   "hold PAYEE AMOUNT --takers POLICY --for TIME",
		Short: "Put money in a pocket",
		Long: `Put money in the pocket that has this home, payee, takers and number. You cannot get it
back before the deadline without the takers. Each take pays the least fee from the pocket, so
hold that too. A second hold adds to the pocket, and the later deadline stands. The deadline
comes about 15 s and 0.1% after TIME, so that takers lose nothing if blocks come early.

The fee is twice the least. A pocket's first hold also pays two reserves, so use pockets again.
After a crash or a timeout, run the same command again, as with "quillway send".

` + exitHelp,
		Example: "  quillway pocket hold qw1... 1705.20 --from maria --takers counter --for 168h --ref remit-4471",
		Args:    cobra.ExactArgs(2),
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
			return f.hold(ctx, cmd, c, args)
		}),
	}
	f.bindPayer(command, defaultKey, fromUsage)
	f.bindSending(command)
	bindEvenIfFrozen(command, &f.evenIfFrozen)
	f.bindRef(command, "your own `name` for this hold")
	flags := command.Flags()
	f.bindPocket(command)
	flags.DurationVar(&f.span, "for", 0, "how long the takers have, from 1s to 720h")
	command.Flag("valid-for").Usage = "let the hold expire unless it is confirmed within this many `blocks` (default: ten minutes; three days for an order)"
	cobra.CheckErr(command.MarkFlagRequired("for"))
	return command
}

func (f *holdFlags) bindPocket(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.takers, "takers", "", "the `policy` of up to three keys that can take, or one key; see \"quillway keys policy\"")
	cmd.Flags().Uint8Var(&f.number, "number", 0, "tells apart pockets that are otherwise alike")
	cobra.CheckErr(cmd.MarkFlagRequired("takers"))
}

func (f *holdFlags) takersPolicy() (ledger.Policy, error) {
	ring, err := keyring.Default()
	if err != nil {
		return ledger.Policy{}, err
	}
	takers, err := ring.PolicyOf(withoutCurrency(f.takers))
	if err != nil {
		return takers, fmt.Errorf("--takers: %w", err)
	}
	return takers, nil
}

func newPocketAddressCommand() *cobra.Command {
	f := new(holdFlags)
	command := &cobra.Command{
		Use:   "address HOME PAYEE --takers POLICY",
		Short: "Print the address of the pocket with these terms",
		Long: `Print the address of the pocket that has this home, payee, takers and number. In a currency
with openers, one of them must "quillway admit" that address before the first hold.`,
		Example: "  quillway admit $(quillway pocket address maria@MXN qw1... --takers counter)",
		Args:    cobra.ExactArgs(2),
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
			known := currenciesOf(ctx, c)
			home, homeErr := resolveAccount(args[0], 0, known.named)
			payee, payeeErr := resolveAccount(args[1], home.address.Currency(), known.named)
			takers, err := f.takersPolicy()
			terms := ledger.Pocket{Home: home.address, Payee: payee.address, Number: f.number, Takers: takers}
			if err := cmp.Or(homeErr, payeeErr, err, terms.Validate()); err != nil {
				return err
			}
			return show(cmd, f.asJSON, map[string]any{"address": terms.Address().Address(), "pocket": terms}, "%s\n", terms.Address().Address())
		}),
	}
	f.bind(command, 30*time.Second)
	f.bindPocket(command)
	return command
}

func (f *holdFlags) hold(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
	takers, err := f.takersPolicy()
	if err != nil {
		return err
	}
	return f.send(ctx, cmd, c, args, func(home ledger.Key, p client.Payment) client.Payment {
		p.Kind, p.HoldFor, p.Pocket = ledger.Hold, f.span, &ledger.Pocket{Home: home, Payee: p.To, Number: f.number, Takers: takers}
		p.To = p.Pocket.Address()
		return p
	})
}

// resolvePocket reads a pocket's address, or the hex of its terms.
func resolvePocket(ctx context.Context, c *client.Client, text string) (*ledger.Pocket, error) {
	terms := new(ledger.Pocket)
	if terms.UnmarshalText([]byte(text)) == nil {
		c.KnowPocket(terms)
		return terms, nil
	}
	address, err := ledger.ParseAddress(text)
	if err != nil {
		return nil, fmt.Errorf("%w; `quillway pocket list` gives the addresses of an account's pockets", err)
	}
	return c.PocketTerms(ctx, address)
}

// pocketSource is resolvePocket for a command that reads amounts.
func (f *sendFlags) pocketSource(ctx context.Context, c *client.Client, text string) (*ledger.Pocket, source, error) {
	terms, err := resolvePocket(ctx, c, text)
	if err != nil {
		return nil, source{}, err
	}
	from, err := f.source(terms.Address().Address(), 0, currenciesOf(ctx, c))
	from.policy = terms.Takers
	return terms, from, cmp.Or(err, from.unproven)
}

func newTakeCommand() *cobra.Command {
	return takingTo(func(p *ledger.Pocket) ledger.Key { return p.Payee }, &cobra.Command{
		Use:   "take POCKET [AMOUNT] --order FILE",
		Short: "Write an order that pays a pocket's payee",
		Long: `Write an order that pays a pocket's payee, for the takers to sign. See "quillway order".
With no amount it takes all but the fee.

Hand over cash only when an order that you wrote yourself is confirmed. A pocket that looks
full may be emptied first, and somebody else's order may have been paid out already.`,
		Args: cobra.RangeArgs(1, 2),
	})
}

func newCancelHoldCommand() *cobra.Command {
	return takingTo(func(p *ledger.Pocket) ledger.Key { return p.Home }, &cobra.Command{
		Use:   "cancel POCKET [AMOUNT] --order FILE",
		Short: "Write an order that sends a pocket's money home before its deadline",
		Long: `Write an order that sends a pocket's money home, for the takers to sign. See "quillway order".
With no amount it sends all but the fee. It has the pocket's next nonce, so of this and a take
that is under way, only one is confirmed.`,
		Args: cobra.RangeArgs(1, 2),
	})
}

// takingTo completes a command that drafts a take.
func takingTo(receiver func(*ledger.Pocket) ledger.Key, command *cobra.Command) *cobra.Command {
	f := new(sendFlags)
	command.RunE = f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
		terms, from, err := f.pocketSource(ctx, c, args[0])
		if err != nil {
			return err
		}
		payment, err := f.terms(ctx, cmd, c, from)
		if err == nil && len(args) == 2 {
			payment.Amount, err = from.amounts.Parse(args[1])
		}
		if err != nil {
			return err
		}
		payment.Kind, payment.Pocket, payment.To = ledger.Take, terms, receiver(terms)
		return f.writeOrder(ctx, cmd, c, from, payment)
	})
	f.bindTerms(command)
	bindUnit(command, &f.unit)
	bindEvenIfFrozen(command, &f.evenIfFrozen)
	command.Flag("valid-for").Usage = "let it expire after this many `blocks` (default: three days)"
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("order"), command.Flags().MarkHidden("fee"))) // a take's fee is always the least
	return command
}

func newRefundCommand() *cobra.Command {
	var f networkFlags
	wait := client.Confirmed
	command := &cobra.Command{
		Use:   "refund POCKET",
		Short: "See a pocket's money home after its deadline, and prove it",
		Long: `Send a pocket's money home after its deadline. It needs no key. Gateways do that by
themselves, and this then shows the refund that emptied the pocket. It waits for a deadline
that comes within --timeout.

` + exitHelp,
		Args: cobra.ExactArgs(1),
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
			terms, from, err := new(sendFlags).pocketSource(ctx, c, args[0])
			if err != nil {
				return err
			}
			outcome, err := c.Refund(ctx, terms, client.Options{Wait: wait})
			if err != nil {
				return err
			}
			if err := showOutcome(cmd, f.asJSON, outcome, from.shown()); err != nil {
				return exitError{err, exitUndecided}
			}
			return verdict(wait, outcome)
		}),
	}
	f.bind(command, 5*time.Minute)
	command.Flags().Var(statusFlag{&wait}, "wait", "the status to wait for: confirmed, anchored or final")
	return command
}
