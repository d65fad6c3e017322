package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// A replacement is a filling cluster under the rules of notices, whose dead gateway is to give way to a new one.
type replacement struct {
	admission
	leave func(signer int, freeBytes uint64)
}

func newReplacement(t *testing.T) *replacement { return newReplacementIn(t, func(*cluster) {}) }

func newReplacementIn(t *testing.T, prepare func(*cluster)) *replacement {
	c, leave, _ := newFilling(t, func(c *cluster) {
		prepare(c)
		c.genesis.Settings.RuleVersion = orNewest(t, ledger.Notices.Since())
		c.genesis.Settings = withNoKeepers(c.genesis.Settings)
	})
	next := c.genesis.Settings
	next.Gateways = ledger.Members{next.Gateways[0], {Name: "new", Key: ledger.Key{0xfe}}}
	next.SetKeepers(nil)
	change := c.keys.Approve(c.genesis.ChainID(), 2, nil, &next)
	notice := c.keys.Approve(c.genesis.ChainID(), 1, nil, c.genesis.Tip().NoticeFor(change).Settings)
	return &replacement{admission{cluster: c, notice: notice, change: change}, leave}
}

func (c *cluster) leaveBehind(h *host) {
	c.until("the others are some way on", func() bool { return c.gateway.Chain().Tip().Height >= h.Chain().Tip().Height+3 })
}

func TestASignerThatFilledFirstHelpsWithTheNoticeOfADeadGatewaysReplacement(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		r := newReplacement(t)
		r.leave(0, fullBytes)
		r.leaveBehind(r.signers[0])
		r.leave(1, lowBytes)
		r.signers[3].stop()
		r.giveNotice()
	})
}

// The notice's anchor names a later block, which the full signer lacks.
func TestAFullSignerThatIsJustBehindSeesANoticeBecomeFinal(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		r := newReplacement(t)
		r.giveNotice()
		r.leave(0, fullBytes)
		r.leaveBehind(r.signers[0])
		r.signers[3].stop()
		postAnchor(t, r.baseChain, r.gateway.Chain().Tip().Anchor())
		r.mine(ledger.FinalDepth)
		r.admit()
	})
}

func TestAFullSignerDoesNotBlameFinalityForTheAnchorsThatItIsBehind(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, leave, _ := newFilling(t, func(c *cluster) { c.genesis.Base.IntervalMillis = 1000 })
		full := c.signers[0]
		c.awaitBlocks(3) // since a rate takes two
		leave(0, fullBytes)
		c.leaveBehind(full)
		postAnchor(t, c.baseChain, c.gateway.Chain().Tip().Anchor())
		c.mine(ledger.FinalDepth)
		require.Greater(t, c.gateway.Tracker().View().FinalHeight, full.Chain().Tip().Height)
		require.Greater(t, full.Lag(full.Tracker().View().FinalHeight), stalledBaseIntervals*time.Second)
		require.NotContains(t, full.DiskOutlook().Cause, "not becoming final")
	})
}

// No anchor landed while it filled, so the first names a block that it has no room for.
func TestAFullSignerMayDropBlocksThatAreFinalByAnAnchorAboveItsTip(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, leave, _ := newFilling(t, func(*cluster) {})
		full := c.signers[0]
		c.awaitBlocks(3) // beyond the block that the producer's own anchor names
		leave(0, fullBytes)
		c.leaveBehind(full)
		postAnchor(t, c.baseChain, c.gateway.Chain().Tip().Anchor())
		c.mine(ledger.FinalDepth - 2)
		stopped := full.Chain().Tip().Height
		require.EqualValues(t, ledger.FinalDepth-1, c.gateway.Tracker().View().Depth(stopped))
		require.Zero(t, full.Chain().Final())
		c.mine(1)
		c.until("it may drop its blocks", func() bool { return full.Chain().Final() == stopped })
	})
}

func TestAPledgedBlockDoesNotKeepAFullSignerFromGivingANotice(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		var mute atomic.Bool
		r := newReplacementIn(t, func(c *cluster) {
			for _, h := range c.signers {
				h.config.Connect = func(handler peer.Handler) (peer.Network, error) { return muting{c.plug(h.key(), handler), &mute}, nil }
			}
		})
		r.leave(0, lowBytes)
		r.leaveBehind(r.signers[0])
		mute.Store(true)
		time.Sleep(10 * time.Second)
		pledged := r.gateway.Chain().Tip().Height + 1
		r.signers[3].stop()
		mute.Store(false)
		r.giveNotice()
		require.Greater(t, r.gateway.Chain().Switches()[0], pledged)
	})
}
