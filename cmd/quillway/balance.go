package main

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
		Example:           "  quillway balance\n  quillway balance alice\n  quillway balance qw1... --json",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeKeys,
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
			key, err := resolveAccount(nameOr(args))
			if err != nil {
				return err
			}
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
			return showBalance(cmd, f.asJSON, key.Address(), account, stale)
		}),
	}
	f.bind(command, 30*time.Second)
	command.Flags().BoolVar(&allowStale, "allow-stale", false, "if no gateway can prove the present balance, show the last that is known")
	return command
}

func showBalance(cmd *cobra.Command, asJSON bool, address string, account client.Account, stale *api.Stale) error {
	report := struct {
		Address string `json:"address"`
		api.Account
		Stale *staleReport `json:"stale,omitempty"`
	}{address, api.Account{Balance: account.Balance, Nonce: account.Nonce, Height: account.Height, Proof: hex.EncodeToString(account.Proof.Bytes())}, reportStale(stale)}
	err := show(cmd, asJSON, report, "%d\n  in %s, proven at block %d; next nonce %d\n", account.Balance, address, account.Height, account.Nonce)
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
