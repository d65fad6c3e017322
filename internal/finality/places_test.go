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
	n.now = made.Add(ledger.FinalDepth * w.honest.Genesis.BaseInterval())
	requireCalm(t, n.view())
	requireAlarm(t, n.wait(time.Second), FinalityLags, false)
	w.mine(w.honest.Anchor(2))
	requireCalm(t, n.view())
	behind.now = n.now
	requireCalm(t, behind.view())
}

func TestABaseChainThatStandsStillIsNoLagOfFinality(t *testing.T) {
	w := newWorld(t)
	w.bury()
	w.honest.Add(1, func(b *ledger.Block) { b.TimeMillis = uint64(time.Now().Add(time.Minute).UnixMilli()) })
	n := w.newNode(1)
	n.now = time.Now().Add(100 * w.honest.Genesis.BaseInterval())
	requireCalm(t, n.view())
}

// flood has a stranger sign junk anchors with fresh keys, for the next base block.
func (w *world) flood(count int) {
	for i := range count {
		junk := ledger.Anchor{Height: 1 << 40, Hash: ledger.Hash{byte(i)}}
		posting := ledger.NewPosting(w.honest.Genesis.ChainID(), ledgertest.Key(fmt.Sprint("stranger ", i)), junk, 0)
		require.NoError(w.t, w.miner.Source(fmt.Sprint("stranger ", i%4)).Post(w.t.Context(), posting.Op(), 0))
	}
}

// After six base blocks with no anchor, as in any outage of two minutes, a stranger signs junk with fresh keys.
// Each anchor that counts costs a pairing, now and at every start from an empty disk.
func TestJunkInALagCostsLaterStartsNoMoreThanOtherJunk(t *testing.T) {
	w := newWorld(t)
	w.mine(w.honest.Grow(2).Anchor(1))
	w.bury()
	last := lastOf(w.honest.Genesis, w.newNode(2).rules.validAnchors)
	counted := func(junk int) (count int) {
		w.flood(junk)
		w.mine()
		block := w.follower.Fork().Tip()
		for i := range block.Anchors {
			if last.counts(block, &block.Anchors[i]) {
				count++
			}
		}
		return count
	}
	require.Equal(t, lagPlaces, counted(lagPlaces), "all count where there is room")
	require.InDelta(t, lagPlaces, counted(8*lagPlaces), lagPlaces*3/4, "junk anchors that count") // nine standard deviations
}

// The successor is drawn in about two base blocks of three.
func TestJunkCannotKeepASuccessorOutForGood(t *testing.T) {
	w := succession(t, time.Now().Add(time.Hour))
	w.bury()
	n := w.newNode(9)
	for tries := 0; n.view().AnchoredHeight < 3; tries++ {
		require.Less(t, tries, 40)
		w.flood(3 * lagPlaces / 2)
		w.mineBought("successor", w.honest.Anchor(3))
	}
	w.age()
	byLinks := w.newcomer()
	byLinks.update(input{links: w.links(n)})
	require.Equal(t, verdicts(n.view().validAnchors), verdicts(byLinks.rules.validAnchors))
}

// drawsWon says in how many of 3,200 base blocks, each lagging and full of junk, a successor's anchor counts.
func drawsWon(t *testing.T) (won int) {
	last := lastOf(newWorld(t).honest.Genesis, nil)
	block := base.Block{Height: last.baseHeight + ledger.FinalDepth, Anchors: make([]base.Anchor, 4096)}
	for i := range 3200 {
		block.Hash = ledger.Hash{byte(i), byte(i >> 8)}
		if last.counts(&block, &base.Anchor{Producer: ledger.Key{1}}) {
			won++
		}
	}
	return won
}

func TestASuccessorHasAFreshChanceInEachBaseBlockThatIsFullOfJunk(t *testing.T) {
	require.InDelta(t, 100, drawsWon(t), 30)
}

func TestJunkDoesNotDelayASuccessorInALag(t *testing.T) {
	if knownbug.Expect(t, "base blocks in which its anchor counts") {
		return
	}
	require.Equal(t, 3200, drawsWon(t), "base blocks in which its anchor counts")
}
