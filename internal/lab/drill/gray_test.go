package drill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
)

func TestBalancesCanBeReadThoughEveryGatewaysDiskCrawls(t *testing.T) {
	withCrawlingDisks(t, "gateway")
}

func TestCrawlingDisksAtEverySignerCostOnlyTheirOwnDelay(t *testing.T) {
	withCrawlingDisks(t, "signer")
}

// withCrawlingDisks gives every node of a role syncs of 3 s, and demands that wallets wait under a minute.
func withCrawlingDisks(t *testing.T, role string) {
	if testing.Short() {
		t.Skip("plays three minutes")
	}
	d := &Drill{Name: "crawling-disks", Script: func(r *Run) { r.slowDisks(r.all(role), 3000, time.Minute) }}
	devnettest.Simulate(t, func(t *testing.T) {
		config := simulated(t, d, 1)
		config.Load.Traffic.Rate, config.Load.Traffic.ReadRate = 2, 1
		require.Empty(t, keepsThePromises(t, d, config).Missed)
	})
}

// A block takes five syncs in a row, which is more than the slack can ever grow to.
func TestBlocksAreSignedThoughEverySignersDiskCrawls(t *testing.T) {
	if testing.Short() {
		t.Skip("plays three minutes")
	}
	const sync = 5 * time.Second
	d := &Drill{Name: "crawling-signers", Script: func(r *Run) {
		r.Steady()
		began, slow := time.Now(), r.Inject("slow_disk nodes=%s delay_ms=%d", r.all("signer"), sync.Milliseconds())
		r.SleepUntil(began.Add(15 * sync)) // by when the signers know their disks, and a block has come
		before := r.handOffsForTime()
		r.SleepUntil(began.Add(30 * sync))
		r.Require(r.handOffsForTime() == before, "producers still lose turns to the signers' disks")
		r.Time("longest_gap", r.watch.longestGap(began), 12*sync)
		r.Heal(slow)
	}}
	devnettest.Simulate(t, func(t *testing.T) {
		config := simulated(t, d, 1)
		config.Load.Traffic.Rate, config.Load.Traffic.ReadRate = 1, 1
		require.Empty(t, keepsThePromises(t, d, config).Missed)
	})
}

func (r *Run) handOffsForTime() (count float64) {
	for _, cause := range []string{"backlog", "stuck", "late", "silent"} {
		count += r.counter(r.node(r.named("signer")[0]).URL, `quillway_turns_total{cause="`+cause+`"}`)
	}
	return count
}
