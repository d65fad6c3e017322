package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// describeChange begins each field with a new line, as describeTransfer does.
func describeChange(change ledger.KeyChange) string {
	master := "stays as it is"
	if !change.Master.IsZero() {
		master = describePolicy(change.Master)
	}
	return fmt.Sprintf("\n  change  number %d of its keys\n  spender %s\n  master  %s", change.Generation, describePolicy(change.Spender), master)
}

type changeReport struct {
	NewGeneration uint32        `json:"new_generation,omitempty"`
	NewSpender    ledger.Policy `json:"new_spender,omitzero"`
	NewMaster     ledger.Policy `json:"new_master,omitzero"`
}

func reportChange(change ledger.KeyChange) changeReport {
	return changeReport{change.Generation, change.Spender, change.Master}
}

// showKeyOrder shows all that a signature would cover.
func showKeyOrder(cmd *cobra.Command, asJSON bool, order *ledger.KeyOrder, last string) error {
	change := order.Change()
	report := struct {
		ID      ledger.Hash `json:"id"`
		Account string      `json:"account"`
		changeReport
		Signed  []ledger.Key `json:"signed"`
		Missing int          `json:"missing"`
	}{order.ID(), change.Account.Address(), reportChange(change), order.Signers(), order.Missing()}
	return show(cmd, asJSON, report, "A change of keys on chain %s:\n  account %s%s\n  id      %s\n\nThe spender will be able to send all of the account's money.\n%s%s",
		order.ChainID().Short(), report.Account, describeChange(change), order.ID(), describeSigning(order, order.Approver().Keys), last)
}

// readKeyOrder merges copies of one change, which must be for this chain.
func readKeyOrder(genesis *ledger.Genesis, paths []string) (merged *ledger.KeyOrder, err error) {
	for _, path := range paths {
		merged, err = readDocument(path, func(data []byte) (*ledger.KeyOrder, error) {
			order := new(ledger.KeyOrder)
			if err := order.UnmarshalJSON(data); err != nil {
				return nil, err
			} else if err := checkChain(order.ChainID(), genesis); err != nil || merged == nil {
				return order, err
			}
			return order, order.Merge(merged)
		})
		if err != nil {
			return nil, err
		}
	}
	return merged, nil
}

func newSignRekeyCommand() *cobra.Command {
	var trust offlineFlags
	var keys []string
	var out, id string
	command := &cobra.Command{
		Use:   "sign FILE",
		Short: "See what a change of keys says, and approve it with the master's keys",
		Long: `See what a change of keys says, and sign it with those of the master's keys that you hold.
It uses no network. Check the new keys with their holders first. A signature cannot be
withdrawn, and is good until the account's keys next change.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			network, err := trust.open(cmd.Context())
			if err != nil {
				return err
			}
			order, err := readKeyOrder(network.genesis, files)
			if err != nil {
				return err
			}
			if err := showKeyOrder(cmd, false, order, "\n"); err != nil {
				return err
			}
			if err := confirm(cmd, "Approve this change?", order.ID(), "id", id); err != nil {
				return fmt.Errorf("nothing was signed: %w", err)
			}
			if err := signOrder(order, order.Approver().Keys, keys); err != nil {
				return err
			}
			out = cmp.Or(out, fmt.Sprintf("%s-%s.rekey", order.ID().Short(), ledger.LeafHash(encodeOrder(order)).Short()))
			if err := writeDocument(out, encodeOrder(order)); err != nil {
				return err
			}
			return show(cmd, false, nil, "Signed, in %s, which needs %d more. Pass it to a co-signer, or to whoever will run `quillway rekey submit`.\n", out, order.Missing())
		},
	}
	trust.bind(command)
	command.Flags().StringArrayVar(&keys, "key", nil, "a `key` to sign with (default: any of your keys that the change needs)")
	command.Flags().StringVarP(&out, "out", "o", "", "the `file` to write (default: one named for the change and its signatures)")
	command.Flags().StringVar(&id, "id", "", "sign without asking, if this is the change's id")
	return command
}

func newSubmitRekeyCommand() *cobra.Command {
	f := new(sendFlags)
	command := &cobra.Command{
		Use:   "submit FILE... --from ACCOUNT",
		Short: "Merge the signed copies of a change of keys, and pay for it",
		Long: `Merge the signed copies of a change of keys, send it, and wait for proof that it is confirmed.
Any account in the same currency can pay the fee, or if the currency has openers, one of
those. A change is made at most once, so running this again is safe.

` + exitHelp,
		Args: cobra.MinimumNArgs(1),
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, files []string) error {
			order, err := readKeyOrder(c.Genesis(), files)
			if err != nil {
				return err
			}
			return f.sendRekey(ctx, cmd, c, order, "")
		}),
	}
	f.bindRekeyPayer(command)
	command.Flag("from").Usage = "the `account` that pays the fee"
	_ = command.MarkFlagRequired("from") // it exists
	return command
}
