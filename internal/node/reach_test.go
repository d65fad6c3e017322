package node

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/pool"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestAGatewayIsCutOffOnlyIfTheChainCanGoOnWithoutIt(t *testing.T) {
	signers := ledgertest.NewSigners(0, 30, 1, 39, 30)
	tip, helper, now := &ledger.Tip{Genesis: signers.Genesis(), Signers: signers.Set}, ledger.Key{'g'}, time.Now()
	for name, c := range map[string]struct {
		contact         contact
		answering       int // the first so many signers
		inTouch, helped bool
		backlog         time.Duration
		cutOff          bool
	}{
		"it reaches nobody":                 {cutOff: true},
		"the rest are a quorum":             {answering: 1, cutOff: true},
		"the rest are not":                  {answering: 2},
		"nobody has a producer":             {answering: 4},
		"liars claim a producer":            {answering: 2, inTouch: true, backlog: time.Minute},
		"only it lacks the producer":        {answering: 4, inTouch: true, backlog: time.Minute, cutOff: true},
		"its transfers get in all the same": {answering: 4, inTouch: true},
		"it is only slow to commit":         {answering: 4, inTouch: true, backlog: time.Minute, contact: contact{heartbeatAt: now.Add(time.Hour)}},
		"another gateway brings it blocks":  {helped: true, contact: contact{blockAt: now.Add(time.Hour)}},
		"another gateway only says so":      {helped: true, cutOff: true},
	} {
		s := survey{ticks: ticksToConclude + 1, reports: map[ledger.Key]probed{}}
		for _, signer := range signers.Set.Signers[:c.answering] {
			s.reports[signer.Key] = probed{reachReport: reachReport{inTouch: c.inTouch}, at: now.Add(time.Hour)}
		}
		s.reports[helper] = probed{reachReport: reachReport{forwards: c.helped}, at: now.Add(time.Hour)}
		detour, cutOff := s.conclude(tip, c.contact, c.backlog)
		require.Equal(t, c.cutOff, cutOff, name)
		require.Equal(t, c.helped, detour == helper, name)
	}
}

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
			if c.gateway.State().CutOff {
				cutOff += step
			}
		}
		require.Zero(t, c.gateway.Backlog(), "it has no cause to complain")
		require.Zero(t, cutOff)
		time.Sleep(aWhile)
	})
}

func TestAGatewayThatGetsABlockIsAtOnceNoLongerCutOff(t *testing.T) {
	n := &Node{log: slog.New(slog.DiscardHandler), changed: make(chan struct{})}
	n.setCutOff(true)
	n.publish(tenure.State{Height: 1})
	require.False(t, n.lastContact().cutOff)

	n.backlog.wait, n.backlog.at = time.Minute, time.Now()
	n.setCutOff(true)
	n.publish(tenure.State{Height: 2})
	require.True(t, n.lastContact().cutOff, "blocks that leave its transfers behind prove nothing")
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

func TestAGatewayThatIsNotListedKeepsToOneSponsorUntilThatFailsIt(t *testing.T) {
	tip, now := ledgertest.NewSigners(0, 1).Genesis().Tip(), time.Now()
	tip.Settings = &ledger.Settings{Gateways: ledger.Members{{Key: ledger.Key{1}}, {Key: ledger.Key{2}}, {Key: ledger.Key{3}}}}
	connected, patience := []ledger.Key{{9}, {1}, {2}}, tenure.DefaultTiming.WaitLimit(tip.Genesis.BlockInterval())
	var s sponsor
	first := s.choose(tip, connected, 0, now)
	now = now.Add(time.Hour)
	require.Equal(t, first, s.choose(tip, connected, patience, now))
	second := s.choose(tip, connected, patience+1, now)
	require.ElementsMatch(t, connected[1:], []ledger.Key{first, second})
	require.Equal(t, second, s.choose(tip, connected, time.Hour, now.Add(patience)), "the next gets time of its own")
	require.Equal(t, first, s.choose(tip, []ledger.Key{first}, 0, now))
	require.Zero(t, s.choose(tip, connected[:1], 0, now))
}
