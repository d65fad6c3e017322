package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallyport/quillway/ledger"
)

func TestEachLimitLeavesRoomForWhatItsNeighboursAllow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		interval := rapid.SampledFrom([]time.Duration{100 * time.Millisecond, 2 * time.Second, 5 * time.Second, time.Minute}).Draw(t, "interval")
		settings := &ledger.Settings{
			MaxBlockBytes: rapid.SampledFrom([]uint64{1 << 20, 32 << 20, ledger.MaxBlockBytes}).Draw(t, "bytes"),
			Gateways:      make(ledger.Members, rapid.IntRange(1, ledger.MaxListedGateways).Draw(t, "gateways")),
		}
		most := float64(int(settings.MaxBlockBytes)/ledger.WeightBytes-1) / float64(len(settings.Gateways)) / interval.Seconds()
		settings.PromisedRate = max(uint32(most)/rapid.Uint32Range(1, 100).Draw(t, "part"), 1)
		require.NoError(t, settings.CheckPromises(interval))
		b := Of(settings, interval)
		g := b.Gateway(ledger.Key{})
		claimRate, claims := g.Claims()

		require.GreaterOrEqual(t, g.Owed(), g.Promised(2*interval), "the block being signed and the next are both owed")
		require.GreaterOrEqual(t, claims, 2*g.Owed(), "a pool that is a block behind must not drop what is owed")
		require.GreaterOrEqual(t, claimRate, g.Promised(time.Second+PromiseBurst))
		require.GreaterOrEqual(t, g.Room(), g.Owed()+g.Promised(interval), "an outbox must not refuse the promised rate")
		require.GreaterOrEqual(t, g.Outbox()/4*3, g.Room())
		require.GreaterOrEqual(t, g.Outbox()/2, g.Room(), "all may be queued, when nonces are scattered over gateways")
		require.GreaterOrEqual(t, g.Unchecked(), g.Window())
		require.Less(t, g.QueuedWindow(), g.Window()/4*3, "spare transfers go first")
		require.GreaterOrEqual(t, g.QueuedWindow(), min(g.Promised(2*WidestRoundTrip), MostWindow/2), "nonces may be scattered over gateways")
		if interval >= 2*time.Second { // quicker blocks of 120 MiB may promise more than any link carries
			require.GreaterOrEqual(t, g.Window(), g.Promised(WidestRoundTrip), "the farthest gateway's link must carry its promise")
		}
		require.GreaterOrEqual(t, b.Pool(), 3*b.FullBlock())
		require.GreaterOrEqual(t, b.KeptBytes(interval), b.FullBlock()*ledger.WeightBytes)
		require.GreaterOrEqual(t, b.KeptBytes(interval/2)+ledger.WeightBytes, b.Promised(interval/2)*ledger.WeightBytes)
		require.LessOrEqual(t, b.KeptBytes(interval/2), int(settings.MaxBlockBytes)/2, "a backlog of spare transfers is streamed all through the interval")
		require.Zero(t, b.KeptBytes(-time.Millisecond), "by the seal spare transfers may fill the whole block")
		require.Greater(t, b.StreamBytes(), 2*int(settings.MaxBlockBytes))
	})
}
