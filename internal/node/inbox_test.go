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

// A gateway that is not listed is a non-member, and cannot start until signers have answered it.
func TestAFloodingSignerCannotShutGatewaysOut(t *testing.T) {
	require.LessOrEqual(t, waitBehindAFlood(t, func(c *cluster) ledger.Key { return c.gateway.key() }, 2000), 64)
	require.LessOrEqual(t, waitBehindAFlood(t, func(*cluster) ledger.Key { return ledger.Key{9} }, 2000), 64)
}

func TestAMemberWaitsOnlyWhileAllItsSlotsAreTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, sender := newInbox(), make(slots, slotsPerMember)
		defer in.close()
		go func() {
			for range 2 * slotsPerMember {
				in.postMessage(tenure.Received{}, sender)
			}
		}()
		for range slotsPerMember {
			synctest.Wait()
			require.Len(t, in.members, slotsPerMember)
			in.urgent()
		}
	})
}

func TestOwnEventsComeFirstThenMembersInOrderThenStrangers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := newInbox()
		defer in.close()
		go in.postMessage(tenure.Received{From: ledger.Key{9}}, nil)
		synctest.Wait()
		in.postMessage(tenure.Received{From: ledger.Key{1}}, make(slots, 1))
		in.postLink(tenure.Disconnected{})
		in.post(tenure.Approved{})
		for _, next := range []tenure.Event{tenure.Approved{}, tenure.Received{From: ledger.Key{1}}, tenure.Disconnected{}, nil} {
			require.Equal(t, next, in.urgent())
		}
	})
}

func TestAStrangerWaitsUntilTheRulesHaveDealtWithItsMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, returned := newInbox(), make(chan bool, 1)
		go func() {
			in.postMessage(tenure.Received{}, nil)
			returned <- true
		}()
		<-in.nonMembers
		synctest.Wait()
		require.Empty(t, returned)
		in.close()
		synctest.Wait()
		require.Len(t, returned, 1, "a node that stops keeps nobody waiting")
	})
}

func TestPeersAreHeardOnlyOnceTheNodeRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, runs := range []bool{true, false} {
			in, ready := newInbox(), make(chan bool, 1)
			go func() { ready <- in.ready() }()
			synctest.Wait()
			require.Empty(t, ready)
			if runs {
				in.open()
			} else {
				in.close()
			}
			require.Equal(t, runs, <-ready)
		}
	})
}

// The loop is still taking events while its node stops.
func TestAMessageThatComesAsTheInboxClosesNeverHangsTheLoop(t *testing.T) {
	synctest.Test(t, func(*testing.T) {
		in := newInbox()
		in.close()
		for range 200 {
			in.postMessage(tenure.Received{}, make(slots, slotsPerMember))
			in.urgent()
		}
	})
}
