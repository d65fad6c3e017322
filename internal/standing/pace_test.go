package standing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

var quick = ledger.Pace{IntervalMillis: 50, SlackMillis: 1000}

func (r *rig) setPace(pace ledger.Pace) {
	tip, settings := *r.facts.Tip, *r.facts.Tip.Settings
	settings.SetPace(pace)
	tip.Settings, r.facts.Tip = &settings, &tip
}

func TestWithAShortSlackAGatewaySeesSoonerThatItIsCutOff(t *testing.T) {
	for pace, want := range map[ledger.Pace]time.Duration{{}: 1100 * time.Millisecond, quick: 600 * time.Millisecond} {
		r := newRig(t, 1)
		r.setPace(pace)
		r.sayAll(Report{})
		r.run(time.Second)
		clear(r.reports)
		r.facts.Contact = Contact{r.now, r.now}
		require.InDelta(t, want, r.timeTo(func() bool { return r.view.CutOff }), float64(tick))
	}
}

func TestWithQuickBlocksAFarGatewayDoesNotTakeAStallForACut(t *testing.T) {
	for phase := time.Duration(0); phase < roundEvery; phase += tick {
		r := newRig(t, 1)
		r.setPace(ledger.Pace{IntervalMillis: 50, SlackMillis: 400})
		r.roundTrip = 250 * time.Millisecond
		r.sayAll(Report{})
		r.run(time.Second + phase)
		r.facts.Contact = Contact{r.now, r.now}
		r.stays("the signers answer", func() bool { return !r.view.CutOff })
	}
}

func TestAGatewayThatHearsTheChainAndIsNotHeardIsCutOff(t *testing.T) {
	r := newRig(t, 1)
	r.setPace(quick)
	r.sayAll(Report{InTouch: true})
	overdue := Waits{Backlog: time.Second, Overdue: time.Second, KeptWaiting: true}
	r.facts.Waits = overdue
	r.stays("signers hear it, and so its complaint", func() bool { return !r.view.CutOff })
	clear(r.reports)
	r.facts.Waits = Waits{}
	r.stays("its transfers get in", func() bool { return !r.view.CutOff })

	r.sayAll(Report{InTouch: true})
	r.run(time.Second)
	clear(r.reports)
	r.run(tenure.WaitLimit(r.facts.Tip))
	r.facts.Waits = overdue
	require.LessOrEqual(t, r.timeTo(func() bool { return r.view.CutOff }), (leastTicksToConclude+1)*tick)
	r.facts.Waits = Waits{}
	r.stays("its wallets have paid elsewhere", func() bool { return r.view.CutOff })
	r.sayAll(Report{InTouch: true})
	require.LessOrEqual(t, r.timeTo(func() bool { return !r.view.CutOff }), 2*tick)
}

// On a busy machine payments are overdue, and answers or heartbeats now and then come a second late.
func TestABacklogMakesAGatewayNoQuickerToCallItselfCutOff(t *testing.T) {
	r := newRig(t, 1)
	r.facts.Waits = Waits{Backlog: time.Minute, Overdue: time.Minute, KeptWaiting: true}
	staysFor := func(span time.Duration) {
		for end := r.now.Add(span); r.now.Before(end); r.run(10 * time.Millisecond) {
			require.False(t, r.view.CutOff)
		}
	}
	r.sayAll(Report{InTouch: true})
	staysFor(2 * time.Second)
	r.facts.HeartbeatAt = r.now
	staysFor(time.Second)
	r.facts.HeartbeatAt = forEver
	staysFor(2 * time.Second)
	clear(r.reports)
	staysFor(2500 * time.Millisecond)
}
