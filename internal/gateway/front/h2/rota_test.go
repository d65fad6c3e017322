package h2

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThousandsOfConnectionsAreNotAllLookedAtAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rounds = 100
		var r rota
		var calls atomic.Int64
		for range rounds * callsAtOnce {
			r.add(func() { calls.Add(1) })
		}
		time.Sleep(creditUnusedAfter + callsEvery/2)
		require.EqualValues(t, callsAtOnce, calls.Load())
		time.Sleep(rounds * callsEvery)
		require.EqualValues(t, rounds*callsAtOnce, calls.Load())
	})
}
