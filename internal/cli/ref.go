package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
)

func newRefCommand() *cobra.Command {
	var f networkFlags
	var payer payerFlags
	command := &cobra.Command{
		Use:   "ref",
		Short: "Make a ref that any machine can pay at once",
		Long: `Print a new ref for "quillway send --ref". Save it with your order.

Before it pays a ref of your own choosing, a machine with no record reads all that the
account has ever sent. This ref says from which block to look, so nothing need be read.
It is for one account on one network. It needs the account's keys, so that nobody else
can write a ref that names a false block.`,
		Example: `  ref=$(quillway ref --from shop)
  quillway send alice 250 --from shop --ref "$ref"`,
		Args: cobra.NoArgs,
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, _ []string) error {
			from, err := payer.source(payer.from, 0, currenciesOf(ctx, c))
			if err != nil {
				return err
			}
			ring, err := keyring.Default()
			if err != nil {
				return err
			}
			signers, err := payer.signers(ring, from.account)
			if err != nil {
				return err
			}
			var report struct {
				Ref string `json:"ref"`
			}
			if report.Ref, err = walletOf(c, from.account, nil, signers).NewRef(ctx); err != nil {
				return err
			}
			return show(cmd, f.asJSON, report, "%s\n", report.Ref)
		}),
	}
	f.bind(command, 30*time.Second)
	payer.bindKeys(command, defaultKey, fromUsage)
	return command
}
