package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/offers"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/internal/votes"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestASwitchIsPassedOnUntilABlockIncludesIt(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, story, _ := newStoried(t)
		change := story.Renew().Blocks[3].Switch
		signer, producer := c.signers[0], c.producer.key()
		for n, told := range map[*host][]ledger.Key{c.gateway: {producer, signer.key()}, signer: {producer}} {
			peers := n.openScripted()
			require.NoError(t, n.OfferSwitch(change))
			require.Equal(t, told, peers.sentTo)
			require.Equal(t, tenure.Approved{Epoch: 1}, n.inbox.urgent())

			peers.sentTo = nil
			story.Tell(n.Chain(), 3)
			n.offers.Advanced()
			require.NoError(t, n.OfferSwitch(change), "offering it again is no error")
			require.Empty(t, peers.sentTo)
		}
	})
}

// A switch may wait for ever, and anyone can offer it again. Each copy that is passed on goes to every signer.
func TestAStrangerCannotHaveAGatewayFloodTheSignersWithASwitch(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c := newClusterUnder(t, beforeNotices, 1)
		c.announceSigners(ledgertest.NewSigners(1, 1).Set)
		peers, change := c.gateway.openScripted(), c.keys.Approve(c.genesis.ChainID(), 1, ledgertest.NewSigners(1, 1).Set, &c.genesis.Settings)
		for range 2 { // no block may come, so a later offer must be passed on
			peers.sentTo = nil
			for range 5 {
				require.NoError(t, c.gateway.OfferSwitch(change))
			}
			require.Equal(t, []ledger.Key{c.producer.key(), c.signers[0].key()}, peers.sentTo)
			time.Sleep(time.Second)
		}
	})
}

// Checking an approval costs a pairing, and an honest peer may be a block behind or ahead.
func TestOnlyTheFirstSwitchToTheNextEpochIsTakenFromPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		approved := func(epoch uint64) []byte {
			return codec.Encode(c.keys.Approve(c.genesis.ChainID(), epoch, nil, &c.genesis.Settings))
		}
		signer, peers := c.signers[0], c.signers[0].openScripted()
		require.NoError(t, signer.offers.ReceiveSwitch(approved(2)))
		require.Empty(t, peers.sentTo)
		for range 2 {
			require.NoError(t, signer.offers.ReceiveSwitch(approved(1)))
			require.Len(t, peers.sentTo, 1)
			time.Sleep(offers.PassOnPause)
		}

		c.gateway.openScripted()
		require.NoError(t, c.gateway.offers.ReceiveSwitch(approved(1)))
		require.Empty(t, c.gateway.offers.Pending(), "a gateway takes one only through its API")
	})
}

// The change is the example in docs/operate/change-settings.md, and then the same again. Neither heir has bid.
func TestANewStandingProducerTakesOverWithoutABaseBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, 1, 1)
		c.start()
		c.confirm(0)
		acting := c.producer
		for i, name := range []string{"heir", "second heir"} {
			heir := &host{cluster: c, config: c.producer.config}
			heir.config.Key, heir.config.FS = ledgertest.Key(name), vfs.NewMem()
			heir.config.Connect = func(handler peer.Handler) (peer.Network, error) { return c.plug(heir.key(), handler), nil }
			require.NoError(t, votes.Create(heir.config.FS, heir.config.VotesDir, heir.key()))
			heir.start()
			t.Cleanup(heir.stop)

			epoch, settings := uint64(i+1), c.genesis.Settings
			settings.Standing = ledger.Members{{Name: name, Key: heir.key(), Address: "127.0.0.1:2"}}
			require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), epoch, nil, &settings)))
			c.until("the change is in force", func() bool { return c.gateway.Chain().Tip().Epoch.Number == epoch && heir.caughtUp() })

			acting.stop()
			began := time.Now()
			c.confirm(epoch)
			require.Less(t, time.Since(began), 5*time.Second)
			require.Empty(t, c.gateway.FalseMandates())
			acting = heir
		}
	})
}

// wanting is a network that remembers whom its node last wanted.
type wanting struct {
	peer.Network
	members []peer.Member
}

func (w *wanting) Want(members []peer.Member) { w.members = members }

// If no producer bids and the founders have gone, a gateway with an empty disk knows of no node that runs.
func TestAProducerDialsTheListedGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		gateway := &c.genesis.Settings.Gateways[0]
		gateway.Address = "gateway:1"
		peers := c.producer.openScripted()
		network := &wanting{Network: peers.Network}
		peers.Network = network
		c.producer.wantMembers()
		require.Contains(t, network.members, peer.Member{Key: gateway.Key, Address: "gateway:1"})
	})
}

// The config's address may be from before a move.
func TestAPeerInTheConfigIsDialledAtItsAddressOnTheChainToo(t *testing.T) {
	for configured, fallback := range map[string]string{"old:1": "new:1", "new:1": ""} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 1)
			moved := &c.genesis.Signers.Signers[0]
			moved.Address = "new:1"
			c.gateway.config.Peers = []peer.Member{{Key: moved.Key, Address: configured}}
			peers := c.gateway.openScripted()
			network := &wanting{Network: peers.Network}
			peers.Network = network
			c.gateway.wantMembers()
			require.Contains(t, network.members, peer.Member{Key: moved.Key, Address: configured, Fallback: fallback, Weight: moved.Weight})
		})
	}
}

// Retired keys can approve any number of switches that follow the tip of a node that is behind.
// Later rules refuse a switch to strangers outright, and let in those that a notice has named.
func TestANodeThatIsBehindHoldsFewSwitchesAndAdmitsNoneOfTheirSigners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, strangers := newClusterUnder(t, beforeNotices, 1), ledgertest.NewSigners(1, 1).Set
		signer := c.signers[0]
		signer.openScripted()
		for fee := range uint64(offers.MaxHeld + 1) {
			settings := c.genesis.Settings
			settings.MinFee = fee
			require.NoError(t, signer.offers.ReceiveSwitch(codec.Encode(c.keys.Approve(c.genesis.ChainID(), 1, strangers, &settings))))
		}
		require.Len(t, signer.offers.Pending(), offers.MaxHeld)
		require.False(t, signer.isMember(strangers.Signers[0].Key))
	})
}
