package blocks

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/ledger"
)

// afterVoiding has a node check some transfers in an earlier turn, and returns how many it has checked since.
func afterVoiding(c *checker, block *ledger.Block, streamed []ledger.Transfer) *atomic.Int64 {
	checked := new(atomic.Int64)
	c.sources.Unchecked = func(transfers []ledger.Transfer) []ledger.Transfer {
		checked.Add(int64(len(transfers)))
		return transfers
	}
	c.Follow(earlierTurn, block.Height-1)
	c.Deliver(relay.Stream{Turn: earlierTurn, Height: block.Height}, 0, Payload(false, streamed))
	synctest.Wait()
	c.Follow(block.Turn, block.Height-1)
	checked.Store(0)
	return checked
}

func TestWhatAVoidedStreamCarriedIsNotCheckedAgain(t *testing.T) {
	story := storyOf(t, progressStep+10)
	block := story.Blocks[1]
	synctest.Test(t, func(t *testing.T) {
		c := newChecker(t, story)
		checked := afterVoiding(c, block, block.Transfers[:progressStep])
		c.stream(block, Payload(false, block.Transfers))
		require.True(t, c.finds(block, 1))
		require.EqualValues(t, 10, checked.Load())

		c.Follow(block.Turn, block.Height)
		require.Empty(t, c.voided.all(), "it is forgotten once the height is signed")
	})
}

func TestAVoidedStreamLetsNoForgeryThrough(t *testing.T) {
	story := storyOf(t, progressStep)
	honest := story.Blocks[1]
	block := &ledger.Block{Head: honest.Head, Transfers: withForgery(honest.Transfers, 5)}
	block.TransferRoot = ledger.TransferRoot(block.Transfers)
	for _, streamed := range [][]ledger.Transfer{honest.Transfers, block.Transfers} {
		synctest.Test(t, func(t *testing.T) {
			c := newChecker(t, story)
			afterVoiding(c, block, streamed)
			c.stream(block, Payload(false, block.Transfers))
			require.False(t, c.finds(block, 1))
		})
	}
}
