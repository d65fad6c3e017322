package blocks

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// sealOn seals a child of a held block.
func (w *workshop) sealOn(t *testing.T, parent *ledger.Block) *ledger.Block {
	tip, _, _ := w.chain.After(parent.Hash())
	w.Seal(tenure.Seal{Parent: tip, TimeMillis: parent.TimeMillis + 1})
	synctest.Wait()
	require.Len(t, w.events, 2)
	sealed := (<-w.events).(tenure.Sealed)
	require.Equal(t, tenure.Checked{Head: sealed.Head, Valid: true}, <-w.events)
	return w.chain.Held(sealed.Head.Hash())
}

func (w *workshop) sign(t *testing.T, block *ledger.Block) {
	require.NoError(t, w.chain.Commit(block.Hash(), w.story.Signed[1].Certificate)) // the chain checks none
	w.tipMoved()
}

// quickStory switches to 50 ms blocks at height 1, and has so many more.
func quickStory(t *testing.T, blocks int) *chaintest.Story {
	story := storyOf(t).Amend(func(s *ledger.Settings) {
		s.RuleVersion = ledger.NewestRuleVersion
		s.SetPace(ledger.Pace{IntervalMillis: 50})
	})
	for range blocks {
		story.Add(2, func(*ledger.Block) {})
	}
	return story
}

// begin sends for a block as the rules do.
func (c *checker) begin(ctx context.Context, block *ledger.Block, streamed bool) <-chan tenure.Event {
	want, answer := tenure.Obtain{Height: block.Height, Hash: block.Hash()}, make(chan tenure.Event, 1)
	if streamed {
		want.Streamed = &tenure.Proposal{Mandate: ledger.Mandate{Turn: block.Turn}, Head: block.Head, Chunks: 1}
	}
	go func() {
		event, err := c.Obtain(ctx, want)
		if answer <- event; err != nil {
			c.t.Error(err)
		}
	}()
	synctest.Wait()
	return answer
}

func TestAWindowOfBlocksIsSealedWithNoneSignedAndEachIsValid(t *testing.T) {
	story := storyOf(t, 1)
	synctest.Test(t, func(t *testing.T) {
		w, other := newWorkshop(t, story), newChecker(t, story)
		w.pay(0)
		block, _ := w.sealNext(t)
		for nonce := range uint64(ledger.MaxWindow) {
			require.Len(t, block.Transfers, 1)
			require.NoError(t, other.chain.Hold(block, nil))
			w.pay(nonce + 1)
			block = w.sealOn(t, block)
		}
		require.Zero(t, w.chain.Tip().Height)
	})
}

func TestTheTransfersOfALosingBranchGoIntoTheNextBlockAndThoseOfItsAncestorsDoNot(t *testing.T) {
	story := storyOf(t, 1)
	for name, leads := range map[string]bool{"named by the seal": false, "named by the lead": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorkshop(t, story)
				w.pay(0)
				kept, _ := w.sealNext(t)
				var dropped []ledger.Transfer
				for nonce, block := uint64(1), kept; nonce < 5; nonce++ {
					w.pay(nonce)
					block = w.sealOn(t, block)
					dropped = append(dropped, block.Transfers...)
				}
				lead := tenure.Lead{Mandate: new(*kept.Mandate)}
				if leads {
					lead.On = kept.Hash()
				}
				w.Lead(lead)
				w.pay(5)
				w.order(func() { require.Equal(t, leads, w.open.parent == kept.Hash()) })
				block := w.sealOn(t, kept)
				require.Len(t, block.Transfers, 5)
				require.Equal(t, dropped, block.Transfers[:4])
			})
		})
	}
}

func TestASwitchWaitsForASignedParentAndIsNotLeftOutForThat(t *testing.T) {
	story := storyOf(t, 1).Renew()
	synctest.Test(t, func(t *testing.T) {
		w, change := newWorkshop(t, story), story.Blocks[2].Switch
		parent, _ := w.sealNext(t)
		w.Offer(change)
		plain := w.sealOn(t, parent)
		require.Nil(t, plain.Switch)
		w.sign(t, parent)
		w.sign(t, plain)
		block, _ := w.sealNext(t)
		require.Equal(t, change, block.Switch)
	})
}

func TestTheBytesInFlightStayWithinTwoBlocksAndSealsGoOn(t *testing.T) {
	story := storyOf(t).Amend(func(s *ledger.Settings) { s.MaxBlockBytes = 64 << 10 })
	synctest.Test(t, func(t *testing.T) {
		w := newWorkshop(t, story)
		story.Tell(w.chain, 1)
		w.Lead(tenure.Lead{Mandate: story.Add(0, func(*ledger.Block) {}).Blocks[2].Mandate})
		w.offer(0, 700)
		w.offer(700, 700)
		time.Sleep(time.Second)
		first, _ := w.sealNext(t)
		block := first
		for range 4 {
			block = w.sealOn(t, block)
		}
		bytes, _ := w.chain.InFlight(block.Hash())
		require.InDelta(t, chain.MostBytesInFlight(w.chain.Tip().Settings)-ledger.MinTransferBytes/2, bytes, float64(ledger.MinTransferBytes/2))
		w.sign(t, first)
		require.NotEmpty(t, w.sealOn(t, block).Transfers)
	})
}

func TestStreamsOfAWholeWindowAreCheckedInAnyOrderAndEachOnItsParent(t *testing.T) {
	story := quickStory(t, ledger.MaxWindow)
	synctest.Test(t, func(t *testing.T) {
		c, blocks := newChecker(t, story), story.Blocks[2:]
		story.Tell(c.chain, 1)
		c.Follow(blocks[0].Turn, 1)
		var answers []<-chan tenure.Event
		for _, block := range slices.Backward(blocks) {
			for _, answer := range answers {
				require.Empty(t, answer, "its parent is not held")
			}
			c.stream(block, Payload(false, block.Transfers))
			answers = append(answers, c.begin(t.Context(), block, true))
		}
		for _, answer := range answers {
			require.True(t, (<-answer).(tenure.Checked).Valid)
		}
		require.Len(t, c.chain.Branch(blocks[len(blocks)-1].Hash()), ledger.MaxWindow)
		require.Zero(t, c.fetches)
	})
}

func TestAProposedStreamOutlastsItsTurnWhileItIsWanted(t *testing.T) {
	story := quickStory(t, 1)
	synctest.Test(t, func(t *testing.T) {
		c, block := newChecker(t, story), story.Blocks[2]
		story.Tell(c.chain, 1)
		c.Follow(block.Turn, 1)
		c.served = block
		answer, next := c.begin(t.Context(), block, true), block.Turn
		next.Attempt++
		c.Follow(next, 1)
		synctest.Wait()
		c.stream(block, Payload(false, block.Transfers))
		require.True(t, (<-answer).(tenure.Checked).Valid)
		require.Zero(t, c.fetches)
		require.Empty(t, c.streams)
	})
}

func TestTheHeadOfALaterBlockIsShownBeforeItsParentIsHeld(t *testing.T) {
	story := quickStory(t, 2)
	synctest.Test(t, func(t *testing.T) {
		c, block, found := newChecker(t, story), story.Blocks[3], make(chan ledger.Head, 1)
		story.Tell(c.chain, 1)
		c.served, c.sources.Found = block, func(head ledger.Head) { found <- head }
		c.sources.Head = func(context.Context, uint64, ledger.Hash, ledger.Key) (*ledger.Head, ledger.Key, error) {
			return &block.Head, ledger.Key{}, nil
		}
		answer := c.begin(t.Context(), block, false)
		require.Equal(t, block.Head, <-found)
		require.Empty(t, answer)
		require.NoError(t, c.chain.Hold(story.Blocks[2], nil))
		require.True(t, (<-answer).(tenure.Checked).Valid)
	})
}

func TestWithRoomInTheWindowAFirstBlockDoesNotWaitForItsBacklog(t *testing.T) {
	story := quickStory(t, 0)
	tip := story.Genesis.Tip().After(*story.Signed[1])
	for above, lingers := range map[uint64]bool{1: false, 11: false, 12: true, ledger.MaxWindow: true} {
		b := Builder{open: &filling{height: tip.Height + above, begunAt: time.Now().Add(time.Hour)}}
		require.Equal(t, lingers, b.lingers(new(tenure.Seal), tip), above)
	}
}

func TestABlockWhoseChunksCameBeforeItsTurnEndedIsNotFetched(t *testing.T) {
	story := quickStory(t, 2)
	for came, fetches := range map[int]int{2: 0, 1: 1} {
		synctest.Test(t, func(t *testing.T) {
			c, block := newChecker(t, story), story.Blocks[2]
			story.Tell(c.chain, 1)
			c.Follow(block.Turn, 1)
			c.served = block
			c.stream(block, Payload(false, block.Transfers[:came]))
			next := block.Turn
			next.Attempt++
			c.Follow(next, 1)
			require.True(t, (<-c.begin(t.Context(), block, true)).(tenure.Checked).Valid)
			require.EqualValues(t, fetches, c.fetches)
		})
	}
}
