package tenure_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

func TestASignerWithAnotherVoteKeyThanTheSetsSendsNoVote(t *testing.T) {
	eachCase(t, map[string]int{sound: 0, "another's": 1}, func(t *testing.T, owner int, isSound bool) {
		s := activeSigner(t, func(s *subject) { s.config.VoteKey = s.signers.Set.Signers[owner].VoteKey })
		s.steps(1, s.block(1))
		s.wait(2 * tenure.DefaultTiming.Resend)
		s.step(tenure.Connected{Peer: producer})
		require.Equal(t, isSound, len(sent[*tenure.Vote](s)) > 0)
	})
}

func TestASignerAsksForNoTurnWhileItWouldVoteForNoBlock(t *testing.T) {
	full := true
	s := activeSigner(t, func(s *subject) { s.config.OpensNoTurn = func() bool { return full } })
	s.hear(producer, &tenure.Status{Mandate: s.mandate(1)})
	s.hear(producer, &tenure.Heartbeat{Turn: turn(1), Resigned: true})
	require.Equal(t, ledger.CauseResigned, s.State().Trouble)
	require.Empty(t, sent[*tenure.Ready](s))

	full = false
	s.wait(tenure.DefaultTiming.Heartbeat)
	require.NotEmpty(t, sent[*tenure.Ready](s))
}
