package finality

import (
	"errors"
	"io"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/store"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// oldAnchors returns a world whose first base blocks anchor blocks 2, 4 (a switch) and 6, all old, and their links.
func oldAnchors(t *testing.T) (*world, []Link) {
	w := newWorld(t)
	w.honest.Grow(3).Switch().Grow(8)
	for _, height := range []uint64{2, 4, 6} {
		w.mine(w.honest.Anchor(height))
	}
	w.age()
	return w, w.links(w.newNode(8))
}

func TestTheShortcutBeginsAtTheTracedBlocksAndNeverAboveFinal(t *testing.T) {
	genesis := &ledger.Genesis{BlockIntervalMillis: 2000, Base: ledger.BaseGenesis{IntervalMillis: 20_000}}
	tip := &ledger.Tip{Genesis: genesis, Settings: &genesis.Settings}
	require.EqualValues(t, 2000, shortcutDepth(tip, 20_000))
	require.EqualValues(t, ledger.FinalDepth, shortcutDepth(tip, 1))
	require.Greater(t, shortcutDepth(tip, 1<<63), uint64(1<<28), "it does not overflow")

	w, _ := oldAnchors(t)
	r := w.newcomer().rules
	require.True(t, r.isDeep(3))
	require.False(t, r.isDeep(4))
	require.False(t, r.isDeep(w.miner.Tip().Height+1))
}

func TestALinkDecidesOnlyWhereHeadsAreNotToBeHad(t *testing.T) {
	w, _ := oldAnchors(t)
	for name, c := range map[string]struct {
		tip, firstHead, skipThrough uint64
		waited                      time.Duration
		skips                       bool
	}{
		"above the tip":             {5, 1, math.MaxUint64, 0, true},
		"at the tip":                {6, 1, math.MaxUint64, 0, false},
		"pruned":                    {8, 7, math.MaxUint64, 0, true},
		"retraced":                  {5, 1, 5, 0, false},
		"below a retrace":           {5, 1, 6, 0, true},
		"retraced, and none answer": {5, 1, 5, headsTimeout, true},
	} {
		r := w.newNode(c.tip).rules
		r.shortcutDepth, r.firstHead, r.skipThrough, r.next = ledger.FinalDepth, c.firstHead, c.skipThrough, anchorPosition{baseHeight: 3}
		check := r.startAncestryCheck(w.honest.Anchor(6), true, ledger.Key{})
		r.now = r.now.Add(c.waited)
		require.Equal(t, c.skips, r.maySkip(check), name)
	}
}

func TestALinkIsKeptAsACopyWithItsTrueIndex(t *testing.T) {
	w, links := oldAnchors(t)
	want := codec.Encode(&links[0])
	links[0].Index = 7
	n := w.newcomer()
	n.update(input{links: links[:1]})
	links[0].Path[0][0]++
	require.Len(t, n.rules.learned, 1)
	require.Equal(t, want, codec.Encode(&n.rules.learned[0]))
}

func TestOnlyTheLinksOfTheAwaitedBaseBlockAreLookedAt(t *testing.T) {
	w, links := oldAnchors(t)
	links[0].BaseHeight++
	require.Zero(t, w.newcomer().update(input{links: links[:1]}).Goal)
}

func TestTheFirstLinkMustLeadToTheGenesis(t *testing.T) {
	w := newWorld(t)
	link := Link{BaseHeight: 1, Head: w.honest.Grow(1).Signed[1].Head, Ancestor: ledger.Hash{1}}
	link.Head.History = ledger.LeafHash(link.Ancestor[:])
	anchor := new(w.honest.Signers[0].Sign(w.honest.Genesis.ChainID(), link.Head)).Anchor()
	require.True(t, link.Answers(Want{Height: 1, Hash: anchor.Hash}))
	w.mine(anchor)
	w.age()
	require.Zero(t, w.newcomer().update(input{links: []Link{link}}).Goal)
}

func TestALinkAnswersOnlyForItsOwnHeight(t *testing.T) {
	story := newWorld(t).honest.Grow(3)
	require.False(t, linkIn(t, story, 3, 1).Answers(Want{Height: 4, Hash: story.Hash(3), AncestorHeight: 1}))
}

func TestASkipAdmitsNoBlockUpToItsAnchor(t *testing.T) {
	w, links := oldAnchors(t)
	n := w.newcomer()
	n.update(input{heads: w.honest.Heads()[:2]})
	require.True(t, n.admits(w.honest, 2))
	v := n.update(input{links: links})
	require.EqualValues(t, 6, v.Goal)
	require.False(t, v.gate.admits(6, w.honest.Hash(2)), "the hashes that were pinned do not move up")
	require.False(t, n.admits(w.honest, 5))
}

func TestANodeThatGetsOnByLinksMissesNoBlocks(t *testing.T) {
	w, links := oldAnchors(t)
	n := w.newcomer()
	n.update(input{links: links[:1]})
	n.now = n.now.Add(blocksTimeout)
	requireCalm(t, n.update(input{links: links}))
}

// The syncer goes back and forth between links and heads while no peer has what it needs.
func TestJudgingTheSameAnchorsAgainDoesNotLiftTheAlarmForMissingBlocks(t *testing.T) {
	w, links := oldAnchors(t)
	n := w.newcomer()
	n.update(input{links: links})
	requireAlarm(t, n.wait(blocksTimeout), BlocksMissing, false)
	for _, in := range []input{{retrace: new(uint64(0))}, {}, {skipAgain: true}, {}, {links: links}, {}} {
		requireAlarm(t, n.update(in), BlocksMissing, false)
	}
}

func TestAReorgThatDropsTheAnchorLiftsTheAlarmForItsBlocks(t *testing.T) {
	w := newWorld(t)
	n := w.newNode(0)
	w.mine(w.honest.Grow(4).Anchor(4))
	n.show(w.honest)
	requireAlarm(t, n.wait(blocksTimeout), BlocksMissing, false)
	w.reorg(1)
	requireCalm(t, n.wait(time.Second))
}

func TestARetraceAboveWhatWasSkippedChangesNothing(t *testing.T) {
	w, links := oldAnchors(t)
	n := w.newcomer()
	n.update(input{links: links[:2]})
	require.EqualValues(t, 6, n.update(input{retrace: new(uint64(4)), links: links}).Skipped)
}

func TestARetraceWaitsOnlyOnceForHeadsThatDoNotCome(t *testing.T) {
	w, links := oldAnchors(t)
	n := w.newcomer()
	n.update(input{links: links})
	require.Zero(t, n.update(input{retrace: new(uint64(0)), links: links}).Skipped)
	n.now = n.now.Add(headsTimeout)
	require.EqualValues(t, 6, n.update(input{links: links}).Skipped)
}

func TestAShortcutListsOnlyWhatLiesAboveTheChain(t *testing.T) {
	w, links := oldAnchors(t)
	v := w.newcomer().update(input{links: links})
	require.Equal(t, []Block{{4, w.honest.Hash(4)}, {6, w.honest.Hash(6)}}, v.Shortcut(3))
	require.Equal(t, []Block{{6, w.honest.Hash(6)}}, v.Shortcut(4))
}

func TestABatchOfCertificatesCoversOnlyTheAnchorsThatItsLinksName(t *testing.T) {
	w, links := oldAnchors(t)
	before, after := w.honest.Signers[0].Set.Hash(), w.honest.Signers[4].Set.Hash()
	type certified = map[anchorPosition]ledger.Hash
	for name, c := range map[string]struct {
		change func(*rules, []Link) []Link
		want   certified
	}{
		"true links":            {func(_ *rules, l []Link) []Link { return l }, certified{{1, 0}: before, {2, 0}: before, {3, 0}: after}},
		"no such index":         {func(_ *rules, l []Link) []Link { l[1].Index = 1; return l }, certified{{1, 0}: before}},
		"another head":          {func(_ *rules, l []Link) []Link { l[1].Head.TimeMillis++; return l }, certified{{1, 0}: before}},
		"a switch is left out":  {func(_ *rules, l []Link) []Link { return []Link{l[0], l[2]} }, certified{{1, 0}: before}},
		"one is judged already": {func(r *rules, l []Link) []Link { r.next.baseHeight++; return l }, certified{{2, 0}: before, {3, 0}: after}},
		"one is too new":        {func(r *rules, l []Link) []Link { r.shortcutDepth++; return l }, certified{{1, 0}: before, {2, 0}: before}},
	} {
		r := w.newcomer().rules
		require.Equal(t, c.want, r.certifyTogether(c.change(r, append([]Link(nil), links...))), name)
	}
}

func TestABatchThatAnotherSetPassedSparesNoCheck(t *testing.T) {
	w := newWorld(t)
	n := w.newNode(w.honest.Grow(3).Height())
	uncertified := w.honest.Anchor(3)
	uncertified.Certificate = w.honest.Anchor(2).Certificate
	w.mine(uncertified)
	requireHeights(t, n.update(input{certified: map[anchorPosition]ledger.Hash{{1, 0}: {1}}}), 0, 0)
}

func TestAnAnswerOfLinksIsBounded(t *testing.T) {
	w, links := oldAnchors(t)
	tr := w.judge(vfs.NewMem(), w.newNode(0).chain)
	links[1].BaseHeight, links[1].Index, links[2].BaseHeight = 1, 1, 100
	require.NoError(t, tr.saveLinks(links))
	require.NoError(t, tr.saveLinks(links))
	require.Len(t, tr.Links(1, 100, 1<<20), 2, "each once, and none beyond a long gap")
	require.Len(t, tr.Links(1, 1, 1<<20), 1)

	links[2].BaseHeight = 2
	require.NoError(t, tr.saveLinks(links))
	require.Len(t, tr.Links(1, 100, 1<<20), 3)
	require.Len(t, tr.Links(1, 100, 1), 2, "it ends with the base block that fills it")
}

func TestNoLinkIsKeptOfJunk(t *testing.T) {
	w := newWorld(t)
	w.honest.Grow(3).Switch().Grow(8)
	foreign := w.honest.Anchor(7)
	foreign.Hash[0]++
	w.mine(w.honest.Anchor(2), foreign)
	w.mineBought("stranger", w.honest.Anchor(6)) // which skips the switch, and has no place either
	w.mine(w.honest.Anchor(4), w.honest.Anchor(3), w.honest.Anchor(4))
	var linked []uint64
	for _, link := range w.links(w.newNode(8)) {
		linked = append(linked, link.Head.Height)
	}
	require.Equal(t, []uint64{2, 4}, linked)
}

func TestAShortcutEndsWhereHeadsWereSeen(t *testing.T) {
	w, links := oldAnchors(t)
	n := w.newcomer()
	n.update(input{links: links[:1]})
	v := n.update(input{heads: w.honest.Heads()[2:]})
	require.EqualValues(t, 6, v.Goal)
	require.Equal(t, []Block{{2, w.honest.Hash(2)}}, v.Shortcut(0))
}

func TestLinksAreKeptOfFinalAnchorsFromWhereACrashLeftOff(t *testing.T) {
	w := newWorld(t)
	n := w.newNode(w.honest.Grow(4).Height())
	w.mine(w.honest.Anchor(1), w.honest.Anchor(2))
	w.mine(w.honest.Anchor(3))
	w.bury()
	w.mine(w.honest.Anchor(4))
	tr := w.judge(vfs.NewMem(), n.chain)
	require.NoError(t, tr.saveLinks(w.links(n)[:1]))
	run(t, tr.Run)
	eventually(t, func() bool { return len(tr.Links(2, 100, 1<<20)) > 0 }) // all are written together
	require.Len(t, tr.Links(1, 100, 1<<20), 3)
	require.EqualValues(t, 3, tr.Links(1, 100, 1<<20)[2].Head.Height)
}

// A link holds a head, and so bidders' addresses, in which a record can hide.
func TestARecordThatHidesInALinkStopsNoLinkFromBeingKept(t *testing.T) {
	w, disk := newWorld(t), vfs.NewMem()
	n := w.newNode(w.honest.Grow(4).Height())
	for height := range uint64(3) {
		w.mine(w.honest.Anchor(height + 1))
	}
	w.bury()
	tr := w.judge(disk, n.chain)
	forger, err := store.Open(disk, "forged", baseBlocksPerSegment)
	require.NoError(t, err)
	require.NoError(t, forger.Append(store.LogRecord{Height: 3}))
	forged, err := disk.Open("forged/000000000000.log")
	require.NoError(t, err)
	hidden, err := io.ReadAll(forged)
	require.NoError(t, err)
	require.NoError(t, tr.links.Append(store.LogRecord{Height: 1, Data: hidden}))
	require.NoError(t, tr.Close())
	file, err := disk.OpenReadWrite("finality/links/000000000000.log", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{0}, 0)
	require.NoError(t, errors.Join(err, file.Close()))

	tr = w.judge(disk, n.chain)
	run(t, tr.Run)
	eventually(t, func() bool { return len(tr.Links(3, 100, 1<<20)) > 0 }) // all are written together
	require.Len(t, tr.Links(1, 100, 1<<20), 3)
}

func TestANodeThatStartsBelowLostHeadsGoesByLinksHoweverFarItReplays(t *testing.T) {
	w, _ := oldAnchors(t)
	for _, c := range []struct {
		tip            uint64
		settled, skips bool
	}{{0, true, true}, {5, false, true}, {5, true, false}} {
		r := w.newNode(c.tip).rules
		r.shortcutDepth, r.settled, r.next = 1000, c.settled, anchorPosition{baseHeight: 3}
		check := r.startAncestryCheck(w.honest.Anchor(6), true, ledger.Key{})
		r.now = r.now.Add(lostHeadsTimeout - time.Millisecond)
		r.noteLostHeads(check)
		require.False(t, r.maySkip(check))
		r.now = r.now.Add(time.Millisecond)
		r.noteLostHeads(check)
		r.tip, r.settled = w.newNode(5).rules.tip, true
		require.Equal(t, c.skips, r.maySkip(check), "%+v", c)
	}
}
