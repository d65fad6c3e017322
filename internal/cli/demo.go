//go:build !release

package cli

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/internal/lab/demo"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Watch a small network survive a crash and a reorg, in about a minute",
		Long: `Start a small network with a quick base chain, and watch real transfers being
confirmed and anchored, a producer killed and replaced, a 3-deep reorg that loses
nothing, and finality. It leaves nothing behind, also after Ctrl-C.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			info, err := os.Stdout.Stat()
			live := err == nil && info.Mode()&os.ModeCharDevice != 0 && os.Getenv("NO_COLOR") == "" && os.Getenv("TERM") != "dumb"
			return demo.Run(cmd.Context(), demo.Config{Out: cmd.OutOrStdout(), Live: live})
		},
	}
}
