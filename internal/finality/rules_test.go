package finality

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestABlockIsAnchoredAtDepthOneAndFinalAtSix(t *testing.T) {
	w := newWorld(t)
	n := w.newNode(w.honest.Grow(9).Height())
	w.bury() // so that the base chain is long enough for anything to be final
	w.mine(w.honest.Anchor(3))
	for depth := uint64(1); depth < ledger.FinalDepth; depth++ {
		v := n.view()
		requireHeights(t, v, 3, 0)
		cover, ok := v.Cover(2)
		require.True(t, ok)
		require.Equal(t, depth, cover.Depth)
		require.Equal(t, cover.Base.Header.Root(), ledger.BaseRootFromPath(ledger.BaseHash(cover.Transaction), cover.Index, cover.Path))
		_, ok = v.Cover(4)
		require.False(t, ok)
		w.mine()
	}
	requireHeights(t, n.view(), 3, 3)

	w.mine(w.honest.Anchor(8))
	first, _ := n.view().Cover(3)
	require.EqualValues(t, 3, first.Height, "the first anchor that covers a block is the one that counts")
}

func TestJunkAnchorsChangeNothing(t *testing.T) {
	w := newWorld(t)
	n := w.newNode(w.honest.Grow(6).Height())
	strangers := ledgertest.NewSigners(9, 1)
	foreign := func(height uint64, hash ledger.Hash) ledger.Anchor {
		return ledger.Anchor{Height: height, Hash: hash, Certificate: strangers.Certify(w.honest.Genesis.ChainID(), ledger.Signing(height, hash))}
	}
	moved := w.honest.Anchor(5)
	moved.Height = 6
	w.mine(w.honest.Anchor(3), w.honest.Anchor(2), moved, ledger.Anchor{})
	w.mine(ledger.Anchor{Height: 1<<64 - 1}, foreign(5, w.honest.Hash(5)), foreign(2, ledger.Hash{1}))
	w.mine(foreign(5, ledger.Hash{1}), foreign(1<<40, ledger.Hash{1}))
	v := n.wait(time.Hour)
	requireCalm(t, v)
	requireHeights(t, v, 3, 0)
	require.Empty(t, v.Rivals)
	require.Empty(t, v.Wanted)
	require.EqualValues(t, 3, v.Goal)
}

func TestAReorgTakesAnchorsAwayInOneStep(t *testing.T) {
	w := newWorld(t)
	n := w.newNode(w.honest.Grow(9).Height())
	for height := uint64(2); height <= 8; height += 2 {
		w.mine(w.honest.Anchor(height))
	}
	before := n.view()
	orphan := before.Fork.Tip().Turn()
	w.reorg(3)
	w.mine(w.honest.Anchor(9))
	after := n.view()

	requireCalm(t, after)
	requireHeights(t, after, 9, 2)
	change := after.Since(before)
	require.EqualValues(t, 3, change.Dropped)
	require.EqualValues(t, 2, change.KeptHeight)
	require.Len(t, change.Anchored, 1)
	require.Len(t, change.Final, 1)
	require.Zero(t, after.Since(after).Dropped)
	require.Empty(t, after.Since(after).Final)

	require.True(t, after.Orphaned(orphan))
	require.False(t, before.Orphaned(orphan))
	require.False(t, before.Orphaned(after.Fork.Tip().Turn()), "a turn from a heavier fork is only news")
	old, _ := before.Cover(3)
	require.EqualValues(t, 4, old.Height, "a View never changes")
}

func TestAnAnchorJustAheadCausesNoAlarmAndNoPause(t *testing.T) {
	w := newWorld(t)
	w.honest.Grow(6)
	n := w.newNode(3)
	before := n.view()
	w.mine(w.honest.Anchor(5))

	for height := uint64(4); height <= 5; height++ {
		v := n.wait(time.Second)
		requireCalm(t, v)
		require.True(t, v.Settled)
		require.LessOrEqual(t, v.Needed, n.chain.Tip().Height)
		require.Equal(t, before.Fork.Tip().Hash, v.Fork.Tip().Hash, "a base block is shown with its anchors, or not at all")
		require.True(t, n.admits(w.honest, height))
		require.False(t, v.gate.admits(5, ledger.Hash{1}))
		w.honest.Tell(n.chain, height)
	}
	requireHeights(t, n.wait(time.Hour), 5, 0)
	requireCalm(t, n.view())
}

func TestANewNodeCommitsNothingBeforeItHasReadTheBaseChain(t *testing.T) {
	w := newWorld(t)
	w.honest.Grow(2)
	n := w.newNode(0)
	n.unread = true
	require.False(t, n.restart().Settled)
	require.False(t, n.admits(w.honest, 1))
	w.mine(w.honest.Anchor(2))
	n.show(w.honest)
	require.False(t, n.admits(w.honest, 1), "what has been read so far may be a lighter fork")
	n.unread = false
	require.True(t, n.admits(w.honest, 1))
}

// forgery anchors an honest chain for good, and then a longer one that forks below it.
func forgery(t *testing.T) (w *world, running *testNode) {
	w = newWorld(t)
	running = w.newNode(w.honest.Grow(12).Height())
	w.mine(w.honest.Anchor(6))
	w.bury()
	requireHeights(t, running.view(), 6, 6)
	return w, running
}

func TestEverySignersKeyCannotRewriteWhatIsFinal(t *testing.T) {
	for _, length := range []uint64{5, 10, 30} { // ending below the final height, below the tip, and above it
		w, running := forgery(t)
		forged := w.honest.Branch(2).Grow(length)
		w.mine(forged.Anchor(length))
		w.mine(w.honest.Anchor(12))

		fresh := w.newNode(0)
		require.False(t, fresh.show(forged).Settled)
		require.False(t, fresh.admits(forged, 1), "not even a shared block passes before the first anchor's heads are in")
		for _, n := range []*testNode{running, fresh} {
			v := n.show(w.honest, forged)
			requireCalm(t, v)
			require.True(t, v.Settled)
			require.EqualValues(t, 12, v.Goal)
			requireRival(t, v, forged.Anchor(length), ContradictsFinal)
		}
		require.EqualValues(t, 12, fresh.view().Needed)
		require.False(t, fresh.admits(forged, 3))
		require.True(t, fresh.admits(w.honest, 3))

		running.restart() // the forger has gone, and its heads with it
		requireCalm(t, running.wait(time.Hour))
		requireHeights(t, running.view(), 12, 6)
	}
}

func TestANodeWaitsAndSaysSoWhenHeadsOrBlocksCannotBeHad(t *testing.T) {
	w, n := forgery(t)
	w.honest.Grow(40)
	w.mine(w.honest.Anchor(40))
	requireCalm(t, n.view())
	require.Equal(t, []Want{{Height: 40, Hash: w.honest.Hash(40), From: 13}}, n.view().Wanted)
	require.False(t, n.admits(w.honest, 13))

	n.update(input{lacked: w.honest.Hash(40), lacking: []ledger.Key{{1}, {2}}}) // who are no signers
	requireAlarm(t, n.wait(headsTimeout), HeadsMissing, false)
	require.Contains(t, n.view().Alarms[0].Detail, "lost or forged", "an honest block looks the same once every disk has gone back")
	require.False(t, n.restart().Settled)
	require.False(t, n.admits(w.honest, 13))
	requireHeights(t, n.view(), 6, 6)

	// It was only cut off, so nobody has to step in.
	requireCalm(t, n.show(w.honest))
	require.True(t, n.admits(w.honest, 13))
	requireAlarm(t, n.wait(blocksTimeout), BlocksMissing, false)
	w.honest.Tell(n.chain, 40)
	requireCalm(t, n.view())
	requireHeights(t, n.view(), 40, 6)
}

func TestAnAnchorJustAheadIsNotTrustedForLong(t *testing.T) {
	w, n := forgery(t)
	w.mine(w.honest.Grow(14).Anchor(14))
	require.True(t, n.admits(w.honest, 13))
	requireAlarm(t, n.wait(headsTimeout), HeadsMissing, false)
	require.False(t, n.admits(w.honest, 13))
}

func TestAnAnchorThatItsOwnSignersLackHalts(t *testing.T) {
	w, n := forgery(t)
	forged := w.honest.Branch(2).Grow(30)
	w.mine(forged.Anchor(30))
	n.view()
	requireCalm(t, n.update(input{lacked: forged.Hash(30), lacking: []ledger.Key{w.honest.Genesis.Signers.Signers[0].Key}}))
	requireAlarm(t, n.wait(headsTimeout), HeadsWithheld, true)
	requireAlarm(t, n.restart(), HeadsWithheld, true)
	requireHeights(t, n.view(), 6, 6)
	requireCalm(t, n.show(forged))
	requireRival(t, n.view(), forged.Anchor(30), ContradictsFinal)
}

// They are all the peers that a node with an old or empty disk may have at first.
func TestRetiredKeysCannotHaltANodeBySayingThatTheyLackHeads(t *testing.T) {
	w := newWorld(t)
	w.mine(w.honest.Grow(3).Switch().Anchor(4))
	w.bury()
	w.mine(w.honest.Grow(30).Anchor(30))
	n := w.newNode(2)
	deny := func(height uint64, by *ledger.SignerSet) *View {
		n.update(input{lacked: w.honest.Hash(height), lacking: []ledger.Key{by.Signers[0].Key}})
		return n.wait(headsTimeout)
	}
	requireAlarm(t, deny(4, w.honest.Genesis.Signers), HeadsMissing, false)
	require.EqualValues(t, 4, n.update(input{heads: w.honest.Heads()[:4]}).Goal)
	requireAlarm(t, deny(30, w.honest.Genesis.Signers), HeadsMissing, false)
	requireAlarm(t, deny(30, w.honest.Signers[30].Set), HeadsWithheld, true)
}

func TestAnAnchoredRivalWithWithheldHeadsHalts(t *testing.T) {
	for _, honestAnchor := range []uint64{7, 12} { // the rival could be valid, or comes too late to be
		w, n := forgery(t)
		rival := w.honest.Branch(2).Grow(10)
		w.mine(w.honest.Anchor(honestAnchor), rival.Anchor(10))
		requireCalm(t, n.view())
		requireAlarm(t, n.wait(headsTimeout), RivalWithheld, true)
		requireAlarm(t, n.restart(), RivalWithheld, true)
		requireRival(t, n.view(), rival.Anchor(10), Untraced)
		require.False(t, n.admits(w.honest.Grow(13), 13))
		_, served := n.view().Cover(6)
		require.True(t, served)
	}
}

func TestAReportedRivalIsJudgedByWhereItForks(t *testing.T) {
	for shared, verdict := range map[uint64]Verdict{5: ContradictsFinal, 6: ForksAboveFinal, 9: ForksAboveFinal} {
		w, n := forgery(t)
		rival := w.honest.Branch(shared).Grow(10)
		require.Equal(t, ledger.Key{7}, n.report(rival.Anchor(10)).Wanted[0].Hint)
		n.show(rival)
		for _, v := range []*View{n.view(), n.restart()} {
			requireRival(t, v, rival.Anchor(10), verdict)
			require.Equal(t, verdict == ForksAboveFinal, v.Halted)
			require.Equal(t, !v.Halted, n.admits(w.honest.Grow(13), 13))
			requireHeights(t, v, 6, 6)
		}
	}
}

func TestAReportAloneHaltsNobody(t *testing.T) {
	w, n := forgery(t)
	rival := w.honest.Branch(9).Grow(10)
	uncertified := rival.Anchor(10)
	uncertified.Certificate = w.honest.Anchor(10).Certificate
	require.Empty(t, n.report(uncertified).Wanted)
	require.Empty(t, n.report(w.honest.Anchor(10)).Wanted)
	n.report(w.honest.Grow(14).Anchor(14))
	require.Empty(t, n.show(w.honest).Rivals)

	n.report(rival.Anchor(10))
	requireCalm(t, n.wait(headsTimeout))
	requireRival(t, n.view(), rival.Anchor(10), Untraced)
}

func TestAChainThatContradictsAValidAnchorIsNeverAnchored(t *testing.T) {
	w, n := forgery(t)
	rival := w.honest.Branch(8).Grow(10)
	w.mine(rival.Anchor(10), w.honest.Anchor(12))
	w.bury()
	requireAlarm(t, n.show(rival), RivalChain, true)
	requireHeights(t, n.view(), 6, 6)

	n.rules.record.alarms = nil // acknowledged
	n.restart()
	requireAlarm(t, n.show(rival), RivalChain, true)
	requireHeights(t, n.view(), 6, 6)

	fresh := w.newNode(0)
	fresh.show(w.honest, rival)
	require.True(t, fresh.admits(rival, 9), "the base chain is the judge")
	require.False(t, fresh.admits(w.honest, 9))
}

func TestARivalThatSlipsPastTheGateIsCaught(t *testing.T) {
	w, n := forgery(t)
	rival := w.honest.Branch(12).Grow(13)
	w.mine(w.honest.Grow(15).Anchor(15))
	n.show(w.honest)
	rival.Tell(n.chain, 13)
	requireHeights(t, n.view(), 6, 6)
	requireAlarm(t, n.show(w.honest), RivalChain, true)
}

func TestADroppedFinalAnchorRaisesAnAlarmAndTakesNothingBack(t *testing.T) {
	for _, asleep := range []bool{false, true} {
		w, n := forgery(t)
		w.reorg(ledger.FinalDepth)
		if asleep {
			n.restart()
		}
		requireAlarm(t, n.view(), FinalDropped, false)
		requireHeights(t, n.view(), 0, 6)
		require.True(t, n.admits(w.honest.Grow(13), 13))

		w.mine(w.honest.Anchor(3))
		w.bury()
		requireHeights(t, n.view(), 3, 6)

		// The new fork has no anchor that rules out a history rewritten from block 4 on.
		forged := w.honest.Branch(3).Grow(20)
		w.mine(forged.Anchor(4), forged.Anchor(20), w.honest.Anchor(12))
		requireAlarm(t, n.show(forged), FinalDropped, false)
		requireHeights(t, n.view(), 12, 6)
		w.bury()
		requireHeights(t, n.view(), 12, 12)
	}
}

func TestANewSetCountsOnlyAfterItsSwitchBlockIsAnchored(t *testing.T) {
	w := newWorld(t)
	w.honest.Grow(2).Switch().Grow(5).Switch().Grow(8) // switches at 3 and 6
	n := w.newNode(8)
	for range 2 {
		w.mine(w.honest.Anchor(5), w.honest.Anchor(6), w.honest.Anchor(8))
		requireHeights(t, n.view(), 0, 0)
		w.mine(w.honest.Anchor(3), w.honest.Anchor(8))
		requireHeights(t, n.view(), 3, 0)
		w.mine(w.honest.Anchor(6), w.honest.Anchor(8))
		requireHeights(t, n.view(), 8, 0)

		fresh := w.newNode(0).show(w.honest)
		require.EqualValues(t, 8, fresh.Goal)
		require.Empty(t, fresh.Rivals)

		w.reorg(3)
		requireCalm(t, n.wait(time.Hour))
	}
}

func TestRetiredKeysCanNeitherForkNorStallAnyone(t *testing.T) {
	w := newWorld(t)
	w.honest.Grow(3).Switch().Grow(8)
	running, asleep := w.newNode(8), w.newNode(2)
	w.mine(w.honest.Anchor(4))
	w.bury()

	forged := w.honest.Branch(3).Grow(30) // as if there had been no switch
	lies := []ledger.Anchor{forged.Anchor(4), forged.Anchor(5), forged.Anchor(9), forged.Anchor(30)}
	w.mine(lies...)
	w.mine(w.honest.Anchor(8))
	for _, n := range []*testNode{running, asleep, w.newNode(0)} {
		n.show(w.honest) // and the forged heads are withheld
		for _, lie := range lies {
			n.report(lie)
		}
		v := n.wait(headsTimeout)
		requireCalm(t, v)
		require.True(t, v.Settled)
		require.Empty(t, v.Wanted)
		require.EqualValues(t, 8, v.Goal)
		requireRival(t, v, forged.Anchor(4), ContradictsFinal)
		require.False(t, n.admits(forged, 4))
	}
}

func TestTheOldSetIsTrustedUntilItsSwitchIsFinal(t *testing.T) {
	w := newWorld(t)
	n := w.newNode(w.honest.Grow(3).Switch().Grow(6).Height())
	forged := w.honest.Branch(3).Grow(4)
	w.mine(w.honest.Anchor(4), forged.Anchor(4))
	requireAlarm(t, n.show(forged), RivalChain, true)
}

func TestFalseHeadsMisleadNoAncestryCheck(t *testing.T) {
	w := newWorld(t)
	w.honest.Grow(2).Switch().Grow(4)
	w.mine(w.honest.Anchor(3), w.honest.Anchor(4))
	n := w.newNode(0)
	heads := w.honest.Heads()
	heads[2].Switch = &ledger.Switch{Epoch: 1, Signers: ledgertest.NewSigners(7, 1).Set, Settings: ledgertest.Settings()}
	require.Zero(t, n.update(input{heads: heads}).Goal)
	require.Zero(t, n.show(w.honest.Branch(1).Grow(4)).Goal)
	require.EqualValues(t, 4, n.show(w.honest).Goal)
}

// A spy counts the reads of a chain, and may have lost one head.
type spy struct {
	*chain.Chain
	reads      int
	lost       uint64
	repairedAt int // the read at which the lost head comes back, or 0
}

func (s *spy) HashAt(height uint64) (ledger.Hash, error) {
	s.reads++
	if s.reads == s.repairedAt {
		s.lost = 0
	}
	if height == s.lost && height > 0 {
		return ledger.Hash{}, chain.ErrDamaged
	}
	return s.Chain.HashAt(height)
}

func TestADamagedHeadIsWaitedForAndBlamedOnNobody(t *testing.T) {
	w := newWorld(t)
	n := w.newNode(w.honest.Grow(2).Switch().Grow(6).Height())
	w.mine(w.honest.Anchor(3), w.honest.Anchor(6))
	disk := &spy{Chain: n.chain, lost: 3}
	n.rules = newRules(w.honest.Genesis, disk, trackerRecord{})
	n.show(w.honest)
	requireCalm(t, n.wait(time.Hour))
	require.False(t, n.view().Settled)
	disk.lost = 0
	requireHeights(t, n.view(), 6, 0)
}

// Repair runs beside the tracker, so a head may come back between any two of its reads.
func TestAHeadThatIsRepairedDuringACheckIsBlamedOnNobody(t *testing.T) {
	w := newWorld(t)
	n := w.newNode(w.honest.Grow(6).Height())
	w.mine(w.honest.Anchor(3))
	w.bury()
	for _, lost := range []uint64{2, 5} { // a final block, and one that is not
		for reads := 1; reads <= 20; reads++ {
			disk := &spy{Chain: n.chain}
			n.rules = newRules(w.honest.Genesis, disk, trackerRecord{})
			n.view()
			disk.lost, disk.repairedAt = lost, disk.reads+reads
			n.report(w.honest.Anchor(lost))
			v := n.show(w.honest)
			requireCalm(t, v)
			require.Empty(t, v.Rivals, "head %d came back at read %d", lost, reads)
		}
	}
}

func TestWorkForABaseBlockDoesNotGrowWithHistory(t *testing.T) {
	w := newWorld(t)
	n := w.newNode(w.honest.Grow(100).Height())
	disk := &spy{Chain: n.chain}
	n.rules = newRules(w.honest.Genesis, disk, trackerRecord{})
	var reads []int
	for height := uint64(1); height <= 100; height++ {
		w.mine(w.honest.Anchor(height))
		disk.reads = 0
		require.Equal(t, height, n.view().AnchoredHeight)
		reads = append(reads, disk.reads)
	}
	require.Equal(t, reads[10], reads[99])
	cover, _ := n.view().Cover(1)
	require.EqualValues(t, 100, cover.Depth)
}
