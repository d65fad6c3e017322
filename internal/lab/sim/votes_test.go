package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// signersLag returns how long after the next block is signed the last signer has it.
func (s *script) signersLag() time.Duration {
	s.t.Helper()
	s.blocksFlow(1)
	height := s.oracle.height()
	return s.until("every signer has the block", func() bool {
		for _, n := range s.signers {
			if n.up() && n.state.Height < height {
				return false
			}
		}
		return true
	})
}

// forgesOnce has a signer show everyone a false certificate, and then follow the rules.
func (s *script) forgesOnce(n *node) {
	var everybody []ledger.Key
	for _, other := range s.nodes {
		everybody = append(everybody, other.key)
	}
	s.signersLag()
	n.transmit(everybody, s.forgeStatus(s.tip(), everyone, n.alone()))
}

func TestSignersNeedNoProducerToLearnThatABlockIsSigned(t *testing.T) {
	s := newScript(t, equal(7))
	require.Less(t, s.signersLag(), 100*time.Millisecond)

	// It goes on proposing, but only the signers' own signatures can now move them on.
	producer := s.producer()
	s.sever(cut{groupOf(s.producers...), everyone, statuses})
	for range 5 {
		require.Less(t, s.signersLag(), tenure.DefaultTiming.Resend+2*tenure.DefaultTiming.Heartbeat)
	}
	require.Same(t, producer, s.producer())
}

func TestAPastForgerIsCountedOnceAQuorumNeedsIt(t *testing.T) {
	s := newScript(t, equal(7))
	forger, turn := s.signers[0], s.tip().Turn
	s.forgesOnce(forger)
	for range 5 { // which outlasts the time for which it is not heard at all
		require.Less(t, s.blocksFlow(1), interval+200*time.Millisecond)
		require.False(t, s.tip().Certificate.Signers.Has(forger.id), "its vote was not set aside")
	}

	s.sever(cut{forger.alone(), everyone, statuses}) // or it would pass on the certificates that it makes itself
	s.signers[1].crash()
	s.signers[2].crash()
	require.Less(t, s.blocksFlow(1), interval+2*tenure.DefaultTiming.Resend)
	require.True(t, s.tip().Certificate.Signers.Has(forger.id))
	for range 5 {
		s.blocksFlow(1)
		require.Less(t, s.producer().clock().Sub(s.tip().Time()), tenure.DefaultTiming.Resend/2, "it was not cleared")
	}
	require.Equal(t, turn, s.tip().Turn, "the producer was blamed")
}

// withTellers restarts a network so that only its first few signers are tellers.
func (s *script) withTellers(count int) {
	s.tellers = count
	for _, n := range s.nodes {
		n.crash()
	}
	s.startAll()
	s.blocksFlow(3)
}

func (s *script) blocksAreNotDelayed() {
	s.t.Helper()
	turn := s.tip().Turn
	for range 5 {
		s.blocksFlow(1)
		require.Less(s.t, s.producer().clock().Sub(s.tip().Time()), tenure.DefaultTiming.Resend/2)
	}
	require.Equal(s.t, turn, s.tip().Turn, "the producer was blamed")
}

func TestTellersBringCertificatesWithoutTheProducerAndAreReplacedWhenTheyDie(t *testing.T) {
	s := newScript(t, equal(10))
	s.withTellers(2)
	s.sever(cut{everyone, groupOf(s.producers...), pledges | locks})
	s.sever(cut{everyone, groupOf(s.producers...), statuses})
	s.blocksAreNotDelayed()

	s.signers[0].crash()
	s.signers[1].crash()
	s.blocksFlow(2)
	s.blocksAreNotDelayed()
}

func TestBlocksNeedNoTeller(t *testing.T) {
	s := newScript(t, equal(10))
	s.withTellers(2)
	s.sever(cut{groupOf(s.signers[:2]...), everyone, allTraffic &^ connections})
	s.blocksAreNotDelayed()
}

func TestASignerThatAloneMissesATellerDoesNotClaimToHearEveryVote(t *testing.T) {
	s := newScript(t, equal(10))
	s.withTellers(2)
	s.sever(cut{s.signers[0].alone(), s.signers[2].alone(), allTraffic})
	s.blocksFlow(3)
	require.Zero(t, s.signers[2].links[s.signers[0].id])
	for i, n := range s.signers {
		require.Equal(t, i < 2, n.state.HearsAll, n.name)
	}
}

func TestASignerStopsLookingForTheBlockOfAFailedTurn(t *testing.T) {
	s := newScript(t, equal(7))
	late, turn := s.signers[6], s.tip().Turn
	clear(late.wanted)
	heal := s.sever(cut{everyone, late.alone(), bodies})
	healVotes := s.sever(cut{everyone, everyone, pledges})
	s.until("it looks for the proposed block", func() bool { return len(late.wanted) > 0 })
	first := slices.Collect(maps.Keys(late.wanted))[0]
	s.until("the turn fails", func() bool { return late.state.Mandate.Turn != turn })
	s.runFor(tenure.DefaultTiming.Tick)
	require.NotContains(t, late.wanted, first)

	heal()
	healVotes()
	s.blocksFlow(2)
	s.until("it follows", func() bool { return late.state.Height == s.oracle.height() })
}
