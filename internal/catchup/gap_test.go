package catchup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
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

func TestASignerFetchesTheHeadsThatItSkippedAtItsOwnPace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 2)
		w.honest.Grow(179).Renew().Grow(200)
		server := w.oldServer(192, 170, 180, 195)
		n := w.signer(vfs.NewMem())
		var asked []time.Time
		n.link(func(ctx context.Context, r request) ([]byte, error) {
			if r.kind == kindHeads && r.height < 128 {
				asked = append(asked, time.Now())
			}
			return lacks(server.respond, kindTrace, 170)(ctx, r)
		})
		// The others have dropped the old blocks, so no gap calls for their heads.
		n.hold.archived.Store(193)
		n.start().reaches(200)
		require.Greater(t, n.chain.FirstHead(), uint64(128))
		time.Sleep(time.Minute)
		synctest.Wait()
		for height := uint64(1); height <= 200; height++ {
			_, err := n.chain.Signed(height)
			require.NoError(t, err)
		}
		require.GreaterOrEqual(t, asked[len(asked)-1].Sub(asked[0]), oldHeadsInterval)
	})
}

// A stuckArchive has an empty bucket that takes no writes.
type stuckArchive struct {
	Archive
	due uint64
}

func (stuckArchive) Next() (uint64, bool)   { return 0, true }
func (a stuckArchive) Due() uint64          { return a.due }
func (stuckArchive) Sought() chain.Coverage { return nil }

func TestAGatewayWhoseBucketTakesNoWritesFetchesNoFinalSegmentOntoItsDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const due, tip = 32, 64
		w := newWorld(t, 2)
		w.honest.Grow(tip)
		full, skipper := w.snapshotter(tip), w.node(w.honest.Open(vfs.NewMem()), false)
		skipper.Heard(skipper.link(lacks(full.respond, kindRun, tip)), tip)
		skipper.start().reaches(tip)

		n := w.node(skipper.chain, true)
		n.archive = stuckArchive{due: due}
		n.link(full.respond)
		run(t, n.fillGaps)
		time.Sleep(time.Minute)
		for height := uint64(1); height <= tip; height++ {
			require.Equal(t, height >= due, n.chain.HasBody(height), "block %d", height)
		}
		require.Equal(t, chain.Span{First: 1, Last: due - 1}, n.Gap())
	})
}

// A storyArchive has a whole story.
type storyArchive struct {
	Archive
	*chaintest.Story
}

func (a storyArchive) Through() uint64 { return a.Height() }

func (a storyArchive) Signed(_ context.Context, height uint64) (*ledger.Signed, error) {
	return a.Story.Signed[height], nil
}

func (a storyArchive) Block(_ context.Context, height uint64) (*ledger.Block, error) {
	return a.Blocks[height], nil
}

func TestWhatNoPeerHasIsRepairedFromTheGatewaysOwnBucket(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w, disk := newWorld(t, 2), vfs.NewMem()
		n := w.node(w.honest.Grow(40).Open(disk), true)
		w.honest.Tell(n.chain, 40)
		for _, name := range []string{"chain/heads/000000000000.log", "chain/bodies/000000000000.log"} {
			file, err := disk.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("rot"), 100)
			require.NoError(t, errors.Join(err, file.Close()))
		}
		readFirst := func() error {
			_, headErr := n.chain.Signed(1)
			_, bodyErr := n.chain.Block(1)
			return errors.Join(headErr, bodyErr)
		}
		require.ErrorIs(t, readFirst(), chain.ErrDamaged)
		require.Len(t, n.chain.Damaged(), 2)
		n.archive = storyArchive{Story: w.honest}
		n.link(claiming(custody{}))
		run(t, n.repair)
		time.Sleep(time.Minute)
		require.NoError(t, readFirst())
	})
}

// Old files that are put back can have a head listed as damaged, which the node then finds that it had skipped.
func TestRepairingAHeadThatTurnsOutToBeSkippedDoesNotStopAGateway(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	w.honest.Grow(9).Renew().Grow(29).Switch().Grow(39).Renew().Grow(80)
	server := w.oldServer(64, 5, 10, 20, 30, 40, 50, 70, 75)
	n := w.node(w.honest.Open(vfs.NewMem()), true)
	n.link(lacks(lacks(lacks(server.respond, kindTrace, 40), kindRun, 64), kindHeads, 1))
	n.start().reaches(80)

	repairer := w.node(n.chain, true)
	repairer.archive = storyArchive{Story: w.honest}
	for _, damage := range []chain.Damage{{Height: 20, Head: true}, {Height: 20}} {
		err := repairer.repairOne(t.Context(), damage, nil)
		require.ErrorIs(t, err, chain.ErrPruned)
		require.False(t, isFatal(err), "%v", err)
	}
}
