package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

const quickInterval = 250 * time.Millisecond

// newQuickScript has trips of up to 90 ms, over which a block takes about 0.4 s from its seal to its certificate.
func newQuickScript(t *testing.T) *script {
	s := newPacedScript(t, quickInterval, 0, equal(7))
	s.network.latency, s.diskTime = 90*time.Millisecond, time.Millisecond
	s.blocksFlow(20)
	return s
}

func TestQuickBlocksKeepTheirIntervalThoughEachTakesLongerToSign(t *testing.T) {
	s := newQuickScript(t)
	began := s.now
	s.blocksFlow(100)
	require.InEpsilon(t, quickInterval, (s.now-began)/100, 0.04)
}

func TestAnElectionAmongQuickBlocksComesSoonAndLeavesLittleGap(t *testing.T) {
	s := newQuickScript(t)
	for i := range time.Duration(20) {
		s.runFor(i * quickInterval / 20)
		s.reorg(0)
		began := s.now
		var longest time.Duration
		for s.tip().Turn.OnRung(0) != s.base.tip.turn {
			longest = max(longest, s.blocksFlow(1))
			require.Less(t, s.now-began, 2*time.Second, "the election was put off")
		}
		require.Less(t, longest, 2*quickInterval)
		s.blocksFlow(8)
	}
}

// The false proposals have no blocks, and stay just ahead of the true ones.
func TestAProducerCannotPutAnElectionOffByProposingAhead(t *testing.T) {
	for _, ahead := range []uint64{2, 3, 5, ledger.MaxWindow, ledger.MaxWindow + 1} {
		s := newQuickScript(t)
		s.network.latency *= 2
		producer, mandate, old := s.producer(), s.tip().Tenure, s.base.tip
		s.liars |= producer.alone() // it may be convicted
		s.reorg(0)
		for began := s.now; s.tip().Turn.OnRung(0) != s.base.tip.turn; s.runFor(time.Millisecond) {
			require.Nil(t, s.violation)
			producer.step(tenure.BaseMoved{Turn: old.turn, Height: old.height, Ranking: old.ranking})
			for _, signer := range s.signers {
				p := &tenure.Proposal{Mandate: *mandate, Head: ledger.Head{Header: ledger.Header{Height: signer.state.Height + ahead}}}
				p.Signature = keys{producer.key}.Sign(p.Statement())
				signer.step(tenure.Received{From: producer.key, Message: p})
			}
			require.Less(t, s.now-began, 5*time.Second, "%d heights ahead", ahead)
		}
	}
}

func TestAProducerCannotPutAnElectionOffByKeepingBlocksInFlight(t *testing.T) {
	s := newQuickScript(t)
	s.network.latency *= 2
	producer, mandate, old := s.producer(), s.tip().Tenure, s.base.tip
	s.reorg(0)
	for began := s.now; s.tip().Turn.OnRung(0) != s.base.tip.turn; s.runFor(time.Millisecond) {
		producer.step(tenure.BaseMoved{Turn: old.turn, Height: old.height, Ranking: old.ranking})
		require.Less(t, s.now-began, 5*time.Second)
		require.Equal(t, mandate.Turn.Rung(), s.tip().Turn.Rung(), "it took a hand-off")
	}
}

// The oracle fails a producer that proposes twice.
func TestAProducerThatLosesBlocksThatItHasProposedProposesNoOthers(t *testing.T) {
	s := newQuickScript(t)
	producer, turn := s.producer(), s.tip().Turn
	s.until("two blocks are in flight", func() bool { return len(producer.sealed) > 1 })
	producer.crash()
	clear(producer.disk.held)
	producer.start()
	s.blocksFlow(10)
	require.NotEqual(t, turn, s.tip().Turn)
}
