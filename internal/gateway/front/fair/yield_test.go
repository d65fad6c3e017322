package fair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Each TLS handshake has a goroutine and a slot of its own. If none yielded, they would take the core from those that do.
func TestBriefHoldersYieldAsOftenAsOneThatWorksAsLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, yields := NewQueue(1, time.Second), 0
		for id := range uint64(41) {
			slot := q.Slot(Client{ID: id, Weight: 1})
			slot.Acquire()
			if slot.yields {
				yields++
			}
			time.Sleep(yieldEvery / 4)
			slot.Release()
		}
		require.Equal(t, 10, yields)
	})
}
