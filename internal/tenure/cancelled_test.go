package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

func TestAProducerResignsForACancelledPaymentOnlyIfItsProposalIsStuckAndUnpledged(t *testing.T) {
	eachCase(t, map[string]func(*subject, ledger.Head) ledger.Hash{
		sound: func(s *subject, head ledger.Head) ledger.Hash {
			s.wait(time.Minute)
			return head.Hash()
		},
		"signers are still waiting": func(_ *subject, head ledger.Head) ledger.Hash { return head.Hash() },
		"another block": func(s *subject, _ ledger.Head) ledger.Hash {
			s.wait(time.Minute)
			return ledger.Hash{1}
		},
		"a quorum has pledged": func(s *subject, head ledger.Head) ledger.Hash {
			s.show(s.proof(ledger.KindPledge, 1, head), head)
			s.wait(time.Minute)
			return head.Hash()
		},
	}, func(t *testing.T, stall func(*subject, ledger.Head) ledger.Hash, isSound bool) {
		s := leadingProducer(t, 1)
		s.wait(tenure.DefaultTiming.Gather * 2)
		head := s.block(1)
		s.step(tenure.Sealed{Head: head})
		require.NotEmpty(t, sent[*tenure.Proposal](s))
		s.step(tenure.Cancelled{Hash: stall(s, head)})
		heartbeats := sent[*tenure.Heartbeat](s)
		require.Equal(t, []bool{isSound, isSound}, []bool{!s.State().Leading, heartbeats[len(heartbeats)-1].Resigned})
	})
}

func TestAfterAStallASignerPledgesForAnOldProposalOnlyIfItsProducerDoesNotResignAtOnce(t *testing.T) {
	for _, resigns := range []bool{false, true} {
		s := activeSigner(t)
		head := s.block(0)
		s.wait(time.Minute)
		s.offer(s.proposal(0, head, nil))
		require.False(t, s.voted(ledger.KindPledge, head))
		s.hear(producer, &tenure.Heartbeat{Turn: turn(0), Resigned: resigns})
		s.wait(tenure.DefaultTiming.Heartbeat)
		require.Equal(t, !resigns, s.voted(ledger.KindPledge, head))

		s.offer(s.proposal(1, head, s.proof(ledger.KindPledge, 0, head)))
		require.Equal(t, turn(1), s.config.Record.Pledge.Turn, "a block that a quorum has pledged never waits")
	}
}

func TestASignerWhoseClockIsFastPledgesAtOnceWhileBlocksFlow(t *testing.T) {
	s := activeSigner(t, func(s *subject) { s.now = s.now.Add(time.Hour) })
	head := s.block(0)
	s.offer(s.proposal(0, head, nil))
	require.True(t, s.voted(ledger.KindPledge, head))
}
