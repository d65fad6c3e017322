package node

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

func valueOf(t *testing.T, counter prometheus.Counter) float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(counter)
	families, err := registry.Gather()
	require.NoError(t, err)
	return families[0].GetMetric()[0].GetCounter().GetValue()
}

func TestOperatorsSeeWhoComplainedAndNotWhatAMandateClaims(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Node{self: ledger.Key{2}, log: slog.New(slog.DiscardHandler), metrics: newMetrics(nil, nil)}
		next := &ledger.Mandate{Turn: ledger.Turn{Attempt: 1}, Ranking: ledger.Ranking{{}}, Cause: ledger.CauseEquivocated}
		gateway := ledger.Key{1}
		n.ended(tenure.Ended{Next: next})
		require.Empty(t, n.Complaints())
		for range 2 * maxComplaints {
			n.ended(tenure.Ended{Next: next, Cause: ledger.CauseBacklog, Complainers: []ledger.Key{gateway}})
		}
		for cause, count := range map[string]int{"equivocated": 0, causeUnseen: 1, "backlog": 2 * maxComplaints} {
			require.EqualValues(t, count, valueOf(t, n.metrics.turns.WithLabelValues(cause)), cause)
		}
		require.EqualValues(t, 2*maxComplaints, valueOf(t, n.metrics.complaints.WithLabelValues(gateway.String(), "true")))
		require.Len(t, n.Complaints(), maxComplaints)
		time.Sleep(complaintsShownFor + time.Second)
		require.Empty(t, n.Complaints())
	})
}
