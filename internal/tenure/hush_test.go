package tenure_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// sentTo lists who has been sent one kind of message.
func sentTo[M tenure.Message](s *subject) (peers []ledger.Key) {
	for _, send := range asked[tenure.Send](s) {
		if _, is := send.Message.(M); is {
			peers = append(peers, send.To...)
		}
	}
	return peers
}

func TestASignerHushesAllButTheTwoTellersThatComeFirst(t *testing.T) {
	s := oneOfMany(t, 19, 20, true)
	p := s.firstProposal()
	s.offer(p)
	announce := func(proof *tenure.Proof, tellers ...int) []ledger.Key {
		s.effects = nil
		for _, i := range tellers {
			s.hear(s.signer(i), proof)
		}
		return sentTo[*tenure.Hush](s)
	}
	proof := s.proof(ledger.KindPledge, 0, p.Head, s.others()...)
	forged := s.proof(ledger.KindPledge, 0, p.Head, 1, 2)
	require.Empty(t, announce(forged, 6, 7), "forgeries take no place")
	require.Empty(t, announce(proof, 12, 13, 3, 3, 3), "nor do signers that are no tellers, or second copies")
	require.Equal(t, []ledger.Key{s.signer(0), s.signer(1)}, announce(proof, 5, 0, 1, 0))

	// Copies that were on their way come first, and must not get the last two hushed.
	next := p.Head
	next.Height, next.Parent = 2, p.Head.Hash()
	require.Empty(t, announce(s.proof(ledger.KindPledge, 0, next, s.others()...), 0, 1, 3, 5))
}

func TestATellerSparesASignerItsCertificatesOnlyForAMomentAndInOneTurn(t *testing.T) {
	for name, c := range map[string]struct {
		attempt uint32
		ago     time.Duration
		told    bool
	}{"just now": {}, "long ago": {ago: 2 * time.Second, told: true}, "in another turn": {attempt: 1, told: true}} {
		s := oneOfMany(t, 0, 20, true)
		p := s.firstProposal()
		s.hear(s.signer(1), &tenure.Status{Mandate: &p.Mandate})
		s.hear(s.signer(19), &tenure.Hush{Turn: turn(c.attempt)})
		s.now = s.now.Add(c.ago)
		s.hear(s.signer(18), &tenure.Hush{Turn: turn(0)})
		s.offer(p)
		for _, i := range s.others() {
			s.hear(s.signer(i), s.vote(i, statement(ledger.KindPledge, 0, p.Head)))
		}
		told := sentTo[*tenure.Proof](s)
		require.Contains(t, told, s.signer(17), name)
		require.Equal(t, c.told, slices.Contains(told, s.signer(19)), name)
	}
}

func TestACertificateGoesBeforeASyncUnlessItMayHoldTheUnsavedVote(t *testing.T) {
	for _, ownVoteIsLast := range []bool{false, true} {
		s := oneOfMany(t, 0, 20, true)
		p := s.firstProposal()
		s.hear(ledger.KeyOf(producerKey), p)
		steps := []tenure.Event{tenure.Checked{Head: p.Head, Valid: true}}
		for i := 1; i < 14; i++ {
			steps = append(steps, tenure.Received{From: s.signer(i), Message: s.vote(i, statement(ledger.KindPledge, 0, p.Head))})
		}
		if ownVoteIsLast {
			slices.Reverse(steps)
		}
		for _, event := range steps[:len(steps)-1] {
			s.step(event)
		}
		out, proofs := s.Step(s.now, steps[len(steps)-1]), 0
		require.NotNil(t, out.Save)
		for i, effect := range out.Effects {
			send, _ := effect.(tenure.Send)
			_, isProof := send.Message.(*tenure.Proof)
			if isProof {
				proofs++
			}
			require.Equal(t, isProof && !ownVoteIsLast, out.IsEarly(i))
		}
		require.Equal(t, 1, proofs)
	}
}
