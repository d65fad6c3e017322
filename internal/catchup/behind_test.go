package catchup

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// doling gives one block in each period, in the order asked.
func doling(period time.Duration, far responder) responder {
	pace := rate.NewLimiter(rate.Every(period), 1)
	return func(ctx context.Context, r request) ([]byte, error) {
		if r.kind != kindRun {
			return far(ctx, r)
		}
		return after(pace.Reserve().Delay(), far)(ctx, r)
	}
}

// jumpsOver has a signer with an empty disk take the snapshot at smallSnapshot, and then fetch from a peer.
func (w *world) jumpsOver(peer func(n *node, server responder) responder) *node {
	server, n := w.snapshotter(smallSnapshot), w.signer(vfs.NewMem())
	before, behind := lacks(server.respond, kindRun, smallSnapshot), peer(n, server.respond)
	n.Heard(n.link(func(ctx context.Context, r request) ([]byte, error) {
		if n.chain.Tip().Height < smallSnapshot {
			return before(ctx, r)
		}
		return behind(ctx, r)
	}), w.honest.Height())
	return n.start()
}

func TestOnASlowLinkTheTipComesBeforeTheBlocksThatASnapshotSkipped(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const top = smallSnapshot + 60
		w := newWorld(t, 2)
		w.honest.Grow(top)
		var early atomic.Int64
		n := w.jumpsOver(func(n *node, server responder) responder {
			slow := doling(50*time.Millisecond, server)
			return func(ctx context.Context, r request) ([]byte, error) {
				if r.kind == kindRun && r.height <= smallSnapshot && n.chain.Tip().Height < top {
					early.Add(1)
				}
				return slow(ctx, r)
			}
		})
		n.catchesUp(top, time.Minute)
		require.LessOrEqual(t, early.Load(), int64(gapBatch), "only one batch can have begun before the replay did")
		require.NotZero(t, n.Gap().Len())
		time.Sleep(time.Minute)
		require.Zero(t, n.Gap().Len())
	})
}

func TestABlockThatNobodyGivesDoesNotKeepASignerFromItsGap(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const withheld = smallSnapshot + 50
		w := newWorld(t, 2)
		w.honest.Grow(withheld + 10)
		n := w.jumpsOver(func(_ *node, server responder) responder {
			return func(ctx context.Context, r request) ([]byte, error) {
				switch {
				case r.kind != kindRun || r.height <= smallSnapshot:
					return server(ctx, r)
				case r.height == withheld:
					return hang(ctx, r)
				case r.height > smallSnapshot+windowBlocks:
					return after(3*time.Second, server)(ctx, r)
				}
				return after(2*time.Second, server)(ctx, r)
			}
		})
		time.Sleep(5 * time.Minute)
		require.EqualValues(t, withheld-1, n.chain.Tip().Height)
		require.False(t, n.FarBehind())
		require.Zero(t, n.Gap().Len())
	})
}

func TestOnlyANodeInALongReplayGivesUpItsStripes(t *testing.T) {
	t.Parallel()
	for top, isLong := range map[uint64]bool{2 * windowBlocks: false, 6 * windowBlocks: true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 2)
			server, n := w.holder(w.honest.Grow(top), top), w.holder(w.honest, 0)
			n.Heard(n.link(after(2*time.Second, server.respond)), top)
			var said bool
			for n.start(); n.chain.Tip().Height < top; time.Sleep(100 * time.Millisecond) {
				said = said || n.FarBehind()
			}
			require.Equal(t, isLong, said)
			time.Sleep(time.Second)
			require.False(t, n.FarBehind(), "it is at the tip")
		})
	}
}

// Stripes are of use only for the next block. A node that took them any sooner would stay a few blocks behind for good.
func TestANodeThatIsFarBehindAsksForStripesOnlyAtTheTip(t *testing.T) {
	for name, c := range map[string]struct {
		lacks, apartMillis, anchoredBeyond uint64
		isNear                             bool
	}{
		"one block":                {1, 2000, 0, true},
		"two blocks":               {2, 2000, 0, false},
		"ten short blocks":         {10, 40, 0, true},
		"a hundred short blocks":   {100, 40, 0, false},
		"a peer that showed fewer": {1, 2000, 1, false},
		"thirty blocks":            {30, 50, 0, false},
		"thirty in a window":       {30, 50, 0, true},
		"sixty in a window":        {60, 50, 0, false},
	} {
		genesis := ledgertest.NewSigners(0, 1).Genesis()
		if strings.HasSuffix(name, "in a window") {
			genesis.BlockIntervalMillis = c.apartMillis
		}
		var tips []*ledger.Tip
		for height := range c.lacks {
			tip := new(*genesis.Tip())
			tip.Height, tip.TimeMillis = height+1, height*c.apartMillis
			tips = append(tips, tip)
		}
		var l lag
		l.far.Store(true)
		l.sawHeads(tips, c.lacks+c.anchoredBeyond)
		require.Equal(t, c.isNear, !l.far.Load(), name)
	}
}

// What the copies take is lost to catching up, and at peak the new blocks alone need two fifths of 100 Mbit/s.
func TestAReplayFromManyPeersLeavesMostOfASlowLinkToFirstCopies(t *testing.T) {
	if testing.Short() {
		t.Skip("it signs many transfers")
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const blocks, transfers = 8, 30_000
		w := newWorldOf(t, chaintest.New(t, simchain.NewGenesis(time.Hour), 2, slices.Repeat([]uint64{1}, 40)...))
		var needed int64
		for height := 1; height <= blocks; height++ {
			w.honest.Add(transfers, func(*ledger.Block) {})
			needed += int64(ledger.TransferBytes(w.honest.Blocks[height].Transfers))
		}
		server, n := w.holder(w.honest, blocks), w.holder(w.honest, 0)
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Second)
		defer cancel()
		link := &downlink{bytesPerSecond: 6 << 20}
		for _, signer := range w.honest.Genesis.Signers.Signers {
			n.Heard(n.linkAs(signer.Key, after(50*time.Millisecond, link.from(ctx, server.respond))), blocks)
		}
		began := time.Now()
		n.start().catchesUp(blocks, time.Minute)
		time.Sleep(10 * time.Second) // for the copies that were still on their way
		t.Logf("%v, %.2f copies", time.Since(began), float64(link.loaded.Load())/float64(needed))
		require.Less(t, link.loaded.Load(), needed*3/2)
	})
}

func TestEachFallFarBehindLeavesOldBlocksLessOfTheLink(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const batch, away = time.Second, time.Minute
		w := newWorld(t, 2)
		n := w.holder(w.honest, 0)
		run(t, n.follower.Run)
		eventually(t, func() bool { return n.tracker.View().Settled })
		var pace gapPace
		waited := func() float64 {
			began := time.Now()
			pace.awaitTurn(t.Context(), n.Syncer, batch)
			return time.Since(began).Seconds()
		}
		require.Zero(t, waited())
		require.Equal(t, gapBatchBytes, pace.batchBytes())
		for _, rest := range []float64{3, 15, 15} {
			n.lag.far.Store(true)
			time.AfterFunc(away, n.lag.forget)
			require.InDelta(t, (away + stripesResume).Seconds(), waited(), 0.2)
			require.InDelta(t, rest, waited(), 0.2)
			require.Less(t, pace.batchBytes(), gapBatchBytes)
		}
	})
}

func TestANodeTrailsOnlyWhileItNeedsOneReplayAfterAnother(t *testing.T) {
	for name, c := range map[string]struct {
		replayed []uint64
		trailsTo uint64
	}{
		"in a row":          {[]uint64{10, 11, 13}, 14},
		"now and then":      {[]uint64{10, 11, 20, 21}, 0},
		"one block, thrice": {[]uint64{10, 10, 10}, 0},
		"no longer":         {[]uint64{10, 11, 12, 20}, 13},
	} {
		var l lag
		for _, height := range c.replayed {
			l.beginReplay(height, height)
		}
		require.Equal(t, c.trailsTo, l.trailsTo.Load(), name)
	}
}

func TestANodeThatOnlyTouchesTheTipNowAndThenGivesUpItsStripes(t *testing.T) {
	for atTheTip, isFar := range map[time.Duration]bool{time.Second: true, stripesResume: false} {
		synctest.Test(t, func(t *testing.T) {
			var l lag
			for range 3 {
				l.forget()
				time.Sleep(atTheTip)
				l.sawHeads([]*ledger.Tip{ledgertest.NewSigners(0, 1).Genesis().Tip()}, 1)
				time.Sleep(longReplay / 2)
				l.replayedBlock()
			}
			require.Equal(t, isFar, l.far.Load())
		})
	}
}
