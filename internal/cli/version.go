package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/ledger"
)

// release is the name that the build was given, if any.
var release string

// version names this build as exactly as the way it was built allows.
func version() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" && info.Main.Version != "(devel)" {
		return info.Main.Version
	}
	return "development"
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this program",
		Args:  cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintf(cmd.OutOrStdout(), "quillway %s (%s, %s/%s; rule versions up to %d)\n",
				version(), runtime.Version(), runtime.GOOS, runtime.GOARCH, ledger.NewestRuleVersion)
		},
	}
}
