package drill

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
)

// Old anchors are judged by their links, and one that is in no batch under links/ costs round trips of its own. A small
// trace_blocks stands in for age. The data is lost just before the first batch is full.
func TestInSimulatedTimeAnOldChainAcrossRegionsResumesAfterEveryNodeLosesItsData(t *testing.T) {
	const anchors = 120
	d := &Drill{
		Name: "old-lost-data",
		InSimulation: func(config *Config) {
			network := &config.Network
			network.Regions, network.Producers, network.BlockInterval, network.BaseInterval = true, 1, 250*time.Millisecond, 500*time.Millisecond
			config.Load.Traffic.Rate, config.Load.Traffic.ReadRate, config.Window = 2, 1, 2*time.Second
		},
		Script: func(r *Run) {
			for _, name := range slices.Concat(r.named("signer"), r.named("producer"), r.named("gateway")) {
				config := r.configOf(name)
				config.TraceBlocks = 20
				r.Must(config.Write(r.node(name).ConfigFile()))
			}
			r.Await("the anchors", func() bool { return r.Status().Base.Height >= anchors })
			lostData(r)
		},
	}
	for seed, last := seeds(t, d); seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			devnettest.Simulate(t, func(t *testing.T) {
				require.Empty(t, keepsThePromises(t, d, simulated(t, d, seed)).Missed)
			})
		})
	}
}
