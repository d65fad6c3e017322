package node

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

func TestASwitchIsPassedOnUntilABlockIncludesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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
			n.passOnSwitch()
			require.NoError(t, n.OfferSwitch(change), "offering it again is no error")
			require.Empty(t, peers.sentTo)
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
		require.NoError(t, signer.receiveSwitch(approved(2)))
		require.Empty(t, peers.sentTo)
		for range 2 {
			require.NoError(t, signer.receiveSwitch(approved(1)))
			require.Len(t, peers.sentTo, 1)
		}

		c.gateway.openScripted()
		require.NoError(t, c.gateway.receiveSwitch(approved(1)))
		require.Nil(t, c.gateway.change.Load(), "a gateway takes one only through its API")
	})
}
