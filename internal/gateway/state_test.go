package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestABacklogsBlocksStayInMemoryWhileTheirWaitersAreAnswered(t *testing.T) {
	kept := func(sizes ...int) int {
		var recent []*recentBlock
		for i, size := range sizes {
			b := &recentBlock{Block: new(ledger.Block), weight: size}
			b.Height = uint64(i + 1)
			recent = append(recent, b)
		}
		return len(trim(recent, uint64(len(sizes))))
	}
	require.Equal(t, 4, kept(70_000, 60_000, 165_000, 35_000), "the blocks after a minute's outage")
	require.Equal(t, answeringBlocks, kept(70_000, 60_000, 165_000, 35_000, 10_000, 10_000, 10_000))
	require.Equal(t, 2, kept(400_000, 400_000, 400_000), "memory is bounded all the same")
}
