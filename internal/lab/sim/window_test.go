package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// newWindowScript has the quickest blocks, and trips over which about ten of them are in flight.
func newWindowScript(t *testing.T, sets ...[]uint64) *script {
	pace := ledger.Pace{IntervalMillis: uint32(ledger.MinBlockInterval.Milliseconds()), SlackMillis: uint32(ledger.QuickSlack.Milliseconds())}
	s := newScriptOf(t, &cast{interval: interval, paces: slices.Repeat([]ledger.Pace{pace}, len(sets))}, 1, sets...)
	s.network.latency = 110 * time.Millisecond
	s.blocksFlow(20)
	return s
}

// It signs each block as it is decided, and so always a few before it commits them.
func TestASignerThatRestartsAmongQuickBlocksDoesNotChaseItsOwnSignatures(t *testing.T) {
	s := newWindowScript(t, equal(5))
	s.diskTime = 60 * time.Millisecond
	for _, n := range s.signers {
		n.crash()
		s.runFor(time.Second)
		n.start()
		s.until(n.name+" has its answers", func() bool { return n.state.Phase > tenure.Asking })
		require.Less(t, s.until(n.name+" is active", func() bool { return n.state.Phase == tenure.Active }), 1500*time.Millisecond)
	}
}

// The last certificates of a window come after the last locks, so no signer has copied them. The anchor has only the newest.
func TestSignersSignAWindowAgainThoughItsLastBlockIsAnchored(t *testing.T) {
	s := newWindowScript(t, equal(4))
	heal := s.sever(cut{everyone, everyone, proposals})
	s.runFor(time.Second)
	last := s.tip()
	for s.base.tip.anchored < last.Height {
		s.reorg(0)
	}
	s.eachOf(everyone, (*node).loseData)
	require.False(t, slices.ContainsFunc(s.nodes, func(n *node) bool { return n.disk.tip().Height+1 >= last.Height }), "too few certificates were lost")

	heal()
	s.startAll()
	s.blocksFlow(3)
	s.requireAllKeep(last)
}

// Its clock runs three times too fast, so its rules always find the next block due.
func TestAProducerThatKeepsTheWindowFullGainsNoMoreThanTheHeadStart(t *testing.T) {
	const span = 20 * time.Second
	s := newWindowScript(t, equal(4))
	s.network.latency = 2 * time.Millisecond
	s.eachOf(groupOf(s.producers...), func(n *node) { n.skew, n.drift = n.skew-2*s.now, 2000 })
	height := s.oracle.height()
	s.runFor(span)
	require.Nil(t, s.violation)
	took := time.Duration(s.oracle.height()-height) * ledger.MinBlockInterval
	require.Greater(t, took, span+time.Second, "the producers did not hurry")
	require.Less(t, took, span+ledger.MaxHeadStart)
}
