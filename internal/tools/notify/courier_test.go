package notify

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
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

// A hangingEndpoint notes the longest time between two tries of one webhook.
type hangingEndpoint struct {
	mu      sync.Mutex
	triedAt map[string]time.Time
	longest time.Duration
}

func (e *hangingEndpoint) RoundTrip(request *http.Request) (*http.Response, error) {
	id := request.Header.Get("Webhook-Id")
	e.mu.Lock()
	if last, ok := e.triedAt[id]; ok && request.Method == http.MethodPost {
		e.longest = max(e.longest, time.Since(last))
	}
	e.triedAt[id] = time.Now()
	e.mu.Unlock()
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestAnyNumberOfHangingAccountsAreRetriedOnTime(t *testing.T) {
	if knownbug.Expect(t, "a retry was late") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		q, listed, messages := new(queue), newAccounts("http://127.0.0.1"), map[place][]byte{}
		q.recent.Store(&[2]map[place][]byte{messages})
		c, endpoint := newCourier(q, listed, Config{Log: slog.New(slog.DiscardHandler)}), &hangingEndpoint{triedAt: map[string]time.Time{}}
		c.sender.http.Transport = endpoint
		for i := range uint64(4000) {
			h := holder{account: dev(i)}
			listed.set(h.account, listing{})
			messages[place{holder: h}] = []byte(h.account.String())
			c.restore(h, 0)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		require.ErrorIs(t, c.run(ctx, func() error { return nil }), context.DeadlineExceeded)
		require.LessOrEqual(t, endpoint.longest, requestTimeout+firstRetry<<maxDoublings, "a retry was late")
	})
}
