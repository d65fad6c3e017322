package archive

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
)

// peaksBefore knows only the peaks that the links of some anchored blocks hold, as finality.Tracker.Peak does.
func (s *story) peaksBefore(anchored ...uint64) func(int, uint64) (ledger.Hash, bool) {
	return func(level int, n uint64) (ledger.Hash, bool) {
		if !slices.ContainsFunc(anchored, func(height uint64) bool { return height>>level == n+1 }) {
			return ledger.Hash{}, false
		}
		return s.peak(level, n)
	}
}

func TestAGatewayWithANewDiskServesTheLastSegmentBeforeLostHeadsThoughNoAnchorFollowsItSoon(t *testing.T) {
	const symptom = "a whole segment before the hole is hidden"
	if knownbug.Expect(t, symptom) {
		return
	}
	far(t, func(t *testing.T) {
		s := tell(7, 3)
		rebuilt := func(anchored ...uint64) *site {
			in := newBucket()
			(&story{s.genesis, s.blocks[:3*SegmentBlocks+1]}).open(t, in, "a").settle()
			x := s.afterLoss(t, in, 0, chain.Span{First: 2 * SegmentBlocks, Last: oldestHead - 1})
			x.config.Peak = s.peaksBefore(anchored...)
			return x.run(noPeers{})
		}
		often, seldom := rebuilt(150, 200, 400), rebuilt(150, 400)
		time.Sleep(time.Minute)
		require.Equal(t, []uint64{3, 4}, often.lost())
		require.Equal(t, s.last(), seldom.Through())
		require.Equal(t, []uint64{3, 4}, seldom.lost(), symptom)
	})
}

func TestAKeeperProvesTheBlocksBetweenABlankAndTheNextAnchor(t *testing.T) {
	const symptom = "a block after the hole has no path"
	if knownbug.Expect(t, symptom) {
		return
	}
	far(t, func(t *testing.T) {
		const anchored = oldestHead + SegmentBlocks + 9
		s := tell(10, 3)
		x := s.afterLoss(t, newBucket(), 9*SegmentBlocks, chain.Span{First: 1, Last: oldestHead - 1})
		x.config.Peak = s.peaksBefore(anchored)
		x.run(noPeers{})
		time.Sleep(time.Minute)
		require.NoError(t, x.proveHistory(anchored))
		require.NoError(t, x.proveHistory(oldestHead), symptom)
	})
}
