package node

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// excuseMissing has the operators of stopped signers say that the next start is to wait for nobody.
func excuseMissing(signers ...*host) {
	for _, h := range signers {
		require.NoError(h.cluster.t, AcceptOldVotes(h.config.FS, h.config.VotesDir, h.key()))
	}
}

// excuseStrangersFromFounding does so at the first start of a network whose genesis lists a gateway that the cluster does not run.
func (c *cluster) excuseStrangersFromFounding() {
	isStranger := func(g ledger.Member) bool { return g.Key != c.gateway.key() }
	for _, h := range c.signers {
		if h.Node == nil && slices.ContainsFunc(c.genesis.Settings.Gateways, isStranger) {
			excuseMissing(h)
		}
	}
}

// stopWaiting has the operators of running signers end their wait.
func stopWaiting(signers ...*host) {
	for _, h := range signers {
		missing, err := StopWaiting(h.cluster.t.Context(), h.config.FS, h.config.VotesDir)
		require.NoError(h.cluster.t, err)
		require.Regexp(h.cluster.t, `^(signer|gateway|newcomer) \S`, missing)
	}
}

func requireWaitFor(missing *host, waiting ...*host) {
	t := missing.cluster.t
	t.Helper()
	time.Sleep(time.Minute)
	for _, h := range waiting {
		require.Equal(t, tenure.Wary, h.Condition().Phase)
		require.Equal(t, []ledger.Key{missing.key()}, h.Condition().Awaited)
		require.True(t, h.Alarms().Raised(alarm.StartBlocked))
	}
}

// A liar that stays mute looks the same as the dead signer.
func TestAfterAPowerCutThatKillsOneNodeTheRestNameItAndEachRemedyEndsTheWait(t *testing.T) {
	remedies := map[string]func(c *cluster, dead *host){
		"is back on an empty disk": func(_ *cluster, dead *host) { dead.wipe(); dead.start() },
		"is given up by operators": func(c *cluster, dead *host) {
			stopWaiting(c.signers[1])
			requireWaitFor(dead, c.signers[2:]...) // a quarter of the weight is too little
			stopWaiting(c.signers[2])
		},
	}
	for kind, pick := range oneOfEachKind {
		for name, remedy := range remedies {
			t.Run(kind+" "+name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := runningCluster(t, 1, 1, 1, 1)
					all, dead := append(c.hosts(), c.standby), pick(c)
					stopAll(all...)
					rest := slices.DeleteFunc(all, func(h *host) bool { return h == dead })
					startAll(rest...)
					requireWaitFor(dead, rest...)
					remedy(c, dead)
					c.requireBlocksAt(c.signers[3])
				})
			})
		}
	}
}

func TestARequestToStopWaitingEndsNoLaterWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := runningCluster(t, 1)
		signer := c.signers[0]
		disk := signer.config.FS
		for range 2 {
			_, err := StopWaiting(t.Context(), disk, "votes")
			require.ErrorIs(t, err, ErrNotWaiting)
			require.NoError(t, durable.WriteFile(disk, "votes/"+waitingFile, nil))
		}
		require.NoError(t, durable.WriteFile(disk, "votes/"+stopFile, nil))
		stopAll(signer, c.gateway)
		signer.start()
		requireWaitFor(c.gateway, signer)
	})
}

// The gateway is dead and the liar falls silent, so a cold start would never end. One signer restarts while the other two are
// giving the block up, and those then restart in turn.
func TestALiarWithALostLockCannotTurnRestartsIntoAColdStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterUnder(t, beforeTheWindow, 1, 1, 1, 1) // later rules hold nobody to a block that has not come
		c.start()
		c.confirm(0)
		time.Sleep(time.Second)
		stopAll(c.signers[0], c.signers[3], c.gateway)
		liar := &hoarder{keys: c.keys, pledges: map[ledger.Statement][]int{}}
		liar.mu.Lock()
		liar.socket = c.plug(c.signers[0].key(), liar)
		liar.mu.Unlock()
		time.Sleep(3 * time.Second)
		for _, h := range []*host{c.producer, c.signers[1], c.signers[2]} {
			h.stop()
			loseEveryBlock(t, h)
		}
		startAll(c.hosts()[1:]...)
		time.Sleep(30 * time.Second)
		c.gateway.stop()
		c.signers[3].stop()
		c.signers[3].start() // so it is held for longer, and the other two find no quorum meanwhile
		time.Sleep(time.Second)
		require.NoError(t, liar.Close())

		c.until("two signers ask again", func() bool { return !c.signers[1].caughtUp() && !c.signers[2].caughtUp() })
		for _, h := range c.signers[1:] {
			h.stop()
			h.start()
			time.Sleep(time.Second)
			require.Empty(t, h.Awaited())
		}
		time.Sleep(70 * time.Second)
		for _, h := range c.signers[1:] { // either may remember the block, for all that they can tell
			require.Equal(t, []ledger.Key{c.signers[0].key(), c.gateway.key()}, h.Awaited())
		}
		stopWaiting(c.signers[1:3]...)
		time.Sleep(20 * time.Second)
		c.requireBlocksAt(c.signers[1])
	})
}

// A deafToAnswers node follows the chain, and never finishes starting.
type deafToAnswers struct {
	peer.Handler
	deaf *atomic.Bool
}

func (d deafToAnswers) Receive(from ledger.Key, frame []byte) {
	message, _ := tenure.Decode(frame)
	if _, isAnswer := message.(*tenure.Answer); !isAnswer || !d.deaf.Load() {
		d.Handler.Receive(from, frame)
	}
}

// Liars that vote, but answer nobody, could otherwise have the new set begin with a cold start.
func TestASwitchWaitsUntilItsSignersHaveFoundTheirWitnesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, deaf := newHandOver(t), new(atomic.Bool)
		deaf.Store(true)
		o.heir.config.Connect = func(handler peer.Handler) (peer.Network, error) {
			return o.plug(o.heir.key(), deafToAnswers{handler, deaf}), nil
		}
		o.heir.start()
		require.NoError(t, o.gateway.OfferSwitch(o.change))
		o.requireCalm()
		deaf.Store(false)
		o.until("the set has changed", o.switched)
	})
}

func TestASignerWhoseHypervisorCountsANewGenerationPausesAndThenVotesBesideTheDead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, 1, 1)
		resumed, page := c.signers[1:], make([]byte, 112)
		page[25] = 1 // the hypervisor keeps a counter
		for _, h := range resumed {
			h.config.VMClock = "vmclock"
			require.NoError(t, durable.WriteFile(h.config.FS, "vmclock", page))
		}
		c.start()
		c.confirm(0)
		stopAll(c.signers[0], c.gateway)
		time.Sleep(time.Second)

		height := resumed[0].Chain().Tip().Height
		for _, h := range resumed {
			device, err := h.config.FS.OpenReadWrite("vmclock", vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = device.WriteAt([]byte{1}, 104)
			require.NoError(t, err)
			require.NoError(t, device.Close())
		}
		time.Sleep(tenure.DefaultTiming.Wary - time.Millisecond)
		require.Equal(t, height, resumed[0].Chain().Tip().Height)
		c.requireBlocksAt(resumed[0])
	})
}
