package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

func newPolicyCommand(asJSON *bool) *cobra.Command {
	var needed int
	command := &cobra.Command{
		Use:   "policy NAME --needed N KEY...",
		Short: "Make an account that any N of up to five keys control",
		Long: `Make a policy: any --needed of these keys, from one to three of at most five. A KEY is
one of yours, or the address that "quillway keys show" prints on its holder's machine.
A link's name means its spender. Never give a link's address, which is its first key.

An address does not reveal its policy. So without the policy the keys cannot spend:
back it up beside each of them. It holds no secret, and "quillway keys import"
restores it. To give an account another policy, see "quillway rekey".`,
		Example: `  quillway keys policy mine --needed 1 phone spare
  quillway keys policy treasury --needed 3 ana qw1... qw1... qw1... qw1...`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			ring, err := keyring.Default()
			if err != nil {
				return err
			}
			keys := make([]ledger.Key, len(args)-1)
			for i, name := range args[1:] {
				signer, err := ring.PolicyOf(name) // a link's address is a key that has been replaced
				if err != nil {
					return err
				} else if len(signer.Keys) != 1 {
					return fmt.Errorf("%.40s has several keys; name those that this policy is to have", name)
				}
				keys[i] = signer.Keys[0]
			}
			policy, err := ledger.NewPolicy(needed, keys...)
			if err != nil {
				return err
			}
			return savePolicy(cmd, ring, args[0], policy, *asJSON)
		},
	}
	command.Flags().IntVar(&needed, "needed", 0, "how many of the keys must sign")
	_ = command.MarkFlagRequired("needed") // it exists
	return command
}

func savePolicy(cmd *cobra.Command, ring keyring.Keyring, name string, policy ledger.Policy, asJSON bool) error {
	if err := ring.CreatePolicy(name, policy); err != nil {
		return err
	}
	report, keys := reportKey(name, policy.Address(0)), ""
	report.Policy = policy
	for _, key := range policy.Keys {
		keys += "  " + key.Address() + "\n"
	}
	return show(cmd, asJSON, report, "%s\nThat is its address in the first currency. It needs %d of these keys:\n%sBack up %s: without it, the keys cannot spend.\n",
		report.Address, policy.Needed, keys, ring.PolicyPath(name))
}

func newShowKeyCommand() *cobra.Command {
	var f networkFlags
	var asHex, asPolicy bool
	command := &cobra.Command{
		Use:   "show [NAME[@CURRENCY] | ADDRESS]",
		Short: "Print an account's address, its hex as Parquet has it, or its policy",
		Long:  "Print an account's address, its hex as Parquet has it, or its policy. It uses the\nnetwork only to look up a currency's code.",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			named, err := resolveAccount(nameOr(args), 0, func(code string) (number uint8, err error) {
				err = f.run(func(ctx context.Context, _ *cobra.Command, c *client.Client, _ []string) (err error) {
					number, err = currenciesOf(ctx, c).named(code)
					return err
				})(cmd, nil)
				return number, err
			})
			if err != nil {
				return err
			}
			report := reportKey(named.name, named.address)
			report.Policy = named.policy
			switch {
			case asPolicy && named.policy.IsZero():
				return fmt.Errorf("%s names no policy", named.name)
			case asPolicy:
				return show(cmd, f.asJSON, report, "%s\n", named.policy)
			case asHex:
				return show(cmd, f.asJSON, report, "%s\n", named.address)
			}
			return show(cmd, f.asJSON, report, "%s\n", report.Address)
		},
	}
	f.bind(command, 30*time.Second)
	command.Flags().BoolVar(&asHex, "hex", false, "print the 64 hex digits that the address stands for")
	command.Flags().BoolVar(&asPolicy, "policy", false, "print the policy, to back it up or give it to co-signers")
	command.MarkFlagsMutuallyExclusive("hex", "policy")
	return command
}
