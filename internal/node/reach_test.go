package node

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/pool"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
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
		stale, early    bool
		cutOff          bool
	}{
		"it reaches nobody":                 {cutOff: true},
		"the rest are a quorum":             {answering: 1, cutOff: true},
		"the rest are not":                  {answering: 2},
		"nobody has a producer":             {answering: 4, backlog: time.Minute},
		"nor is anybody kept waiting":       {answering: 4},
		"liars claim a producer":            {answering: 2, inTouch: true, backlog: time.Minute},
		"only it lacks the producer":        {answering: 4, inTouch: true, backlog: time.Minute, cutOff: true},
		"its transfers get in all the same": {answering: 4, inTouch: true},
		"it is only slow to commit":         {answering: 4, inTouch: true, backlog: time.Minute, contact: contact{heartbeatAt: now.Add(time.Hour)}},
		"another gateway brings it blocks":  {helped: true, contact: contact{blockAt: now.Add(time.Hour)}},
		"another gateway only says so":      {helped: true, cutOff: true},
		"its answers are old":               {answering: 4, stale: true, cutOff: true},
		"answers may be on their way":       {early: true},
		"a block has just come":             {contact: contact{blockAt: now.Add(time.Hour)}},
		"blocks come without its transfers": {answering: 2, inTouch: true, backlog: time.Minute, contact: contact{blockAt: now.Add(time.Hour)}, cutOff: true},
		"the producer has just failed":      {answering: 2, backlog: time.Minute, contact: contact{blockAt: now.Add(time.Hour)}},
		"a helper's blocks outweigh delay":  {helped: true, answering: 4, inTouch: true, backlog: time.Minute, contact: contact{blockAt: now.Add(time.Hour)}},
	} {
		s := survey{ticks: ticksToConclude + 1, reports: map[ledger.Key]probed{}}
		answered := now.Add(time.Hour)
		if c.stale {
			answered = now.Add(-2 * reportLife)
		}
		if c.early {
			s.ticks--
		}
		for _, signer := range signers.Set.Signers[:c.answering] {
			s.reports[signer.Key] = probed{reachReport: reachReport{inTouch: c.inTouch}, at: answered}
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
		cutOff := func() bool { return unlisted.State().CutOff }
		hidden.Store(true)
		c.confirm(0)
		c.never("it holds no payment, and is cut off", 5*time.Second, cutOff)

		stuck := ledger.Payment{To: ledger.Key{1}, Amount: 1}.Sign(c.genesis.ChainID(), ledger.DevKey(1))
		require.NoError(t, unlisted.Outbox().Submit(t.Context(), []ledger.Transfer{stuck})[0])
		c.never("nobody pays, and it is cut off", 20*time.Second, cutOff)
		c.confirm(1)
		time.Sleep(time.Second)
		c.never("others pay, and it keeps its wallets", 5*time.Second, func() bool { return !cutOff() })
		time.Sleep(passedOverFor)
		require.False(t, cutOff(), "the listed gateway may have died since")

		c.confirm(2)
		c.until("it is cut off again", cutOff)
		hidden.Store(false)
		time.Sleep(time.Second)
		require.False(t, cutOff())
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

// Its links have timed out and its transfers have aged, and its last block, from before the pause, had transfers.
func TestAGatewayThatWakesGetsTimeToReachASponsor(t *testing.T) {
	tip, listed, woke := ledgertest.NewSigners(0, 1).Genesis().Tip(), ledger.Key{1}, time.Now().Add(time.Hour)
	tip.Settings, tip.Count = &ledger.Settings{Gateways: ledger.Members{{Key: listed}}}, 1
	var s sponsor
	s.choose(tip, []ledger.Key{listed}, 0, woke.Add(-time.Minute))
	for _, blockAfter := range []time.Duration{-7 * time.Second, time.Second, 3 * time.Second} {
		s.choose(tip, nil, time.Minute, woke.Add(max(blockAfter, 0)))
		require.Equal(t, blockAfter > relinkTime, s.isStranded(tip, woke.Add(blockAfter), time.Minute), blockAfter)
	}
}

func TestNoOneGatewayIsReliedOnForLong(t *testing.T) {
	tip, helping := ledgertest.NewSigners(0, 1).Genesis().Tip(), probed{reachReport: reachReport{forwards: true}, at: time.Now().Add(time.Hour)}
	s := survey{reports: map[ledger.Key]probed{{1}: helping, {2}: helping}}
	for ; s.ticks < 3*ticksPerDetour; s.ticks++ {
		detour, _ := s.conclude(tip, contact{}, 0)
		require.Equal(t, []ledger.Key{{1}, {2}, {1}}[s.ticks/ticksPerDetour], detour)
	}
}

func TestAGatewayOffersADetourOnlyIfItIsInTouchAndMayHelp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, friend, stranger := newCluster(t, 1), ledger.Key{8}, ledger.Key{9}
		listed, signer, unlisted := c.gateway, c.signers[0], &host{cluster: c, config: c.gateway.config}
		unlisted.config.Key, unlisted.config.FS, unlisted.config.Peers = ledgertest.Key("unlisted"), vfs.NewMem(), []peer.Member{{Key: friend}}
		fresh := contact{heartbeatAt: time.Now(), blockAt: time.Now()}
		for _, h := range []*host{listed, signer, unlisted} {
			h.openScripted()
			h.contact = fresh
			require.False(t, h.reportReach(friend).forwards, "it has not caught up")
			h.state.Phase = tenure.Active
		}
		require.True(t, listed.reportReach(stranger).forwards)
		require.True(t, unlisted.reportReach(friend).forwards)
		require.True(t, unlisted.reportReach(listed.key()).forwards)
		require.False(t, unlisted.reportReach(stranger).forwards)
		require.Equal(t, &reachReport{inTouch: true}, signer.reportReach(listed.key()))

		for _, old := range []contact{{heartbeatAt: fresh.heartbeatAt}, {blockAt: fresh.blockAt}} {
			listed.contact = old
			require.Equal(t, &reachReport{}, listed.reportReach(stranger))
		}
	})
}

func TestAGatewayOutOfTouchProbesOnlyThoseItKnowsAndEachOnceAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, friend, stranger := newCluster(t, 1, 1, 1), ledger.Key{8}, ledger.Key{9}
		c.gateway.config.Peers = []peer.Member{{Key: friend}}
		honest, silent, garbling := c.signers[0].key(), c.signers[1].key(), c.signers[2].key()
		n, peers := c.gateway, c.gateway.openScripted()
		var mu sync.Mutex
		asked, askedThrough := map[ledger.Key]int{}, map[ledger.Key]int{}
		peers.connected = []ledger.Key{honest, silent, stranger}
		peers.answer = func(ctx context.Context, from ledger.Key, request []byte) ([]byte, error) {
			mu.Lock()
			if request[0] == callReach {
				asked[from]++
			} else {
				askedThrough[from]++
			}
			mu.Unlock()
			switch from {
			case silent:
				<-ctx.Done()
				return nil, ctx.Err()
			case garbling:
				return []byte{1}, nil
			}
			return codec.Encode(&reachReport{}), nil
		}
		watchFor := func(ticks int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(ticks)*probeTick+probeTick/2)
			defer cancel()
			require.NoError(t, n.watchReach(ctx))
			synctest.Wait()
		}
		watchFor(10)
		require.Empty(t, asked, "it has not caught up")
		n.state.Phase, n.contact = tenure.Active, contact{heartbeatAt: time.Now().Add(time.Hour), blockAt: time.Now().Add(time.Hour), cutOff: true}
		watchFor(10)
		require.False(t, n.lastContact().cutOff)

		clear(asked)
		n.completeAt.Store(new(time.Now().Add(time.Hour)))
		peers.connected, n.contact.cutOff = append(peers.connected, friend), true
		watchFor(10)
		require.False(t, n.lastContact().cutOff, "it is in touch, and current")
		require.Equal(t, map[ledger.Key]int{honest: 10 / ticksPerSignerProbe, silent: 1}, asked, "it is in touch, and only asks signers to vouch")
		require.Equal(t, map[ledger.Key]int{friend: 10 / ticksPerSignerProbe}, askedThrough, "under a quorum of them answers")
		require.False(t, n.lastContact().cutOff)

		clear(asked)
		peers.connected = peers.connected[:3]
		n.contact = contact{}
		watchFor(40)
		require.Equal(t, map[ledger.Key]int{honest: 40 / ticksPerSignerProbe, silent: 2}, asked, "a probe is given up after 3 s")
		require.False(t, n.lastContact().cutOff)

		peers.connected = []ledger.Key{garbling}
		changed := n.Changed()
		watchFor(10)
		require.Equal(t, 10, asked[garbling], "it is asked until it answers")
		require.True(t, n.lastContact().cutOff)
		require.NotEqual(t, changed, n.Changed(), "waiting wallets are woken")
	})
}
