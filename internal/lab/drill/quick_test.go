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

// The drills of the three promised faults have been played at the usual pace. Here a whole window of blocks is in flight when each fault comes.
func TestInSimulatedTimeThePromisedFaultsAreBorneAmongQuickBlocks(t *testing.T) {
	drills := slices.DeleteFunc(All(), func(d *Drill) bool {
		return !slices.Contains([]string{"reorg", "equivocation", "silent-producer", "late-commit"}, d.Name)
	})
	require.Len(t, drills, 4)
	drills = append(drills, &Drill{Name: "long-partition", Weights: quarters, MinSigners: 4, Script: func(r *Run) {
		r.Scene("two halves of a partition", Outage, func() { r.equivocateInPartition("0.5,0.5", int(30*time.Second/ledger.QuickInterval)) })
	}})
	for _, d := range drills {
		for seed, last := seeds(t, d); seed <= last; seed++ {
			t.Run(fmt.Sprintf("%s/%d", d.Name, seed), func(t *testing.T) {
				devnettest.Simulate(t, func(t *testing.T) {
					config := simulated(t, d, seed)
					network := &config.Network
					network.Regions, network.BaseInterval = true, 2*time.Second
					network.BlockInterval, network.Slack = ledger.QuickInterval, ledger.QuickSlack
					config.Window, config.Load.WarmUp = time.Second, time.Second
					require.Empty(t, keepsThePromises(t, d, config).Missed)
				})
			})
		}
	}
}
