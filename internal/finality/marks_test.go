package finality

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// bring has the honest story, and this node's chain, go on with a block that brings a mark.
func (n *testNode) bring(mark ledger.Mark) *ledger.Tip {
	s := n.honest
	s.Add(0, func(b *ledger.Block) { s.Signers[s.Height()].SetMark(s.Genesis.ChainID(), &b.Head, mark) })
	s.Tell(n.chain, s.Height())
	return n.chain.Tip()
}

func (n *testNode) newestMark() ledger.Mark { return n.view().Marks(n.chain.Tip(), 1)[0] }

func heightsOf(marks []ledger.Mark) (heights [][3]uint64) {
	for _, m := range marks {
		heights = append(heights, [3]uint64{m.BaseHeight, m.Anchored, m.Final})
	}
	return heights
}

func TestEachMarkSaysWhatItsOwnBaseBlockDoes(t *testing.T) {
	w := newWorld(t)
	w.mine(w.honest.Grow(3).Anchor(1))
	w.mine(w.honest.Anchor(2))
	w.bury()
	n := w.newNode(3)
	marks := n.view().Marks(n.chain.Tip(), 3)
	require.Equal(t, [][3]uint64{{7, 2, 2}, {6, 2, 1}, {5, 2, 0}}, heightsOf(marks))
	require.Equal(t, w.miner.Tip().Hash, marks[0].BaseHash)
	require.Equal(t, marks[:1], n.view().Marks(n.bring(marks[1]), 3), "only later ones can follow")
}

func TestSignersAgreeOnAMarkThoughOneSawAForkThatWasDroppedAfterItMadeABlockFinal(t *testing.T) {
	w := newWorld(t)
	w.mine(w.honest.Grow(2).Anchor(1))
	w.bury()
	witness := w.newNode(2)
	dropped := witness.newestMark()
	w.reorg(ledger.FinalDepth)
	require.Equal(t, w.newNode(2).newestMark(), witness.newestMark())
	require.Zero(t, witness.newestMark().Final)

	witness.bring(dropped)
	require.Equal(t, [][3]uint64{{7, 1, 1}}, heightsOf([]ledger.Mark{witness.newestMark()}), "what the chain calls final stays so")
	require.Equal(t, w.newNode(3).newestMark(), witness.newestMark())
}

func TestAGatewayShowsTheMarkHoweverMuchFurtherItHasRead(t *testing.T) {
	w := newWorld(t)
	w.mine(w.honest.Grow(2).Anchor(1))
	n, f := w.newNode(2), new(MarkFollower)
	shown, whole := f.Follow(n.view(), n.chain.Tip())
	require.True(t, whole)
	requireHeights(t, shown, 0, 0)

	tip := n.bring(n.newestMark())
	w.mine(w.honest.Anchor(2))
	w.bury()
	shown, whole = f.Follow(n.view(), tip)
	require.True(t, whole)
	requireHeights(t, shown, 1, 0)
	require.Equal(t, tip.Mark.BaseHash, shown.Fork.Tip().Hash)

	shown, _ = f.Follow(n.view(), n.bring(n.newestMark()))
	requireHeights(t, shown, 2, 2)
}

func TestAReorgShowsOnlyWithTheMarkThatTellsOfIt(t *testing.T) {
	w := newWorld(t)
	w.mine(w.honest.Grow(1).Anchor(1))
	n, f := w.newNode(1), new(MarkFollower)
	tip := n.bring(n.newestMark())
	f.Follow(n.view(), tip)
	w.reorg(1)
	shown, whole := f.Follow(n.view(), tip)
	require.True(t, whole)
	requireHeights(t, shown, 1, 0)
	_, whole = new(MarkFollower).Follow(n.view(), tip)
	require.False(t, whole, "a gateway that never had the dropped fork cannot show its anchor")

	shown, whole = f.Follow(n.view(), n.bring(n.newestMark()))
	require.True(t, whole)
	requireHeights(t, shown, 0, 0)
}

func TestADroppedAnchorIsNotShownForLongWhileMarksStandStill(t *testing.T) {
	w := newWorld(t)
	w.mine(w.honest.Grow(1).Anchor(1))
	n, f := w.newNode(1), new(MarkFollower)
	tip := n.bring(n.newestMark())
	f.Follow(n.view(), tip)
	w.reorg(1)
	latest, ends := n.view(), tip.Height+leastServedBlocks
	for height := tip.Height; height <= ends+2; height++ {
		w.honest.Grow(height).Tell(n.chain, height)
		shown, whole := f.Follow(latest, n.chain.Tip())
		require.Equal(t, height <= ends, whole)
		require.Equal(t, height <= ends, shown.AnchoredHeight == 1)
	}
}

func TestOnlyTheGatewaysOwnReadingBearsAMarkOut(t *testing.T) {
	for name, c := range map[string]struct {
		edit  func(*ledger.Mark)
		whole bool
	}{
		"of a rival block with the same anchors": {func(m *ledger.Mark) { m.BaseHash[0]++ }, true},
		"of a block that it has yet to read":     {func(m *ledger.Mark) { m.BaseHeight++ }, false},
		"with an anchor that it has not seen":    {func(m *ledger.Mark) { m.Anchored++ }, false},
		"that calls a shallow anchor final":      {func(m *ledger.Mark) { m.Final++ }, false},
	} {
		w := newWorld(t)
		w.mine(w.honest.Grow(2).Anchor(1))
		n := w.newNode(2)
		mark := n.newestMark()
		c.edit(&mark)
		tip := n.bring(mark)
		shown, whole := new(MarkFollower).Follow(n.view(), tip)
		require.Equal(t, c.whole, whole, name)
		requireHeights(t, shown, 1, 0)
	}
}

func TestAGatewayCallsNothingFinalWhoseOnlyAnchorLiesBeyondTheMark(t *testing.T) {
	w := newWorld(t)
	w.mine(w.honest.Grow(3).Anchor(3))
	w.bury()
	n := w.newNode(3)
	ofALostFork := n.newestMark()
	ofALostFork.BaseHeight, ofALostFork.Anchored, ofALostFork.Final = ofALostFork.BaseHeight+10, 2, 1
	tip := n.bring(ofALostFork)
	shown, whole := new(MarkFollower).Follow(n.view(), tip)
	require.False(t, whole)
	requireHeights(t, shown, 0, 0)
}

func TestNoStatusFallsWithTheFirstMarksOfANetworkThatHasSwitched(t *testing.T) {
	const switchHeight = 3
	w := newWorld(t)
	w.mine(w.honest.Grow(switchHeight).Anchor(1))
	n, running := w.newNode(switchHeight), new(MarkFollower)
	late := n.newestMark()
	requireShown := func(mark ledger.Mark, anchored, final uint64) {
		t.Helper()
		tip, view := *n.chain.Tip(), *n.view()
		tip.Genesis, tip.Mark = w.honest.Signers[0].Founding(ledger.SignedStatus.Since()-1), mark
		tip.Genesis.Base = w.honest.Genesis.Base
		view.validAnchors = slices.Clone(view.validAnchors)
		for i := range firstCovering(view.validAnchors, switchHeight) {
			view.validAnchors[i].settings = &tip.Genesis.Settings
		}
		for _, follower := range []*MarkFollower{running, new(MarkFollower)} { // the second has just restarted
			shown, _ := follower.Follow(&view, &tip)
			requireHeights(t, shown, anchored, final)
		}
		require.Equal(t, mark.Anchored >= switchHeight, view.MarkSuffices(&tip))
	}
	w.bury()
	w.mine(w.honest.Anchor(2))
	requireShown(ledger.Mark{}, 2, 1)
	requireShown(late, 2, 1)

	t.Log("From the switch's own anchor on, only marks raise a status.")
	w.mine(w.honest.Anchor(switchHeight))
	w.bury()
	requireShown(ledger.Mark{}, 2, 1)
	requireShown(late, 2, 1)
	requireShown(n.newestMark(), switchHeight, switchHeight)
}

func TestAChainThatGrowsWithoutMarksRaisesAnAlarm(t *testing.T) {
	w := newWorld(t)
	w.mine(w.honest.Grow(1).Anchor(1))
	w.bury()
	n := w.newNode(1)
	requireCalm(t, n.wait(time.Hour)) // no block has come that could have brought one
	w.honest.Grow(11).Tell(n.chain, 11)
	w.mine(w.honest.Anchor(11))
	requireAlarm(t, n.view(), FinalityLags, false)
	require.Contains(t, n.view().Alarms[0].Detail, "signers' base nodes")
	n.bring(n.newestMark())
	requireCalm(t, n.view())
}
