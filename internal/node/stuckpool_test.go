package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/pool"
	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
)

// A batchDropper loses a gateway's batches until it is mended.
type batchDropper struct {
	peer.Handler
	mended atomic.Bool
}

func (d *batchDropper) Receive(from ledger.Key, frame []byte) {
	if d.mended.Load() || !pool.IsBatch(frame) {
		d.Handler.Receive(from, frame)
	}
}

func TestAGatewayWhoseTransfersNoBlockTakesSaysThatItIsStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.start()
		c.confirm(0)
		synctest.Wait()
		c.mu.Lock()
		link := c.sockets[c.producer.key()]
		dropper := &batchDropper{Handler: link.handler}
		link.arrived <- func() { link.handler = dropper }
		c.mu.Unlock()
		isAlarmed := func() bool { return c.gateway.Alarms().Raised(alarm.NoProgress) }

		require.NoError(t, c.gateway.Outbox().Submit(t.Context(), []ledger.Transfer{c.payment(1)})[0])
		time.Sleep(45 * time.Second)
		require.False(t, isAlarmed())
		c.until("the alarm is raised", isAlarmed)
		require.Equal(t, standing.Stuck, standing.Own{Condition: c.gateway.Condition()}.Unready(time.Now()))
		dropper.mended.Store(true)
		c.until("the transfer is confirmed, and the alarm is over", func() bool { return c.gateway.nonce() == 2 && !isAlarmed() })
	})
}
