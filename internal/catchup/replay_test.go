package catchup

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/ledger"
)

var actingProducer = ledger.Key{0xaa}

// amongQuickBlocks runs a test in a world with a window of heights.
func amongQuickBlocks(t *testing.T, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		story := chaintest.New(t, simchain.NewGenesis(time.Hour), 2)
		story.Genesis.BlockIntervalMillis = uint64(ledger.QuickInterval.Milliseconds())
		test(t, newWorldOf(t, story.Branch(0)))
	})
}

func (n *node) isAnnounced(story *chaintest.Story, first, last uint64) {
	for _, signed := range story.Signed[first : last+1] {
		n.Proposed(&signed.Head)
		n.Certified(actingProducer, signed.Anchor())
	}
}

func (n *node) settled() *node {
	run(n.world.t, n.follower.Run)
	eventually(n.world.t, func() bool { return n.tracker.View().Settled })
	return n
}

func TestANodeThatWasSentEverythingCatchesUpWithoutAsking(t *testing.T) {
	amongQuickBlocks(t, func(t *testing.T, w *world) {
		n := w.holder(w.honest.Grow(100), 0)
		n.streamed = func(h *ledger.Header) []ledger.Transfer { return w.honest.Blocks[h.Height].Transfers }
		n.isAnnounced(w.honest, 1, 100)
		n.start().reaches(100)
		require.Empty(t, n.calls)
	})
}

func TestAReplayGoesOnWithWhatIsAnnouncedMeanwhileAndThenLeavesTheRulesTheirChance(t *testing.T) {
	amongQuickBlocks(t, func(t *testing.T, w *world) {
		n := w.holder(w.honest.Grow(30), 0).settled()
		n.link(after(100*time.Millisecond, w.holder(w.honest, 30).respond))
		n.isAnnounced(w.honest, 1, fewestLacked-1)
		require.Zero(t, n.target(n.tracker.View()), "so few may only be late")
		n.isAnnounced(w.honest, fewestLacked, 17)
		go func() { _ = n.advance(t.Context(), new(retryState)) }()
		synctest.Wait()
		require.Equal(t, Charge{UpTo: 17, GoesOn: true}, n.Charge())
		n.isAnnounced(w.honest, 18, 20) // no more than it takes, or it might go on before the last has come
		synctest.Wait()
		require.Equal(t, Charge{UpTo: 20, GoesOn: true}, n.Charge())
		n.isAnnounced(w.honest, 21, 22)

		n.Yield(t.Context(), 21)
		n.Yield(t.Context(), 20)
		synctest.Wait()
		n.reaches(20)
		require.Zero(t, n.Charge())
		require.Zero(t, n.asked(kindHeads))
		n.isAnnounced(w.honest, 23, 24)
		require.EqualValues(t, 20, n.target(n.tracker.View()))
		n.isAnnounced(w.honest, 25, 25)
		require.EqualValues(t, 25, n.target(n.tracker.View()))
	})
}

func TestAReplayThatGetsNowhereGivesItsHeightsBack(t *testing.T) {
	amongQuickBlocks(t, func(t *testing.T, w *world) {
		n := w.holder(w.honest.Grow(5), 0).settled()
		n.link(hang)
		n.isAnnounced(w.honest, 1, 5)
		failed := make(chan error, 1)
		go func() { failed <- n.advance(t.Context(), new(retryState)) }()
		synctest.Wait()
		require.True(t, n.Charge().Covers(1))
		var freed atomic.Bool
		go func() {
			n.Yield(t.Context(), 1)
			freed.Store(true)
		}()
		require.ErrorIs(t, <-failed, errUnanswered)
		synctest.Wait()
		require.True(t, freed.Load())
	})
}

func TestAProducersWordKeepsTheRulesFromNoBlockAndIsCheckedOnce(t *testing.T) {
	for _, falseAt := range []uint64{1, 3, 5} {
		amongQuickBlocks(t, func(t *testing.T, w *world) {
			n := w.holder(w.honest.Grow(6), 0).settled()
			n.isAnnounced(w.honest, 1, 5)
			lie := w.honest.Anchor(falseAt)
			lie.Certificate = w.honest.Signed[6].Certificate
			n.Certified(actingProducer, lie)
			require.Error(t, n.advance(t.Context(), new(retryState)))
			require.Zero(t, n.chain.Tip().Height)
			n.isAnnounced(w.honest, 1, 5)
			require.Zero(t, n.target(n.tracker.View()), "it is not heard again")

			head := w.honest.Signed[1].Head
			for head.Height = 0; head.Height < 2*announcedHeights; head.Height++ {
				n.Proposed(&head)
			}
			require.LessOrEqual(t, len(n.announced.byHeight), announcedHeights)
		})
	}
}

func TestACertificateStandsForTheSignaturesOfTransfersAndForNothingElse(t *testing.T) {
	amongQuickBlocks(t, func(t *testing.T, w *world) {
		w.honest.Grow(2).Add(1, func(b *ledger.Block) {
			b.Transfers[0][len(b.Transfers[0])-40] ^= 1
			b.TransferRoot = ledger.TransferRoot(b.Transfers)
		}).Grow(5)
		wrong := *w.honest.Blocks[5]
		wrong.StateRoot[0] ^= 1
		signed := w.honest.Signers[4].Sign(w.honest.Genesis.ChainID(), wrong.Head)

		n := w.holder(w.honest, 0).settled()
		n.trusts = true
		n.streamed = func(h *ledger.Header) []ledger.Transfer { return w.honest.Blocks[h.Height].Transfers }
		n.isAnnounced(w.honest, 1, 4)
		n.Proposed(&signed.Head)
		n.Certified(actingProducer, signed.Anchor())
		require.ErrorIs(t, n.advance(t.Context(), new(retryState)), chain.ErrInvalid)
		n.reaches(4)
		require.Nil(t, n.chain.Held(signed.Hash()))
	})
}

func TestBlocksThatHaveComeShareTwoSyncsButNoneSharesThemWithASwitch(t *testing.T) {
	amongQuickBlocks(t, func(t *testing.T, w *world) {
		var syncs atomic.Int32
		counted := errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				syncs.Add(1)
			}
			return nil
		})
		n := w.node(w.honest.Grow(12).Switch().Grow(15).Open(errorfs.Wrap(vfs.NewMem(), counted)), true).settled()
		w.honest.Tell(n.chain, 1)
		var bodies []*body
		for tip := n.chain.Tip(); tip.Height < 15; {
			tip = tip.After(*w.honest.Signed[tip.Height+1])
			bodies = append(bodies, &body{tip: tip, block: w.honest.Blocks[tip.Height], done: make(chan struct{})})
			close(bodies[len(bodies)-1].done)
		}
		for _, size := range []int{8, 3, 1, 2} {
			syncs.Store(0)
			passed, err := n.newReplayer().commit(bodies)
			require.NoError(t, err)
			require.Equal(t, size, passed)
			require.EqualValues(t, 2, syncs.Load())
			n.reaches(bodies[passed-1].tip.Height)
			bodies = bodies[passed:]
		}
	})
}
