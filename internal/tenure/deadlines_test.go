package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// offerDue has a block proposed now, and checked some time later. Its earliest deadline passed so long before the proposal.
func (s *subject) offerDue(ago, checking time.Duration) ledger.Head {
	head := s.block(0)
	deadline := uint64(s.now.Add(-ago).UnixMilli())
	s.hear(producer, s.proposal(0, head, nil))
	s.now = s.now.Add(checking)
	s.step(tenure.Checked{Head: head, Valid: true, DeadlineMillis: deadline})
	s.wait(0)
	return head
}

func TestASignerPledgesForNoNewBlockLongAfterTheDeadlineOfOneOfItsTransfers(t *testing.T) {
	const grace = ledger.DeadlineGrace
	for name, c := range map[string]struct {
		ago, checking time.Duration
		pledges       bool
	}{
		"proposed within the grace": {grace, 0, true},
		"proposed after it":         {grace + time.Millisecond, 0, false},
		"checked slowly":            {0, 3 * grace, true},
		"paused while it checked":   {0, 3*grace + time.Millisecond, false},
	} {
		s := activeSigner(t)
		head := s.offerDue(c.ago, c.checking)
		require.Equal(t, c.pledges, s.voted(ledger.KindPledge, head), name)
	}
}

func TestABlockThatAQuorumHasPledgedIsFinishedWhateverItsDeadline(t *testing.T) {
	s := activeSigner(t)
	head := s.offerDue(time.Hour, 0)
	require.False(t, s.voted(ledger.KindPledge, head))
	s.hear(producer, s.proposal(1, head, s.proof(ledger.KindPledge, 0, head)))
	require.Equal(t, turn(1), s.config.Record.Pledge.Turn)
}

func TestASignerWhoseClockIsFastGivesWayOnADeadlineOnlyToFortyPercent(t *testing.T) {
	for name, c := range map[string]struct {
		signers []int
		behind  time.Duration
		pledges bool
	}{
		"half of the weight":          {[]int{1, 2}, 4 * time.Second, true},
		"a quarter":                   {[]int{1}, time.Hour, false},
		"it is late by their own too": {[]int{1, 2, 3}, time.Second, false},
	} {
		s := activeSigner(t)
		head := s.offerDue(4*time.Second, 0)
		require.Len(t, sent[*tenure.Clock](s), 1, "it asks once")
		require.False(t, sent[*tenure.Clock](s)[0].Reply)
		s.hearsClocks(-c.behind, c.signers...)
		require.Equal(t, c.pledges, s.voted(ledger.KindPledge, head), name)
	}
}

func TestAfterALapOfFailuresAProducerTakesNoDeadlineThatAQuorumCouldRefuse(t *testing.T) {
	for name, c := range map[string]struct {
		attempt uint32
		fast    []int
		isAway  bool
		ahead   time.Duration
	}{
		"no turn has failed":                     {0, []int{1, 2}, false, -1},
		"a quorum can do without the fast clock": {3, []int{1}, false, 0},
		"it cannot, since another is away":       {3, []int{1}, true, time.Hour},
		"half are fast":                          {3, []int{1, 2}, false, time.Hour},
	} {
		s := newSubject(t, tenure.Producer)
		s.comeBack()
		s.hearsClocks(time.Hour, c.fast...)
		if c.isAway {
			s.step(tenure.Disconnected{Peer: s.signer(0)})
		}
		s.askForTurn(c.attempt, 1, 2, 3)
		s.wait(blockInterval)
		least := asked[tenure.Seal](s)[0].LeastDeadlineMillis
		if c.ahead < 0 {
			require.Zero(t, least, name)
		} else {
			require.WithinDuration(t, s.now.Add(c.ahead), time.UnixMilli(int64(least)), time.Minute, name)
		}
	}
}

func TestAProducerLosesNoTurnToFastSignersThatTooFewCanCorrect(t *testing.T) {
	for fast, leavesOut := range map[uint64]bool{35: true, 30: false} {
		s := newSubject(t, tenure.Producer, withWeights(30, fast, 20, 50-fast))
		s.comeBack()
		s.hearsClocks(time.Hour, 1)
		s.askForTurn(0, 0, 1, 2, 3)
		s.step(tenure.Disconnected{Peer: s.signer(0)})
		s.wait(blockInterval)
		seal := asked[tenure.Seal](s)[0]
		require.Equal(t, leavesOut, seal.LeastDeadlineMillis > uint64(s.now.Add(time.Hour-time.Minute).UnixMilli()), fast)
		require.Equal(t, leavesOut, seal.LeastDeadlineMillis > 0, fast)
	}
}

// This signer is an hour fast, as is signer 1, and signer 3 is away. To it, the one right clock may as well be a liar's.
func TestAShortPaymentIsMadeThoughTheQuorumNeedsFastSignersThatTooFewCanCorrect(t *testing.T) {
	if knownbug.Expect(t, "the payment expires") {
		return
	}
	s := activeSigner(t)
	s.step(tenure.Disconnected{Peer: s.signer(3)})
	head := s.offerDue(time.Hour-7*time.Second, 0)
	s.hearsClocks(0, 1)
	s.hearsClocks(-time.Hour, 2)
	require.True(t, s.voted(ledger.KindPledge, head), "the payment expires")
}
