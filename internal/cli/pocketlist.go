package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

type pocketReport struct {
	Address string             `json:"address"`
	Terms   *ledger.Pocket     `json:"pocket,omitempty"`
	State   ledger.PocketState `json:"state"`
	Balance uint64             `json:"balance,string"`
	currencyReport
	Deadline uint64 `json:"deadline"`
	LeftMs   int64  `json:"left_ms"`
	Height   uint64 `json:"height"`
}

func reportPocket(p client.PocketAccount, currency currencyReport) pocketReport {
	return pocketReport{p.Address.Address(), nil, p.State, p.Balance, currency, p.Deadline, p.Left.Milliseconds(), p.Height}
}

func (r pocketReport) String() string {
	return fmt.Sprintf("%s holds %s, and is %s", r.Address, r.format(r.Balance), map[ledger.PocketState]string{
		ledger.PocketOpen:   fmt.Sprintf("open until block %d, for at least %v", r.Deadline, (time.Duration(r.LeftMs) * time.Millisecond).Truncate(time.Second)),
		ledger.PocketDue:    "due to go home",
		ledger.PocketFrozen: "frozen",
		ledger.PocketIdle:   "past its deadline",
	}[r.State])
}

// describeTerms begins each field with a new line.
func describeTerms(p *ledger.Pocket) string {
	text := fmt.Sprintf("\n  home    %s\n  payee   %s\n  number  %d\n  takers  any %d of", p.Home.Address(), p.Payee.Address(), p.Number, p.Takers.Needed)
	for _, key := range p.Takers.Keys {
		text += "\n          " + key.Address()
	}
	return text
}

func newShowPocketCommand() *cobra.Command {
	var f networkFlags
	command := &cobra.Command{
		Use:   "show POCKET",
		Short: "Show a pocket's terms, balance and deadline, checked against the genesis",
		Args:  cobra.ExactArgs(1),
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
			terms, err := resolvePocket(ctx, c, args[0])
			if err != nil {
				return err
			}
			pocket, err := c.Pocket(ctx, terms.Address())
			if err != nil {
				return err
			}
			report := reportPocket(pocket, currenciesOf(ctx, c).shown(terms.Home.Currency()))
			report.Terms = terms
			return show(cmd, f.asJSON, report, "%s%s\n", report, describeTerms(terms))
		}),
	}
	f.bind(command, 30*time.Second)
	return command
}

func newListPocketsCommand() *cobra.Command {
	var f networkFlags
	command := &cobra.Command{
		Use:               "list [ACCOUNT]",
		Short:             "List the pockets in which an account has money, with proof that none is left out",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeKeys,
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
			known := currenciesOf(ctx, c)
			home, err := resolveAccount(nameOr(args), 0, known.named)
			if err != nil {
				return err
			}
			pockets, err := c.Pockets(ctx, home.address)
			if err != nil {
				return err
			}
			reports, currency := []pocketReport{}, known.shown(home.address.Currency())
			var text []byte
			for i, p := range pockets {
				reports = append(reports, reportPocket(p, currency))
				text = fmt.Appendln(text, reports[i])
			}
			if len(pockets) == 0 {
				text = fmt.Appendln(nil, home.address.Address(), "has no money in any pocket.")
			}
			return show(cmd, f.asJSON, map[string]any{"pockets": reports}, "%s", text)
		}),
	}
	f.bind(command, 5*time.Minute)
	return command
}

// tellOfPockets lists what freezes have not stopped: the takers of a frozen account's pockets can still pay from them. It
// comes after the freezes, so that it delays none, and no hold can follow it.
func tellOfPockets(ctx context.Context, cmd *cobra.Command, c *client.Client, outcomes []client.Outcome) {
	const patience, accountsAtOnce, maxFailuresShown = 30 * time.Second, 512, 10
	frozen := slices.DeleteFunc(slices.Clone(outcomes), func(o client.Outcome) bool { return !o.Paid() || o.Transfer.Kind() != ledger.Freeze })
	known, pockets, failures := currenciesOf(ctx, c), make([][]client.PocketAccount, len(frozen)), make([]error, len(frozen))
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var reads errgroup.Group
	reads.SetLimit(accountsAtOnce)
	for i, o := range frozen {
		reads.Go(func() error {
			pockets[i], failures[i] = c.Pockets(ctx, o.Transfer.To())
			return nil
		})
	}
	_ = reads.Wait() // each failure is told below
	unread := 0
	for i, o := range frozen {
		home := o.Transfer.To()
		for _, p := range slices.DeleteFunc(pockets[i], func(p client.PocketAccount) bool { return p.Frozen }) {
			cmd.PrintErrf("NOT FROZEN: the pocket %s. Its home is %s. Freeze it too, or its takers may empty it.\n", reportPocket(p, known.shown(home.Currency())), home.Address())
		}
		if failures[i] == nil {
			continue
		}
		if unread++; unread <= maxFailuresShown {
			cmd.PrintErrf("Run `quillway pocket list %s`, since its pockets could not be read: %s\n", home.Address(), oneLine(failures[i].Error()))
		}
	}
	if unread > maxFailuresShown {
		cmd.PrintErrf("Nor could those of %d later accounts.\n", unread-maxFailuresShown)
	}
}
