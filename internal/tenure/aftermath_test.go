package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
)

// suffersOutage has no block come for foundWait, and then blocks of some rate. The node's links to the signers may close meanwhile.
func (o *observer) suffersOutage(linksClose bool, rate uint32) {
	for i := 0; i < 4 && linksClose; i++ {
		o.step(tenure.Disconnected{Peer: o.signer(i)})
	}
	o.passes(foundWait)
	for i := range 4 {
		o.step(tenure.Connected{Peer: o.signer(i)})
	}
	o.followsLoad(rate, tenure.DefaultTiming.Slack, o.now.Sub(o.config.Tip.Time()))
}

// complainsAfter returns how long after an outage's end the gateway complains of its waits.
func (o *observer) complainsAfter(rate uint32, waited func(since time.Duration) tenure.Waited) (since time.Duration) {
	for since = tenure.DefaultTiming.Slack; since < forGood; since += quickInterval {
		e := waited(since)
		e.Height, o.effects = o.config.Tip.Height, nil
		if o.step(e); len(sent[*tenure.Complaint](o.subject)) > 0 {
			break
		}
		o.followsLoad(rate, quickInterval, quickInterval)
	}
	return since
}

func TestAnOutagesAftermathGetsTheCeilingOfABacklogAsOldAndNoMore(t *testing.T) {
	censored := func(since time.Duration) tenure.Waited { return tenure.Waited{Longest: since} }
	o := newQuickGateway(t)
	o.findsBacklog()
	most := o.bears(heavyRate, func(since time.Duration) time.Duration { return max(foundWait-2*since, since, loneLimit) })

	for name, c := range map[string]struct {
		linksClose bool
		rate       uint32
		waited     func(time.Duration) tenure.Waited
		isExcused  bool
	}{
		"wallets come back":        {true, heavyRate, censored, true},
		"old spare ones wait":      {true, heavyRate, func(s time.Duration) tenure.Waited { return tenure.Waited{Longest: foundWait + s, Spare: foundWait} }, true},
		"an old owed one waits":    {true, heavyRate, func(s time.Duration) tenure.Waited { return tenure.Waited{Longest: foundWait + s} }, false},
		"blocks are light":         {true, lightRate, censored, false},
		"the producer had stalled": {false, heavyRate, censored, false},
	} {
		o := newQuickGateway(t)
		o.suffersOutage(c.linksClose, c.rate)
		if after := o.complainsAfter(c.rate, c.waited); c.isExcused {
			require.InDelta(t, most, after, float64(time.Second), name)
		} else {
			require.LessOrEqual(t, after, loneLimit+quickInterval, name)
		}
	}
}

func TestAWinnerDeclinesWhileAnOutagesBacklogMayBeDraining(t *testing.T) {
	type story struct {
		linksClose bool
		rate       uint32
	}
	eachCase(t, map[string]story{sound: {true, heavyRate}, "blocks are light": {true, lightRate}, "the producer had stalled": {false, heavyRate}}, func(t *testing.T, c story, isSound bool) {
		o := newQuickBidder(t)
		o.suffersOutage(c.linksClose, c.rate)
		require.Equal(t, !isSound, o.takesElections())
		o.followsLoad(c.rate, foundWait, quickInterval)
		require.True(t, o.takesElections())
	})
}

func TestAnOutageExcusesOnlyTheBacklogThatItLeft(t *testing.T) {
	const s = time.Second
	drain := tenure.DefaultTiming.Drain
	for name, c := range map[string]struct {
		crowdedFrom, crowdedUntil time.Duration // in which more has come than is promised
		leftOutAt                 time.Duration // when the transfer came that is never served
		isExcused                 bool
	}{
		"nothing waited, and a censor begins at once": {leftOutAt: s},
		"nothing waited, and a censor begins later":   {leftOutAt: 6 * s},
		"the backlog has gone":                        {crowdedFrom: s, crowdedUntil: 3 * s, leftOutAt: 4 * s},
		"a flood comes long after":                    {crowdedFrom: drain + s, crowdedUntil: forGood, leftOutAt: drain + s},
		"wallets come back late":                      {crowdedFrom: 5 * s, crowdedUntil: forGood, leftOutAt: 5 * s, isExcused: true},
		"few of those that came back are left":        {crowdedFrom: 2 * s, crowdedUntil: 4 * s, leftOutAt: 2 * s, isExcused: true},
	} {
		o := newQuickGateway(t)
		o.suffersOutage(true, heavyRate)
		kept := o.complainsAfter(heavyRate, func(since time.Duration) tenure.Waited {
			return tenure.Waited{Longest: max(since-c.leftOutAt, 0), WithinPromise: since < c.crowdedFrom || since >= c.crowdedUntil}
		}) - c.leftOutAt
		if c.isExcused {
			require.Greater(t, kept, drain, name)
		} else {
			require.LessOrEqual(t, kept, loneLimit+quickInterval, name)
		}
	}
}

func TestABacklogWithinThePromiseGetsTheCeilingOfItsOwnAge(t *testing.T) {
	kept := func(age time.Duration) time.Duration {
		o := newQuickGateway(t)
		o.suffersOutage(true, heavyRate)
		return o.complainsAfter(heavyRate, func(since time.Duration) tenure.Waited {
			return tenure.Waited{Longest: age + since, Spare: age, WithinPromise: true}
		})
	}
	require.Greater(t, kept(foundWait), tenure.DefaultTiming.Drain)
	require.Less(t, kept(time.Second), time.Second+loneLimit+quickInterval)
}

func TestNoOutageExcusesACensorForTheLongestSlack(t *testing.T) {
	censored := func(since time.Duration) tenure.Waited { return tenure.Waited{Longest: since} }
	for _, longer := range []time.Duration{0, 2 * time.Minute} {
		o := newQuickGateway(t)
		o.passes(longer)
		o.suffersOutage(true, heavyRate)
		require.InDelta(t, longestHold, o.complainsAfter(heavyRate, censored), float64(2*quickInterval), longer)

		o.handOff()
		drained := func(since time.Duration) time.Duration { return max(longestHold-since, 0) }
		require.Equal(t, forGood, o.bears(heavyRate, drained), "the successor was blamed for the same backlog")
	}
}
