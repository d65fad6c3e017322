package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestPollingFollowsAChangeOfTheInterval(t *testing.T) {
	var c cadence
	genesis, now := &ledger.Genesis{BlockIntervalMillis: 2000}, time.Now()
	pauseAfter := func(passed time.Duration, height, epoch uint64) time.Duration {
		now = now.Add(passed)
		c.note(&ledger.Header{Height: height, Epoch: ledger.Epoch{Number: epoch}}, now)
		return c.pause(genesis)
	}
	require.Equal(t, 500*time.Millisecond, pauseAfter(0, 1, 0))
	require.Equal(t, 500*time.Millisecond, pauseAfter(time.Second, 9, 0))
	require.Equal(t, 500*time.Millisecond, pauseAfter(time.Second, 10, 1))
	require.Equal(t, 25*time.Millisecond, pauseAfter(500*time.Millisecond, 15, 1))
	require.Equal(t, 25*time.Millisecond, pauseAfter(time.Second, 14, 1), "an old proof says nothing")
	require.Equal(t, ledger.MaxBlockInterval/4, pauseAfter(time.Hour, 16, 2))
	require.Equal(t, ledger.MinBlockInterval/4, pauseAfter(0, 1000, 2))
}
