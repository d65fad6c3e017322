package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/blame"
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
		c := newCluster(t, 1, 1, 1, 1)
		c.start()
		c.confirm(0)
		next := &ledger.Mandate{Turn: ledger.Turn{Attempt: 1000}, Ranking: ledger.Ranking{{}}, Cause: ledger.CauseEquivocated}
		producer, gateway, n := ledger.Key{2}, c.gateway.key(), c.signers[0]
		last := func(h *host) blame.Report { return h.FailedTurns()[len(h.FailedTurns())-1].Report }
		synctest.Wait()
		unseen := c.gateway.metrics.turns.WithLabelValues("unseen")
		atTheStart := valueOf(t, unseen) // a producer resigns until it has caught up, and the gateway may not have seen why
		c.gateway.ended(tenure.Ended{Next: next, Producer: producer})
		require.EqualValues(t, 1, valueOf(t, unseen)-atTheStart)

		seen := blame.Report{Next: next.Turn, Producer: producer, Cause: ledger.CauseBacklog, Gateways: []ledger.Key{gateway}}
		for i, believed := range []bool{false, true} { // a quarter of the weight may lie
			c.signers[i].ended(tenure.Ended{Next: next, Producer: producer, Cause: ledger.CauseBacklog, Complainers: seen.Gateways})
			time.Sleep(time.Second)
			require.Equal(t, believed, assert.ObjectsAreEqual(seen, last(c.gateway)))
		}
		require.Equal(t, seen, last(n))
		for cause, count := range map[string]int{"equivocated": 0, "backlog": 1} {
			require.EqualValues(t, count, valueOf(t, n.metrics.turns.WithLabelValues(cause)), cause)
		}
		require.EqualValues(t, 1, valueOf(t, n.metrics.complaints.WithLabelValues(gateway.String(), "true")))
	})
}
