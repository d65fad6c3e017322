package blocks

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/ledger"
)

func TestASignersSpeedCountsEveryCoreAndNoIdleTime(t *testing.T) {
	var s speedometer
	require.Zero(t, s.perSecond())
	now := time.Now()
	for _, cores := range []int{4, 1} {
		for range 200 {
			now = now.Add(time.Second)
			s.note(cores, 0, now)
			s.note(-cores, cores*10_000, now.Add(100*time.Millisecond))
		}
		require.InEpsilon(t, cores*100_000, s.perSecond(), 0.01)
	}
}

func TestTheWindowIsHeldToAQuorumsSpeedButNotBelowAPeakBlock(t *testing.T) {
	story := chaintest.New(t, ledger.BaseGenesis{}, 2, 1, 1, 1, 1).Grow(1)
	const unbounded = 80_000 + peakWindow
	for name, c := range map[string]struct {
		speeds []uint32
		limit  int
	}{
		"none has said":   {nil, unbounded},
		"none can tell":   {[]uint32{0, 0, 0, 0}, unbounded},
		"one is slow":     {[]uint32{1, 500_000, 500_000, 0}, unbounded},
		"two are slow":    {[]uint32{1, 50_000, 500_000, 500_000}, 40_000},
		"all are stalled": {[]uint32{1, 1, 1, 1}, peakWindow},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorkshop(t, story)
			synctest.Wait()
			tip := w.chain.Tip()
			w.window.pace, w.open.begunAt = 100_000, time.Time{}
			for i, speed := range c.speeds {
				w.holdings[tip.Signers.Signers[i].Key] = Holdings{speed: speed}
			}
			limit, _ := w.limits(w.open.stream(), tip)
			require.Equal(t, c.limit, limit, name)
		})
	}
}
