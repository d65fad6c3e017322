package notify

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestEachAccountsWebhooksGoToOneWorkerAtATime(t *testing.T) {
	const url = "http://127.0.0.1"
	listed := &accounts{rows: map[ledger.Key]row{}}
	require.NoError(t, listed.read(strings.NewReader(dev(1).Address()), url))
	c, workers := newCourier(nil, listed, Config{Concurrency: 4}), 0
	c.start = func(laneID) { workers++ }
	for range 2 {
		webhooks := []webhook{{account: dev(1)}, {account: dev(1)}}
		c.number(webhooks)
		c.release(webhooks)
	}
	require.Equal(t, 1, workers)
	require.Len(t, c.lanes[laneID{url: url}].lines, 1)
}
