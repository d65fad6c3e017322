package node

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/rollcall"
	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

func FuzzCondition(f *testing.F) {
	f.Add(codec.Encode(&standing.Condition{Phase: tenure.Active}))
	f.Add(codec.Encode(&standing.Condition{Phase: tenure.Active + 1}))
	f.Fuzz(func(_ *testing.T, reply []byte) {
		if condition := new(standing.Condition); codec.Decode(reply, condition) == nil {
			_ = condition.Phase.String()
		}
	})
}

// restartOn stops every node for some base intervals, and starts them on another simulator.
func (c *cluster) restartOn(baseChain *simchain.Chain) {
	stopAll(c.hosts()...)
	time.Sleep(2 * ledger.FinalDepth * c.genesis.BaseInterval())
	for _, h := range c.hosts() {
		h.config.Source = baseChain.Source("all")
	}
	startAll(c.hosts()...)
	time.Sleep(30 * time.Second)
}

// newClusterThatLostItsBase returns nodes that have restarted, and whose base role has come back with an empty disk.
func newClusterThatLostItsBase(t *testing.T) *cluster {
	c := newCluster(t, 1, 1)
	c.start()
	for range 2 * ledger.FinalDepth {
		require.NoError(t, c.baseChain.Mine(t.Context()))
		time.Sleep(c.genesis.BlockInterval())
	}
	empty, err := simchain.Open(simchain.Config{Genesis: c.genesis})
	require.NoError(t, err)
	c.restartOn(empty)
	return c
}

func TestNodesSayThatTheBaseRoleHasGoneBackAndGoOnOnceItHasItsData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterThatLostItsBase(t)
		require.True(t, c.signers[0].Alarms().Raised(alarm.BaseWentBack))
		c.restartOn(c.baseChain)
		require.False(t, c.signers[0].Alarms().Raised(alarm.BaseWentBack))
		c.confirm(0)
	})
}

func TestTheChainsMarkShowsThatTheBaseRoleHasGoneBackToNodesThatLostTheirCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1)
		c.start()
		for nonce := range uint64(2) {
			c.confirm(nonce)
			c.mineUntilFinal()
		}
		require.False(t, c.gateway.Alarms().Raised(alarm.BaseWentBack))
		stopAll(c.hosts()...)
		for _, h := range c.hosts() {
			require.NoError(t, h.config.FS.RemoveAll("data/base"))
		}
		empty, err := simchain.Open(simchain.Config{Genesis: c.genesis})
		require.NoError(t, err)
		c.restartOn(empty)
		require.True(t, c.gateway.Alarms().Raised(alarm.BaseWentBack))
	})
}

func TestAStoppedChainGoesOnOnceTheBaseRoleHasBeenToldToMineWhatItLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterThatLostItsBase(t)
		require.False(t, c.signers[0].Flowing())
		mineTo := c.baseChain.Tip().Height + 1
		hurried, err := simchain.Open(simchain.Config{Genesis: c.genesis, MineTo: mineTo})
		require.NoError(t, err)
		c.restartOn(hurried)
		go func() { _ = hurried.Run(t.Context()) }() // it has no disk, and so cannot fail
		c.confirm(0)
		time.Sleep(time.Minute)
		require.False(t, c.signers[0].Alarms().Raised(alarm.BaseWentBack))
		require.Equal(t, mineTo, hurried.Tip().Height, "it then keeps its usual pace")
	})
}

func TestAStoppedChainGoesOnThoughTheBaseRoleHasGoneBack(t *testing.T) {
	if knownbug.Expect(t, "the chain stays stopped") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		require.True(t, newClusterThatLostItsBase(t).signers[0].Flowing(), "the chain stays stopped")
	})
}

func TestBlocksFlowUnderAnAlarmWhileTheirDatesWaitForRealTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ahead = time.Minute
		c := newClusterDated(t, time.Now().Add(ahead), 1, 1, 1, 1)
		began, signer := time.Now(), c.signers[0]
		c.start()
		c.confirm(0)
		require.Less(t, time.Since(began), 10*time.Second)
		time.Sleep(time.Second)
		require.True(t, signer.Flowing())
		require.True(t, signer.Alarms().Raised(alarm.FutureTip))

		c.producer.stop()
		time.Sleep(12 * time.Second)
		require.False(t, signer.Flowing(), "though its tip is still dated in the future")
		c.producer.start()

		time.Sleep(ahead)
		require.False(t, signer.Alarms().Raised(alarm.FutureTip))
		require.WithinDuration(t, time.Now(), signer.Chain().Tip().Time(), c.genesis.BlockInterval())
	})
}

func TestARollCallEndsInTimeAndTellsSkewFromDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, 1, 1, 1, 1, 1, 1)
		const self, slow, ahead, behind, garbling, silent, foreign, absent = 0, 1, 2, 3, 4, 5, 6, 7
		n, peers := c.signers[self], c.signers[self].openScripted()
		n.state.Mandate = c.keys.Next(c.genesis.Tip()).Mandate // so that the producer is named twice
		for _, h := range c.signers[slow:absent] {
			peers.connected = append(peers.connected, h.key())
		}
		peers.answer = func(ctx context.Context, from ledger.Key, request []byte) ([]byte, error) {
			who, _ := c.keys.Set.Index(from)
			condition := standing.Condition{TimeMillis: uint64(time.Now().Add(map[int]time.Duration{ahead: time.Minute, behind: -time.Minute}[who]).UnixMilli())}
			switch {
			case request[0] == rollcall.CallRelease && who == foreign:
				return nil, nil
			case request[0] == rollcall.CallRelease:
				return codec.Encode(&rollcall.Release{Version: "v1"}), nil
			case who == slow:
				time.Sleep(time.Second)
			case who == garbling:
				condition.Phase = tenure.Active + 1
			case who == silent:
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return codec.Encode(&condition), nil
		}
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		signers, producers := n.RollCall(ctx)
		require.Equal(t, rollcall.Patience, time.Since(began))
		require.Len(t, producers, 1)
		for who, m := range signers {
			require.Equal(t, who != absent, m.Connected, who)
			require.Equal(t, who < foreign, m.Release != nil, who)
			require.Equal(t, who < garbling, m.Condition != nil, who)
			require.Equal(t, map[int]time.Duration{ahead: time.Minute, behind: -time.Minute}[who], m.Ahead, who)
		}
		require.Equal(t, n.Condition().Phase, signers[self].Condition.Phase)
		require.Equal(t, n.Release(), *signers[self].Release)
	})
}

type sharedLog struct {
	mu   sync.Mutex
	text string
}

func (l *sharedLog) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.text += string(line)
	return len(line), nil
}

func (l *sharedLog) count(words string) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return strings.Count(l.text, words)
}

func TestTheLogSaysOnceThatBlocksHaveStoppedAndOnceThatTheyFlow(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, story, _ := newStoried(t)
		n, log := c.signers[0], new(sharedLog)
		n.openScripted()
		n.log = slog.New(slog.NewTextHandler(log, nil))
		require.False(t, n.Flowing(), "a fresh genesis is no block")
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { _ = n.reportFlow(ctx) }()
		saidAfter := func(seconds time.Duration) []int {
			time.Sleep(seconds * time.Second)
			synctest.Wait()
			return []int{log.count("no new block"), log.count("flowing again")}
		}
		require.Equal(t, []int{0, 0}, saidAfter(2))
		story.Tell(n.Chain(), 1)
		require.Equal(t, []int{0, 0}, saidAfter(10))
		require.Equal(t, []int{1, 0}, saidAfter(30))
		story.Tell(n.Chain(), 2)
		require.Equal(t, []int{1, 1}, saidAfter(2))
	})
}

func TestAGenesisInTheFutureRaisesNoAlarm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newClusterDated(t, time.Now().Add(time.Hour), 1).signers[0]
		n.openScripted()
		n.checkDate()
		require.False(t, n.Alarms().Raised(alarm.FutureTip))
	})
}

// Such a block may be real and saved, so a node must wait for it. But it must say so.
func TestACertificateWhoseBlockNobodyShowsRaisesAnAlarm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, 1, 1)
		c.start()
		c.confirm(0)
		time.Sleep(withheldAfter + 500*time.Millisecond)
		signer := c.signers[0]
		require.Empty(t, signer.Alarms().List())

		forged := ledger.Anchor{Height: signer.Chain().Tip().Height + 1, Hash: ledger.Hash{1}}
		forged.Certificate = c.keys.Certify(c.genesis.ChainID(), ledger.Signing(forged.Height, forged.Hash))
		for _, h := range c.hosts() {
			(*handler)(h.Node).Receive(ledger.Key{9}, tenure.Encode(&tenure.Status{Tip: forged}))
		}
		time.Sleep(withheldAfter - 2*time.Second)
		require.Empty(t, signer.Alarms().List())
		time.Sleep(4 * time.Second)
		require.True(t, signer.Alarms().Raised(alarm.BlockWithheld))

		for _, h := range c.hosts() {
			h.stop()
		}
		c.start()
		c.confirm(1)
		require.Empty(t, signer.Alarms().List())
	})
}
