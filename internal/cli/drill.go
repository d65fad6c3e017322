//go:build !release

package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/internal/lab/drill"
)

func newDrillCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drill NAME",
		Short: "Rehearse a failure under load, and audit what came of it",
		Long: `A drill starts a network on this machine, puts it under load, injects its faults,
waits until all is final, and runs the audit.

It exits non-zero if a promise was broken, a node crashed or hung, or a fault did
not take place. Times are shown beside their targets, and fail nothing.`,
		Example: `  quillway drill reorg
  quillway drill equivocation --signers 50 --regions --rate 2000 --json
  quillway drill mixed --seed 7 --block-interval 500ms --base-interval 4s`,
		Args: cobra.ArbitraryArgs,
		// Without this, a misspelt drill's name would be reported as an unknown flag.
		FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true},
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return cmd.Help()
			}
			return fmt.Errorf("there is no drill %q; `quillway drill --help` lists them", args[0])
		},
	}
	for _, d := range drill.All() {
		command.AddCommand(newNamedDrillCommand(d))
	}
	return command
}

func newNamedDrillCommand(d *drill.Drill) *cobra.Command {
	var figures figureFlags
	config := d.Defaults()
	command := &cobra.Command{
		Use:   d.Name,
		Short: d.About,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := figures.checkFiles(config.Load.History); err != nil {
				return err
			}
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(300) // nearly all of the load's heap is garbage
			}
			config.Progress = cmd.ErrOrStderr()
			report, err := d.Run(cmd.Context(), config)
			if report == nil {
				return err
			}
			if figures.asJSON {
				err = errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(report))
			} else {
				report.Print(cmd.OutOrStdout())
			}
			if report.Result != nil {
				err = errors.Join(err, figures.writeSeries(report.Result))
			}
			return errors.Join(err, report.Err())
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	addDevnetFlags(flags, &config.Network)
	bindTraffic(flags, &config.Load.Traffic)
	bindShipped(flags, &config.Load.Shipped)
	flags.Lookup("duration").Usage = "the least time for which to send; the drill may need longer"
	flags.Lookup("junk").Usage = "junk requests a second; -1 is 2 for each transfer"
	flags.Lookup("seed").Usage = "of the traffic and the faults (default: a new one)"
	flags.DurationVar(&config.Window, "window", config.Window, "the time after each fault for which waits are reported")
	flags.IntVar(&config.Load.Subscribers, "subscribers", config.Load.Subscribers, "clients that follow the event stream, moving between gateways")
	flags.DurationVar(&config.Load.WarmUp, "warm-up", config.Load.WarmUp, "how long to send before the drill begins")
	flags.StringVar(&config.Load.History, "history", "", "where to record every request and answer (default: in the network's folder)")
	figures.bind(flags)
	return command
}
