package finality

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// mineBought adds a base block in which junk has every open place, and in which a key has signed an anchor.
func (w *world) mineBought(key string, a ledger.Anchor) {
	source, height := w.miner.Source("anyone"), w.miner.Tip().Height
	for i := range base.OpenPlaces {
		require.NoError(w.t, source.Post(w.t.Context(), (&ledger.Anchor{Height: 1 << 40, Hash: ledger.Hash{byte(i)}}).Op(), 1))
	}
	posting := ledger.NewPosting(w.honest.Genesis.ChainID(), ledgertest.Key(key), a, height)
	require.NoError(w.t, source.Post(w.t.Context(), posting.Op(), 0))
	w.mine()
}

// newOldWorld was founded a day ago, so that its blocks can be dated before its base blocks.
func newOldWorld(t *testing.T) *world {
	origin := simchain.NewGenesis(time.Hour)
	origin.Header = ledger.BaseHeader(simchain.Template{Time: time.Now().Add(-24 * time.Hour), Bits: origin.EasiestBits}.Mine())
	return newWorldFrom(t, origin, nil)
}

// verdicts leaves out of valid anchors what their sets have cached.
func verdicts(validAnchors []validAnchor) (list []any) {
	for _, valid := range validAnchors {
		list = append(list, []any{codec.Encode(&valid), valid.signers.Hash(), valid.settings.Hash(), valid.epoch})
	}
	return list
}

// succession is a world in which block 3 makes "successor" stand in the place of "producer". Its blocks have the
// given date, which decides whether base blocks seem to have come since.
func succession(t *testing.T, date time.Time) *world {
	w := newOldWorld(t)
	w.honest.Add(1, func(b *ledger.Block) { b.TimeMillis = uint64(date.UnixMilli()) }).Grow(2).Amend(func(s *ledger.Settings) {
		s.Standing[0].Key = ledger.KeyOf(ledgertest.Key("successor"))
	}).Grow(9)
	w.bury()
	w.mine(w.honest.Anchor(1))
	return w
}

func TestTheProducersThatStandNowHaveAPlaceAndNoOthers(t *testing.T) {
	w := succession(t, time.Now().Add(time.Hour))
	n := w.newNode(9)
	for _, c := range []struct {
		key              string
		height, anchored uint64
	}{{"stranger", 2, 1}, {"successor", 2, 1}, {"producer", 3, 3}, {"producer", 4, 3}, {"successor", 5, 5}} {
		w.mineBought(c.key, w.honest.Anchor(c.height))
		require.Equal(t, c.anchored, n.view().AnchoredHeight, c)
	}
	require.Len(t, n.view().Anchors(w.follower.Fork().Tip()), base.OpenPlaces+1)
	require.Len(t, n.view().Anchors(w.follower.Fork().At(ledger.FinalDepth+1)), base.OpenPlaces)
	w.mine(w.honest.Anchor(6))
	require.EqualValues(t, 6, n.view().AnchoredHeight, "an open place needs no signature")
}

func TestASuccessorAnchorsItsOwnSwitchInTheSixthBaseBlock(t *testing.T) {
	w := succession(t, time.Now().Add(time.Hour))
	n := w.newNode(9)
	for range ledger.FinalDepth {
		require.EqualValues(t, 1, n.view().AnchoredHeight)
		w.mineBought("successor", w.honest.Anchor(3))
	}
	require.EqualValues(t, 3, n.view().AnchoredHeight)
}

func TestAnchorsOfOldBlocksDoNotKeepASuccessorOut(t *testing.T) {
	w := succession(t, time.Now().Add(-time.Hour))
	w.mineBought("producer", w.honest.Anchor(2))
	w.mineBought("successor", w.honest.Anchor(3))
	require.EqualValues(t, 3, w.newNode(9).view().AnchoredHeight)
}

func TestEveryNodeCountsTheSameAnchors(t *testing.T) {
	w := succession(t, time.Now().Add(time.Hour))
	w.mineBought("producer", w.honest.Anchor(3))
	w.mineBought("producer", w.honest.Anchor(4))
	w.mineBought("successor", w.honest.Anchor(5))
	w.age()
	running := w.newNode(9)
	want := running.view().validAnchors
	require.Len(t, want, 3)

	byLinks, byHeads := w.newcomer(), w.newNode(0)
	byLinks.update(input{links: w.links(running)})
	require.Equal(t, verdicts(want), verdicts(byLinks.rules.validAnchors))
	byHeads.show(w.honest)
	require.Equal(t, verdicts(want), verdicts(byHeads.rules.validAnchors))

	var saved checkpoint
	require.NoError(t, codec.Decode(codec.Encode(&checkpoint{w.follower.Fork().At(want[1].baseHeight).Hash, want[:2]}), &saved))
	running.rules = newRules(w.honest.Genesis, running.chain, trackerRecord{checkpoint: saved})
	require.Equal(t, verdicts(want), verdicts(running.view().validAnchors), "from a checkpoint")
}

func TestFinalityThatLagsRaisesAnAlarmUntilAnAnchorLands(t *testing.T) {
	w := newOldWorld(t)
	made := time.Now().Add(-time.Minute).Truncate(time.Second)
	w.honest.Add(1, func(b *ledger.Block) { b.TimeMillis = uint64(made.UnixMilli()) }).Grow(2)
	n, behind := w.newNode(2), w.newNode(1)
	w.age()
	n.rules.unanchored = anchorWait{} // as after a start, so that only the block's date tells
	n.now = made.Add(ledger.FinalDepth * w.honest.Genesis.BaseInterval())
	requireCalm(t, n.view())
	requireAlarm(t, n.wait(time.Second), FinalityLags, false)
	w.mine(w.honest.Anchor(2))
	requireCalm(t, n.view())
	behind.now = n.now
	requireCalm(t, behind.view())
}

func TestFinalityThatLagsRaisesAnAlarmThoughBlocksAreDatedAhead(t *testing.T) {
	w := newWorld(t)
	w.honest.Add(1, func(b *ledger.Block) { b.TimeMillis = uint64(time.Now().Add(1000 * time.Hour).UnixMilli()) }).Grow(2)
	n := w.newNode(2)
	requireCalm(t, n.view())
	for range ledger.FinalDepth {
		w.mine()
	}
	requireCalm(t, n.wait(ledger.FinalDepth*w.honest.Genesis.BaseInterval()))
	requireAlarm(t, n.wait(time.Second), FinalityLags, false)
	w.mine(w.honest.Anchor(1))
	requireAlarm(t, n.view(), FinalityLags, false)
	w.mine(w.honest.Anchor(2))
	requireCalm(t, n.view())
}

func TestARunOfSwitchesIsNoLagOfFinalityWhileTheirAnchorsLand(t *testing.T) {
	const switches = 2 * ledger.FinalDepth
	w := newWorld(t)
	for range switches {
		w.honest.Renew()
	}
	n, interval := w.newNode(switches), w.honest.Genesis.BaseInterval()
	requireCalm(t, n.view())
	for height := uint64(1); height < switches; height++ {
		w.mine(w.honest.Anchor(height))
		requireCalm(t, n.wait(interval))
	}
	for range ledger.FinalDepth {
		w.mine()
	}
	requireAlarm(t, n.wait(interval), FinalityLags, false)
}

func TestABaseChainThatStandsStillIsNoLagOfFinality(t *testing.T) {
	w := newWorld(t)
	w.bury()
	w.honest.Add(1, func(b *ledger.Block) { b.TimeMillis = uint64(time.Now().Add(time.Minute).UnixMilli()) })
	n := w.newNode(1)
	requireCalm(t, n.view())
	n.now = time.Now().Add(100 * w.honest.Genesis.BaseInterval())
	requireCalm(t, n.view())
}

// After six base blocks with no anchor, as in any outage of two minutes, a stranger signs junk with fresh keys.
// Each anchor that counts costs a pairing, now and at every start from an empty disk.
func TestJunkInALagCostsLaterStartsNoMoreThanOtherJunk(t *testing.T) {
	if knownbug.Expect(t, "junk anchors that count") {
		return
	}
	w := newWorld(t)
	w.mine(w.honest.Grow(2).Anchor(1))
	w.bury()
	for i := range 100 {
		junk := ledger.Anchor{Height: 1 << 40, Hash: ledger.Hash{byte(i)}}
		posting := ledger.NewPosting(w.honest.Genesis.ChainID(), ledgertest.Key(fmt.Sprint("stranger ", i)), junk, 0)
		require.NoError(t, w.miner.Source("stranger").Post(t.Context(), posting.Op(), 0))
	}
	w.mine()
	last, block, counted := lastOf(w.honest.Genesis, w.newNode(2).rules.validAnchors), w.follower.Fork().Tip(), 0
	for i := range block.Anchors {
		if last.counts(block, &block.Anchors[i]) {
			counted++
		}
	}
	require.LessOrEqual(t, counted, base.OpenPlaces, "junk anchors that count")
}

// mineFlooded adds a base block that is full of signed junk, and in which a key has signed an anchor.
func (w *world) mineFlooded(key string, a ledger.Anchor) {
	if testing.Short() {
		w.t.Skip("it signs and checks thousands of anchors")
	}
	for i := range 4000 {
		junk := ledger.Anchor{Height: 1 << 40, Hash: ledger.Hash{byte(i)}}
		posting := ledger.NewPosting(w.honest.Genesis.ChainID(), ledgertest.Key(fmt.Sprint("stranger ", i)), junk, 0)
		require.NoError(w.t, w.miner.Source(fmt.Sprint("stranger ", i%4)).Post(w.t.Context(), posting.Op(), 0))
	}
	w.mineBought(key, a)
}

func TestAFloodDoesNotDelayASuccessorBeyondTheSixthBaseBlock(t *testing.T) {
	w := succession(t, time.Now().Add(time.Hour))
	w.bury()
	w.mineFlooded("successor", w.honest.Anchor(3))
	require.EqualValues(t, 3, w.newNode(9).view().AnchoredHeight)
}

// A version that no longer counted this anchor of a switch would take the retired keys to be in force.
func TestRetiredKeysCannotForkANewNodeAfterASwitchWasAnchoredInAFlood(t *testing.T) {
	w := newWorld(t)
	forged := w.honest.Grow(2).Branch(2).Grow(6)
	w.honest.Switch().Grow(5)
	w.bury()
	w.mineFlooded("bidder", w.honest.Anchor(3))
	w.mine(w.honest.Anchor(5))
	w.age()
	w.mine(forged.Anchor(6))
	w.bury()
	n := w.newNode(0)
	n.show(forged, w.honest)
	require.False(t, n.admits(forged, 3), "it would commit a block of the retired keys")
	require.True(t, n.admits(w.honest, 3))
}
