package drill

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/knownbug"
)

func TestBalancesCanBeReadThoughEveryGatewaysDiskCrawls(t *testing.T) {
	if testing.Short() {
		t.Skip("plays three minutes")
	}
	if knownbug.Expect(t, "a new wallet could not read its account") {
		return
	}
	d := &Drill{Name: "crawling-disks", Script: func(r *Run) { r.slowDisks(r.all("gateway"), 3000, time.Minute) }}
	devnettest.Simulate(t, func(t *testing.T) {
		config := simulated(t, d, 1)
		config.Load.Traffic.Rate, config.Load.Traffic.ReadRate = 2, 1
		defer os.RemoveAll(config.Network.Dir) // which a failure would keep
		require.Empty(t, keepsThePromises(t, d, config).Missed)
	})
}
