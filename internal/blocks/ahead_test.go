package blocks

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

func (w *workshop) sealAhead(parent *ledger.Block) {
	w.Seal(tenure.Seal{Parent: w.chain.Tip().After(ledger.Signed{Head: parent.Head}), TimeMillis: parent.TimeMillis + 1, Ahead: true})
	synctest.Wait()
}

func (w *workshop) sign(t *testing.T, block *ledger.Block) {
	require.NoError(t, w.chain.Commit(block.Hash(), w.story.Signed[1].Certificate)) // the chain checks none
	w.tipMoved()
}

func TestBlocksThatAreSealedAheadAreValidAndComeAgainUnchanged(t *testing.T) {
	story := storyOf(t, 1)
	synctest.Test(t, func(t *testing.T) {
		w, other := newWorkshop(t, story), newChecker(t, story)
		w.pay(0)
		parent, _ := w.sealNext(t)
		w.pay(1)
		for nonce := uint64(2); nonce < 6; nonce++ {
			w.sealAhead(parent)
			ahead := (<-w.events).(tenure.Sealed)
			require.True(t, ahead.Ahead)
			w.pay(nonce) // on top of two blocks that are not signed

			w.sign(t, parent)
			require.NoError(t, other.chain.Hold(parent, nil))
			require.NoError(t, other.chain.Commit(parent.Hash(), story.Signed[1].Certificate))
			parent, _ = w.sealNext(t)
			require.Equal(t, ahead.Head, parent.Head)
			require.Len(t, parent.Transfers, 1)
		}
	})
}

func TestNoSwitchIsSealedAheadOrLeftOutForThat(t *testing.T) {
	story := storyOf(t, 1).Renew()
	synctest.Test(t, func(t *testing.T) {
		w, change := newWorkshop(t, story), story.Blocks[2].Switch
		parent, _ := w.sealNext(t)
		w.Offer(change)
		w.sealAhead(parent)
		require.Empty(t, w.events)
		w.sign(t, parent)
		block, _ := w.sealNext(t)
		require.Equal(t, change, block.Switch)
	})
}
