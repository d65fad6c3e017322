package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// newQuickWorker is newQuickObserver, long after its start.
func newQuickWorker(t *testing.T, change ...func(*subject)) *observer {
	o := newQuickObserver(t, change...)
	o.works(9*tenure.DefaultTiming.Slack, 0)
	return o
}

// works has the node check the winner's blocks one at a time, each so long after its head.
func (o *observer) works(span, each time.Duration) {
	for began := o.now; o.now.Sub(began) < span; {
		head := o.signers.Next(o.config.Tip).Head
		head.Turn, head.Producer, head.Mandate, head.TimeMillis = o.turn(0), bidder, nil, uint64(o.now.UnixMilli())
		head.Extras = head.HashExtras()
		o.hear(bidder, o.signedBy(bidderKey, &tenure.Proposal{Mandate: *o.mandate(0), Head: head}))
		o.passes(each)
		o.hold(head)
		o.advance(head)
		o.passes(quickInterval)
	}
	o.effects = nil
}

// longestExcused finds, to a tenth of the slack, the longest wait that a signer lets a complaint report.
func (o *observer) longestExcused() (wait time.Duration) {
	for ; o.State().Trouble != ledger.CauseBacklog; wait += tenure.DefaultTiming.Slack / 10 {
		require.Less(o.t, wait, time.Minute)
		o.complaintOf(listed[0], loneLimit+wait)
	}
	return wait - tenure.DefaultTiming.Slack/10
}

func TestArrearsExcuseAsMuchTimeAsTheHostHasKeptAndNoMore(t *testing.T) {
	slack := tenure.DefaultTiming.Slack
	late := slack/2 + time.Millisecond
	for name, c := range map[string]struct{ each, kept, excused time.Duration }{
		"late and starved":          {late, 3 * slack, 3 * slack},
		"late and a little starved": {late, slack / 2, slack / 2},
		"late on a sound host":      {late, 0, 0},
		"starved, and keeping up":   {slack / 2, 3 * slack, 0},
	} {
		o := newQuickWorker(t)
		o.works(6*slack, c.each)
		o.step(tenure.Starved{For: c.kept})
		require.Equal(t, c.excused, o.longestExcused(), name)
	}
}

func TestWhatAHostKeptLongAgoExcusesNothing(t *testing.T) {
	o, slack := newQuickWorker(t), tenure.DefaultTiming.Slack
	o.step(tenure.Starved{For: 3 * slack})
	o.works(8*slack, slack/2+time.Millisecond)
	require.Zero(t, o.longestExcused())
}

func TestAStarvedSignerFindsNoProducerStuckWhileItCatchesUpButSoonAfter(t *testing.T) {
	slack := tenure.DefaultTiming.Slack
	eachCase(t, map[string]time.Duration{sound: 0, "starved": 6 * slack}, func(t *testing.T, kept time.Duration, isSound bool) {
		o := newQuickWorker(t)
		o.step(tenure.Starved{For: kept})
		o.signsOwn() // which it has not checked
		o.proposes(quickWindow)
		o.passes(slack * 3 / 2)
		require.Equal(t, isSound, o.cause() == "stuck")
		o.passes(slack)
		require.Equal(t, "stuck", o.cause())
	})
}

func TestASignerLeavesProbesUnansweredOnlyWhileItIsLateAndBadlyStarved(t *testing.T) {
	slack := tenure.DefaultTiming.Slack
	type story struct{ each, kept, since time.Duration }
	late := slack/2 + time.Millisecond
	eachCase(t, map[string]story{
		sound: {late, 3 * slack, 0}, "it keeps up": {0, 3 * slack, 0}, "its host keeps less": {late, 2 * slack, 0}, "it has caught up": {late, 3 * slack, slack},
	}, func(t *testing.T, c story, isSound bool) {
		o := newQuickWorker(t)
		o.works(slack, c.each)
		o.step(tenure.Starved{For: c.kept})
		o.works(c.since, 0)
		o.hear(listed[0], &tenure.Probe{Serial: 77})
		require.Equal(t, isSound, len(sent[*tenure.Probe](o.subject)) == 0)
	})
}

func TestAStarvedGatewayDoesNotComplainOfTheTimeThatItIsBehind(t *testing.T) {
	slack := tenure.DefaultTiming.Slack
	eachCase(t, map[string]time.Duration{sound: 0, "starved": slack}, func(t *testing.T, kept time.Duration, isSound bool) {
		o := newQuickWorker(t, asAGateway)
		o.complainsOf(0)
		o.works(2*slack, slack/2+time.Millisecond)
		o.step(tenure.Starved{For: kept})
		require.Equal(t, isSound, o.complainsOf(loneLimit+slack/4))
	})
}

// stillAsks reports whether the signer repeats a ready for a hand-off.
func (o *observer) stillAsks() bool {
	o.effects = nil
	o.passes(tenure.DefaultTiming.Heartbeat)
	return o.cause() != ""
}

func TestADelayIsForgivenOnlyOnceBlocksHaveFlowedWithNoComplaint(t *testing.T) {
	slack := tenure.DefaultTiming.Slack
	complaint := func(o *observer) { o.complaintOf(listed[0], loneLimit) }
	stall := func(o *observer) { o.passes(2 * slack) }
	nothing := func(*observer) {}
	for name, c := range map[string]struct {
		first, halfway func(*observer)
		lasts          bool
	}{
		"a complaint":       {complaint, nothing, false},
		"a stall":           {stall, nothing, false},
		"another complaint": {stall, complaint, true},
		"another stall":     {complaint, stall, true},
		"a mark left out":   {func(o *observer) { o.step(tenure.LeftOut{Turn: o.turn(0)}) }, nothing, true},
		"a resignation":     {stall, func(o *observer) { o.hear(bidder, &tenure.Heartbeat{Turn: o.turn(0), Resigned: true}) }, true},
	} {
		o := newQuickWorker(t)
		c.first(o)
		o.works(slack*5/4, 0)
		require.True(t, o.stillAsks(), name)
		c.halfway(o)
		o.works(slack*5/4, 0)
		require.Equal(t, c.lasts, o.stillAsks(), name)
	}
}

func TestAProducerForgetsReadiesForADelayOnceSignersStopRepeatingThem(t *testing.T) {
	for cause, lasts := range map[ledger.Cause]bool{
		ledger.CauseStuck: false, ledger.CauseSilent: false, ledger.CauseBacklog: false, ledger.CauseInvalid: true, ledger.CauseResigned: true,
	} {
		s := newSubject(t, tenure.Producer, withAWindow)
		s.comeBack()
		for _, signer := range []int{1, 2, 3} {
			if signer == 2 {
				s.wait(tenure.DefaultTiming.Drain + time.Millisecond)
			}
			r := s.ready(signer, s.mandate(1))
			r.Cause = cause
			s.hear(s.signer(signer), r)
		}
		require.Equal(t, lasts, s.State().Mandate != nil, cause)
	}
}

func TestASignerWhoseDiskHasJustRecoveredBlamesNoProducerForItsBacklog(t *testing.T) {
	slack := tenure.DefaultTiming.Slack
	type story struct{ first, since time.Duration }
	slow := slack * 3 / 10
	eachCase(t, map[string]story{sound: {slow, slack}, "one slow save": {0, slack}, "long ago": {slow, 3 * slack}}, func(t *testing.T, c story, isSound bool) {
		o := newQuickWorker(t)
		for _, took := range []time.Duration{c.first, slow, 0, 0} {
			o.Saved(took)
		}
		o.works(c.since, 0)
		o.complaintOf(listed[0], loneLimit+slack)
		require.Equal(t, isSound, o.State().Trouble != ledger.CauseBacklog)
	})
}
