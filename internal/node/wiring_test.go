package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/blocks"
	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/internal/offers"
	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

func TestEveryRoleRefusesABlockWithAForgedTransfer(t *testing.T) {
	for _, forged := range []bool{false, true} {
		oldAndNew(t, func(t *testing.T) {
			c, story, _ := newStoried(t)
			block := story.Blocks[1]
			if transfer := block.Transfers[0]; forged {
				transfer[len(transfer)-32] ^= 1
				block.TransferRoot = ledger.TransferRoot(block.Transfers)
			}
			for _, h := range c.hosts() {
				h.open()
				require.NoError(t, h.Chain().BuildOpening())
				reading, stop := context.WithTimeout(t.Context(), time.Second) // it holds no block before it has read the base chain
				require.NoError(t, h.base.Run(reading))
				stop()
				require.NoError(t, h.Tracker().Show(nil))
				h.assembler.Follow(block.Turn, 0)
				h.assembler.Deliver(relay.Stream{Turn: block.Turn, Height: 1}, 0, blocks.Payload(false, block.Transfers))
				proposal := &tenure.Proposal{Mandate: *block.Mandate, Head: block.Head, Chunks: 1}
				require.NoError(t, h.obtain(t.Context(), tenure.Obtain{Height: 1, Hash: block.Hash(), Streamed: proposal}))
				if h.config.Role == Signer {
					require.Equal(t, tenure.Found{Head: block.Head}, h.inbox.urgent())
				}
				require.Equal(t, !forged, h.inbox.urgent().(tenure.Checked).Valid, h.config.Role)
				h.assembler.Close()
				require.NoError(t, h.close())
			}
		})
	}
}

func TestAPeerIsShunnedForAFrameThatNoHonestNodeSends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1)
		c.signers[0].start()
		unapproved := c.keys.Approve(c.genesis.ChainID(), 1, nil, &c.genesis.Settings, 0)
		for i, frame := range [][]byte{tenure.Encode(&tenure.Query{})[:1], {offers.FrameSwitch}, {blocks.FrameProgress}, codec.Append([]byte{offers.FrameSwitch}, unapproved)} {
			(*handler)(c.signers[0].Node).Receive(ledger.Key{9}, frame)
			require.Len(t, c.shunned, i+1)
		}
	})
}

func TestOnlyThoseWithAStandingAreBelieved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.start()
		c.confirm(0)
		n, stranger, turn := c.signers[0], ledger.Key{9}, c.signers[0].State().Mandate.Turn
		c.producer.stop()
		c.gateway.stop()
		synctest.Wait()
		n.mu.Lock()
		n.contact = standing.Contact{}
		n.mu.Unlock()
		say := func(from ledger.Key, message tenure.Message) {
			require.NoError(t, n.receiveMessage(from, tenure.Encode(message)))
		}
		complaint := &tenure.Complaint{WaitedMillis: 60_000}
		say(stranger, complaint)
		say(stranger, &tenure.Vote{Statement: ledger.Signing(1, ledger.Hash{})})
		say(stranger, &tenure.Heartbeat{Turn: turn})
		say(c.producer.key(), &tenure.Heartbeat{})
		say(c.producer.key(), &tenure.Heartbeat{Turn: turn, Resigned: true})
		require.Zero(t, n.Backlog())
		require.NotContains(t, n.votedAt, stranger)
		require.Zero(t, n.facts().HeartbeatAt)
		require.False(t, n.isMember(stranger))
		say(c.gateway.key(), complaint)
		require.Positive(t, n.Backlog())
	})
}

func TestANodeStopsAtRulesThatItDoesNotKnow(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, story, _ := newStoried(t)
		story.Amend(func(s *ledger.Settings) { s.RuleVersion = ledger.NewestRuleVersion + 1 })
		n := c.signers[0]
		n.open()
		require.NoError(t, n.Chain().BuildOpening())
		story.Tell(n.Chain(), story.Height())
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Error(t, n.followTip(ctx))
		require.Nil(t, n.inbox.urgent(), "the rules never hear of that tip")
		require.NoError(t, n.close())
	})
}

func TestANodeWithoutAccountsHearsOnlyQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		n := c.signers[0]
		n.open()
		n.wantMembers()
		for _, message := range []tenure.Message{&tenure.Status{}, &tenure.Query{}} {
			require.NoError(t, n.receiveMessage(c.producer.key(), tenure.Encode(message)))
		}
		require.IsType(t, &tenure.Query{}, n.inbox.urgent().(tenure.Received).Message)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.NoError(t, n.followTracker(ctx))
		require.Nil(t, n.inbox.urgent(), "nor do its rules hear of anchors")
		require.NoError(t, n.close())
	})
}

func TestANodeThatIsBehindASwitchDialsTheNewSignersAndKeepsNoMandateOfTheOld(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, story, baseChain := newStoried(t)
		story.Switch()
		postAnchor(t, baseChain, story.Anchor(story.Height()))
		n := c.gateway
		n.start()
		c.until("it has read the base chain", func() bool { return len(n.Tracker().View().Wanted) > 0 })
		time.Sleep(time.Second) // so that no news of the base chain is left to act on
		n.learnOfAnchor(story)
		time.Sleep(time.Second)
		require.True(t, n.isMember(story.Signers[story.Height()].Set.Signers[0].Key))

		n.checkTurn(&ledger.Mandate{Turn: baseChain.Tip().Turn(), Ranking: ledger.Ranking{{Key: ledger.Key{9}}}})
		require.Empty(t, n.FalseMandates())
	})
}
