package drill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
)

func TestBalancesCanBeReadThoughEveryGatewaysDiskCrawls(t *testing.T) {
	if testing.Short() {
		t.Skip("plays three minutes")
	}
	d := &Drill{Name: "crawling-disks", Script: func(r *Run) { r.slowDisks(r.all("gateway"), 3000, time.Minute) }}
	devnettest.Simulate(t, func(t *testing.T) {
		config := simulated(t, d, 1)
		config.Load.Traffic.Rate, config.Load.Traffic.ReadRate = 2, 1
		require.Empty(t, keepsThePromises(t, d, config).Missed)
	})
}
