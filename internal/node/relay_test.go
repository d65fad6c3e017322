package node

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/blocks/relay"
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

func TestLiarsCannotSpendTheActingProducersUplinkByFetching(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.start()
		c.confirm(0)
		c.until("the producer has the block", func() bool { return c.producer.Chain().Tip().Count == 1 })
		call := catchup.CallForRun(&c.producer.Chain().Tip().Head, 0)
		fetch := func(from *host) error {
			_, err := (*handler)(from.Node).Serve(t.Context(), c.signers[0].key(), call)
			return err
		}
		require.NoError(t, fetch(c.producer))
		for c.producer.builder.Spares(100) {
		}
		require.ErrorContains(t, fetch(c.producer), "ask another")
		require.NoError(t, fetch(c.gateway))
	})
}

// noParcels is a network on which signers cannot pass their parcels on.
type noParcels struct{ peer.Network }

func (n noParcels) Send(to ledger.Key, lane peer.Lane, frame []byte) {
	if !relay.IsParcel(frame) {
		n.Network.Send(to, lane, frame)
	}
}

func TestBlocksFlowThoughNoParcelGetsFromOneSignerToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, 1, 1)
		for _, h := range c.signers {
			h.config.Connect = func(handler peer.Handler) (peer.Network, error) { return noParcels{c.plug(h.key(), handler)}, nil }
		}
		c.start()
		for nonce := range uint64(3) {
			c.confirm(nonce)
		}
	})
}
