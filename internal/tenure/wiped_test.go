package tenure_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// wipedBeforeASwitch returns a signer that pledged for three blocks in turn 1, which no other signer heard of, and then lost its votes.
// Block 1 is then signed as a switch block of turn 0, and the new epoch comes to turn 1.
func wipedBeforeASwitch(t *testing.T, switching func(*subject, ledger.Head) ledger.Head) *subject {
	s := activeSigner(t, withAWindow)
	s.propose(1, s.branch(1, 3)...)
	require.Equal(t, []uint64{1, 2, 3}, s.heights(ledger.KindPledge))
	s.config.Record = tenure.VoteRecord{Lost: true}
	s.restart()
	s.step(tenure.Anchored{Settled: true})
	s.answers(tenure.Status{}, 1, 2, 3)
	s.requirePhase(tenure.SittingOut)
	s.advance(switching(s, s.block(0)), 1, 2, 3)
	second := s.inEpoch(1)
	s.offer(second)
	require.False(t, s.voted(ledger.KindPledge, second.Head), "it pledged twice")
	return s
}

func TestAWipedSignerCastsNoSecondVoteAfterAChangeOfSettings(t *testing.T) {
	s := wipedBeforeASwitch(t, (*subject).switching)
	for s.config.Tip.Height < 2*quickWindow-1 {
		s.requirePhase(tenure.SittingOut)
		s.advance(s.block(2), 1, 2, 3)
	}
	s.requirePhase(tenure.Active)
}

// It does not wait, since the new set may need its vote.
func TestAWipedSignerCastsNoSecondVoteAfterAChangeOfSigners(t *testing.T) {
	if knownbug.Expect(t, "it pledged twice") {
		return
	}
	wipedBeforeASwitch(t, func(s *subject, head ledger.Head) ledger.Head {
		head.SetSwitch(s.signers.Approve(s.chainID, 1, reweighed(s), s.config.Tip.Settings))
		s.signers.Set = head.Switch.Signers
		return head
	})
}
