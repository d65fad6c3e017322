package node

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
)

// A firewall keeps a node from some peers until it is opened.
type firewall struct {
	peer.Network
	peer.Handler
	beyond []ledger.Key
	open   *atomic.Bool
}

func (f *firewall) blocks(key ledger.Key) bool {
	return !f.open.Load() && slices.Contains(f.beyond, key)
}

func (f *firewall) Connected() []ledger.Key {
	return slices.DeleteFunc(f.Network.Connected(), f.blocks)
}

func (f *firewall) Send(to ledger.Key, lane peer.Lane, frame []byte) {
	if !f.blocks(to) {
		f.Network.Send(to, lane, frame)
	}
}

func (f *firewall) Call(ctx context.Context, to ledger.Key, request []byte, limit int) ([]byte, error) {
	if f.blocks(to) {
		return nil, peer.ErrNotConnected
	}
	return f.Network.Call(ctx, to, request, limit)
}

func (f *firewall) Receive(from ledger.Key, frame []byte) {
	if !f.blocks(from) {
		f.Handler.Receive(from, frame)
	}
}

// startBehindFirewall starts the heir with no links to some nodes, and returns what opens them.
func (o *handOver) startBehindFirewall(beyond ...*host) (open *atomic.Bool) {
	f := &firewall{open: new(atomic.Bool)}
	for _, h := range beyond {
		f.beyond = append(f.beyond, h.key())
	}
	o.heir.config.Connect = func(handler peer.Handler) (peer.Network, error) {
		f.Handler = handler
		f.Network = o.plug(o.heir.key(), f)
		return f, nil
	}
	o.mu.Lock()
	o.unlinked = func(a, b ledger.Key) bool { return b == o.heir.key() && f.blocks(a) }
	o.mu.Unlock()
	o.startHeir()
	return f.open
}

func TestASwitchWaitsUntilTheNextMembersHaveTheLinksThatPaymentsNeed(t *testing.T) {
	heirAs := func(o *handOver, role Role) ledger.Members {
		o.heir.config.Role, o.heir.config.VoteSecret = role, nil
		return ledger.Members{{Name: "new", Key: o.heir.key(), Address: "127.0.0.1:3"}}
	}
	approve := func(o *handOver, settings ledger.Settings) {
		o.change = o.keys.Approve(o.genesis.ChainID(), 1, nil, &settings)
	}
	for name, prepare := range map[string]func(*handOver, ledger.Settings) (beyond []*host){
		"a signer and the producers": func(o *handOver, _ ledger.Settings) []*host { return []*host{o.producer, o.standby} },
		"a signer and the gateway":   func(o *handOver, _ ledger.Settings) []*host { return []*host{o.gateway} },
		"a producer and the gateway": func(o *handOver, s ledger.Settings) []*host {
			s.Standing = heirAs(o, Producer)
			approve(o, s)
			return []*host{o.gateway}
		},
		"a gateway and the producers": func(o *handOver, s ledger.Settings) []*host {
			s.Gateways = heirAs(o, Gateway)
			approve(o, withNoKeepers(s))
			return []*host{o.producer, o.standby}
		},
	} {
		t.Run(name, func(t *testing.T) {
			oldAndNew(t, func(t *testing.T) {
				o := newHandOverIn(t, newClusterUnder(t, ledger.FirstRuleVersion, 1, 1))
				beyond := prepare(o, o.genesis.Settings)
				open := o.startBehindFirewall(beyond...)
				require.NoError(t, o.gateway.OfferSwitch(o.change))
				o.requireCalm()
				open.Store(true)
				o.until("the switch is made", o.switched)
			})
		})
	}
}

func TestASignerWithALinkToNoProducerSaysSoAndIsFoundOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newHandOver(t)
		open := o.startBehindFirewall(o.producer, o.standby)
		o.awaitBlocks(3)
		require.True(t, o.heir.HasNoProducer())
		require.False(t, o.signers[1].HasNoProducer())
		asked := []ledger.Key{o.producer.key(), o.gateway.key()}
		reach := o.signers[1].roll.AskReach(t.Context(), o.heir.key(), asked)
		require.Equal(t, []bool{false, true}, []bool{reach.HasAny(asked[0]), reach.HasAny(asked[1])})
		open.Store(true)
		require.False(t, o.heir.HasNoProducer())
	})
}

func TestASignerThatHasLongHadNoBlockSaysSoUntilOneComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1)
		c.start()
		c.confirm(0)
		signer := c.signers[0]
		c.producer.stop()
		c.never("a hand-off could still be under way", noBlocksAfter, signer.HasNoBlocks)
		c.until("it raises the alarm", func() bool { return signer.Alarms().Raised(alarm.NoProgress) })
		require.Equal(t, standing.NoBlocks, standing.Own{Condition: signer.Condition(), NoBlocks: signer.HasNoBlocks()}.Unready(time.Now()))
		require.Empty(t, c.gateway.Alarms().List(), "no other gateway would do better")
		c.producer.start()
		c.confirm(1)
		require.False(t, signer.HasNoBlocks())
		require.Empty(t, signer.Alarms().List())
	})
}
