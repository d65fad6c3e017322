package finality

import (
	"crypto/sha256"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestOnlyTheVeryCertificateThatTheChainKeptIsSparedItsCheck(t *testing.T) {
	w := newWorld(t)
	n := w.newNode(w.honest.Grow(3).Height())
	otherSignature, otherSigners := w.honest.Anchor(3), w.honest.Anchor(3)
	otherSignature.Certificate.Signature = w.honest.Anchor(2).Certificate.Signature
	otherSigners.Certificate.Signers = ledger.NewBitmap(1)
	w.mine(otherSignature, otherSigners)
	requireHeights(t, n.view(), 0, 0)
}

func TestNothingIsAdmittedWhileARivalToTheChainIsLookedInto(t *testing.T) {
	w, n := forgery(t)
	w.mine(w.honest.Branch(8).Grow(10).Anchor(10))
	require.False(t, n.admits(w.honest.Grow(13), 13))
}

func TestNoBlockOnTheWayToAnAnchorIsAdmittedUntilEveryAnchorIsJudged(t *testing.T) {
	w := newWorld(t)
	w.mine(w.honest.Grow(3).Anchor(3))
	require.False(t, w.newNode(0).admits(w.honest, 1), "though the anchor is just ahead")
}

func TestANodeThatIsNotSettledTakesNoReport(t *testing.T) {
	w, n := forgery(t)
	n.unread = true
	n.restart()
	rival := w.honest.Branch(9).Grow(10).Anchor(10)
	require.Empty(t, n.report(rival).Wanted)
	require.False(t, n.view().Settled)

	// It has now read the base chain, and waits for the heads of an anchor that is not final.
	w.mine(w.honest.Grow(30).Anchor(30))
	n.unread = false
	require.Len(t, n.view().Wanted, 1)
	require.Len(t, n.report(rival).Wanted, 1)
}

func TestItTakesAQuorumToSayThatHeadsAreWithheld(t *testing.T) {
	signers := ledgertest.NewSigners(0, 1, 1, 1, 1).Set
	check := ancestryCheck{lacking: map[ledger.Key]bool{}}
	for i, signer := range signers.Signers {
		require.Equal(t, i >= 3, check.lackedBy(signers))
		check.lacking[signer.Key] = true
	}
}

// A finalSpy remembers what it is told is final.
type finalSpy struct {
	*chain.Chain
	final uint64
}

func (s *finalSpy) SetFinal(height uint64) { s.final = height }

func TestTheChainIsToldWhatIsFinalAndOnlyItsOwnBlocksAreAdmittedAgain(t *testing.T) {
	w, n := forgery(t)
	spy := &finalSpy{Chain: n.chain}
	tr, err := New(Config{Genesis: w.honest.Genesis, Chain: spy, Base: w.follower, FS: vfs.NewMem(), Dir: "finality"})
	require.NoError(t, err)
	require.EqualValues(t, 6, spy.final)
	require.True(t, tr.Admits(9, w.honest.Hash(9)))
	require.False(t, tr.Admits(9, w.honest.Hash(8)))
}

func TestAChainThatSkippedItsHeadsIsJudgedAgainByLinks(t *testing.T) {
	w, n := forgery(t)
	links := w.links(n)
	w.mine(w.honest.Anchor(12))
	w.bury()
	n.view()
	n.rules = newRules(w.honest.Genesis, skippedChain{n.chain, 9}, trackerRecord{final: n.rules.record.final})
	v := n.update(input{links: links})
	require.True(t, v.Settled)
	first, _ := v.Cover(1)
	require.EqualValues(t, 6, first.Height)
}

type skippedChain struct {
	*chain.Chain
	first uint64
}

func (c skippedChain) FirstHead() uint64 { return c.first }

func TestARivalThatIsCommittedAtTheAnchoredHeightIsCaught(t *testing.T) {
	w, n := forgery(t)
	rival := w.honest.Branch(12).Grow(13)
	w.mine(w.honest.Grow(13).Anchor(13))
	n.show(w.honest)
	rival.Tell(n.chain, 13)
	requireAlarm(t, n.show(w.honest), RivalChain, true)
	requireHeights(t, n.view(), 6, 6)
}

func TestARivalChainClosesTheGateEvenToAnchoredBlocks(t *testing.T) {
	w, n := forgery(t)
	rival := w.honest.Branch(9).Grow(10)
	n.report(rival.Anchor(10))
	n.show(rival)
	w.mine(w.honest.Grow(14).Anchor(14))
	require.EqualValues(t, 14, n.show(w.honest).Goal)
	require.False(t, n.admits(w.honest, 13))
}

func TestALinkAnswersOnlyWithTheSwitchThatItsHeaderNames(t *testing.T) {
	story := newWorld(t).honest.Grow(2).Switch()
	link, want := linkIn(t, story, 3, 1), Want{Height: 3, Hash: story.Hash(3), AncestorHeight: 1}
	require.True(t, link.Answers(want))
	link.Head.Switch = nil
	require.False(t, link.Answers(want))
}

func TestAFileThatDecodesButFailsItsChecksumIsDamaged(t *testing.T) {
	disk := vfs.NewMem()
	require.NoError(t, durable.WriteFile(disk, finalFile, codec.Append(make([]byte, sha256.Size), &finalMark{height: 99})))
	require.ErrorIs(t, load(disk, finalFile, new(finalMark)), errDamaged)
}

func TestABadSectorInTheCheckpointStopsNoStartAndOneElsewhereSaysWhatToDo(t *testing.T) {
	w := newWorld(t)
	n := w.newNode(w.honest.Grow(3).Height())
	for _, name := range []string{checkpointFile, finalFile, findingsFile} {
		disk, path := vfs.NewMem(), "finality/"+name
		require.NoError(t, durable.MakeDir(disk, "finality"))
		require.NoError(t, durable.WriteFile(disk, path, []byte("unreadable")))
		failing := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileRead && op.Path == path {
				return errorfs.ErrInjected
			}
			return nil
		}))
		if name != checkpointFile {
			_, err := New(Config{Genesis: w.honest.Genesis, Chain: n.chain, Base: w.follower, FS: failing, Dir: "finality"})
			require.ErrorContains(t, err, "delete it")
			require.NoError(t, disk.Remove(path))
		}
		require.NoError(t, w.judge(failing, n.chain).Close())
	}
}

func TestARivalsHashThatWasFirstCertifiedAtAFinalHeightStillHalts(t *testing.T) {
	w, n := forgery(t)
	rival := w.honest.Branch(9).Grow(10)
	decoy := ledger.Anchor{Height: 3, Hash: rival.Hash(10)}
	decoy.Certificate = w.honest.Signers[3].Certify(w.honest.Genesis.ChainID(), ledger.Signing(decoy.Height, decoy.Hash))
	requireRival(t, n.report(decoy), decoy, ContradictsFinal)
	n.report(rival.Anchor(10))
	requireAlarm(t, n.show(rival), RivalChain, true)
}

func TestDamageToTheBaseChainsCopyIsNotTakenForAReorg(t *testing.T) {
	w, n := forgery(t)
	for range 300 { // more than the copy keeps in memory
		require.NoError(t, w.miner.Mine(t.Context()))
	}
	disk, failing := vfs.NewMem(), &errorfs.Toggle{Injector: errorfs.ErrInjected}
	config := base.Config{FS: errorfs.Wrap(disk, failing), Dir: "base", Genesis: w.honest.Genesis, Source: w.miner.Source("node")}
	var err error
	w.follower, err = base.Open(config)
	require.NoError(t, err)
	stop := run(t, w.follower.Run)
	w.await()
	stop()
	// The copy's cache drops blocks at random, so an open can leave it with the final one and all that lead to it.
	for range 100 {
		failing.Off()
		w.follower, err = base.Open(config)
		require.NoError(t, err)
		if failing.On(); w.follower.Fork().At(n.rules.record.final.baseHeight) == nil {
			break
		}
	}
	require.Nil(t, w.follower.Fork().At(n.rules.record.final.baseHeight))
	n.view()
	require.Empty(t, n.rules.record.alarms)
}
