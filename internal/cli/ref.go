package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
)

func newRefCommand() *cobra.Command {
	var f networkFlags
	var from string
	command := &cobra.Command{
		Use:   "ref",
		Short: "Make a ref that any machine can pay at once",
		Long: `Print a new ref for "quillway send --ref". Save it with your order.

Before it pays a ref of your own choosing, a machine with no record reads all that the
account has ever sent. This ref says from which block to look, so nothing need be read.
It is for one account on one network, and needs no key.`,
		Example: `  ref=$(quillway ref --from shop)
  quillway send alice 250 --from shop --ref "$ref"`,
		Args: cobra.NoArgs,
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, _ []string) error {
			payer, err := resolveAccount(from, 0, currenciesOf(ctx, c).named)
			if err != nil {
				return err
			}
			var report struct {
				Ref string `json:"ref"`
			}
			if report.Ref, err = c.NewRef(ctx, payer.address); err != nil {
				return err
			}
			return show(cmd, f.asJSON, report, "%s\n", report.Ref)
		}),
	}
	f.bind(command, 30*time.Second)
	command.Flags().StringVar(&from, "from", defaultKey, "the `account` that will pay: a name, an address, or dev:N; add @CODE for any currency but the first")
	return command
}
