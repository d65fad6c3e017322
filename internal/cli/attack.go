//go:build !release

package cli

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/internal/lab/sim"
	"github.com/tallyport/quillway/ledger"
)

func newAttackCommand() *cobra.Command {
	var search sim.Search
	var file string
	search.Interval, search.Slack = 2*time.Second, ledger.DefaultSlack
	var arenas strings.Builder
	for _, arena := range sim.Arenas {
		fmt.Fprintf(&arenas, "\n  %-15s %s", arena.Name, arena.About)
	}
	cmd := &cobra.Command{
		Use:   "attack ARENA [SAVED...]",
		Short: "Search for the attack that keeps wallets waiting longest",
		Long: `An adversary that sees every node's state plays against the real rules, in simulated
time, and breeds its strategies from general moves. Unless an arena says otherwise, 30%
of signer weight and one listed gateway help it. A search that also breeds from saved
attacks finds far worse ones. The arena says which producers it has:
` + arenas.String(),
		Example: `  quillway simulate attack outsiders --plays 20000 --out worst.json
  quillway simulate attack bidder worst.json internal/lab/sim/testdata/attacks/*.json
  quillway simulate attack accomplices --quick --seconds 20
  quillway simulate replay worst.json --trace | grep -v '<-'`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := mayReplace(file, `{"arena":`); err != nil {
				return err
			}
			debug.SetGCPercent(1600) // runs keep little and allocate much
			out, began := cmd.OutOrStdout(), time.Now()
			saved, err := sim.LoadAttacks(args[1:]...)
			if err != nil {
				return err
			}
			search.Arena, search.Saved = args[0], saved
			search.Improved = func(plays int, best sim.Finding) {
				fmt.Fprintf(out, "play %6d: %s\n", plays, describeWaits(best.Waits))
			}
			best, err := search.Run(cmd.Context())
			if err != nil {
				return err
			}
			attack, err := json.Marshal(best.Attack)
			if err != nil {
				return err
			}
			fmt.Fprintf(out, "%s\nThe worst found in %.0f s: %s\n", attack, time.Since(began).Seconds(), describeWaits(best.Waits))
			if file != "" {
				if err := os.WriteFile(file, append(attack, '\n'), 0o600); err != nil {
					return err
				}
			}
			if best.Violation != nil {
				return best.Violation
			}
			return cmd.Context().Err()
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&search.Goal, "goal", "wait", "what to lengthen: wait, lasting (waits that recur in one tenure), gap (between blocks), resume (the first gap) or tenure (the time taken from winners)")
	flags.IntVar(&search.Standing, "standing", 0, "how many standing producers the network names; by default the search chooses")
	flags.IntVar(&search.Start, "start", sim.EarlyStart, "how many seconds after the nodes the attack starts")
	bindPace(flags, &search.Interval, &search.Slack)
	flags.IntVar(&search.Plays, "plays", 5000, "how many attacks to try")
	flags.IntVar(&search.Seconds, "seconds", 60, "for how long each is played, in simulated time")
	flags.Uint64Var(&search.Seed, "seed", 1, "of the search; the same seed finds the same attack")
	flags.IntVar(&search.Workers, "workers", runtime.GOMAXPROCS(0), "how many attacks to play at once")
	flags.StringVar(&file, "out", "", "save the worst attack in this file")
	return cmd
}

func newReplayCommand() *cobra.Command {
	var seconds int
	var trace bool
	cmd := &cobra.Command{
		Use:   "replay FILE",
		Short: "Play an attack that a search saved",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			saved, err := sim.LoadAttacks(args[0])
			if err != nil {
				return err
			}
			attack := saved[0]
			if seconds > 0 {
				attack.Seconds = seconds
			}
			out := bufio.NewWriter(cmd.OutOrStdout())
			var story io.Writer
			if trace {
				story = out
			}
			outcome, err := sim.Play(&attack, story)
			if err != nil {
				return err
			}
			fmt.Fprintf(out, "In %d s: %s\n", attack.Seconds, describeWaits(outcome.Waits))
			if err := out.Flush(); err != nil || outcome.Violation == nil {
				return err
			}
			return outcome.Violation
		},
	}
	cmd.Flags().IntVar(&seconds, "seconds", 0, "play it for this long, in place of the time that it was found with")
	cmd.Flags().BoolVar(&trace, "trace", false, "print all that happens")
	return cmd
}

func describeWaits(w sim.Waits) string {
	return fmt.Sprintf("longest wait %.2f s, p99 of the worst 30 s %.2f s, lasting %.2f s, longest gap %.2f s, first block after %.2f s, %.0f s taken from winners",
		w.Longest.Seconds(), w.P99.Seconds(), w.Lasting.Seconds(), w.Gap.Seconds(), w.Resumed.Seconds(), w.Taken.Seconds())
}
