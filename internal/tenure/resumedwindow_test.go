package tenure_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

func TestInAWindowAResumedSignerForgetsNoBlockAndNoLockThatItWasServed(t *testing.T) {
	s := restartedSigner(t)
	head, told := s.block(0), s.level()
	told.Pledged = s.proof(ledger.KindPledge, 0, head)
	s.answers(told, 1, 2)
	s.hear(producer, &tenure.Status{Mandate: s.mandate(1)}) // so it cannot lock on that block itself
	s.hold(head)
	s.requirePhase(tenure.Active)
	s.step(tenure.Resumed{Nonce: ledger.Hash{9, 1}})
	require.Equal(t, told.Pledged, s.ownAnswer(tenure.Query{}).Status.Pledged)
	later := s.block(0)
	later.Height = 5
	s.answers(s.signedUpTo(later), 3)
	s.step(tenure.Resumed{Nonce: ledger.Hash{9, 2}})
	require.EqualValues(t, 5, s.State().Target)
}

func TestInAWindowALockThatIsServedAfterTheStartHoldsNobody(t *testing.T) {
	s := restartedSigner(t)
	head, told := s.block(0), s.level()
	told.Pledged = s.proof(ledger.KindPledge, 0, head)
	s.answers(told, 1)
	s.answers(s.level(), 2, 3)
	s.requirePhase(tenure.Active)
	s.hear(producer, &tenure.Status{Mandate: s.mandate(1)})
	s.hear(s.signer(1), &told)
	s.hold(head)
	s.offer(s.proposal(1, s.block(1), nil))
	require.True(t, s.voted(ledger.KindPledge, s.block(1)))
}

// While quick blocks flow, its newest signature is always above its tip.
func TestASignerThatSignsAsItCatchesUpNeedNotReachThoseBlocks(t *testing.T) {
	s := activeSigner(t, withAWindow)
	s.restart()
	s.step(tenure.Anchored{Settled: true})
	heads := s.branch(0, 3)
	s.answers(s.signedUpTo(heads[0]), 1, 2, 3)
	s.requirePhase(tenure.CatchingUp)
	s.hear(s.signer(1), s.proof(ledger.KindLock, 0, heads[2]))
	s.deliver(heads...)
	require.Contains(t, asked[tenure.Sign](s), tenure.Sign{Height: 3, Hash: heads[2].Hash()})
	require.EqualValues(t, 1, s.State().Target)
	s.advance(heads[0])
	s.requirePhase(tenure.Active)
}
