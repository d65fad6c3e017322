package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// subtree knows every node, as a chain that has every block's hash does.
func (s *story) subtree(level int, n uint64) (ledger.Hash, bool) {
	root, _ := s.peak(level, n)
	return root, true
}

func TestAGatewayWithANewDiskServesTheLastSegmentBeforeLostHeadsThoughNoAnchorFollowsItSoon(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(7, 3), newBucket()
		(&story{s.genesis, s.blocks[:3*SegmentBlocks+1]}).open(t, in, "a").settle()
		x := s.afterLoss(t, in, 0, chain.Span{First: 2 * SegmentBlocks, Last: oldestHead - 1})
		x.config.Peak = s.subtree
		x.run(noPeers{})
		time.Sleep(time.Minute)
		require.Equal(t, s.last(), x.Through())
		require.Equal(t, []uint64{3, 4}, x.lost())
	})
}

func TestAKeeperProvesTheBlocksBetweenABlankAndTheNextAnchor(t *testing.T) {
	far(t, func(t *testing.T) {
		const anchored = oldestHead + SegmentBlocks + 9
		s := tell(10, 3)
		x := s.afterLoss(t, newBucket(), 9*SegmentBlocks, chain.Span{First: 1, Last: oldestHead - 1})
		x.config.Peak = s.subtree
		x.run(noPeers{})
		time.Sleep(time.Minute)
		require.NoError(t, x.proveHistory(anchored))
		require.NoError(t, x.proveHistory(oldestHead))
	})
}
