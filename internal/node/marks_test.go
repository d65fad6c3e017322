package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/blame"
	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// mineUntilFinal mines base blocks until the gateway's newest head calls its present tip final.
func (c *cluster) mineUntilFinal() {
	c.t.Helper()
	height := c.gateway.Chain().Tip().Height
	for mined := 0; c.gateway.Chain().Tip().Mark.Final < height; mined++ {
		require.Less(c.t, mined, 2*ledger.FinalDepth)
		require.NoError(c.t, c.baseChain.Mine(c.t.Context()))
		c.until("a block brings the mark", func() bool { return c.gateway.Chain().Tip().Mark.BaseHash == c.baseChain.Tip().Hash })
	}
}

func (h *host) sawCensorship() bool {
	return slices.ContainsFunc(h.FailedTurns(), func(f blame.Failure) bool { return f.Cause == ledger.CauseCensored })
}

func TestMarksStandStillAndBlocksGoOnWhileTooFewSignersReadTheBaseChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 30, 30, 20, 20)
		c.signers[2].config.Source, c.signers[3].config.Source = c.baseChain.Source("third"), c.baseChain.Source("fourth")
		c.start()
		c.confirm(0)
		require.NoError(t, c.baseChain.Fail(t.Context(), map[string]simchain.Outage{"third": simchain.Refused}))
		c.mineUntilFinal()

		before := c.gateway.Chain().Tip().Mark
		require.NoError(t, c.baseChain.Fail(t.Context(), map[string]simchain.Outage{"third": simchain.Refused, "fourth": simchain.Stranded}))
		require.NoError(t, c.baseChain.Mine(t.Context()))
		time.Sleep(time.Minute)
		c.confirm(1)
		require.Equal(t, before, c.gateway.Chain().Tip().Mark)
		require.False(t, c.signers[0].sawCensorship())
		require.NoError(t, c.baseChain.Fail(t.Context(), nil))
		c.mineUntilFinal()
	})
}

// deafToMarks is a producer that never takes a mark.
type deafToMarks struct{ peer.Handler }

func (h deafToMarks) Receive(from ledger.Key, frame []byte) {
	if frame[0] != frames.MarkVote && frame[0] != frames.MarkProof {
		h.Handler.Receive(from, frame)
	}
}

func TestAProducerThatLeavesMarksOutLosesItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, 1, 1)
		c.producer.config.Connect = func(handler peer.Handler) (peer.Network, error) {
			return c.plug(c.producer.key(), deafToMarks{handler}), nil
		}
		c.start()
		c.confirm(0)
		require.NoError(t, c.baseChain.Mine(t.Context()))
		c.until("its turn has failed", c.signers[0].sawCensorship)
	})
}

func TestMarksBeginWithTheSwitchToTheirRuleVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterUnder(t, ledger.SignedStatus.Since()-1, 1, 1, 1, 1)
		c.start()
		require.NoError(t, c.baseChain.Mine(t.Context()))
		c.confirm(0)
		c.confirm(1)
		require.False(t, c.gateway.Chain().Tip().HasSignedStatus())
		settings := c.genesis.Settings
		settings.RuleVersion++
		require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 1, nil, &settings)))
		c.until("the first mark", func() bool { return c.gateway.Chain().Tip().HasSignedStatus() })
		c.mineUntilFinal()
	})
}
