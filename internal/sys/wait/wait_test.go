package wait

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func woken(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func TestAChangeWakesAllWhoAskedBeforeItAndNobodyElse(t *testing.T) {
	var change Change
	change.Announce()
	first, second := change.Next(), change.Next()
	require.False(t, woken(first))
	change.Announce()
	require.True(t, woken(first) && woken(second))
	require.False(t, woken(change.Next()))
}

func TestABellKeepsOneRing(t *testing.T) {
	bell := NewBell()
	require.False(t, woken(bell))
	bell.Ring()
	bell.Ring()
	require.True(t, woken(bell))
	require.False(t, woken(bell))
}

func TestABackoffDoublesUpToItsLastPause(t *testing.T) {
	backoff := Backoff{First: time.Second, Last: 5 * time.Second}
	var pauses []time.Duration
	for _, failures := range []int{1, 2, 3, 4, 1 << 30} {
		pauses = append(pauses, backoff.After(failures)/time.Second)
	}
	require.Equal(t, []time.Duration{1, 2, 4, 5, 5}, pauses)
}
