package catchup

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/alarm"
)

func TestAnArchiveFillsWhatASnapshotSkippedAndRaisesAnAlarmUntilItHas(t *testing.T) {
	t.Parallel()
	const middle = smallSnapshot / 2
	w := newWorld(t, 2)
	w.honest.Grow(smallSnapshot + 3)
	full := w.snapshotter(smallSnapshot)
	n := w.node(w.honest.Open(vfs.NewMem()), true)
	n.Heard(n.link(lacks(full.respond, kindRun, smallSnapshot)), w.honest.Height())
	n.start().reaches(w.honest.Height())
	eventually(t, func() bool { return n.alarms.Raised(alarm.HistoryGap) })
	require.Equal(t, chain.Span{First: 1, Last: smallSnapshot}, n.Gap())

	// One block that nobody has does not keep it from fetching the others.
	n.link(tamper(full.respond))
	n.link(func(ctx context.Context, r request) ([]byte, error) {
		if r.kind == kindRun && r.height == middle {
			return nil, nil
		}
		return full.respond(ctx, r)
	})
	eventually(t, func() bool { return n.Gap().Last == middle && n.chain.HasBody(1) && n.chain.HasBody(middle-1) })
	require.True(t, n.alarms.Raised(alarm.HistoryGap))

	n.link(full.respond)
	eventually(t, func() bool { return !n.alarms.Raised(alarm.HistoryGap) })
	for height := uint64(1); height <= w.honest.Height(); height++ {
		block, err := n.chain.Block(height)
		require.NoError(t, err)
		require.Equal(t, w.honest.Blocks[height].Transfers, block.Transfers)
	}
}

func TestAnArchiveThatSkippedHeadsTakesOnlyThoseThatLeadToItsOwn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	w.honest.Grow(9).Renew().Grow(29).Switch().Grow(39).Renew().Grow(80)
	server := w.oldServer(64, 5, 10, 20, 30, 40, 50, 70, 75)
	n := w.node(w.honest.Open(vfs.NewMem()), true)
	n.link(lacks(lacks(lacks(server.respond, kindTrace, 40), kindRun, 64), kindHeads, 1))
	n.start().reaches(80)
	require.Greater(t, n.chain.FirstHead(), uint64(1))

	// Retired keys have signed another past.
	forged := w.honest.Branch(3).Grow(45)
	forger := n.link(w.holder(forged, 45).respond)
	eventually(t, func() bool { return n.asked(kindHeads, forger) > 1 })
	_, err := n.chain.Signed(20)
	require.ErrorIs(t, err, chain.ErrPruned)

	n.link(server.respond)
	eventually(t, func() bool { return n.Gap().Len() == 0 })
	for height := uint64(1); height <= 80; height++ {
		block, err := n.chain.Block(height)
		require.NoError(t, err)
		require.Equal(t, w.honest.Hash(height), block.Hash())
	}
}
