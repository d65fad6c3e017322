package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/internal/node/service"
)

func newStopWaitingCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "stop-waiting",
		Short: "Let a running signer finish a cold start without the members that are missing",
		Long: `Signers that start while 30% of the weight or less is active wait for every
signer and listed gateway. Any one of those may be the last to know of a block.
` + "`quillway doctor`" + ` names those that are missing.

If they cannot be brought back, run this while the signer runs. Blocks go on once
signers with over 30% of the weight have done so. It ends only the present wait.

Ask the other operators first whether any signer's disk was put back from an image
or a backup. If so, going on can replace a confirmed block.`,
		Example: "  quillway signer stop-waiting --config signer.toml",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := loadOwnConfig(cmd, service.Signer)
			if err != nil {
				return err
			}
			missing, err := service.StopWaiting(cmd.Context(), config)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "This signer no longer waits for %s.\n"+
				"Blocks go on a few seconds after signers with over 30%% of the weight have done the same.\n", missing)
			return nil
		},
	}
}
