package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// newQuickBidder is a producer that has followed a standing one for a window of blocks.
func newQuickBidder(t *testing.T) *observer {
	o := newObserver(t, withAWindow, func(s *subject) {
		s.config.Role, s.config.Self, s.config.Crypto = tenure.Producer, winner, tenure.Keys{ChainID: s.chainID, Node: winnerKey}
	})
	o.enter(1)
	o.follows(quickWindow * quickInterval)
	return o
}

func (o *observer) follows(span time.Duration) {
	for began := o.now; o.now.Sub(began) < span; {
		o.passes(quickInterval)
		head, m := o.signers.Next(o.config.Tip).Head, o.State().Mandate
		head.Turn, head.Producer, head.Mandate = m.Turn, m.Producer().Key, m
		o.follow(head)
	}
}

// follow has the node hold a block before it becomes the tip, as one that keeps up does.
func (s *subject) follow(head ledger.Head) {
	signed := ledger.Signing(head.Height, head.Hash())
	s.show(&tenure.Proof{Statement: signed, Certificate: s.certify(signed)}, head)
	s.advance(head)
}

// takesElections reports whether the producer tells a signer that it could lead.
func (o *observer) takesElections() bool {
	o.effects = nil
	o.hear(o.signer(1), &tenure.Probe{})
	answers := len(sent[*tenure.Probe](o.subject)) > 0
	require.Equal(o.t, !answers, o.State().Declines)
	return answers
}

// losesTenure has the producer elected, and replaced once some gateways have complained.
func (o *observer) losesTenure(gateways ...ledger.Key) {
	o.elect(winner)
	o.follows(tenure.DefaultTiming.Slack)
	o.complainOf(loneLimit, gateways...)
	o.handOff()
}

func TestAProducerDeclinesElectionsWhileItsHostKeepsPausingIt(t *testing.T) {
	o, slack := newQuickBidder(t), tenure.DefaultTiming.Slack
	o.isPaused(slack / 3)
	require.True(t, o.takesElections())
	o.follows(slack)
	o.isPaused(slack / 3)
	require.False(t, o.takesElections())
	o.follows(8 * slack)
	o.isPaused(0)
	require.True(t, o.takesElections())
}

func TestAProducerThatKeepsLosingItsTenureDeclinesElectionsForLongerEachTime(t *testing.T) {
	o, memory := newQuickBidder(t), tenure.DefaultTiming.Memory
	declinesFor := func(span time.Duration) {
		o.losesTenure(listed...)
		o.now = o.now.Add(span - time.Millisecond)
		require.False(t, o.takesElections())
		o.now = o.now.Add(time.Millisecond)
		require.True(t, o.takesElections())
	}
	for _, memories := range []time.Duration{2, 4, 8, 16, 16} {
		declinesFor(memories * memory)
	}
	o.elect(winner)
	o.elect(standing[0])
	declinesFor(2 * memory)
}

func TestAProducerThatWasPausedAsItLostItsTenureDeclinesTheNext(t *testing.T) {
	o := newQuickBidder(t)
	o.elect(winner)
	o.isPaused(tenure.DefaultTiming.Slack / 3)
	o.handOff()
	require.False(t, o.takesElections())
}

func TestOneGatewayCannotMakeAProducerDeclineElections(t *testing.T) {
	o := newQuickBidder(t)
	o.losesTenure(listed[0])
	require.True(t, o.takesElections())
}

func TestAProducerThatDeclinesElectionsStillLeadsATurnThatItIsGiven(t *testing.T) {
	o := newQuickBidder(t)
	o.losesTenure(listed...)
	o.elect(winner)
	require.True(t, o.State().Leading)
	require.True(t, o.takesElections(), "the next would change nothing")
}

// lagsFor has the producer hear that the next block is signed, and wait for that block's transfers.
func (o *observer) lagsFor(span time.Duration) {
	head := o.signers.Next(o.config.Tip).Head
	signed := ledger.Signing(head.Height, head.Hash())
	o.hear(o.signer(1), &tenure.Proof{Statement: signed, Certificate: o.certify(signed)})
	o.passes(span)
}

func TestAProducerThatHasLaggedTheChainDeclinesElectionsForAWhile(t *testing.T) {
	o, slack := newQuickBidder(t), tenure.DefaultTiming.Slack
	o.lagsFor(slack / 2)
	require.True(t, o.takesElections())
	o.passes(quickInterval)
	o.follows(7 * slack)
	require.False(t, o.takesElections())
	o.follows(2 * slack)
	require.True(t, o.takesElections())
}

func TestAProducerResignsAtOnceOnlyIfItLagsAndItsHostPausesIt(t *testing.T) {
	slack := tenure.DefaultTiming.Slack
	type story struct{ paused, lags time.Duration }
	eachCase(t, map[string]story{sound: {slack / 4, slack}, "it was never paused": {0, slack}, "it keeps up": {slack / 4, 0}}, func(t *testing.T, c story, isSound bool) {
		o := newQuickBidder(t)
		o.isPaused(c.paused)
		o.lagsFor(c.lags)
		o.elect(winner)
		require.Equal(t, isSound, o.saidResigned())
		require.Equal(t, !isSound, o.State().Leading)
	})
}

func TestAStarvedProducerLeadsIfTheJobSoonComesBackToIt(t *testing.T) {
	slack, memory := tenure.DefaultTiming.Slack, tenure.DefaultTiming.Memory
	for after, leads := range map[time.Duration]bool{memory / 2: true, memory: false} {
		o := newQuickBidder(t)
		isGivenTheJob := func() {
			o.isPaused(slack / 4)
			o.lagsFor(slack)
			o.elect(winner)
		}
		isGivenTheJob()
		require.False(t, o.State().Leading)
		o.handOff()
		o.follows(after)
		isGivenTheJob()
		require.Equal(t, leads, o.State().Leading)
	}
}

// followsLoad has the node follow blocks that carry so many transfers a second, with the first dated so long after the tip.
func (o *observer) followsLoad(rate uint32, span, gap time.Duration) {
	for began := o.now; o.now.Sub(began) < span; gap = quickInterval {
		o.passes(quickInterval)
		head, m := o.signers.Next(o.config.Tip).Head, o.State().Mandate
		head.Turn, head.Producer, head.Mandate, head.Count = m.Turn, m.Producer().Key, m, rate/uint32(time.Second/quickInterval)
		head.TimeMillis = o.config.Tip.TimeMillis + uint64(gap.Milliseconds())
		o.follow(head)
	}
}

func TestUnderLoadAProducerDeclinesElectionsWhileItsHostStarvesIt(t *testing.T) {
	slack := tenure.DefaultTiming.Slack
	type story struct {
		kept time.Duration
		rate uint32
	}
	eachCase(t, map[string]story{sound: {3 * slack, heavyRate}, "blocks are light": {3 * slack, lightRate}, "its host keeps less": {2 * slack, heavyRate}}, func(t *testing.T, c story, isSound bool) {
		o := newQuickBidder(t)
		o.followsLoad(c.rate, 2*slack, quickInterval)
		o.step(tenure.Starved{For: c.kept})
		require.Equal(t, !isSound, o.takesElections())
		o.followsLoad(c.rate, 7*slack, quickInterval)
		require.True(t, o.takesElections())
	})
}
