//go:build !release

package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/intruder"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/sys/wait"
)

func newIntrudeCommand() *cobra.Command {
	var genesisFile string
	var length time.Duration
	var remote bool
	names := slices.Sorted(maps.Keys(intruder.Attacks))
	cmd := &cobra.Command{
		Use:   "intrude [ATTACK...]",
		Short: "Attack a devnet's nodes at their peer addresses, as strangers",
		Long: "Attack a devnet's producers, gateways and first signers while a load runs. `quillway drill intruders` does so and judges the result.\n\n" +
			"With no attack named, it plays them all together: " + strings.Join(names, ", ") + ".",
		ValidArgs: names, Args: cobra.OnlyValidArgs,
		RunE: func(cmd *cobra.Command, chosen []string) error {
			genesis, err := service.LoadGenesis(genesisFile)
			if err != nil {
				return err
			}
			if genesis.Opening.Dev == nil {
				return errors.New("that genesis is not a devnet's, and only a devnet may be attacked")
			}
			if len(chosen) == 0 {
				chosen = names
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), length)
			defer cancel()
			var attackers errgroup.Group
			answers := make([]atomic.Int64, len(chosen))
			for i, name := range chosen {
				attackers.Go(func() error {
					return intruder.Attacks[name](ctx, intruder.Target{Genesis: genesis, Remote: remote, Answers: &answers[i]})
				})
			}
			for i := range answers {
				for answers[i].Load() == 0 && wait.For(ctx, 50*time.Millisecond) { //nolint:revive // it does the work
				}
			}
			if ctx.Err() == nil { // a drill times its scene from this line
				_, _ = fmt.Fprintln(cmd.OutOrStdout(), "every attack has been answered")
			}
			err = attackers.Wait()
			for i, name := range chosen {
				_, _ = fmt.Fprintf(cmd.OutOrStdout(), "%s: %d answers\n", name, answers[i].Load())
				if answers[i].Load() == 0 {
					err = errors.Join(err, fmt.Errorf("no node answered %s; if the nodes are on other machines, give --remote", name))
				}
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&genesisFile, "genesis", devnet.GenesisFile("devnet"), "the devnet's genesis `file`, which has the nodes' addresses")
	flags.DurationVar(&length, "duration", 30*time.Second, "how long to go on")
	flags.BoolVar(&remote, "remote", false, "the nodes are on other machines of yours, so dial them from this machine's own address")
	return cmd
}
