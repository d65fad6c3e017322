package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

func newLinkCommand(asJSON *bool) *cobra.Command {
	var spender string
	command := &cobra.Command{
		Use:   "link NAME [ADDRESS...] --spender KEY",
		Short: "Name an account whose keys have changed, and say which of yours spends from it",
		Long: `Once an account's keys have changed, they no longer give its address. A link joins the
two under a name, which then works wherever a key's does. Give one address for each currency.
After a later change, run this again with the name and the new --spender. It uses no
network, and holds no secret. See "quillway rekey".`,
		Example: "  quillway keys link maria qw1... --spender phone\n  quillway send qw1... 12.50 --from maria",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ring, err := keyring.Default()
			if err != nil {
				return err
			}
			policy, err := ring.PolicyOf(spender)
			if err != nil {
				return fmt.Errorf("--spender: %w", err)
			}
			accounts := make([]ledger.Key, len(args)-1)
			for i, text := range args[1:] {
				if accounts[i], err = ledger.ParseAddress(text); err != nil {
					return err
				}
			}
			link, err := ring.SaveLink(args[0], policy, accounts...)
			if err != nil {
				return err
			}
			reports, text := reportLink(args[0], link)
			return show(cmd, *asJSON, map[string]any{"keys": reports}, "%s", text)
		},
	}
	command.Flags().StringVar(&spender, "spender", "", "the `key` or policy that signs for the accounts")
	_ = command.MarkFlagRequired("spender") // it exists
	return command
}

func reportLink(name string, link keyring.Link) (reports []keyReport, text string) {
	for _, account := range link.Accounts {
		reports = append(reports, keyReport{name, account.Address(), account, link.Spender})
		text += fmt.Sprintf("%s  %s (a link: spent by %s)\n", account.Address(), name, describePolicy(link.Spender))
	}
	return reports, text
}

func describePolicy(policy ledger.Policy) string {
	if len(policy.Keys) == 1 {
		return "the key " + policy.Keys[0].Address()
	}
	text := fmt.Sprintf("%d of the keys", policy.Needed)
	for _, key := range policy.Keys {
		text += " " + key.Address()
	}
	return text
}
