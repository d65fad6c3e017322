package node

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/catchup"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// A fetchLog is a network that notes whom its node asks for blocks' transfers.
type fetchLog struct {
	peer.Network
	unfed bool // no feeder hears from the node

	mu    sync.Mutex
	asked []ledger.Key
}

func (f *fetchLog) Send(to ledger.Key, lane peer.Lane, frame []byte) {
	if !f.unfed || lane != peer.Bulk {
		f.Network.Send(to, lane, frame)
	}
}

func (f *fetchLog) Call(ctx context.Context, to ledger.Key, request []byte, maxReplyBytes int) ([]byte, error) {
	if _, _, isRun := catchup.RunAskedFor(request); isRun {
		f.mu.Lock()
		f.asked = append(f.asked, to)
		f.mu.Unlock()
	}
	return f.Network.Call(ctx, to, request, maxReplyBytes)
}

func TestAnUnlistedGatewayIsFedByAListedOneOrElseFetchesFromIt(t *testing.T) {
	for _, unfed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, log := newCluster(t, 1, 1, 1, 1), &fetchLog{unfed: unfed}
			c.start()
			unlisted := c.addUnlisted(func(n peer.Network) peer.Network { log.Network = n; return log })
			time.Sleep(5 * time.Second)
			c.confirm(0)
			c.until("the unlisted gateway has the transfer", func() bool { return unlisted.nonce() == 1 })

			log.mu.Lock()
			defer log.mu.Unlock()
			if unfed {
				require.Equal(t, []ledger.Key{c.gateway.key()}, log.asked)
			} else {
				require.Empty(t, log.asked)
			}
			for _, named := range c.hosts() {
				require.Empty(t, named.feeders())
			}
		})
	}
}
