package drill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/load"
	"github.com/tallyport/quillway/ledger"
)

// A block takes five syncs in a row, and the unluckiest payment waits for two blocks. No turn may time out on top of that.
func TestWithALongSlackCrawlingSignersCostOnlyTheirSyncs(t *testing.T) {
	const sync, window = 3 * time.Second, 100 * time.Second
	d := &Drill{Name: "crawling-signers", Script: func(r *Run) {
		r.AwaitBlocks(5)
		slow := r.Inject("slow_disk nodes=%s delay_ms=%d", r.all("signer"), sync.Milliseconds())
		began, p99 := time.Now(), r.Time("p99", 0, 14*sync)
		r.later = append(r.later, func(result *load.Result) { p99.setP99(result.Window(began, window)) })
		r.SleepUntil(began.Add(window + 14*sync))
		r.Heal(slow)
		r.AwaitBlocks(3)
	}}
	devnettest.Simulate(t, func(t *testing.T) {
		config := simulated(t, d, 1)
		config.Network.Slack = ledger.MaxSlack
		config.Load.Traffic.Rate, config.Load.Traffic.ReadRate = 4, 1
		require.Empty(t, keepsThePromises(t, d, config).Missed)
	})
}
