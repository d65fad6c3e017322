package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireTrueDates fails unless blocks come at their interval, with dates that wallets would accept.
func (s *script) requireTrueDates(blocks int) {
	s.t.Helper()
	for range blocks {
		require.Less(s.t, s.blocksFlow(1), 2*interval)
		require.WithinDuration(s.t, dawn.Add(s.now), s.tip().Time(), 7*time.Second)
	}
}

func TestAProducerThatWasOnceMisdatedMakesUpForALaterOutage(t *testing.T) {
	s := newScript(t, equal(4))
	wrong := s.producer()
	wrong.skew += 10 * time.Second
	s.until("it has lost its turn", func() bool { return s.producer() != wrong })
	s.runFor(10 * time.Second)
	wrong.pause() // so that no time seems to pass while its clock goes back
	s.runFor(10 * time.Second)
	wrong.skew -= 10 * time.Second
	wrong.resume()
	s.blocksFlow(2)

	s.eachOf(groupOf(s.signers[2:]...)|groupOf(s.producers...)&^wrong.alone(), (*node).crash)
	s.runFor(35 * time.Second)
	s.eachOf(groupOf(s.signers...), (*node).start)
	s.blocksFlow(3)
	s.requireTrueDates(10)
}

func TestBlocksGoOnThoughTheQuorumNeedsASignerWithAWrongClock(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, -25 * time.Second, -7 * time.Second, 25 * time.Second, time.Hour} {
		s := newScript(t, equal(4))
		s.signers[0].crash()
		s.signers[3].crash()
		s.signers[0].skew = skew
		s.signers[0].start()
		require.Less(t, s.blocksFlow(3), 10*time.Second)
		s.requireTrueDates(60)
	}
}

func TestASoleProducerWithAWrongClockDatesItsBlocksByTheSigners(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, -10 * time.Second, 10 * time.Second, time.Hour} {
		s := newScript(t, equal(4))
		s.eachOf(groupOf(s.producers...), (*node).crash)
		s.producers[0].skew = skew
		s.producers[0].start()
		s.blocksFlow(5)
		for range 20 {
			s.reorg(0)
			s.requireTrueDates(4)
		}
	}
}

// Three signers of eight are slow. Without the last two, the right ones are too few to convince them.
func TestMuteSignersDoNotLetSlowClocksStopTheChain(t *testing.T) {
	s := newScript(t, equal(8))
	for _, slow := range s.signers[:3] {
		slow.crash()
		slow.skew = -time.Hour
	}
	s.eachOf(groupOf(s.signers[:3]...), (*node).start)
	s.blocksFlow(3)
	mute := groupOf(s.signers[6:]...)
	heal := s.sever(cut{mute, ^mute, allTraffic &^ connections})
	s.runFor(2 * time.Minute) // in which the slow ones forget their readings
	require.Less(t, s.blocksFlow(30), 2*interval)

	heal()
	s.blocksFlow(10)
	s.requireTrueDates(10)
}
