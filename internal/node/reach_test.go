package node

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/pool"
	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// A limper sends one gateway no heartbeats, and takes every batch late.
type limper struct {
	peer.Network
	peer.Handler
	gateway ledger.Key
}

func (l *limper) Send(to ledger.Key, lane peer.Lane, frame []byte) {
	message, _ := tenure.Decode(frame)
	if _, beat := message.(*tenure.Heartbeat); !beat || to != l.gateway {
		l.Network.Send(to, lane, frame)
	}
}

func (l *limper) Receive(from ledger.Key, frame []byte) {
	if pool.IsBatch(frame) {
		time.AfterFunc(1200*time.Millisecond, func() { l.Handler.Receive(from, frame) })
	} else {
		l.Handler.Receive(from, frame)
	}
}

func TestAProducerCannotCutGatewaysOffWithoutGivingThemCauseToComplain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1)
		c.producer.config.Connect = func(handler peer.Handler) (peer.Network, error) {
			l := &limper{Handler: handler, gateway: c.gateway.key()}
			l.Network = c.plug(c.producer.key(), l)
			return l, nil
		}
		c.start()
		c.confirm(0)
		time.Sleep(aWhile)
		var cutOff time.Duration
		const step = 100 * time.Millisecond
		for nonce := range uint64(200) {
			require.NoError(t, c.gateway.Outbox().Submit(t.Context(), []ledger.Transfer{c.payment(nonce + 1)})[0])
			time.Sleep(step)
			if c.gateway.cutOff() {
				cutOff += step
			}
		}
		require.Zero(t, c.gateway.Backlog(), "it has no cause to complain")
		require.Zero(t, cutOff)
		time.Sleep(aWhile)
	})
}

func TestAGatewayThatIsNotListedPaysThroughOneThatIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.start()
		listed := c.gateway
		defer listed.stop()
		c.gateway = &host{cluster: c, config: listed.config}
		c.gateway.config.Key, c.gateway.config.FS = ledgertest.Key("stranger"), vfs.NewMem()
		c.gateway.config.Connect = func(handler peer.Handler) (peer.Network, error) { return c.plug(c.gateway.key(), handler), nil }
		c.gateway.start()
		defer c.gateway.stop()
		c.confirm(0)

		listed.stop()
		require.NoError(t, c.gateway.Outbox().Submit(t.Context(), []ledger.Transfer{c.payment(1)})[0])
		time.Sleep(aWhile)
		require.Zero(t, c.producer.pool.Len())
		require.EqualValues(t, 1, c.gateway.nonce())
		listed.start()
		c.until("the transfer is confirmed", func() bool { return c.gateway.nonce() == 2 })
	})
}

// addUnlisted starts a gateway that is not listed. wrap may change what it sees of the network.
func (c *cluster) addUnlisted(wrap func(peer.Network) peer.Network) *host {
	h := &host{cluster: c, config: c.gateway.config}
	h.config.Key, h.config.FS = ledgertest.Key("stranger"), vfs.NewMem()
	h.config.Connect = func(handler peer.Handler) (peer.Network, error) { return wrap(c.plug(h.key(), handler)), nil }
	h.start()
	c.t.Cleanup(func() { h.stop() })
	c.until("the unlisted gateway has caught up", h.caughtUp)
	return h
}

// A sponsor is linked before it has caught up, which here takes as long as its base node is away.
func TestAPaymentGoesOnSoonAfterASponsorThatWasCatchingUpIsReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, down := newCluster(t, 1), new(atomic.Bool)
		c.start()
		c.confirm(0)
		require.NoError(t, c.baseChain.Mine(t.Context()))
		unlisted := c.addUnlisted(func(n peer.Network) peer.Network { return n })
		c.gateway.stop()
		down.Store(true)
		c.gateway.config.Source = downSource{c.gateway.config.Source, down}
		c.gateway.start()
		require.NoError(t, unlisted.Outbox().Submit(t.Context(), []ledger.Transfer{c.payment(1)})[0])
		time.Sleep(11 * time.Second)
		require.False(t, c.gateway.caughtUp())
		down.Store(false)
		c.until("the sponsor has caught up", c.gateway.caughtUp)
		time.Sleep(3 * c.genesis.BlockInterval())
		require.EqualValues(t, 2, unlisted.nonce())
	})
}

// A hiding network has no link to one peer while hidden is set.
type hiding struct {
	peer.Network
	key    ledger.Key
	hidden *atomic.Bool
}

func (h hiding) Connected() []ledger.Key {
	return slices.DeleteFunc(h.Network.Connected(), func(key ledger.Key) bool { return key == h.key && h.hidden.Load() })
}

// If every listed gateway is down, no other would do better, and operators need this one's answers to list another.
func TestAGatewayThatReachesNoListedOneIsCutOffOnlyWhileOthersPay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, hidden := newCluster(t, 1), new(atomic.Bool)
		c.start()
		unlisted := c.addUnlisted(func(n peer.Network) peer.Network { return hiding{n, c.gateway.key(), hidden} })
		cutOff := unlisted.cutOff
		hidden.Store(true)
		c.confirm(0)
		c.never("it holds no payment, and is cut off", 5*time.Second, cutOff)

		stuck := ledger.Payment{To: ledger.Key{1}, Amount: 1}.Sign(c.genesis.ChainID(), ledger.DevKey(1))
		require.NoError(t, unlisted.Outbox().Submit(t.Context(), []ledger.Transfer{stuck})[0])
		c.never("nobody pays, and it is cut off", 20*time.Second, cutOff)
		c.confirm(1)
		time.Sleep(time.Second)
		c.never("others pay, and it keeps its wallets", 5*time.Second, func() bool { return !cutOff() })
		time.Sleep(10 * time.Second)
		require.False(t, cutOff(), "the listed gateway may have died since")

		c.confirm(2)
		c.until("it is cut off again", cutOff)
		hidden.Store(false)
		time.Sleep(time.Second)
		require.False(t, cutOff())
	})
}

func TestWaitingWalletsAreWokenWhenTheirGatewayIsCutOff(t *testing.T) {
	n := newCluster(t, 1).gateway
	n.openScripted()
	changed := n.Changed()
	n.publishStanding(standing.View{CutOff: true})
	require.NotEqual(t, changed, n.Changed())
}

func (h *host) cutOff() bool {
	view, _ := h.Standing()
	return view.CutOff
}

// A wall keeps a node and one peer from having a link.
type wall struct {
	peer.Network
	peer.Handler
	beyond ledger.Key
}

func (w *wall) Connected() []ledger.Key {
	return slices.DeleteFunc(w.Network.Connected(), func(key ledger.Key) bool { return key == w.beyond })
}

func (w *wall) Up(key ledger.Key) {
	if key != w.beyond {
		w.Handler.Up(key)
	}
}

func (w *wall) Receive(from ledger.Key, frame []byte) {
	if from != w.beyond {
		w.Handler.Receive(from, frame)
	}
}

func TestASignerThatNoListedGatewayReachesDoesNotCountAsReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, 1, 1)
		shut, asker := c.signers[0], c.signers[1]
		for h, other := range map[*host]*host{shut: c.gateway, c.gateway: shut} {
			h.config.Connect = func(handler peer.Handler) (peer.Network, error) {
				w := &wall{Handler: handler, beyond: other.key()}
				w.Network = c.plug(h.key(), w)
				return w, nil
			}
		}
		c.start()
		c.confirm(0)
		c.until("it has caught up", shut.caughtUp)
		c.awaitBlocks(10)
		tip := asker.Chain().Tip()
		isReady := func(h *host, next *ledger.SignerSet) bool {
			return asker.offers.IsReadyFor(t.Context(), ledger.Signer{Key: h.key(), VoteKey: h.voteKey}, &ledger.Switch{Signers: next, Settings: tip.Settings})
		}
		require.True(t, isReady(c.signers[2], tip.Signers))
		require.False(t, isReady(shut, tip.Signers), "it counts as ready")
		reply, err := asker.network.Call(t.Context(), shut.key(), []byte{frames.CallReach}, 1)
		require.NoError(t, err)
		require.Equal(t, []byte{1}, reply, "which is how an earlier release asks")
		require.True(t, isReady(shut, nil), "a change of settings leaves it no worse off")
		c.gateway.stop()
		c.until("a dead gateway holds no change up", func() bool { return isReady(shut, tip.Signers) })
	})
}
