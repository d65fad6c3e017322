package tenure_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/budget"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

const safeDeadline = 12 * time.Second

type pace struct{ interval, slack time.Duration }

var quickPace = pace{100 * time.Millisecond, time.Second}

// A pacedGateway follows blocks that carry all that it is promised.
type pacedGateway struct {
	*observer
	pace
}

func newPacedGateway(t *testing.T, p pace) pacedGateway {
	g := pacedGateway{newObserver(t, asAGateway), p}
	settings := *g.config.Tip.Settings
	settings.SetPace(ledger.Pace{IntervalMillis: uint32(p.interval.Milliseconds()), SlackMillis: uint32(p.slack.Milliseconds())})
	g.config.Tip.Settings = &settings
	g.enter(0)
	g.signsOwn()
	g.passes(4 * p.slack)
	g.signsDated(0)
	return g
}

func (g pacedGateway) signsDated(ahead time.Duration) {
	head, m := g.signers.Next(g.config.Tip).Head, g.State().Mandate
	head.Turn, head.Producer, head.Mandate = m.Turn, m.Producer().Key, m
	head.Count, head.TimeMillis = uint32(heavyRate*g.interval.Seconds()), uint64(g.now.Add(ahead).UnixMilli())
	g.advance(head)
}

func (g pacedGateway) suffersOutage() {
	for i := range 4 {
		g.step(tenure.Disconnected{Peer: g.signer(i)})
	}
	g.passes(time.Minute)
	g.complainsOf(0)
	for i := range 4 {
		g.step(tenure.Connected{Peer: g.signer(i)})
	}
	g.signsDated(0)
}

func (g pacedGateway) inherits(wait time.Duration) {
	g.complainsOf(wait)
	g.handOff()
}

// blames has a payment with safeDeadline left out. It reports whether the gateway complains by the time that its clock has stopped.
// The producer dates its blocks so far ahead, as soon as that stops the clock.
func (g pacedGateway) blames(ahead time.Duration, outboxIsFirst bool) bool {
	began, stopsAt := g.now, safeDeadline-budget.After(g.config.Tip).DeadlineLead()-ahead
	for g.passes(g.interval); g.now.Sub(began) < stopsAt; g.passes(g.interval) {
		complains := g.complainsOf(g.now.Sub(began))
		if g.signsDated(0); complains {
			return true
		}
	}
	if g.complainsOf(g.now.Sub(began)) {
		return true
	}
	if outboxIsFirst {
		g.step(tenure.Waited{Height: g.config.Tip.Height + 1})
	}
	g.signsDated(ahead)
	return g.complainsOf(0)
}

var backlogs = map[string]func(pacedGateway){
	"none":       func(pacedGateway) {},
	"an outage":  pacedGateway.suffersOutage,
	"a hand-off": func(g pacedGateway) { g.inherits(time.Minute) },
}

func TestNoBacklogLetsACensorRunASafeDeadlineOut(t *testing.T) {
	const ms = time.Millisecond
	for _, p := range []pace{
		{50 * ms, 400 * ms}, quickPace, {100 * ms, 1500 * ms}, {100 * ms, 2000 * ms}, {250 * ms, 3000 * ms}, {100 * ms, 3500 * ms},
		{500 * ms, 1000 * ms}, {1000 * ms, 2000 * ms}, {2000 * ms, 1000 * ms}, {2000 * ms, 2000 * ms},
	} {
		t.Run(fmt.Sprint(p.interval, " and ", p.slack), func(t *testing.T) {
			t.Parallel()
			for name, backlog := range backlogs {
				for _, c := range []struct {
					ahead         time.Duration
					outboxIsFirst bool
				}{{0, false}, {tenure.DefaultTiming.Drift, false}, {tenure.DefaultTiming.Drift, true}} {
					g := newPacedGateway(t, p)
					backlog(g)
					require.True(t, g.blames(c.ahead, c.outboxIsFirst), "%s, %+v", name, c)
				}
			}
		})
	}
}

func TestWithALongSlackNoBacklogLetsACensorRunASafeDeadlineOut(t *testing.T) {
	if knownbug.Expect(t, "it expired unblamed") {
		return
	}
	g := newPacedGateway(t, pace{quickPace.interval, 4 * time.Second})
	g.suffersOutage()
	require.True(t, g.blames(0, false), "it expired unblamed")
}

// keeps returns how long a successor drains a backlog before the gateway complains, up to some span.
func (g pacedGateway) keeps(span, found time.Duration, fall float64, ahead time.Duration) (kept time.Duration) {
	g.inherits(found)
	for ; kept < span; kept += g.interval {
		g.passes(g.interval)
		if g.signsDated(ahead); g.complainsOf(max(found-time.Duration(fall*float64(kept)), 0)) {
			return kept + g.interval
		}
	}
	return span
}

func TestAnHonestDrainKeepsSevenSlacksWhereNoDeadlineGainsByLess(t *testing.T) {
	for name, c := range map[string]struct {
		pace
		ahead time.Duration
	}{
		"quick blocks":                      {quickPace, 0},
		"the gateway's clock is a bit slow": {quickPace, 3 * time.Second},
		"clocks have been set back":         {quickPace, time.Hour},
		"a long slack":                      {pace{500 * time.Millisecond, 5 * time.Second}, 0},
	} {
		require.Equal(t, 7*c.slack, newPacedGateway(t, c.pace).keeps(time.Minute, 2*time.Minute, 1, c.ahead), name)
	}
}

func TestASuccessorThatWorksABacklogOffAmongQuickBlocksIsNeverComplainedOf(t *testing.T) {
	require.Equal(t, time.Minute, newPacedGateway(t, quickPace).keeps(time.Minute, 10*time.Second, 0.75, 0))
}

func TestASuccessorThatWorksALongBacklogOffKeepsTheJob(t *testing.T) {
	if knownbug.Expect(t, "the drain cost a hand-off") {
		return
	}
	require.Equal(t, time.Minute, newPacedGateway(t, quickPace).keeps(time.Minute, 20*time.Second, 0.75, 0), "the drain cost a hand-off")
}
