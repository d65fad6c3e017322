package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
)

func TestASignerGivesTheProducerAsMuchLongerAsItsOwnDiskTakes(t *testing.T) {
	usual := tenure.DefaultTiming.Slack / 8
	for name, c := range map[string]struct {
		saves [2]time.Duration
		more  time.Duration
	}{
		"a usual disk":  {[2]time.Duration{usual, usual}, 0},
		"a slow one":    {[2]time.Duration{usual + time.Second, usual + time.Second}, 6 * time.Second},
		"one pause":     {[2]time.Duration{0, time.Minute}, 0},
		"a mended disk": {[2]time.Duration{time.Minute, 0}, 0},
		"one that hung": {[2]time.Duration{time.Hour, time.Hour}, 6 * (10*time.Second - usual)},
	} {
		o := newObserver(t)
		o.enter(0)
		o.signsOwn()
		o.Saved(c.saves[0])
		o.Saved(c.saves[1])
		o.passes(blockInterval + tenure.DefaultTiming.Slack/4 + c.more)
		require.Empty(t, o.cause(), name)
		o.passes(time.Millisecond)
		require.Equal(t, "late", o.cause(), name)
	}
}

func TestTimeAtItsOwnDiskIsNoSilenceOfTheProducers(t *testing.T) {
	o := newObserver(t)
	o.enter(0)
	o.signsOwn()
	o.now = o.now.Add(time.Second)
	o.Saved(time.Second)
	o.wait(tenure.DefaultTiming.Slack / 2)
	require.Empty(t, o.cause())
	o.wait(time.Millisecond)
	require.Equal(t, "silent", o.cause())
}

func TestAWaitThatItsOwnDiskExplainsIsNoCauseForASigner(t *testing.T) {
	for took, ousts := range map[time.Duration]bool{0: true, time.Second: false} {
		o := newObserver(t)
		o.Saved(took)
		o.Saved(took)
		require.Equal(t, ousts, o.ousts(1, listed...))
	}
}

// isPaused has the node miss its ticks, and everything else, for a time.
func (s *subject) isPaused(span time.Duration) {
	s.now = s.now.Add(span)
	s.Woke(s.now)
	s.step(tenure.Tick{})
}

func TestTimeForWhichASignerWasPausedIsNotTheProducers(t *testing.T) {
	o := newObserver(t)
	o.enter(1)
	o.signsOwn()
	o.isPaused(10 * time.Second)
	o.hear(listed[0], &tenure.Complaint{Height: o.config.Tip.Height, WaitedMillis: 10_000})
	o.passes(blockInterval)
	require.Empty(t, o.cause())
	o.passes(time.Second)
	require.Equal(t, "late", o.cause(), "the producer has had its time since")
}

func TestASignerThatIsAlwaysPausedStillGivesUpOnAProducer(t *testing.T) {
	o := newObserver(t)
	o.enter(1)
	for range 10 {
		o.isPaused(3 * time.Second)
	}
	require.NotEmpty(t, o.cause())
}

func TestASaveIsNoPause(t *testing.T) {
	o := newObserver(t)
	o.enter(1)
	o.signsOwn()
	o.Saved(3 * time.Second)
	o.isPaused(3 * time.Second)
	require.Equal(t, "late", o.cause())
}

func TestASignerAllowsForItsOwnDistanceFromAQuorum(t *testing.T) {
	usual := tenure.DefaultTiming.Slack / 4
	for roundTrip, allowed := range map[time.Duration]time.Duration{
		usual: 0, usual + 100*time.Millisecond: 600 * time.Millisecond, time.Hour: 6 * tenure.DefaultTiming.Slack,
	} {
		o := newObserver(t)
		o.enter(1)
		o.signsOwn()
		o.step(tenure.Distance{RoundTrip: roundTrip})
		for _, beyond := range []time.Duration{-time.Millisecond, 0} {
			o.hear(listed[0], &tenure.Complaint{Height: o.config.Tip.Height, WaitedMillis: uint32((waitLimit + allowed + beyond).Milliseconds())})
			require.Equal(t, beyond == 0, o.cause() == "backlog", roundTrip)
		}
	}
}

func TestAFarSignerGivesABlockLongerToBeSigned(t *testing.T) {
	o := newQuickObserver(t)
	o.step(tenure.Distance{RoundTrip: time.Second})
	o.proposes(quickWindow)
	o.passes(quickInterval + tenure.DefaultTiming.Slack + 1500*time.Millisecond)
	require.Empty(t, o.cause())
	o.passes(time.Millisecond)
	require.Equal(t, "stuck", o.cause())
}

func TestAGatewayDoesNotComplainOfItsOwnPausesOrDistance(t *testing.T) {
	eachCase(t, map[string]func(*observer){
		sound:    func(*observer) {},
		"paused": func(o *observer) { o.isPaused(time.Second) },
		"far":    func(o *observer) { o.step(tenure.Distance{RoundTrip: 1500 * time.Millisecond}) },
	}, func(t *testing.T, delay func(*observer), isSound bool) {
		o := newObserver(t, asAGateway)
		o.wait(tenure.DefaultTiming.Drain)
		delay(o)
		require.Equal(t, isSound, o.complainsOf(waitLimit+900*time.Millisecond))
	})
}
