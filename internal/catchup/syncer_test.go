package catchup

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestANewNodeReachesTheTipThroughSwitches(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	w.honest.Grow(9).Switch().Grow(19).Switch().Add(0, func(*ledger.Block) {}).Grow(maxHeads + 30)
	w.mine(w.honest.Anchor(5), w.honest.Anchor(10))
	w.mine(w.honest.Anchor(20), w.honest.Anchor(30), w.honest.Anchor(40))
	server, n := w.holder(w.honest, w.honest.Height()), w.holder(w.honest, 0)
	n.keepBodies = true
	n.Heard(n.link(server.respond), w.honest.Height())
	n.start().reaches(w.honest.Height())

	require.Equal(t, w.honest.Height()-1, uint64(len(distinct(n, kindRun))), "an empty block needs no body")
	require.Len(t, distinct(n, kindTrace), 1, "one batch of heads answers for many anchors")
	eventually(t, func() bool { return n.tracker.View().AnchoredHeight == 40 })
}

func distinct(n *node, kind uint8) map[request]bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	requests := map[request]bool{}
	for _, calls := range n.calls {
		for _, r := range calls {
			if r.kind == kind {
				requests[r] = true
			}
		}
	}
	return requests
}

func TestLyingSlowAndDeadPeersAreLeftBehind(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	w.mine(w.honest.Grow(150).Anchor(100))
	server, n := w.holder(w.honest, 150), w.holder(w.honest, 0)
	var liars []ledger.Key
	for _, bad := range []responder{babble, tamper(server.respond), hang, hang, refuse} {
		liars = append(liars, n.link(bad))
		n.Heard(liars[len(liars)-1], 1<<60)
	}
	honest := n.link(server.respond)
	n.Heard(honest, 150)
	n.start().reaches(150)
	require.Nil(t, n.Stalled())
	require.Less(t, n.asked(kindRun, liars[0]), 150, "a liar is not asked for everything")
}

func TestAPeerThatLiedIsAskedLast(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	server, n := w.holder(w.honest.Grow(3), 3), w.holder(w.honest, 0)
	liar, honest := n.link(tamper(server.respond)), n.link(server.respond)
	_, err := n.FetchBlock(t.Context(), w.honest.Hash(1), &w.honest.Blocks[1].Head, liar)
	require.NoError(t, err)
	eventually(t, func() bool { // it may have lost the race, unheard
		_, _ = n.FetchBlock(t.Context(), w.honest.Hash(1), &w.honest.Blocks[1].Head, liar)
		return slices.ContainsFunc(n.peers.candidates(new(question), n.chain.Tip()), func(c candidate) bool { return c.lied })
	})
	for range 20 {
		var first ledger.Key
		require.NoError(t, n.ask(t.Context(), question{request: request{kind: kindHeads, height: 1, number: 1}, hint: liar, pace: pace{time.Hour, 1, 1, 0.5, 1},
			take: func(a answer) error { first = a.from; return nil }}))
		require.Equal(t, honest, first)
	}
}

func TestANodeThatHearsNothingAsks(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	server, n := w.holder(w.honest.Grow(5), 5), w.holder(w.honest, 2)
	n.link(server.respond)
	n.start().reaches(5)
}

func TestAForgedHistoryIsRefusedByRunningAndNewNodes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	w.settle(w.honest.Grow(12).Anchor(8))
	forged := w.honest.Branch(2).Grow(40)
	forger := w.holder(forged, 40)
	w.mine(forged.Anchor(40))
	w.mine(w.honest.Anchor(12))

	running := w.holder(w.honest, 12)
	running.Heard(running.link(forger.respond), 40)
	running.start()
	eventually(t, func() bool { return running.tracker.View().AnchoredHeight == 12 })

	// One new node meets only the forger at first, and another never does.
	eclipsed, late := w.holder(w.honest, 0), w.holder(w.honest, 0)
	eclipsed.Heard(eclipsed.link(forger.respond), 40)
	eclipsed.start()
	eventually(t, func() bool { return eclipsed.asked(kindTrace) > 3 })
	require.Zero(t, eclipsed.chain.Tip().Height)
	eclipsed.link(running.respond)
	late.link(running.respond)

	for _, n := range []*node{running, eclipsed, late.start()} {
		n.reaches(12)
		eventually(t, func() bool { return n.tracker.View().AnchoredHeight == 12 })
		view := n.tracker.View()
		require.Empty(t, view.Alarms)
		require.True(t, slices.ContainsFunc(view.Rivals, func(r finality.Rival) bool { return r.Hash == forged.Hash(40) }))
	}
}

func TestNoBlockIsCommittedBeforeTheBaseChainIsRead(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	w.settle(w.honest.Grow(5).Anchor(5))
	forged := w.honest.Branch(0).Grow(9)
	n := w.holder(w.honest, 0)
	n.Heard(n.link(w.holder(forged, 9).respond), 9)
	require.ErrorIs(t, n.advance(t.Context(), new(retryState)), errNotAdmitted)
	n.link(w.holder(w.honest, 5).respond)
	n.start().reaches(5)
}

func TestAPeerOnARivalChainAboveTheFinalHeightHaltsTheNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	w.settle(w.honest.Grow(8).Anchor(4))
	n := w.holder(w.honest, 8)
	rival := n.link(w.holder(w.honest.Branch(6).Grow(10), 10).respond)
	n.start()
	eventually(t, func() bool { n.Heard(rival, 10); return n.tracker.View().Halted })
	require.Equal(t, finality.RivalChain, n.tracker.View().Alarms[0].Kind)
	n.reaches(8)
}

func TestACertifiedBlockWithAForgedTransferIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	w.honest.Grow(2).Add(1, func(b *ledger.Block) {
		b.Transfers[0][len(b.Transfers[0])-40] ^= 1
		b.TransferRoot = ledger.TransferRoot(b.Transfers)
	})
	n := w.holder(w.honest, 0)
	n.Heard(n.link(w.holder(w.honest, 3).respond), 3)
	run(t, n.follower.Run)
	eventually(t, func() bool { return n.tracker.View().Settled })
	require.ErrorIs(t, n.advance(t.Context(), new(retryState)), chain.ErrInvalid)
	n.reaches(2)
}

func TestAnAnchorThatItsSignersLackHaltsTheNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	w.settle(w.honest.Grow(8).Anchor(4))
	w.mine(w.honest.Branch(2).Grow(30).Anchor(30))
	n := w.holder(w.honest, 8)
	n.links[w.honest.Genesis.Signers.Signers[0].Key] = w.holder(w.honest, 8).respond
	n.start()
	eventually(t, func() bool { return n.tracker.View().Halted })
	require.Equal(t, finality.HeadsWithheld, n.tracker.View().Alarms[0].Kind)
	require.EqualValues(t, 4, n.tracker.View().FinalHeight)
}

func TestHeadsNeedTheirCertificatesAndTheTrackersConsent(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	w.mine(w.honest.Grow(4).Anchor(4))
	forged, n := w.honest.Branch(1).Grow(3), w.holder(w.honest, 0)
	run(t, n.follower.Run)
	eventually(t, func() bool { return n.tracker.Show(w.honest.Heads()) == nil && n.tracker.View().Goal == 4 })
	eventually(t, func() bool { return n.tracker.View().Settled }) // it admits nothing until its base source has answered

	tips, err := n.checkHeads(ledger.Key{}, n.chain.Tip(), signedList{*forged.Signed[1], *forged.Signed[2], *forged.Signed[3]})
	require.NoError(t, err)
	require.Len(t, tips, 1, "only the block that the chains share")

	uncertified := ledger.Signed{Head: w.honest.Signed[2].Head, Certificate: forged.Signed[2].Certificate}
	_, err = n.checkHeads(ledger.Key{}, n.chain.Tip(), signedList{*w.honest.Signed[1], uncertified})
	require.ErrorIs(t, err, errLie)
}

func TestAnAnchorThatLandsDuringAFetchOverrulesIt(t *testing.T) {
	t.Parallel()
	for _, kind := range []uint8{kindRun, kindPiece} {
		w := newWorld(t, 2)
		anchored := w.honest.Grow(smallSnapshot).Branch(0).Grow(2)
		server, n := w.snapshotter(smallSnapshot), w.holder(w.honest, 0)
		land := sync.OnceFunc(func() {
			w.mine(anchored.Anchor(2))
			eventually(t, func() bool { return n.tracker.Show(anchored.Heads()) == nil && n.tracker.View().Goal == 2 })
		})
		n.Heard(n.link(func(ctx context.Context, r request) ([]byte, error) {
			if r.kind == kind {
				land()
			} else if r.kind == kindRun {
				return nil, nil
			}
			return server.respond(ctx, r)
		}), smallSnapshot)
		run(t, n.follower.Run)
		eventually(t, func() bool { return n.tracker.View().Settled })
		require.ErrorIs(t, n.advance(t.Context(), new(retryState)), errNotAdmitted)
		require.Zero(t, n.chain.Tip().Height)
	}
}

func TestANodeWithNoBalancesGetsThemFromPeers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	disk, genesis := vfs.NewMem(), ledgertest.NewSigners(0, 1).Genesis()
	var balances bytes.Buffer
	opening, err := accounts.DevOpening(2, ledger.DevOpening{Keyed: 1, Balance: 7}, &balances)
	require.NoError(t, err)
	require.NoError(t, durable.WriteFile(disk, "balances", balances.Bytes()))
	opening.Dev = nil
	genesis.Opening, genesis.Base, w.honest.Genesis = opening, w.honest.Genesis.Base, genesis
	founder, err := chain.Open(chain.Config{FS: disk, Dir: "chain", Genesis: genesis, Balances: "balances"})
	require.NoError(t, err)

	n := w.node(w.honest.Open(vfs.NewMem()), true)
	require.True(t, n.chain.NeedsSnapshot())
	n.link(w.node(founder, true).respond)
	n.start()
	eventually(t, func() bool { return !n.chain.NeedsSnapshot() })
	account, _ := n.chain.Account(ledger.KeyOf(ledger.DevKey(0)))
	require.EqualValues(t, 7, account.Balance)
}

func TestAnEmptyNodeBuildsTheOpeningOnlyIfNoPeerHasALaterState(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	empty := func() *node {
		c, err := chain.Open(chain.Config{FS: vfs.NewMem(), Dir: "chain", Genesis: w.honest.Genesis, DeferOpening: true})
		require.NoError(t, err)
		require.True(t, c.NeedsSnapshot())
		return w.node(c, false)
	}
	founder := empty().start()
	eventually(t, func() bool { return !founder.chain.NeedsSnapshot() })

	w.mine(w.honest.Grow(smallSnapshot + 2).Anchor(smallSnapshot))
	server := w.snapshotter(smallSnapshot)
	for name, c := range map[string]struct {
		far       responder
		firstBody uint64
	}{
		"a snapshot":            {server.respond, smallSnapshot + 1},
		"no snapshot":           {lacks(server.respond, kindOffers, 0), 1},
		"an offer and no piece": {lacks(server.respond, kindPiece, smallSnapshot), 1},
	} {
		n := empty()
		n.Heard(n.link(c.far), w.honest.Height())
		n.start().reaches(w.honest.Height())
		require.Equal(t, c.firstBody, n.chain.FirstBody(), name)
	}
}

func TestAHeldBlockIsNotFetchedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	server, n := w.holder(w.honest.Grow(3), 3), w.holder(w.honest, 2)
	require.NoError(t, n.chain.Hold(w.honest.Blocks[3], nil))
	n.Heard(n.link(server.respond), 3)
	n.start().reaches(3)
	require.Zero(t, n.asked(kindRun))
}

func TestACertificateThatOnlyTheBaseChainHasIsEnough(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	w.mine(w.honest.Grow(3).Anchor(3))
	signer, other := w.holder(w.honest, 2), w.holder(w.honest, 0)
	require.NoError(t, signer.chain.Hold(w.honest.Blocks[3], nil))
	other.link(signer.respond)
	other.start()
	eventually(t, func() bool { return other.tracker.View().Goal == 3 })
	signer.start().reaches(3)
	other.reaches(3)
}

func TestFetchBlockGetsPastAHungHintToWhoeverComesToHoldIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	holder, n := w.holder(w.honest.Grow(3), 2), w.holder(w.honest, 2)
	hint, late := n.link(hang), n.link(holder.respond)
	n.link(tamper(w.holder(w.honest, 3).respond))
	n.link(func(context.Context, request) ([]byte, error) { return NewRuns(w.honest.Blocks[2]).Reply(0), nil })
	fetched := make(chan *ledger.Block, 1)
	go func() {
		block, _ := n.FetchBlock(t.Context(), w.honest.Hash(3), &w.honest.Blocks[3].Head, hint)
		fetched <- block
	}()
	eventually(t, func() bool { return n.asked(kindRun, late) > 1 || len(fetched) > 0 })
	require.NoError(t, holder.chain.Hold(w.honest.Blocks[3], nil))
	require.Equal(t, codec.Encode(w.honest.Blocks[3]), codec.Encode(<-fetched))

	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := n.FetchBlock(ended, ledger.Hash{1}, nil, hint)
	require.ErrorIs(t, err, context.Canceled)
}

// Three pieces, and a first snapshot at height 140.
const (
	manyAccounts  = 140_000
	manySnapshot  = 140
	smallSnapshot = 64
)

func TestANodeThatIsFarBehindJumpsToASnapshotWhateverLiarsSend(t *testing.T) {
	t.Parallel()
	w := newWorld(t, manyAccounts)
	w.honest.Grow(9).Switch().Grow(2*manySnapshot + 5)
	w.mine(w.honest.Anchor(10), w.honest.Anchor(200))
	server, n := w.snapshotter(manySnapshot), w.holder(w.honest, 0)
	eventually(t, func() bool { return server.chain.Snapshots()[0].Height > manySnapshot })
	snapshot := server.chain.Snapshots()[0]
	require.EqualValues(t, 3, snapshot.Pieces)

	boast := func(ctx context.Context, r request) ([]byte, error) {
		if r.kind == kindOffers {
			return codec.Encode(&offerList{{1 << 60, 1}, {w.honest.Height(), 1}, {snapshot.Height, 1 << 31}}), nil
		}
		return nil, nil
	}
	// The honest peer gives no piece until the liar has given one.
	var lied atomic.Bool
	n.link(func(ctx context.Context, r request) ([]byte, error) {
		defer lied.CompareAndSwap(false, r.kind == kindPiece && r.height == snapshot.Height)
		return tamper(server.respond)(ctx, r)
	})
	n.link(boast)
	n.link(hang)
	n.Heard(n.link(func(ctx context.Context, r request) ([]byte, error) {
		if r.kind == kindPiece && r.height == snapshot.Height && !lied.Load() {
			return nil, nil
		}
		return lacks(server.respond, kindRun, snapshot.Height)(ctx, r)
	}), w.honest.Height())
	n.start().reaches(w.honest.Height())
	require.Equal(t, snapshot.Height+1, n.chain.FirstBody())
	require.Equal(t, []uint64{10}, n.chain.Switches())
	eventually(t, func() bool { return n.tracker.View().AnchoredHeight == 200 })
}

func TestASnapshotIsUsedOnlyWhereItIsQuickerOrTheOnlyWay(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	w.mine(w.honest.Grow(4*smallSnapshot + 2).Anchor(4 * smallSnapshot))
	server := w.holder(w.honest, w.honest.Height())
	run(t, server.chain.Run)
	eventually(t, func() bool { return len(server.chain.Snapshots()) > 0 })
	pruned := lacks(server.respond, kindRun, 4*smallSnapshot)

	for name, c := range map[string]struct {
		from              uint64
		keepBodies, jumps bool
		far               responder
	}{
		"far behind":                    {0, false, true, server.respond},
		"a little behind":               {3 * smallSnapshot, false, false, server.respond},
		"a little behind, none to give": {3 * smallSnapshot, false, true, pruned},
		"keeps bodies":                  {0, true, false, server.respond},
	} {
		n := w.holder(w.honest, c.from)
		n.keepBodies = c.keepBodies
		n.Heard(n.link(c.far), w.honest.Height())
		n.start().reaches(w.honest.Height())
		require.Equal(t, c.jumps, n.chain.FirstBody() > 1, name)
	}
}

func TestWithheldBlocksAreWaitedForAndNamed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	w.mine(w.honest.Grow(5).Anchor(5))
	n := w.holder(w.honest, 0)
	n.link(lacks(w.holder(w.honest, 5).respond, kindRun, 5))
	run(t, n.follower.Run, n.traceWanted)
	eventually(t, func() bool { return n.tracker.View().Settled && n.tracker.View().Goal == 5 })
	var wait retryState
	n.noteFailure(&wait, n.advance(t.Context(), &wait))
	require.NoError(t, n.Stalled())
	wait.since = wait.since.Add(-stallTimeout)
	n.noteFailure(&wait, n.advance(t.Context(), &wait))
	require.ErrorIs(t, n.Stalled(), errLacking)
}

func TestDamagedHeadsAndBodiesAreFetchedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	w.honest.Grow(9).Switch().Grow(19).Switch().Grow(smallSnapshot + 2)
	w.mine(w.honest.Anchor(10), w.honest.Anchor(20))
	server, disk := w.holder(w.honest, w.honest.Height()), vfs.NewMem()
	before := w.honest.Open(disk)
	w.honest.Tell(before, smallSnapshot)
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		defer stop()
		eventually(t, func() bool { return len(before.Snapshots()) > 0 })
	}()
	require.NoError(t, before.Run(ctx))
	require.NoError(t, before.Close())
	for _, dir := range []string{"chain/heads", "chain/bodies"} {
		names, err := disk.List(dir)
		require.NoError(t, err)
		require.NoError(t, durable.WriteFile(disk, disk.PathJoin(dir, slices.Min(names)), []byte(strings.Repeat("?", 4096))))
	}

	n := w.node(w.honest.Open(disk), true)
	_, err := n.chain.Block(5)
	require.ErrorIs(t, err, chain.ErrDamaged)
	n.link(tamper(server.respond))
	n.link(server.respond)
	run(t, n.chain.Run)
	n.start().reaches(w.honest.Height())
	for height := uint64(1); height <= w.honest.Height(); height++ {
		eventually(t, func() bool {
			_, headErr := n.chain.Signed(height)
			_, bodyErr := n.chain.Block(height)
			return headErr == nil && bodyErr == nil
		})
	}
	eventually(t, func() bool { return n.tracker.View().AnchoredHeight == 20 })
	require.Empty(t, n.tracker.View().Alarms)
}

func TestAFailedWriteStopsTheSyncer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	failing := &errorfs.Toggle{Injector: errorfs.ErrInjected}
	n := w.node(w.honest.Grow(3).Open(errorfs.Wrap(vfs.NewMem(), failing)), false)
	n.Heard(n.link(w.holder(w.honest, 3).respond), 3)
	failing.On()
	run(t, n.follower.Run)
	require.ErrorIs(t, n.Run(t.Context()), errorfs.ErrInjected)
}
