package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
)

func newBalanceCommand() *cobra.Command {
	var f networkFlags
	var allowStale bool
	command := &cobra.Command{
		Use:   "balance [ACCOUNT]",
		Short: "Show a balance, checked against the genesis",
		Long: `Show an account's present balance, checked against the genesis.

An account that has never been paid is shown as unknown, and not as 0: nothing can
prove that an account is absent, so that is only the gateways' word.

Exit status: 0, proven; 2, the account is unknown, or the balance is stale.`,
		Example:           "  quillway balance\n  quillway balance alice@MXN\n  quillway balance qw1... --json",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeKeys,
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
			known := currenciesOf(ctx, c)
			named, err := resolveAccount(nameOr(args), 0, known.named)
			if err != nil {
				return err
			}
			key := named.address
			var account client.Account
			var stale *api.Stale
			if allowStale {
				account, stale, err = c.LastKnownAccount(ctx, key)
			} else {
				account, err = c.Account(ctx, key)
			}
			if unknown, ok := errors.AsType[*client.UnknownAccountError](err); ok {
				return showUnknownAccount(cmd, f.asJSON, key.Address(), unknown)
			} else if err != nil {
				return err
			}
			currency := reportCurrency(key.Currency(), *known.known.Of(key.Currency()))
			switch {
			case account.Proof.Header.NextSettings == c.Genesis().Settings.Hash(): // to ask would add nothing
			case stale == nil:
				currency = known.shown(key.Currency())
			default: // in an outage no gateway can prove the settings
				currency.unproven = currency.Code == ""
			}
			return showBalance(cmd, f.asJSON, key.Address(), account, stale, currency)
		}),
	}
	f.bind(command, 30*time.Second)
	command.Flags().BoolVar(&allowStale, "allow-stale", false, "if no gateway can prove the present balance, show the last that is known")
	return command
}

func showBalance(cmd *cobra.Command, asJSON bool, address string, account client.Account, stale *api.Stale, currency currencyReport) error {
	report := struct {
		Address string `json:"address"`
		api.Account
		Code     string       `json:"code,omitempty"`
		Decimals uint8        `json:"decimals"`
		Stale    *staleReport `json:"stale,omitempty"`
	}{address, api.Account{
		Balance: account.Balance, Nonce: account.Nonce, Currency: currency.Number, Frozen: account.Frozen, Rekeyed: account.Rekeyed, Deadline: account.Deadline,
		Height: account.Height, Proof: hex.EncodeToString(account.Proof.Bytes()),
	}, currency.Code, currency.Decimals, reportStale(stale)}
	var frozen string
	if account.Frozen {
		frozen = "  FROZEN, or not yet admitted: it can be paid, but its owner cannot send\n"
	}
	err := show(cmd, asJSON, report, "%s\n  in %s, proven at block %d; next nonce %d\n%s", currency.format(account.Balance), address, account.Height, account.Nonce, frozen)
	if err != nil || stale == nil {
		return err
	}
	return exitError{fmt.Errorf("STALE: that block is %s old, and the balance may have changed since", stale.Age.Round(time.Second)), exitUndecided}
}

// showUnknownAccount prints no number, which a script could take for a balance.
func showUnknownAccount(cmd *cobra.Command, asJSON bool, address string, unknown *client.UnknownAccountError) error {
	report := struct {
		Address    string   `json:"address"`
		Unknown    bool     `json:"unknown"`
		Unanswered []string `json:"unanswered,omitempty"`
	}{address, true, unknown.Unanswered}
	if err := show(cmd, asJSON, report, "unknown\n  no gateway that answered knows of a payment to %s\n", address); err != nil {
		return err
	}
	return exitError{unknown, exitUndecided}
}
