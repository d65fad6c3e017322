package node

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// waitBehindAFlood returns how many of a lying signer's messages reach the rules ahead of one from
// the given peer, or limit if it is more.
func waitBehindAFlood(t *testing.T, sender func(*cluster) ledger.Key, limit int) (ahead int) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1)
		n, query := c.signers[0], tenure.Encode(&tenure.Query{})
		n.open()
		defer func() { require.NoError(t, n.close()) }()
		n.wantMembers()
		go func() {
			for range 4 * limit {
				_ = n.receiveMessage(c.signers[1].key(), query)
			}
		}()
		synctest.Wait()
		go func() { _ = n.receiveMessage(sender(c), query) }()
		for ; ahead < limit; ahead++ {
			synctest.Wait()
			if n.inbox.urgent().(tenure.Received).From == sender(c) {
				return
			}
		}
	})
	return ahead
}

func TestAFloodingSignerHardlyDelaysAnotherMember(t *testing.T) {
	require.LessOrEqual(t, waitBehindAFlood(t, func(c *cluster) ledger.Key { return c.producer.key() }, 2000), 8)
}

// A gateway is a non-member, and cannot start until signers have answered it.
func TestAFloodingSignerCannotShutGatewaysOut(t *testing.T) {
	require.LessOrEqual(t, waitBehindAFlood(t, func(c *cluster) ledger.Key { return c.gateway.key() }, 2000), 64)
}
