package cli

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

func newShowKeysCommand() *cobra.Command {
	var f networkFlags
	command := &cobra.Command{
		Use:   "show ACCOUNT [KEY...]",
		Short: "Show how often an account's keys have changed, and which keys or policies are its present ones",
		Long: `Show how often an account's keys have changed, and which of these keys or policies, by
default all of yours, is its spender or its master. The ledger keeps only their hashes;
each rekey in "quillway statement" has the keys that it named.`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: completeKeys,
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
			named, err := resolveAccount(args[0], 0, currenciesOf(ctx, c).named)
			if err != nil {
				return err
			}
			return showKeys(ctx, cmd, c, f.asJSON, named, args[1:])
		}),
	}
	f.bind(command, 30*time.Second)
	return command
}

func showKeys(ctx context.Context, cmd *cobra.Command, c *client.Client, asJSON bool, named account, names []string) error {
	ring, err := keyring.Default()
	if err == nil && len(names) == 0 {
		names, err = ring.OwnNames()
	}
	if err != nil {
		return err
	}
	keys, err := readKeys(ctx, c, named.address, names, names)
	if err != nil {
		return err
	}
	report := struct {
		Address    string `json:"address"`
		Generation uint32 `json:"generation"`
		Height     uint64 `json:"height,omitempty"`
		Spender    string `json:"spender,omitempty"`
		Master     string `json:"master,omitempty"`
		Hidden     bool   `json:"hidden,omitempty"`
	}{Address: named.address.Address(), Generation: keys.Generation, Height: keys.Height, Hidden: keys.Hidden}
	if keys.Hidden {
		return show(cmd, asJSON, report, "%s: generation %d of its keys, by a gateway's word\n  This network is private, and only a pass or key of the account shows whose they are.\n", report.Address, keys.Generation)
	}
	for _, name := range names {
		policy, err := ring.PolicyOf(name)
		if err != nil {
			return err
		}
		isSpender, spenderErr := c.IsSpender(ctx, named.address, keys, policy)
		isMaster, masterErr := c.IsMaster(ctx, named.address, keys, policy)
		if err := cmp.Or(spenderErr, masterErr); err != nil {
			return err
		}
		if isSpender {
			report.Spender = name
		}
		if isMaster {
			report.Master = name
		}
	}
	text := "no gateway knows of a change of its keys"
	if keys.Generation > 0 {
		text = fmt.Sprintf("generation %d of its keys, proven at block %d", keys.Generation, keys.Height)
	}
	const neither = "none of those that were tried"
	return show(cmd, asJSON, report, "%s: %s\n  spender %s\n  master  %s\n", report.Address, text, cmp.Or(report.Spender, neither), cmp.Or(report.Master, neither))
}

// readKeys proves an account's keys. A private network shows them only to those keys, and a new machine has no link that says which
// of its own they are. So it tries the names that are given and then all others, and leaves the client reading with what it finds.
func readKeys(ctx context.Context, c *client.Client, account ledger.Key, names, signers []string) (client.Keys, error) {
	keys, err := c.Keys(ctx, account)
	if err != nil || !keys.Hidden {
		return keys, err
	}
	ring, err := keyring.Default()
	if err != nil {
		return keys, err
	}
	own, err := ring.OwnNames()
	held, tried := heldKeys{ring: ring, signers: signers}, map[string]bool{}
	for _, name := range slices.Concat(names, own) {
		if err != nil || !keys.Hidden {
			break
		}
		policy, notPolicy := ring.PolicyOf(name)
		if signer := held.signerAmong(policy.Keys, name); notPolicy == nil && signer != nil && !tried[policy.String()] {
			tried[policy.String()] = true
			if err = c.ReadAs(client.Reader{Signer: signer, Account: account, Policy: policy, Generation: keys.Generation}); err == nil {
				keys, err = c.Keys(ctx, account)
			}
		}
	}
	return keys, err
}

// findSponsored returns the block in which a sponsor has paid for an account's last change of keys, if that is this change, or else 0.
// On a private network the sponsor's own history is all that shows it.
func findSponsored(ctx context.Context, c *client.Client, sponsor ledger.Key, change ledger.KeyChange) uint64 {
	if keys, err := c.Keys(ctx, change.Account); err != nil || !keys.Hidden || keys.Generation != change.Generation {
		return 0
	}
	if last := lastRekey(ctx, c, sponsor, change.Account); last != nil && reflect.DeepEqual(last.Transfer.Approval().Change(), change) {
		return last.Height
	}
	return 0
}

// lastRekey returns the receipt of the newest change of an account's keys that a party's history has, or nil if none can be read.
func lastRekey(ctx context.Context, c *client.Client, party, account ledger.Key) *client.Receipt {
	for q := (client.HistoryQuery{Limit: 1000}); ; {
		page, err := c.History(ctx, party, q)
		if err != nil {
			return nil
		}
		for _, entry := range page.Transfers {
			var id ledger.Hash
			if entry.Kind != ledger.Rekey.String() || entry.To != account.String() || id.UnmarshalText([]byte(entry.ID)) != nil {
				continue
			}
			receipt, err := c.Receipt(ctx, id, "")
			if err != nil || receipt.Transfer.Kind() != ledger.Rekey || receipt.Transfer.To() != account {
				return nil
			}
			return receipt
		}
		if q.Cursor = page.Next; q.Cursor == "" {
			return nil
		}
	}
}
