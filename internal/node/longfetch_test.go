package node

import (
	"context"
	"encoding/binary"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// slowPieces lacks the first blocks, and takes 18 s over each piece of a snapshot.
type slowPieces struct{ peer.Network }

func (n slowPieces) Call(ctx context.Context, to ledger.Key, request []byte, maxReplyBytes int) ([]byte, error) {
	const callRun, callPiece = 0x42, 0x44
	if request[0] == callRun && binary.BigEndian.Uint64(request[1:]) <= 64 {
		return nil, nil
	} else if index := request[len(request)-1]; request[0] == callPiece && !wait.For(ctx, time.Duration(max(index, 1))*18*time.Second) {
		return nil, ctx.Err()
	}
	return n.Network.Call(ctx, to, request, maxReplyBytes)
}

type stripeCounter struct {
	peer.Handler
	stripes *atomic.Int64
}

func (h stripeCounter) Receive(from ledger.Key, frame []byte) {
	if frame[0] > tenure.MaxFrameKind && frame[0] <= frames.LastRelay {
		h.stripes.Add(1)
	}
	h.Handler.Receive(from, frame)
}

// The alarm sends operators to the steps for a lost quorum, which are not safe to take without one.
func TestANodeInALongFetchIsSentNoStripesAndSuspectsNoLostQuorum(t *testing.T) {
	if testing.Short() {
		t.Skip("it signs 170 blocks")
	}
	synctest.Test(t, func(t *testing.T) {
		c := newClusterWith(t, func(g *ledger.Genesis) {
			var err error
			g.Opening, err = accounts.DevOpening(132_000, ledger.DevOpening{Keyed: 2, Balance: 1000}, nil) // three pieces
			require.NoError(t, err)
		}, 1, 1, 1, 1)
		c.start()
		c.confirm(0)
		time.Sleep(270 * time.Second)
		wiped, connect, stripes := c.signers[0], c.signers[0].config.Connect, new(atomic.Int64)
		wiped.config.Connect = func(handler peer.Handler) (peer.Network, error) {
			network, err := connect(stripeCounter{handler, stripes})
			return slowPieces{network}, err
		}
		wiped.wipe()
		wiped.start()
		began := time.Now()
		time.Sleep(5 * time.Second)
		c.confirm(1)
		time.Sleep(30*time.Second - time.Since(began))
		require.Positive(t, stripes.Swap(0))
		c.confirm(2)
		time.Sleep(50*time.Second - time.Since(began))
		require.Zero(t, wiped.Chain().Tip().Height)
		assert.Zero(t, stripes.Load())
		assert.False(t, wiped.Alarms().Raised(alarm.StartBlocked))
		c.until("it is back", wiped.caughtUp)
		time.Sleep(2 * relay.SparedFor)
		c.confirm(3)
		require.Positive(t, stripes.Load())
	})
}
