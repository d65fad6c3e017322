package drill

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
)

// Rows are made again wherever a block is carried over, fetched, read from a disk or archived.
func TestInSimulatedTimeBulkTransfersAreCarriedThroughFaults(t *testing.T) {
	for _, d := range All() {
		if !slices.Contains([]string{"silent-producer", "power-loss", "wipe", "withhold"}, d.Name) {
			continue
		}
		t.Run(d.Name, func(t *testing.T) {
			devnettest.Simulate(t, func(t *testing.T) {
				config := simulated(t, d, 1)
				config.Load.Traffic.Bulk = 7
				report := keepsThePromises(t, d, config)
				require.Empty(t, report.Missed)
				require.Positive(t, report.Report.InBulk)
			})
		})
	}
}
