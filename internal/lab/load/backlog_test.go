package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/history"
)

func TestALoadThatIsFullStillEndsAndCountsWhatItCouldNotSend(t *testing.T) {
	t.Parallel()
	n := newFakeNetwork(200)
	config := Config{Genesis: n.genesis, Gateways: []string{n.gateway(t, refuseSubmissions(api.CodeOverloaded)).URL}, DrainTimeout: time.Second}
	config.Traffic = Traffic{Rate: 100, Duration: time.Second, Clients: 1, SingleShare: 1}
	r, err := newRun(config, func(err error) { t.Error(err) })
	require.NoError(t, err)
	defer r.gateways.close()
	r.submissions.room, r.openTransfers = 5, &quota{most: 40}
	plan, _, err := r.plan(t.Context())
	require.NoError(t, err)

	result := r.play(t.Context(), plan, nil)
	require.EqualValues(t, []int64{100, 100, 60}, []int64{result.Sent, result.Unconfirmed, result.Refusals[history.CodeShed]})
	require.GreaterOrEqual(t, result.P50Ms, float64(DefaultDrainTimeout.Milliseconds()), "what was never sent must not look quick")
}

func TestALoadThatWaitsForRoomSaysSo(t *testing.T) {
	t.Parallel()
	for _, open := range []int64{0, 900} {
		n := newFakeNetwork(200)
		config := Config{Genesis: n.genesis, Gateways: []string{n.gateway(t, refuseSubmissions(api.CodeOverloaded)).URL}, DrainTimeout: time.Second}
		config.Traffic = Traffic{Rate: 100, Duration: time.Second, Clients: 1}
		r, err := newRun(config, func(err error) { t.Error(err) })
		require.NoError(t, err)
		t.Cleanup(r.gateways.close)
		r.openTransfers = &quota{most: 1000}
		r.openTransfers.taken.Store(open)
		plan, _, err := r.plan(t.Context())
		require.NoError(t, err)
		require.Equal(t, open > 0, r.play(t.Context(), plan, nil).HeldUp > 0)
	}
}
