package archive

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// A countedChain counts the blocks that are read from it.
type countedChain struct {
	Chain
	blocks atomic.Int64
}

func (c *countedChain) wrap(config *Config) { c.Chain, config.Chain = config.Chain, c }

func (c *countedChain) Block(height uint64) (*ledger.Block, error) {
	c.blocks.Add(1)
	return c.Chain.Block(height)
}

func TestNoSegmentIsSealedInVainWhileAnEarlierOneLacksHeads(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3 * coresPerPacker)) // so that it would seal three at once
	synctest.Test(t, func(t *testing.T) {
		s, read := tell(3, 3), new(countedChain)
		x := s.open(t, newBucket(), "a", read.wrap)
		x.disk.firstHead.Store(SegmentBlocks)
		require.Zero(t, x.settle().Through())
		require.Zero(t, read.blocks.Load())

		x.disk.firstHead.Store(0)
		require.Equal(t, s.last(), x.settle().Through())
	})
}
