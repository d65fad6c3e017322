package notify

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachAccountsWebhooksGoToOneWorkerAtATime(t *testing.T) {
	const url = "http://127.0.0.1"
	listed := newAccounts(url)
	listed.set(dev(1), listing{})
	c, workers := newCourier(nil, listed, Config{Concurrency: 4}), 0
	c.start = func(laneID) { workers++ }
	for range 2 {
		webhooks := []webhook{{holder: holder{account: dev(1)}}, {holder: holder{account: dev(1)}}}
		c.number(webhooks)
		c.release(webhooks)
	}
	require.Equal(t, 1, workers)
	require.Len(t, c.lanes[laneID{url: url}].lines, 1)
}
