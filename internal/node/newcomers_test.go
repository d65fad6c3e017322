package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/votes"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// An admission is a running cluster, a node that follows its chain, and the approved switches that make that node a member.
type admission struct {
	*cluster
	founders       []*host
	newcomer       *host
	notice, change *ledger.Switch
}

func forEachNewcomer(t *testing.T, play func(*admission)) {
	for name, role := range map[string]Role{"a signer": Signer, "a gateway": Gateway} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			oldAndNew(t, func(t *testing.T) { play(newAdmission(t, role, orNewest(t, ledger.Notices.Since()))) })
		})
	}
}

func newAdmission(t *testing.T, role Role, ruleVersion uint32) *admission {
	c := runningClusterWith(t, func(g *ledger.Genesis) { g.Settings.RuleVersion = ruleVersion; g.Settings.SetKeepers(nil) }, 1, 1)
	h := &host{cluster: c, config: c.gateway.config}
	h.config.Role, h.config.Key, h.config.FS = role, ledgertest.Key("newcomer"), vfs.NewMem()
	h.config.Connect = func(handler peer.Handler) (peer.Network, error) { return c.plug(h.key(), handler), nil }
	var set *ledger.SignerSet
	settings := c.genesis.Settings
	if role == Signer {
		heir := ledgertest.NewSigners(1, 1)
		h.config.Key, h.config.VoteSecret = heir.Keys[0], heir.Secrets[0]
		set = &ledger.SignerSet{Generation: 1, Signers: slices.Concat(c.keys.Set.Signers, heir.Set.Signers)}
	} else {
		settings.Gateways = append(slices.Clone(settings.Gateways), ledger.Member{Name: "newcomer", Key: h.key()})
		settings.SetKeepers(nil)
	}
	require.NoError(t, votes.Create(h.config.FS, h.config.VotesDir, h.key()))
	h.start()
	t.Cleanup(func() { h.stop() })
	c.until("the newcomer has caught up", h.caughtUp)
	a := &admission{cluster: c, founders: append(c.hosts(), c.standby), newcomer: h, change: c.keys.Approve(c.genesis.ChainID(), 1, set, &settings)}
	if notice := c.genesis.Tip().NoticeFor(a.change); notice != nil {
		a.notice, a.change = c.keys.Approve(c.genesis.ChainID(), 1, nil, notice.Settings), c.keys.Approve(c.genesis.ChainID(), 2, set, &settings)
	}
	return a
}

func (a *admission) epoch() uint64 { return a.gateway.Chain().Tip().NextEpochNumber() }

func (a *admission) giveNotice() {
	require.NoError(a.t, a.gateway.OfferSwitch(a.notice))
	a.until("the notice is in a block", func() bool { return a.epoch() == 1 })
	time.Sleep(time.Second)
}

func (a *admission) admit() {
	require.NoError(a.t, a.gateway.OfferSwitch(a.change))
	a.until("the newcomer is a member", func() bool { return a.epoch() == a.change.Epoch })
}

func TestANewcomerJoinsOnlyOnceItsNoticeIsFinalAndPaymentsGoOnMeanwhile(t *testing.T) {
	forEachNewcomer(t, func(a *admission) {
		unannounced := a.keys.Approve(a.genesis.ChainID(), 1, a.change.Signers, a.change.Settings)
		require.ErrorContains(a.t, a.gateway.OfferSwitch(unannounced), "no notice has named")
		a.giveNotice()
		require.NoError(a.t, a.gateway.OfferSwitch(a.change))
		a.mine(ledger.FinalDepth - 1)
		a.confirm(1)
		turn := a.gateway.Chain().Tip().Turn
		time.Sleep(15 * time.Second)
		require.EqualValues(a.t, ledger.FinalDepth-1, a.gateway.Tracker().View().Depth(a.gateway.Chain().Switches()[0]))
		require.EqualValues(a.t, 1, a.epoch(), "a reorg could still take the notice's anchor")
		require.Equal(a.t, turn, a.gateway.Chain().Tip().Turn)
		a.mine(1)
		a.until("the newcomer is a member", func() bool { return a.epoch() == 2 })
		a.confirm(2)
	})
}

// The gateway serves wallets until the change is in a block, so it may know of blocks that came long after the offer.
func TestAColdStartWaitsForAGatewayWhoseReplacementAwaitsItsNotice(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		a := newAdmission(t, Gateway, orNewest(t, ledger.Notices.Since()))
		a.giveNotice()
		replaced := *a.change.Settings
		replaced.Gateways = replaced.Gateways[1:]
		replaced.SetKeepers(nil)
		require.NoError(t, a.gateway.OfferSwitch(a.keys.Approve(a.genesis.ChainID(), 2, nil, &replaced)))
		time.Sleep(5 * time.Second)
		stopAll(a.founders...)
		startAll(append(slices.Clone(a.signers), a.producer, a.standby)...)
		requireWaitFor(a.gateway, a.signers...)
		require.Len(t, a.signers[0].offers.Pending(), 1)
		a.gateway.start()
		a.requireBlocksAt(a.gateway)
	})
}

func TestAColdStartWaitsForAGatewayWhoseUnlistingAwaitsOtherMembers(t *testing.T) {
	for _, role := range []Role{Signer, Producer} {
		synctest.Test(t, func(t *testing.T) {
			c, second := withTwoGateways(t)
			rest, next, awaited := append(c.hosts(), c.standby), c.genesis.Settings, c.standby
			next.Gateways = next.Gateways[:1]
			next.SetKeepers(nil)
			var set *ledger.SignerSet
			if role == Signer {
				set, awaited = &ledger.SignerSet{Generation: 1, Signers: c.keys.Set.Signers[:2]}, c.signers[0]
			} else {
				next.Standing = slices.DeleteFunc(slices.Clone(next.Standing), func(p ledger.Member) bool { return p.Key != awaited.key() })
			}
			awaited.stop()
			require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 1, set, &next)))
			time.Sleep(5 * time.Second)
			c.requireBlocksAt(second)
			stopAll(append(slices.Clone(rest), second)...)
			startAll(rest...)
			requireWaitFor(second, c.signers...)
			require.Len(t, c.signers[1].offers.Pending(), 1)
			second.start()
			c.until("the gateway is unlisted", func() bool { return len(c.gateway.Chain().Tip().Settings.Gateways) == 1 })
		})
	}
}

// The switch has no anchor, and the newcomer alone keeps its disk.
func TestOldDisksWaitForAMemberThatJoinedAfterTheyWereCopied(t *testing.T) {
	for steps, name := range []string{"before the notice", "after the notice", "just before the switch"} {
		t.Run(name, func(t *testing.T) {
			forEachNewcomer(t, func(a *admission) {
				var putBack func()
				for i, step := range []func(){a.giveNotice, func() { a.mine(ledger.FinalDepth) }, a.admit} {
					if i == steps {
						putBack = takeImages(a.founders...)
					}
					step()
				}
				requireKept := a.confirmForGood(1)
				a.until("the newcomer has the payment", func() bool { return a.newcomer.nonce() == 2 })

				a.newcomer.stop()
				putBack()
				startAll(a.founders...)
				requireKept(a.founders...)
				require.False(a.t, a.signers[0].caughtUp())
				a.newcomer.start()
				a.until("the payment is back", func() bool { return a.gateway.nonce() == 2 && a.signers[0].nonce() == 2 })
				requireKept(a.founders...)
			})
		})
	}
}

func TestAColdStartNamesAMissingNewcomerAndEachRemedyEndsTheWait(t *testing.T) {
	for name, remedy := range map[string]func(*admission){
		"it starts":                  func(a *admission) { a.newcomer.start() },
		"it starts on an empty disk": func(a *admission) { a.newcomer.wipe(); a.newcomer.start() },
		"operators give it up":       func(a *admission) { stopWaiting(a.signers[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			forEachNewcomer(t, func(a *admission) {
				a.giveNotice()
				a.newcomer.stop()
				stopAll(a.founders...)
				startAll(a.founders...)
				requireWaitFor(a.newcomer, a.signers...)
				remedy(a)
				a.confirm(1)
			})
		})
	}
}

func TestUnderRuleVersionTwoOldDisksWaitForANewMemberToo(t *testing.T) {
	if knownbug.Expect(t, "and is now signed as") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(t, Gateway, 2)
		putBack := takeImages(a.founders...)
		a.admit()
		requireKept := a.confirmForGood(1)
		a.until("the newcomer has the payment", func() bool { return a.newcomer.nonce() == 2 })
		a.newcomer.stop()
		putBack()
		startAll(a.founders...)
		requireKept(a.founders...)
	})
}

// Every disk, and the base chain, is just as after a power cut at the moment of the images.
func TestOldDisksOnEveryNodeReplaceNoConfirmedBlock(t *testing.T) {
	if knownbug.Expect(t, "and is now signed as") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		c := runningCluster(t, 1, 1, 1, 1)
		all := append(c.hosts(), c.standby)
		putBack := takeImages(all...)
		requireKept := c.confirmForGood(1)
		putBack()
		startAll(all...)
		requireKept(all...)
	})
}
