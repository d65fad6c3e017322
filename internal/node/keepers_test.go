package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestFullSignersVoteOnAChangeOfKeepersAsTheyDoOnUnlistingAGateway(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, leave, _ := newFilling(t, func(c *cluster) { c.genesis.Settings.RuleVersion = orNewest(t, 2) })
		leave(0, fullBytes)
		time.Sleep(30 * c.genesis.BlockInterval())
		leave(1, lowBytes)
		time.Sleep(10 * time.Second)
		c.signers[3].stop()
		next := withNoKeepers(c.genesis.Settings)
		require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 1, nil, &next)))
		c.until("the keepers have changed", func() bool { return c.gateway.Chain().Tip().NextEpochNumber() == 1 })
	})
}

// The doctor prints what the outlook says.
func TestASignerSaysWhichKeeperItKeepsBlocksFor(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c := newClusterUnder(t, ledger.FirstRuleVersion, 1)
		settings, signer := &c.genesis.Settings, c.signers[0]
		settings.RuleVersion = orNewest(t, 2)
		c.listDeadKeeper()
		settings.Gateways[0].Name = "east"
		require.NoError(t, signer.config.FS.MkdirAll("data", 0o700))
		signer.config.FS = fillingDisk{signer.config.FS, new(atomic.Uint64)}
		c.gateway.archives(true)
		c.start()
		c.until("it has asked the keepers", func() bool { return signer.DiskOutlook().Cause == causeOneBucket })
		outlook := signer.DiskOutlook()
		outlook.DaysLeft = 1000
		require.Contains(t, outlook.Warning(), `the keeper "east" has no bucket`)

		next := withNoKeepers(*settings)
		require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 1, nil, &next)))
		c.until("it says that there are none", func() bool { return signer.DiskOutlook().Cause == causeNoneNamed })
	})
}
