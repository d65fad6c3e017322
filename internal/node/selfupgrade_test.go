package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

const selfUpgradeWait = 10 * time.Second

// upgradingCluster runs the next release on all but the last signer.
func upgradingCluster(t *testing.T, wait time.Duration, weights ...uint64) *cluster {
	c := newClusterWith(t, func(g *ledger.Genesis) { require.NoError(t, g.Settings.SetSelfUpgrade(wait)) }, weights...)
	for _, h := range c.hosts() {
		if h != c.signers[len(weights)-1] {
			h.config.NewestRules = ledger.NewestRuleVersion + 1
		}
	}
	return c
}

func (c *cluster) hasUpgraded() bool {
	return c.gateway.Chain().Tip().Settings.RuleVersion > ledger.NewestRuleVersion
}

func (h *host) restartWith(change func(*Config)) {
	h.stop()
	change(&h.config)
	h.start()
	h.cluster.until("it has caught up", h.caughtUp)
}

func TestARuleVersionSwitchesOnByItselfOnceNineTenthsHaveKnownItForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := upgradingCluster(t, selfUpgradeWait, 8, 1, 1)
		c.signers[1].config.NewestRules = 0
		c.start()
		c.never("it switches with two tenths behind", 2*selfUpgradeWait, c.hasUpgraded)

		t.Log("One upgrades and is then down, and the other stays behind.")
		c.signers[1].restartWith(func(config *Config) { config.NewestRules = ledger.NewestRuleVersion + 1 })
		c.never("it switches before the wait is over", selfUpgradeWait/2, c.hasUpgraded)
		c.signers[2].stop()
		c.signers[1].stop()
		c.until("it has switched", c.hasUpgraded)
		c.confirm(0)
	})
}

func TestNoRuleVersionSwitchesOnByItselfUnlessThatWasChosenAndIsSafe(t *testing.T) {
	for name, c := range map[string]struct {
		wait   time.Duration
		change func(*cluster)
	}{
		"the settings do not say so": {0, func(*cluster) {}},
		"an operator holds it":       {selfUpgradeWait, func(c *cluster) { c.signers[0].config.HoldRules = true }},
		"the gateway is behind":      {selfUpgradeWait, func(c *cluster) { c.gateway.config.NewestRules = 0 }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := upgradingCluster(t, c.wait, 9, 1)
				c.change(nodes)
				nodes.start()
				nodes.never("a switch is offered", 2*selfUpgradeWait, func() bool { return nodes.hasUpgraded() || len(nodes.gateway.offers.Pending()) > 0 })
			})
		})
	}
}

func TestASignersRestartDoesNotBeginTheWaitForARuleVersionAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wait = 40 * time.Second
		c := upgradingCluster(t, wait, 9, 1)
		c.start()
		time.Sleep(wait * 3 / 4)
		c.signers[1].stop()
		c.signers[1].start()
		c.signers[0].restartWith(func(*Config) {})
		c.signers[1].stop()
		restarted := time.Now()
		c.until("it has switched", c.hasUpgraded)
		require.Less(t, time.Since(restarted), wait*3/4)
	})
}
