package finality

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// newcomer returns an empty node for which every final anchor but the newest is old.
func (w *world) newcomer() *testNode {
	n := w.newNode(0)
	n.rules.shortcutDepth = ledger.FinalDepth
	n.view()
	return n
}

// links returns all that a running node keeps for those that come later.
func (w *world) links(n *testNode) []Link {
	tr := w.judge(vfs.NewMem(), n.chain)
	var links []Link
	for height := range w.miner.Tip().Height {
		links = append(links, tr.linksOf(w.follower.Fork().At(height+1), n.view().validAnchors)...)
	}
	require.NoError(w.t, tr.saveLinks(links))
	return tr.Links(1, 100, 1<<20)
}

func (w *world) age() {
	w.bury()
	w.mine()
}

func TestLinksGiveTheVerdictsThatHeadsDo(t *testing.T) {
	w := newWorld(t)
	story := w.honest.Grow(4).Renew().Grow(9).Switch().Grow(20) // switches at 5 and 10
	running := w.newNode(20)
	junk, uncertified := story.Anchor(15), story.Anchor(14)
	junk.Hash[0]++
	uncertified.Certificate = junk.Certificate
	w.mine(story.Anchor(3), story.Anchor(8), story.Anchor(10), story.Anchor(2)) // two skip a switch
	w.mine(story.Anchor(5), story.Anchor(8), story.Anchor(12))
	w.mine(story.Anchor(10), junk, uncertified, story.Anchor(16))
	w.age()
	w.mine(story.Anchor(20))

	n := w.newcomer()
	v := n.update(input{links: w.links(running)})
	require.EqualValues(t, 16, v.Skipped)
	require.Equal(t, []Block{{5, story.Hash(5)}, {10, story.Hash(10)}, {16, story.Hash(16)}}, v.Shortcut(0))
	require.Equal(t, []Want{{Height: 20, Hash: story.Hash(20), From: 17}}, v.Wanted, "a new anchor takes its heads")
	v = n.update(input{heads: story.Heads()[16:]})
	requireCalm(t, v)
	require.True(t, v.Settled)
	require.Empty(t, v.Rivals)
	require.Equal(t, running.view().validAnchors, n.rules.validAnchors)
	require.False(t, n.admits(story, 1), "nothing is known of the skipped blocks")
	require.True(t, n.admits(story, 17))

	v = n.update(input{retrace: new(uint64(9)), links: w.links(running)})
	require.EqualValues(t, 8, v.Skipped)
	n.show(story)
	require.True(t, n.admits(story, 9))
	require.Equal(t, running.view().validAnchors, n.rules.validAnchors)
}

func TestNoFalseLinkMisleadsANewcomer(t *testing.T) {
	w := newWorld(t)
	story := w.honest.Grow(2).Switch().Grow(6)
	running := w.newNode(6)
	w.mine(story.Anchor(2))
	w.mine(story.Anchor(3))
	w.age()
	for name, lie := range map[string]func(*Link){
		"another path":   func(l *Link) { l.Path = nil },
		"another head":   func(l *Link) { l.Head.TimeMillis++ },
		"another switch": func(l *Link) { l.Head.Switch.Settings = new(ledger.Settings) },
	} {
		links := w.links(running)
		lie(&links[1])
		require.EqualValues(t, 2, w.newcomer().update(input{links: links}).Goal, name)
	}
}

func TestALinkDoesNotStandInForACertificate(t *testing.T) {
	w := newWorld(t)
	story := w.honest.Grow(3).Switch().Grow(6)
	retired := story.Branch(3).Grow(9) // as if there had been no switch
	stranger := story.Anchor(6)
	stranger.Certificate = ledgertest.NewSigners(9, 1).Certify(story.Genesis.ChainID(), ledger.Signing(6, stranger.Hash))
	w.mine(story.Anchor(4), retired.Anchor(9), stranger)
	w.age()
	links := []Link{*linkIn(t, story, 4, 0), *linkIn(t, retired, 9, 4), *linkIn(t, story, 6, 4)}
	for i := range links {
		links[i].BaseHeight, links[i].Index = 1, uint32(i)
	}
	v := w.newcomer().update(input{links: links})
	require.True(t, v.Settled)
	require.EqualValues(t, 4, v.Goal)
}

func TestEverySignersKeyCannotRewriteWhatANewcomerSkips(t *testing.T) {
	w, running := forgery(t)
	forged := w.honest.Branch(2).Grow(30)
	w.mine(forged.Anchor(30))
	w.mine(w.honest.Anchor(12))
	w.age()
	rival := running.show(forged).Rivals[0]

	n := w.newcomer()
	require.Zero(t, n.show(forged).Goal, "the forger cannot get it past the first anchor")
	n.update(input{links: w.links(running)})
	require.EqualValues(t, 6, n.update(input{links: []Link{*rival.link}}).Goal, "its history root lacks block 6")
	require.False(t, n.view().Settled, "but its parents might lead there")
	v := n.update(input{heads: rival.heads, links: w.links(running)})
	requireCalm(t, v)
	requireRival(t, v, forged.Anchor(30), ContradictsFinal)
	require.Equal(t, running.view().validAnchors, n.rules.validAnchors)
}

// twoFaced returns an anchor of a block whose parent is one story's, and whose history root is another's.
func twoFaced(parents, history *chaintest.Story, height uint64) (ledger.Anchor, []ledger.Head) {
	head := parents.Signed[height].Head
	head.History = history.Signed[height].History
	signed := parents.Signers[height-1].Sign(parents.Genesis.ChainID(), head)
	return signed.Anchor(), append(parents.Heads()[:height-1], head)
}

// A newcomer takes such an anchor for valid, so a running node must not pass it over in silence.
func TestAForgerWhoseHistoryRootLiesHaltsThoseWhoSeeHisParents(t *testing.T) {
	w, running := forgery(t)
	w.honest.Grow(14)
	anchor, heads := twoFaced(w.honest.Branch(2).Grow(14), w.honest, 14)
	w.mine(anchor)
	wanted := running.update(input{heads: heads}).Wanted
	require.Equal(t, []Want{{Height: 14, Hash: anchor.Hash, AncestorHeight: 6, BaseHeight: w.miner.Tip().Height}}, wanted)
	require.Empty(t, running.view().Rivals, "his parents alone do not dismiss him")

	link := linkIn(t, w.honest, 14, 6)
	link.Head, link.BaseHeight = heads[13], wanted[0].BaseHeight
	requireAlarm(t, running.update(input{links: []Link{*link}}), RivalChain, true)
}

func TestAForgerWhoWithholdsHisLinkIsOneWhoWithholdsHisHeads(t *testing.T) {
	w, n := forgery(t)
	forged := w.honest.Branch(2).Grow(30)
	w.mine(forged.Anchor(30))
	n.update(input{heads: forged.Heads()})
	n.update(input{lacked: forged.Hash(30), lacking: []ledger.Key{w.honest.Genesis.Signers.Signers[0].Key}})
	requireAlarm(t, n.wait(headsTimeout), HeadsWithheld, true)
}

func TestAnAnchorWhoseParentsExtendTheLastIsValidWhateverItsHistoryRoot(t *testing.T) {
	w, running := forgery(t)
	other := w.honest.Branch(2).Grow(13)
	anchor, heads := twoFaced(w.honest.Grow(13), other, 13)
	w.mine(anchor)
	w.age()
	link := linkIn(t, other, 13, 6)
	link.Head, link.BaseHeight = heads[12], ledger.FinalDepth+1
	n := w.newcomer()
	n.update(input{links: append(w.links(running), *link)})
	for _, n := range []*testNode{n, running} {
		require.EqualValues(t, 13, n.update(input{heads: heads}).Goal)
	}
}

// The node that keeps a rival for later ones must first have been shown it as an anchor.
func TestARivalThatWasReportedBeforeItWasAnchoredIsStillKeptWhole(t *testing.T) {
	w, n := forgery(t)
	forged := w.honest.Branch(2).Grow(10)
	n.report(forged.Anchor(10))
	require.Empty(t, n.show(forged).Rivals[0].heads)
	w.mine(forged.Anchor(10))
	kept := n.show(forged).Rivals[0]
	require.NotEmpty(t, kept.heads)
	require.NotNil(t, kept.link)
}
