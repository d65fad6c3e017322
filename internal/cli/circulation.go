package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

type circulationReport struct {
	Number uint8 `json:"number"`
	ledger.Currency
	// Each is left out if it is unknown.
	Circulating *uint64 `json:"circulating,string,omitempty"`
	Unissued    *uint64 `json:"unissued,string,omitempty"`
	Fees        *uint64 `json:"fees,string,omitempty"`
	Height      uint64  `json:"height"`
}

func newCurrenciesCommand() *cobra.Command {
	var f networkFlags
	command := &cobra.Command{
		Use:   "currencies",
		Short: "Show how much of each currency is in circulation",
		Long: `Show each currency's supply, and where it is. What neither the issuer nor the network's
account holds is in circulation. Both balances are proven after the same block. That
either account has never been paid is the word of every gateway. If one does not answer,
or they deny the issuer of a supply that has risen, the figure is unknown, and the exit
status is 2.`,
		Args: cobra.NoArgs,
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, _ []string) error {
			var reports []circulationReport
			var text strings.Builder
			table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "number\tsupply\tin circulation\tunissued\tfees\tblock")
			for number, count := 0, 1; number < count; {
				settings, err := c.Settings(ctx)
				if err != nil {
					return err
				}
				list := settings.CurrenciesOn(c.Genesis().Opening)
				r := circulationReport{Number: uint8(number), Currency: list[number]}
				if agree, err := r.prove(ctx, c, settings.Hash()); err != nil {
					return err
				} else if agree {
					fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%d\n", number, r.Format(r.Supply), r.shown(r.Circulating), r.shown(r.Unissued), r.shown(r.Fees), r.Height)
					reports, number, count = append(reports, r), number+1, len(list)
				}
			}
			_ = table.Flush() // a builder takes everything
			err := show(cmd, f.asJSON, map[string]any{"currencies": reports}, "%s", &text)
			if err == nil && slices.ContainsFunc(reports, func(r circulationReport) bool { return r.Circulating == nil }) {
				err = exitError{errors.New("no gateway that answered knows an account that may hold money; ask others. If an issuer has never been paid, pay it once"), exitUndecided}
			}
			return err
		}),
	}
	f.bind(command, time.Minute)
	return command
}

// prove reads the two balances, and reports false unless they are of one block, which leaves these settings in force.
// Otherwise a rise of the supply could show as money in circulation.
func (r *circulationReport) prove(ctx context.Context, c *client.Client, settings ledger.Hash) (bool, error) {
	keys, balances := []ledger.Key{ledger.NetworkAccountOf(r.Number), r.Issuer}, []**uint64{&r.Fees, &r.Unissued}
	accounts, errs := make([]client.Account, len(keys)), make([]error, len(keys))
	var reads sync.WaitGroup
	for i, key := range keys {
		if key != (ledger.Key{}) {
			reads.Go(func() { accounts[i], errs[i] = c.Account(ctx, key) })
		}
	}
	reads.Wait()
	hasRisen := r.Supply > 0 && (r.Number > 0 || r.Supply > c.Genesis().Opening.Supply)
	for i, account := range accounts {
		switch unknown, denied := errors.AsType[*client.UnknownAccountError](errs[i]); {
		case errs[i] != nil && !denied:
			return false, errs[i]
		case denied && (len(unknown.Unanswered) > 0 || keys[i] == r.Issuer && hasRisen):
		case account.Proof == nil:
			*balances[i] = new(uint64)
		case account.Proof.Header.NextSettings != settings || r.Height != 0 && r.Height != account.Height:
			return false, nil
		default:
			*balances[i], r.Height = &account.Balance, account.Height
		}
	}
	if r.Unissued != nil && r.Fees != nil {
		r.Circulating = new(r.Supply - *r.Unissued - *r.Fees)
	}
	return true, nil
}

func (r *circulationReport) shown(amount *uint64) string {
	if amount == nil {
		return "unknown"
	}
	return r.Currency.Number(*amount)
}
