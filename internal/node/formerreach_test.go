package node

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestANodeReadsTheWindowsOfEarlierEpochsFromItsChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := runningCluster(t, 1, 1, 1, 1)
		blocks := c.gateway.Chain()
		for epoch, pace := range []ledger.Pace{{IntervalMillis: 250}, {IntervalMillis: 2000}} {
			settings, window := *blocks.Tip().Settings, blocks.Tip().Window()
			settings.SetPace(pace)
			require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), uint64(epoch+1), nil, &settings)))
			c.until("the pace has changed", func() bool { return len(blocks.Switches()) > epoch })
			require.Equal(t, blocks.Switches()[epoch]-1+window, c.gateway.formerReach())
		}
		require.Greater(t, c.gateway.formerReach(), blocks.Switches()[1])
	})
}
