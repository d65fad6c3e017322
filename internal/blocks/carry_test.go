package blocks

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

var earlierTurn = ledger.Turn{Attempt: 77}

func earlierAt(height uint64) edition {
	return edition{Stream: relay.Stream{Turn: earlierTurn, Height: height}}
}

func carryOf(block *ledger.Block, count int) []byte {
	return (&chunk{kind: chunkCarry, earlier: earlierAt(block.Height), count: uint32(count)}).payload()
}

func supplyOf(transfers []ledger.Transfer, start, end int) []byte {
	return (&chunk{kind: chunkSupply, count: uint32(start), transfers: transfers[start:end]}).payload()
}

func TestACarriedStreamIsNeitherSentNorCheckedAgain(t *testing.T) {
	const count, carried = progressStep + 30, progressStep + 20
	story := storyOf(t, count)
	block := story.Blocks[1]
	all := block.Transfers
	carry, rest := carryOf(block, carried), Payload(false, all[carried:])
	for name, c := range map[string]struct {
		held             int
		payloads         [][]byte
		checked, fetches int
	}{
		"the node holds more":      {count, [][]byte{carry, rest}, 30, 0},
		"it is supplied in vain":   {carried, [][]byte{carry, supplyOf(all, 0, carried), rest}, 30, 0},
		"it is supplied the end":   {progressStep, [][]byte{carry, rest, supplyOf(all, progressStep, carried)}, 30, 0},
		"it is supplied in pieces": {0, [][]byte{carry, supplyOf(all, 9, carried), rest, supplyOf(all, 0, 9)}, count, 0},
		"it is never supplied":     {progressStep, [][]byte{carry, rest}, 30, 1},
		"the carry is given up":    {carried, [][]byte{carry, Payload(true, all)}, -1, 0},
		"the carry comes late":     {carried, [][]byte{Payload(false, nil), carry, rest}, 30, 1},
		"no block is so large":     {carried, [][]byte{carryOf(block, 1<<22), Payload(true, all)}, 30, 1},
		"others are supplied":      {carried, [][]byte{carry, supplyOf(all[1:], 0, 9), rest}, -1, 1},
		"too much is supplied":     {carried, [][]byte{carry, supplyOf(all, 0, count)}, -1, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			node := newChecker(t, story)
			checked := afterVoiding(node, block, all[:c.held])
			node.stream(block, c.payloads...)
			require.True(t, node.finds(block, len(c.payloads)), name)
			require.Equal(t, c.fetches, node.fetches, name)
			if c.checked >= 0 { // or else it depends on how far the work had got
				require.EqualValues(t, c.checked, checked.Load(), name)
			}
		})
	}
}

func TestCarryingOverLetsNoForgeryThrough(t *testing.T) {
	const count = 2*progressStep + 10
	story := storyOf(t, count)
	honest := story.Blocks[1].Transfers
	for _, position := range []int{5, count - 1} { // in a batch that failed before one that passed, and in none that was checked
		block := &ledger.Block{Head: story.Blocks[1].Head, Transfers: withForgery(honest, position)}
		block.TransferRoot = ledger.TransferRoot(block.Transfers)
		for _, held := range [][]ledger.Transfer{block.Transfers, honest, nil} {
			synctest.Test(t, func(t *testing.T) {
				c := newChecker(t, story)
				afterVoiding(c, block, held)
				c.stream(block, carryOf(block, count), supplyOf(block.Transfers, 0, count))
				require.False(t, c.finds(block, 2))
			})
		}
	}
}

// In a whole assembly, whether such a forgery would get through depends on whether the hashing has begun.
func TestASupplyNeverReplacesACarriedTransfer(t *testing.T) {
	honest := storyOf(t, 2).Blocks[1].Transfers
	var c contents
	c.carry(voided{transfers: honest, signed: 2}, &chunk{kind: chunkCarry, count: 2})
	require.ErrorIs(t, c.add(&chunk{kind: chunkSupply, transfers: withForgery(honest, 1)}), ledger.ErrMalformed)
	require.Equal(t, honest, c.whole())
}

// A hostile producer shows its last chunk to some nodes only.
func TestANodeThatHoldsAnotherEditionOfAStreamSaysSoAndIsSupplied(t *testing.T) {
	story := storyOf(t, 4)
	block, twin := story.Blocks[1], story.Branch(0).Add(4, func(*ledger.Block) {}).Blocks[1]
	synctest.Test(t, func(t *testing.T) {
		c := newChecker(t, story)
		c.Follow(earlierTurn, 0)
		c.Deliver(earlierAt(1).Stream, 0, Payload(false, block.Transfers))
		c.Deliver(earlierAt(1).Stream, 1, Payload(true, twin.Transfers))
		c.Follow(block.Turn, 0)
		require.NotEqual(t, earlierAt(1), c.holdings.streams[0].id)
		c.stream(block, carryOf(block, 4), supplyOf(block.Transfers, 0, 4))
		require.True(t, c.finds(block, 2))
		require.Zero(t, c.fetches)
	})
}

const streamedBefore = 5 * progressStep

// carryStory has a switch to some settings, and then a block that an earlier turn streamed.
func carryStory(t *testing.T, edit func(*ledger.Settings)) *chaintest.Story {
	return chaintest.NewUnder(t, ledger.FirstRuleVersion, ledger.BaseGenesis{}, 2).Amend(func(s *ledger.Settings) {
		s.RuleVersion = ledger.NewestRuleVersion
		edit(s)
	}).Add(streamedBefore, func(*ledger.Block) {})
}

// takesOver returns a producer whose turn begins after another's has streamed some transfers.
func takesOver(t *testing.T, story *chaintest.Story, streamed []ledger.Transfer, signed int, pace float64) *workshop {
	w := standsBy(t, story, streamed, signed, pace)
	w.Lead(tenure.Lead{Mandate: story.Blocks[2].Mandate})
	synctest.Wait()
	return w
}

func standsBy(t *testing.T, story *chaintest.Story, streamed []ledger.Transfer, signed int, pace float64) *workshop {
	w := newWorkshop(t, story)
	w.Lead(tenure.Lead{})
	synctest.Wait()
	story.Tell(w.chain, 1)
	w.tipMoved()
	w.voided.add(earlierAt(2), streamed, signed)
	w.order(func() { w.window.pace, w.window.pacedAt = pace, time.Now() })
	return w
}

func TestAProducerCarriesOverOnlyWhatIsSignedAppliesAndLeavesRoom(t *testing.T) {
	story := carryStory(t, func(*ledger.Settings) {})
	all, bytes := story.Blocks[2].Transfers, ledger.TransferBytes(story.Blocks[2].Transfers)
	small := carryStory(t, func(s *ledger.Settings) { s.MaxBlockBytes = uint64(bytes) })
	old := carryStory(t, func(s *ledger.Settings) { s.RuleVersion = ledger.FirstRuleVersion })
	for name, c := range map[string]struct {
		story           *chaintest.Story
		streamed        []ledger.Transfer
		signed, carried int
		pace            float64
	}{
		"all of it":                {story, all, len(all), len(all), 100_000},
		"some is unchecked":        {story, all, progressStep, progressStep, 100_000},
		"the links carry less":     {story, all, len(all), 4500, 1500},
		"it would fill the block":  {small, all, len(all), len(all) / 2, 100_000},
		"one does not apply":       {story, slices.Concat(all[:5000], all[5001:]), len(all) - 1, 0, 100_000},
		"old programs may be here": {old, all, len(all), 0, 100_000},
	} {
		synctest.Test(t, func(t *testing.T) {
			block, _ := takesOver(t, c.story, c.streamed, c.signed, c.pace).sealNext(t)
			require.Equal(t, c.carried, int(block.Count), name)
		})
	}
}

func TestAProducerSuppliesWhatANodeLacksAndGivesUpWhatSignersCouldNotCheckInTime(t *testing.T) {
	story := carryStory(t, func(*ledger.Settings) {})
	earlier, signer := story.Blocks[2], story.Signers[1].Set.Signers[0].Key
	for name, c := range map[string]struct {
		from       ledger.Key
		held, sent int
		pace       float64
		count      int
	}{
		"a signer holds it all":   {signer, streamedBefore, 1, 5000, streamedBefore + 1},
		"it lacks the end":        {signer, streamedBefore - 100, 101, 5000, streamedBefore + 1},
		"it lacks all":            {signer, 0, streamedBefore + 1, 100_000, streamedBefore + 1},
		"and is slow to check it": {signer, 0, 0, 5000, 0},
		"a stranger lacks all":    {ledger.Key{9}, 0, 1, 100_000, streamedBefore + 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			w, node := takesOver(t, story, earlier.Transfers, streamedBefore, c.pace), newChecker(t, story)
			story.Tell(node.chain, 1)
			afterVoiding(node, earlier, earlier.Transfers[:c.held])
			require.NoError(t, w.Receive(c.from, node.holdings.Frame(earlier.Turn, node.chain.Tip(), signer)))
			w.pay(streamedBefore + 1) // the switch block had a transfer too

			block, chunks := w.sealNext(t)
			require.EqualValues(t, c.count, block.Count, name)
			sent := 0
			for _, heard := range w.heardChunks() {
				var k chunk
				require.NoError(t, codec.Decode(heard.payload, &k))
				sent += len(k.transfers)
				node.Deliver(heard.stream, heard.index, heard.payload)
			}
			require.Equal(t, c.sent, sent, name)
			require.True(t, node.finds(block, int(chunks)), name)
			require.Equal(t, c.from != signer, node.fetches > 0, name)
		})
	}
}

// That is so when a successor first has a pledged block signed, and must then propose the next at once.
func TestAProducerHeedsWhatNodesHoldThoughItMustSealAtOnce(t *testing.T) {
	story := carryStory(t, func(*ledger.Settings) {})
	earlier, signer := story.Blocks[2], story.Signers[1].Set.Signers[0].Key
	for held, count := range map[int]int{streamedBefore - 100: streamedBefore, 0: 0} {
		synctest.Test(t, func(t *testing.T) {
			w, node := standsBy(t, story, earlier.Transfers, streamedBefore, 5000), newChecker(t, story)
			w.Lead(tenure.Lead{Mandate: earlier.Mandate, Pledged: earlier.Height})
			story.Tell(node.chain, 1)
			afterVoiding(node, earlier, earlier.Transfers[:held])
			require.NoError(t, w.Receive(signer, node.holdings.Frame(earlier.Turn, node.chain.Tip(), signer)))

			block, chunks := w.sealNext(t)
			require.EqualValues(t, count, block.Count)
			for _, heard := range w.heardChunks() {
				node.Deliver(heard.stream, heard.index, heard.payload)
			}
			require.True(t, node.finds(block, int(chunks)))
			require.Zero(t, node.fetches)
		})
	}
}

func TestAFirstBlockHasRoomForWhatALateProducerLeavesIfThatIsPromised(t *testing.T) {
	const load, interval = 30_000, 2 * time.Second
	w := window{pace: load}
	require.Less(t, w.limit(), 2*load)
	require.Equal(t, w.limit(), w.firstLimit(load/2, interval))
	require.Greater(t, w.firstLimit(3*load, interval), 3*load)
	require.Equal(t, w.firstLimit(3*load, interval), w.firstLimit(100*load, interval), "a false promise")
}

func TestWhatIsOnlyOnItsWayDoesNotHoldSpareTransfersBackAtTheSeal(t *testing.T) {
	near, far := window{pace: 100_000}, window{pace: 100_000, roundTrip: 250 * time.Millisecond}
	require.InDelta(t, 37_500, far.spareLimit(0)-near.spareLimit(0), 1)
	require.Equal(t, near.spareLimit(time.Second), far.spareLimit(time.Second))
}

func TestAProducerThatWillProposeAPledgedBlockStreamsNoOtherUntilItIsToldToSeal(t *testing.T) {
	story := storyOf(t, 1)
	synctest.Test(t, func(t *testing.T) {
		w := newWorkshop(t, story)
		synctest.Wait() // so it has begun a block, and must void that
		w.Lead(tenure.Lead{Mandate: story.Blocks[1].Mandate, Pledged: 1})
		w.fillChunk(0)
		require.Empty(t, w.heardChunks())
		w.requireStreamed(t, worthAChunk)
	})
}
