package tenure_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// mine shows the signer the next base block, which the bidder has won.
func (o *observer) mine() {
	o.base++
	o.step(tenure.BaseMoved{Turn: o.turn(0), Ranking: ledger.Ranking{{Key: bidder}}})
}

// seat opens the election of the base block that the signer has seen, on the present rung.
func (o *observer) seat() {
	o.base--
	o.elect(bidder)
}

func (o *observer) elects() bool {
	return slices.ContainsFunc(sent[*tenure.Ready](o.subject), func(r *tenure.Ready) bool { return r.Turn.Elected() })
}

// leads has the acting producer make a block now, and one in each interval of a span.
func (o *observer) leads(span time.Duration) {
	o.signsOwn()
	for range span / blockInterval {
		o.passes(blockInterval)
		o.signsOwn()
	}
}

func TestAnElectionWaitsUntilGatewaysCouldHaveComplainedOfABlockOfTheRungItself(t *testing.T) {
	o := newObserver(t)
	o.enter(0)
	earlier := o.State().Mandate
	o.enter(1)
	o.mine()
	o.signs(earlier)
	o.passes(time.Second)
	o.signsOwn()
	o.passes(tenure.DefaultTiming.Slack / 2)
	o.signsOwn()
	require.False(t, o.elects())
	o.passes(time.Millisecond)
	o.signsOwn()
	require.True(t, o.elects())

	o.enter(2)
	o.passes(time.Second)
	require.False(t, o.elects(), "each rung begins the wait again")
}

func TestUnderLoadAWinnerThatGatewaysHaveNotFedWaitsForTheSlack(t *testing.T) {
	for name, c := range map[string]struct {
		winner ledger.Key
		count  uint32
		rung   uint32
		waits  bool
	}{
		"an outsider":         {bidder, 100_000, 1, true},
		"the acting producer": {bidder, 100_000, 0, false},
		"after a small one":   {bidder, 10_000, 1, false},
		"a standing winner":   {standing[2], 100_000, 1, false},
	} {
		o := newObserver(t)
		o.enter(c.rung)
		o.leads(blockInterval)
		electsAfter := func(span time.Duration) bool {
			o.step(tenure.BaseMoved{Turn: o.turn(0), Ranking: ledger.Ranking{{Key: c.winner}}})
			o.passes(span)
			head, m := o.signers.Next(o.config.Tip).Head, o.State().Mandate
			head.Turn, head.Producer, head.Mandate, head.Count = m.Turn, m.Producer().Key, m, c.count
			o.advance(head)
			return o.elects()
		}
		o.base++
		require.Equal(t, !c.waits, electsAfter(tenure.DefaultTiming.Slack-time.Millisecond), name)
		require.True(t, !c.waits || electsAfter(time.Millisecond), name)
	}
}

func TestARungIsLentToTheWinnerOnlyIfTheRingIsLost(t *testing.T) {
	for name, lose := range map[string]func(*observer){
		"a switch waits": func(o *observer) { o.step(tenure.Approved{Epoch: 1}) },
		"none is in reach": func(o *observer) {
			for _, key := range standing {
				o.step(tenure.Disconnected{Peer: key})
			}
		},
	} {
		o := newObserver(t)
		o.enter(4)
		o.mine()
		require.False(t, o.elects(), name)
		lose(o)
		require.True(t, o.elects(), name)
		o.enter(5)
		require.False(t, o.elects(), name)
	}
}

func TestOpeningAnElectionClearsNoCauseAndAHandOffVoidsOneThatIsHeld(t *testing.T) {
	o := newObserver(t)
	o.enter(0)
	o.wait(tenure.DefaultTiming.Slack)
	o.elect(standing[1])
	o.passes(tenure.DefaultTiming.Heartbeat)
	require.Equal(t, "silent", o.cause())
	o.enter(1)
	require.Equal(t, bidder, asked[tenure.Ended](o.subject)[0].Producer, "the winner is blamed for the turn before its own")
	o.base++
	o.enter(0)
	require.Equal(t, o.turn(1), o.State().Mandate.Turn)
}

// Otherwise the causes of single signers would add up over days, until they ended a turn that nothing was wrong with.
func TestAWinnersFirstBlockClearsTheCausesOfEarlierTurnsAndNotOfItsOwn(t *testing.T) {
	for own, cause := range map[bool]string{false: "", true: "silent"} {
		o := newObserver(t)
		o.enter(0)
		o.signsOwn()
		if own {
			o.elect(standing[1])
		}
		o.wait(tenure.DefaultTiming.Slack/2 + time.Millisecond)
		if !own {
			o.elect(standing[1])
		}
		o.passes(time.Millisecond)
		o.signsOwn()
		o.effects = nil
		o.passes(time.Second)
		require.Equal(t, cause, o.cause())
	}
}

func TestOnlyTheFirstWinnerOnARungHasAGrace(t *testing.T) {
	const winnersGrace = blockInterval + 500*time.Millisecond
	for _, second := range []bool{false, true} {
		o := newObserver(t)
		o.enter(1)
		o.leads(2 * blockInterval)
		o.elect(bidder)
		o.passes(winnersGrace / 2)
		if second {
			o.elect(standing[2])
		}
		o.passes(winnersGrace / 2)
		o.complaint(listed[0])
		require.Empty(t, o.cause())
		o.now = o.now.Add(time.Millisecond)
		o.complaint(listed[0])
		require.Equal(t, "backlog", o.cause())
	}
}

// loseTenure has the bidder win a base block, make a block, and lose its turn to the next rung.
func (o *observer) loseTenure(fail func()) {
	o.signsOwn()
	fail()
	o.enter(o.State().Mandate.Turn.Rung() + 1)
}

func TestAWinnerReturnsIfNothingSpokeAgainstItButOneGatewaysWord(t *testing.T) {
	for name, c := range map[string]struct {
		fail    func(*observer)
		returns bool
	}{
		"one gateway":       {func(o *observer) { o.complaint(listed[0]) }, true},
		"no cause was seen": {func(*observer) {}, true},
		"two gateways":      {func(o *observer) { o.complaint(listed[0]); o.complaint(listed[1]) }, false},
		"it was silent":     {func(o *observer) { o.wait(tenure.DefaultTiming.Slack) }, false},
	} {
		o := newObserver(t)
		o.mine()
		o.seat()
		o.loseTenure(func() { c.fail(o) })
		o.leads(2 * blockInterval)
		require.Equal(t, c.returns, o.elects(), name)
	}
}

func TestAWinnerWaitsFourTimesAsLongForEachReturn(t *testing.T) {
	o := newObserver(t)
	o.mine()
	for _, wait := range []time.Duration{waitLimit, 4 * waitLimit, 16 * waitLimit} {
		o.seat()
		o.loseTenure(func() { o.complaint(listed[0]) })
		o.leads(wait)
		require.False(t, o.elects())
		o.leads(blockInterval)
		require.True(t, o.elects())
	}
}

func TestAComplaintOfTheDelayThatALiarCausedDoesNotKeepTheWinnerOut(t *testing.T) {
	for after, returns := range map[time.Duration]bool{tenure.DefaultTiming.Heartbeat: false, time.Second: true} {
		o := newObserver(t)
		o.mine()
		o.seat()
		o.complaints(0, listed[0])
		o.handOff()
		o.passes(after)
		o.complaint(listed[1])
		o.leads(2 * blockInterval)
		require.Equal(t, returns, o.elects())
	}
}
