package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// stays checks that a condition holds at every moment of half a minute.
func (c *cluster) stays(what string, holds func() bool) {
	c.t.Helper()
	for range 600 {
		require.True(c.t, holds(), what)
		time.Sleep(50 * time.Millisecond)
	}
}

func TestAGatewayIsCurrentInAStallOnlyWhileAQuorumVouchesForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 30, 1, 69)
		c.start()
		c.confirm(0)
		c.until("the gateway is current", c.gateway.current)
		c.stays("blocks come", c.gateway.current)
		require.Greater(t, c.signers[2].facts().LastSigned, uint64(1))

		height := c.gateway.Chain().Tip().Height
		c.until("a block has just come", func() bool { return c.gateway.Chain().Tip().Height > height })
		c.producer.stop()
		c.signers[0].stop()
		c.stays("70% vouch for it", c.gateway.current)

		c.signers[1].wipe()
		time.Sleep(standing.MaxStaleness)
		c.signers[1].start()
		c.stays("a signer with an empty disk cannot vouch", func() bool { return !c.gateway.current() })

		c.signers[0].start()
		c.until("the gateway is current again", c.gateway.current)
	})
}

// The signers withhold the anchored block, and perhaps its head too. The anchor is too near to make the gateway catch up.
func TestNotEvenAQuorumCanVouchAgainstAnAnchor(t *testing.T) {
	for _, givesHead := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 1)
			n, peers := c.gateway, c.gateway.openScripted()
			peers.connected = []ledger.Key{c.signers[0].key()}
			n.network, n.state.Phase = denier{peers, n.Node}, tenure.Active
			ctx, cancel := context.WithCancel(t.Context())
			var parts sync.WaitGroup
			defer parts.Wait()
			defer cancel()
			for _, part := range []func(context.Context) error{n.base.Run, n.tracker.Run, n.watchStanding} {
				parts.Go(func() { _ = part(ctx) })
			}
			c.until("the signers have misled the gateway", n.current)

			block := c.keys.Sign(c.genesis.ChainID(), c.keys.Next(c.genesis.Tip(), c.payment(0)).Head)
			anchor := block.Anchor()
			require.NoError(t, c.baseChain.Source("all").Post(t.Context(), anchor.Op(), 0))
			require.NoError(t, c.baseChain.Mine(t.Context()))
			if givesHead {
				c.until("the anchor is valid", func() bool {
					require.NoError(t, n.tracker.Show([]ledger.Head{block.Head}))
					return n.tracker.View().Goal == 1
				})
			}
			time.Sleep(standing.MaxStaleness + time.Second)
			c.stays("it takes itself for current, though a later block is anchored", func() bool { return !n.current() })
		})
	}
}

// A denier has every peer tell a gateway that it has signed nothing.
type denier struct {
	peer.Network
	gateway *Node
}

func (d denier) Send(to ledger.Key, _ peer.Lane, frame []byte) {
	message, _ := standing.Decode(frame)
	if question, ok := message.(*standing.Question); ok {
		_ = d.gateway.receiveStanding(to, standing.Encode(&standing.Answer{Nonce: question.Nonce}))
	}
}

func TestAnUnlistedGatewayThatReachesTooFewSignersStaysCurrentThroughAListedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, hidden := newCluster(t, 20, 80), new(atomic.Bool)
		c.start()
		unlisted := c.addUnlisted(func(n peer.Network) peer.Network { return hiding{n, c.signers[1].key(), hidden} })
		c.until("it is current", unlisted.current)
		hidden.Store(true)
		c.stays("the listed gateway asks for it", unlisted.current)
		require.Less(t, unlisted.awaitNewRound(), 50*time.Millisecond, "a read has the signers asked at once")
		c.gateway.stop()
		time.Sleep(standing.MaxStaleness)
		c.stays("nobody asks for it", func() bool { return !unlisted.current() })
	})
}

// A read with a token waits only while the gateway is not current.
func TestAGatewayStaysCurrentThroughAHandOffWithThirtyPercentDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 30, 35, 35)
		c.start()
		c.confirm(0)
		c.until("the gateway is current", c.gateway.current)
		c.signers[0].stop()
		c.producer.stop()
		c.stays("no producer leads", c.gateway.current)
		c.producer.start()
		c.stays("a new turn begins", c.gateway.current)
		c.confirm(1)
	})
}

func TestNoTwoRoundsOfQuestionsHaveTheSameNonce(t *testing.T) {
	config := newCluster(t, 1).gateway.config
	require.NotEqual(t, config.standing().NewNonce(), config.standing().NewNonce(), "another gateway could repeat an old answer")
}

func (h *host) current() bool {
	view, _ := h.Standing()
	return view.Current(time.Now())
}

// awaitNewRound waits as a read with no token does, and returns how long that took.
func (h *host) awaitNewRound() time.Duration {
	time.Sleep(time.Microsecond)
	came := time.Now()
	h.AskSigners()
	for view, replaced := h.Standing(); view.VouchedAt.Before(came); view, replaced = h.Standing() {
		<-replaced
	}
	return time.Since(came)
}

// A forgetfulSource is a base node whose answer to one waiting call has gone to a copy of the caller's machine.
type forgetfulSource struct {
	base.Source
	forgets *atomic.Bool
}

func (s forgetfulSource) Tip(ctx context.Context, known ledger.Hash) (uint64, ledger.Hash, error) {
	height, tip, err := s.Source.Tip(ctx, known)
	if s.forgets.Swap(false) {
		<-ctx.Done()
		return 0, ledger.Hash{}, ctx.Err()
	}
	return height, tip, err
}

func TestAGatewayAsksItsBaseNodeAgainOnceSignersSayThatMoreIsFinal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, forgets := newCluster(t, 1), new(atomic.Bool)
		c.gateway.config.Source = forgetfulSource{c.gateway.config.Source, forgets}
		c.start()
		c.confirm(0)
		forgets.Store(true)
		for c.signers[0].Tracker().View().FinalHeight == 0 {
			require.NoError(t, c.baseChain.Mine(t.Context()))
			time.Sleep(time.Second)
		}
		time.Sleep(time.Second)
		require.NotZero(t, c.gateway.Tracker().View().FinalHeight)
	})
}

func TestSignersReportTheirFinalHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterUnder(t, ledger.SignedStatus.Since()-1, 1)
		c.start()
		c.confirm(0)
		for c.gateway.Tracker().View().FinalHeight == 0 {
			require.NoError(t, c.baseChain.Mine(t.Context()))
			time.Sleep(time.Second)
		}
		came := time.Now()
		c.gateway.awaitNewRound()
		own := c.gateway.Tracker().View()
		view, _ := c.gateway.Standing()
		require.Equal(t, own.FinalHeight, view.Elsewhere.Final)
		require.Equal(t, own.Fork.Tip().Height, view.Elsewhere.Base)
		require.Equal(t, own.AnchoredHeight, c.signers[0].facts().Anchored)
		require.True(t, view.SettledAt.After(came))
	})
}

// A downSource is a base node that can be made not to answer.
type downSource struct {
	base.Source
	down *atomic.Bool
}

func (s downSource) Tip(ctx context.Context, known ledger.Hash) (uint64, ledger.Hash, error) {
	if s.down.Load() {
		return 0, ledger.Hash{}, errors.New("down")
	}
	return s.Source.Tip(ctx, known)
}

// To the gateway, signers in a stall look just like signers who were replaced while it was cut off.
func TestSignersWhoMayHaveRetiredCannotVouchForAGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const baseInterval = 3 * time.Second
		c := newClusterWith(t, func(g *ledger.Genesis) { g.Base.IntervalMillis = uint64(baseInterval.Milliseconds()) }, 31, 69)
		down := new(atomic.Bool)
		c.gateway.config.Source = downSource{c.gateway.config.Source, down}
		c.start()
		c.confirm(0)
		c.until("the gateway is current", c.gateway.current)
		c.producer.stop()
		c.stays("all vouch for it", c.gateway.current)

		down.Store(true)
		time.Sleep(base.MaxTipWait + ledger.FinalDepth*baseInterval + standing.MaxStaleness)
		c.stays("it cannot tell who the signers are", func() bool { return !c.gateway.current() })
		down.Store(false)
		c.until("the gateway is current again", c.gateway.current)
	})
}

// A wallet's first payment begins with a read that has no token.
func TestAGatewayStaysCurrentWithoutItsBaseNodeWhileBlocksCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const baseInterval = 3 * time.Second
		c := newClusterWith(t, func(g *ledger.Genesis) { g.Base.IntervalMillis = uint64(baseInterval.Milliseconds()) }, 31, 69)
		down := new(atomic.Bool)
		c.gateway.config.Source = downSource{c.gateway.config.Source, down}
		c.start()
		c.confirm(0)
		down.Store(true)
		time.Sleep(base.MaxTipWait + ledger.FinalDepth*baseInterval + standing.MaxStaleness)
		c.confirm(1)
		c.stays("blocks come, and signers vouch for it", c.gateway.current)
	})
}

// It cannot tell its disk from an old copy, on which less is final than it has shown.
func TestAGatewayThatRestartsAnswersOnlyOnceItHasReadTheBaseChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, down := newCluster(t, 1), new(atomic.Bool)
		c.gateway.config.Source = downSource{c.gateway.config.Source, down}
		c.start()
		c.confirm(0)
		require.NoError(t, c.baseChain.Mine(t.Context()))
		c.until("the gateway has read a base block", func() bool { return c.gateway.Base().Fork().Tip().Height == 1 })
		c.gateway.stop()
		down.Store(true)
		c.gateway.start()
		c.stays("it has not read the base chain", func() bool { return !c.gateway.caughtUp() })
		down.Store(false)
		c.confirm(1)
	})
}

// A stuckSource is a base node that has lost its peers. It answers, but always with one tip.
type stuckSource struct {
	base.Source
	height uint64
	tip    ledger.Hash
}

func (s stuckSource) Tip(_ context.Context, known ledger.Hash) (uint64, ledger.Hash, error) {
	if known == s.tip {
		time.Sleep(time.Second)
	}
	return s.height, s.tip, nil
}

// noticesAStuckBaseNode reports whether a gateway does so within some base intervals, if most of the weight shares that node.
func noticesAStuckBaseNode(t *testing.T, intervals time.Duration) (noticed bool) {
	synctest.Test(t, func(t *testing.T) {
		const baseInterval = 3 * time.Second
		c := newClusterWith(t, func(g *ledger.Genesis) {
			g.Base.IntervalMillis, g.Settings.RuleVersion = uint64(baseInterval.Milliseconds()), ledger.SignedStatus.Since()-1
		}, 25, 75)
		end, source := time.Now().Add(intervals*baseInterval), c.gateway.config.Source
		height, tip, err := source.Tip(t.Context(), ledger.Hash{})
		require.NoError(t, err)
		c.gateway.config.Source, c.signers[1].config.Source = stuckSource{source, height, tip}, stuckSource{source, height, tip}
		c.start()
		c.confirm(0)
		require.NoError(t, c.baseChain.Mine(t.Context()))
		time.Sleep(time.Until(end))
		view, _ := c.gateway.Standing()
		noticed = view.Blind
	})
	return noticed
}

func TestAGatewayWhoseBaseNodeHasLongStoodStillTakesItForLost(t *testing.T) {
	require.True(t, noticesAStuckBaseNode(t, ledger.FinalDepth+1))
}

func TestOneSignersBaseBlockShowsThatABaseNodeIsStuck(t *testing.T) {
	const symptom = "the gateway still trusts its base node"
	if knownbug.Expect(t, symptom) {
		return
	}
	require.True(t, noticesAStuckBaseNode(t, 3), symptom)
}
