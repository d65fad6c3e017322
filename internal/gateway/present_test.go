package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

func TestManyClientsShareOneQuestionToTheSigners(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	s.seal()
	s.switchSigners()
	s.polls.mu.Lock()
	s.polls.open = &poll{done: make(chan struct{})} // which no timer ends
	s.polls.mu.Unlock()
	replies := map[ledger.Hash]func() answer{}
	for i := range byte(11) {
		nonce := ledger.Hash{i}
		replies[nonce] = later(func() answer { return s.get("/v1/present?nonce=" + nonce.String()) })
	}
	s.eventually(func() bool {
		s.polls.mu.Lock()
		defer s.polls.mu.Unlock()
		return len(s.polls.open.leaves) == len(replies)
	})
	s.takePoll()
	for nonce, reply := range replies {
		present := as[api.Present](reply())
		proof := parsed(t, present.Proof, ledger.ParsePresentProof)
		require.NoError(t, ledger.NewVerifier(s.genesis).Present(proof, nonce))
		require.Equal(t, []uint64{2, 2}, []uint64{present.Height, proof.Header.Header.Height})
	}
	require.EqualValues(t, 1, s.polled.Load())

	s.polls.mu.Lock()
	soonest := s.polls.nextAt
	s.polls.mu.Unlock()
	require.Empty(t, s.get("/v1/present?nonce="+ledger.Hash{99}.String()).Code)
	require.False(t, time.Now().Before(soonest), "the signers were asked again at once")
	require.Equal(t, api.CodeMalformed, s.get("/v1/present?nonce=12").Code)
}
