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
