package catchup

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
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
