package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

func TestTimeoutsFollowTheSlackAndNotTheInterval(t *testing.T) {
	under := func(pace ledger.Pace) tenure.Timing {
		tip := &ledger.Tip{Genesis: &ledger.Genesis{BlockIntervalMillis: 2000}, Settings: new(ledger.Settings)}
		tip.Settings.SetPace(pace)
		return tenure.DefaultTiming.Under(tip)
	}
	usual, short, long := under(ledger.Pace{IntervalMillis: 100}), under(ledger.Pace{SlackMillis: 500}), under(ledger.Pace{SlackMillis: 8000})
	require.Equal(t, tenure.DefaultTiming, usual)
	require.Equal(t, []time.Duration{usual.Slack / 4, usual.Gather / 4, usual.Heartbeat / 4}, []time.Duration{short.Slack, short.Gather, short.Heartbeat})
	require.Equal(t, []time.Duration{usual.Slack * 4, usual.Gather * 4, usual.Heartbeat}, []time.Duration{long.Slack, long.Gather, long.Heartbeat})
	require.Equal(t, []time.Duration{usual.Drain / 4, usual.Memory / 4}, []time.Duration{short.Drain, short.Memory})
	require.Equal(t, []time.Duration{usual.Wary, usual.Drift}, []time.Duration{short.Wary, short.Drift}, "those guard against old disks and wrong clocks")
}
