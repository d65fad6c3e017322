package drill

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

// quickIntervals are the one that --quick picks, and the least, which has the fullest window.
var quickIntervals = []time.Duration{ledger.QuickInterval, ledger.MinBlockInterval}

func playQuickly(t *testing.T, d *Drill) {
	for _, interval := range quickIntervals {
		for seed, last := seeds(t, d); seed <= last; seed++ {
			t.Run(fmt.Sprintf("%s/%s/%d", d.Name, interval, seed), func(t *testing.T) {
				devnettest.Simulate(t, func(t *testing.T) {
					config := simulated(t, d, seed)
					network := &config.Network
					network.Regions, network.BaseInterval = true, 2*time.Second
					network.BlockInterval, network.Slack = interval, ledger.QuickSlack
					config.Window, config.Load.WarmUp = time.Second, time.Second
					require.Empty(t, keepsThePromises(t, d, config).Missed)
				})
			})
		}
	}
}

// The drills of the three promised faults have been played at the usual pace. Here a whole window of blocks is in flight when each fault comes.
func TestInSimulatedTimeThePromisedFaultsAreBorneAmongQuickBlocks(t *testing.T) {
	drills := slices.DeleteFunc(All(), func(d *Drill) bool {
		return !slices.Contains([]string{"reorg", "equivocation", "silent-producer", "late-commit"}, d.Name)
	})
	require.Len(t, drills, 4)
	drills = append(drills, &Drill{Name: "long-partition", Weights: quarters, MinSigners: 4, Script: func(r *Run) {
		r.Scene("two halves of a partition", Outage, func() { r.equivocateInPartition("0.5,0.5", int(30*time.Second/ledger.MinBlockInterval)) })
	}})
	for _, d := range drills {
		playQuickly(t, d)
	}
}

// A restart in the same moment meets signers that know of the certificate.
func TestInSimulatedTimeAHeadWithNoBodyCostsOneHandOff(t *testing.T) {
	playQuickly(t, &Drill{Name: "no-body", Weights: quarters, MinSigners: 4, Script: func(r *Run) {
		halt := r.Steady()
		r.Scene("no_body", HandOff, func() {
			lie := r.awaitDeed(r.Inject("bad_block flaw=no_body"), "bad_blocks")
			r.Restart(r.Inject("kill role=signer count=1"))
			r.Heal(r.replaced(lie))
		})
		r.Heal(halt)
	}})
}

func TestInSimulatedTimeASuccessorThatForksTheWindowCostsOneHandOff(t *testing.T) {
	playQuickly(t, &Drill{Name: "fork-window", Script: func(r *Run) {
		r.Scene("fork_window", HandOff, func() {
			lie := r.Inject("bad_block flaw=fork_window")
			r.Await("a winner to fork the window", func() bool { return r.deeds(lie, "bad_blocks") > 0 })
			r.AwaitBlocks(2 * ledger.MaxWindow)
			r.Heal(lie)
		})
	}})
}

// Across regions the window is never empty by chance, and a change of signers is the kind that waits for their vouches.
func TestInSimulatedTimeTheWindowDrainsForAChangeOfSigners(t *testing.T) {
	playQuickly(t, &Drill{Name: "quick-switch", Script: func(r *Run) {
		halt := r.Steady()
		before := r.Status().Turn
		r.submit(r.approved("--weight", fmt.Sprint("signer-0=", r.signers().Signers[0].Weight+1)))
		r.Require(r.Status().Turn == before, "the change cost the producer its turn")
		r.Heal(halt)
	}})
}
