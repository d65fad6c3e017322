package tenure_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// These tests count what a quick block costs in frames.

func TestAVoteHasOneFrameWithItsHintAndOneWithout(t *testing.T) {
	s := activeSigner(t)
	vote := s.vote(1, ledger.Signing(1, ledger.Hash{1}))
	bare := tenure.Encode(vote)
	vote.Hint = ledger.VoteHint{1}
	hinted := tenure.Encode(vote)
	require.Equal(t, slices.Concat(bare, vote.Hint[:]), hinted)
	decoded, err := tenure.Decode(hinted)
	require.NoError(t, err)
	require.Equal(t, vote, decoded)
	for _, frame := range [][]byte{hinted[:len(hinted)-1], append(hinted, 0), append(bare, make([]byte, len(vote.Hint))...)} {
		_, err := tenure.Decode(frame)
		require.Error(t, err)
	}
}

// oneOfMany is an active signer among equals, of whom the first are tellers.
func oneOfMany(t *testing.T, self, signers int, quick bool) *subject {
	s := newSubject(t, tenure.Signer, func(s *subject) {
		s.signers = ledgertest.NewSigners(0, slices.Repeat([]uint64{1}, signers)...)
		s.config.Self, s.config.Crypto = s.signer(self), tenure.Keys{Node: s.signers.Keys[self], Secret: s.signers.Secrets[self]}
		if s.found(s.signers.Genesis()); quick {
			withAWindow(s)
		}
	})
	s.step(tenure.Anchored{Settled: true})
	for _, i := range s.others() {
		s.step(tenure.Connected{Peer: s.signer(i)})
		s.answers(tenure.Status{}, i)
	}
	return s
}

func (s *subject) others() (signers []int) {
	for i, signer := range s.signers.Set.Signers {
		if signer.Key != s.config.Self {
			signers = append(signers, i)
		}
	}
	return signers
}

func (s *subject) firstProposal() *tenure.Proposal {
	p := s.proposal(0, s.block(0), nil)
	p.Mandate.Certificate = s.certify(p.Mandate.Statement(), s.others()...)
	p.Head.Mandate = &p.Mandate
	p.Head.Extras = p.Head.HashExtras()
	return s.signedBy(producerKey, p)
}

func TestAQuickBlocksVotesGoToEightTellersUnlessAllCanBeTellers(t *testing.T) {
	for _, c := range []struct {
		signers, tellers int
		quick            bool
	}{{20, 16, false}, {20, 8, true}, {16, 16, true}} {
		s := oneOfMany(t, 0, c.signers, c.quick)
		s.offer(s.firstProposal())
		sends := asked[tenure.Send](s)
		i := slices.IndexFunc(sends, func(send tenure.Send) bool { _, is := send.Message.(*tenure.Vote); return is })
		require.Len(t, sends[i].To, c.tellers, "the other tellers and the producer")
	}
}

func TestANodeGossipsLessWhileQuickBlocksFlowAndAtEveryBeatOnceTheyStop(t *testing.T) {
	const beats = 8
	s := activeSigner(t, withAWindow)
	gossips := func(flowing bool) (count int) {
		s.effects = nil
		for range beats {
			if flowing {
				s.advance(s.block(0))
			}
			s.wait(tenure.DefaultTiming.Heartbeat)
		}
		for _, send := range asked[tenure.Send](s) {
			if _, is := send.Message.(*tenure.Status); is && len(send.To) == 2 { // the others are for the producer
				count++
			}
		}
		return count
	}
	require.Equal(t, beats/4, gossips(true))
	require.Equal(t, beats, gossips(false))
}
