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
