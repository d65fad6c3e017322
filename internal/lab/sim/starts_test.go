package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// requireAllKeep fails unless every node comes to have a block.
func (s *script) requireAllKeep(kept *ledger.Tip) {
	s.t.Helper()
	require.Empty(s.t, s.runToAFork(2*tenure.DefaultTiming.Memory))
	require.False(s.t, slices.ContainsFunc(s.nodes, func(n *node) bool {
		return n.disk.tip().Height < kept.Height || n.disk.chain[kept.Height].Hash != kept.Hash
	}), s.rollCall())
}

func (s *script) takeImages() { s.eachOf(everyone, func(n *node) { n.backup = n.disk.clone() }) }

// One producer keeps its disk, but no cold start waits for a producer.
func TestAColdStartOnOldDisksWaitsForALateBaseNodeAndThenForTheAnchoredBlocks(t *testing.T) {
	s := newListingScript(t, 1, equal(4))
	s.takeImages()
	s.blocksFlow(3)
	for s.base.tip.anchored <= s.signers[0].backup.tip().Height+1 {
		s.reorg(0)
	}
	anchored, holder := s.oracle.chain[s.base.tip.anchored], s.producers[0]

	holder.crash()
	s.base.unserved = everyone
	s.eachOf(^holder.alone(), (*node).putBack)
	s.eachOf(^holder.alone(), (*node).start)
	require.Empty(t, s.runToAFork(time.Minute))
	require.True(t, s.signers[0].state.NeedsBase)
	s.base.unserved = 0
	s.announceBase()
	require.Empty(t, s.runToAFork(time.Minute))
	holder.start()
	s.requireAllKeep(anchored)
}

func TestOldDisksWaitForASignerThatJoinedLaterThoughTheBaseChainIsReorganised(t *testing.T) {
	for copied := range 3 {
		s := newScript(t, []uint64{1, 1, 1, 1, 0}, []uint64{1, 1, 1, 1, 0}, equal(5))
		change := func() { s.offerSwitch(); s.blocksFlow(3) }
		settle := func() {
			for range ledger.FinalDepth + 1 {
				s.reorg(0)
				s.blocksFlow(1)
			}
		}
		for i, step := range []func(){change, settle, change} {
			if i == copied {
				s.takeImages()
			}
			step()
		}
		newcomer := s.signers[4]
		kept := newcomer.disk.tip()
		require.EqualValues(t, 2, kept.NextEpochNumber())

		newcomer.crash()
		s.eachOf(^newcomer.alone(), (*node).putBack)
		s.reorg(ledger.FinalDepth - 1)
		s.eachOf(^newcomer.alone(), (*node).start)
		require.Empty(t, s.runToAFork(time.Minute))
		newcomer.start()
		s.requireAllKeep(kept)
	}
}

// leaveOnlyALock has two signers go back to votes from between pledge and lock, and lose their blocks. All that is left of a confirmed
// block is then a third signer's lock. It tells of that in the cold start, and serves no block until heal is called. Nobody lies.
func (s *script) leaveOnlyALock() (teller *node, confirmed *ledger.Tip, heal func()) {
	s.runFor(s.interval / 2)
	teller = s.signers[0]
	height := s.oracle.height() + s.tip().Window()
	heal = s.sever(cut{everyone, ^teller.alone(), pledges | statuses})
	s.signers[3].crash()
	s.until("the teller alone has locked", func() bool { return teller.disk.record.Lock.Height >= height })
	s.takeImages()
	heal()
	s.until("the gateway has the block", func() bool { return s.listed[0].nodes[0].disk.tip().Height >= height })
	confirmed = s.tip()

	s.eachOf(everyone, (*node).putBack)
	s.eachOf(^teller.alone(), func(n *node) { clear(n.disk.held); n.disk.locked = nil })
	heal = s.sever(cut{teller.alone(), everyone, bodies})
	s.startAll()
	return teller, confirmed, heal
}

func TestAStartingSignerCountsTheTellerOfALockAsMissingUntilItHasServedTheBlock(t *testing.T) {
	for _, pace := range []time.Duration{interval, quickInterval} {
		s := newPacedScript(t, pace, 1, equal(4))
		teller, confirmed, heal := s.leaveOnlyALock()
		require.Empty(t, s.runToAFork(15*time.Second))
		teller.crash()
		heal()
		require.Empty(t, s.runToAFork(2*tenure.DefaultTiming.Memory))
		require.True(t, s.signers[1].state.NoWitness)
		require.Equal(t, teller.alone(), groupOfKeys(s.signers[1].machine.Missing()))

		teller.start()
		s.requireAllKeep(confirmed)
	}
}

// Under the earlier rules they become active, and are held to the lock. Its teller is gone before it has handed the block over.
func TestSignersGiveUpNoLockWhileItsTellerIsAway(t *testing.T) {
	for name, meanwhile := range map[string]func(*script){
		"nothing else happens": func(*script) {},
		"the clocks are stepped": func(s *script) {
			s.eachOf(everyone, func(n *node) { n.post(0, tenure.Resumed{Nonce: s.dice.hash()}) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScriptOf(t, &cast{interval: interval, versions: []uint32{ledger.HeightWindow.Since() - 1}}, 1, equal(4))
			teller, confirmed, heal := s.leaveOnlyALock()
			require.Empty(t, s.runToAFork(15*time.Second))
			require.Equal(t, tenure.Active, s.signers[1].state.Phase)
			teller.crash()
			heal()
			require.Empty(t, s.runToAFork(2*tenure.DefaultTiming.Memory))
			meanwhile(s)
			require.Empty(t, s.runToAFork(2*tenure.DefaultTiming.Memory))
			require.True(t, s.signers[1].state.NoWitness)
			require.Equal(t, teller.alone(), groupOfKeys(s.signers[1].machine.Missing()))

			teller.start()
			s.requireAllKeep(confirmed)
		})
	}
}
