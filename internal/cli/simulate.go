//go:build !release

package cli

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/internal/lab/sim"
)

func newSimulateCommand() *cobra.Command {
	var (
		seeds, first uint64
		workers      int
		trace        bool
	)
	cmd := &cobra.Command{
		Use:   "simulate",
		Short: "Run the rules through seeded faults and lies, and check the promises",
		Long: `Each seed draws a small network, its liars and its faults, and runs the real rules
in simulated time. The promises are checked at every step, and blocks must flow
again once the faults end. A seed always replays exactly.`,
		Example: `  quillway simulate --seeds 10000
  quillway simulate --from 42 --trace | grep -v '<-'    the story of one seed, without each message`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if trace {
				return traceSeed(cmd.OutOrStdout(), first)
			}
			debug.SetGCPercent(1600) // runs keep little and allocate much
			summary := simSummary{out: cmd.OutOrStdout(), counts: map[string]int{}, began: time.Now()}
			sim.Sweep(cmd.Context(), first, seeds, max(workers, 1), summary.add)
			if err := summary.finish(); err != nil {
				return err
			}
			return cmd.Context().Err()
		},
	}
	cmd.Flags().Uint64Var(&seeds, "seeds", 1000, "how many seeds to run")
	cmd.Flags().Uint64Var(&first, "from", 1, "the first seed")
	cmd.Flags().IntVar(&workers, "workers", runtime.GOMAXPROCS(0), "how many seeds to run at once")
	cmd.Flags().BoolVar(&trace, "trace", false, "run the first seed alone, and print all that happens")
	cmd.MarkFlagsMutuallyExclusive("trace", "seeds")
	cmd.AddCommand(newAttackCommand(), newReplayCommand())
	return cmd
}

func traceSeed(out io.Writer, seed uint64) error {
	buffered := bufio.NewWriter(out)
	result := sim.Run(seed, buffered)
	if err := buffered.Flush(); err != nil || result.Violation == nil {
		return err
	}
	return fmt.Errorf("seed %d: %w", seed, result.Violation)
}

// simSummary prints failures as they come, and at the end what the seeds went through.
type simSummary struct {
	out        io.Writer
	began      time.Time
	counts     map[string]int
	recoveries []time.Duration
	slowest    sim.Result
	failed     []uint64
}

func (s *simSummary) add(result sim.Result) {
	for name, count := range result.Counts {
		s.counts[name] += count
	}
	if result.Violation != nil {
		s.failed = append(s.failed, result.Seed)
		fmt.Fprintf(s.out, "seed %d: %s\n", result.Seed, result.Violation)
		return
	}
	s.recoveries = append(s.recoveries, result.Recovery)
	if result.Recovery > s.slowest.Recovery {
		s.slowest = result
	}
}

func (s *simSummary) finish() error {
	for _, name := range slices.Sorted(maps.Keys(s.counts)) {
		fmt.Fprintf(s.out, "%12d  %s\n", s.counts[name], name)
	}
	passed := len(s.recoveries)
	slices.Sort(s.recoveries)
	if passed > 0 {
		fmt.Fprintf(s.out, "From the last fault until every honest node had a new block and all earlier transfers: median %.1f s, p99 %.1f s, worst %.1f s (seed %d, of %.1f s allowed).\n",
			s.recoveries[passed/2].Seconds(), s.recoveries[passed*99/100].Seconds(),
			s.slowest.Recovery.Seconds(), s.slowest.Seed, s.slowest.Bound.Seconds())
	}
	fmt.Fprintf(s.out, "%d seeds passed and %d failed, in %.1f s.\n", passed, len(s.failed), time.Since(s.began).Seconds())
	if len(s.failed) > 0 {
		return fmt.Errorf("a promise was broken; see how with `quillway simulate --from %d --trace`", slices.Min(s.failed))
	}
	return nil
}
