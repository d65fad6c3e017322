package catchup

import (
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
)

const firstBodies = "chain/bodies/000000000000.log"

// spoilFirstBlock flips a bit of the first block in a file of bodies, and leaves its record's header whole.
func spoilFirstBlock(t *testing.T, disk vfs.FS, path string) {
	file, err := disk.Open(path)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	data[100] ^= 1
	require.NoError(t, durable.WriteFile(disk, path, data))
}

// mendsFrom checks that the node gets every block from a peer, and only then calls its copies sound.
func (n *node) mendsFrom(giver *node) {
	t := n.world.t
	run(t, n.fillGaps, n.repair)
	time.Sleep(time.Minute)
	require.True(t, n.lacksHistory() || n.Soundness().Damaged > 0, "it does not know that it lacks a block")
	n.linkSigner(1, giver.respond)
	time.Sleep(2 * time.Minute)
	for height := uint64(1); height <= n.chain.Tip().Height; height++ {
		_, err := n.chain.Block(height)
		require.NoError(t, err)
	}
	require.False(t, n.lacksHistory())
	require.Zero(t, n.Soundness())
}

func TestASignerDoesNotTakeALostFileOfBlocksForArchived(t *testing.T) {
	holding(t, 1, 130, func(t *testing.T, w *world) {
		running := vfs.NewCrashableMem()
		older := w.signer(running).commits(130).releases()
		disk := running.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, disk.Remove(firstBodies))
		n := w.signer(disk)
		require.LessOrEqual(t, n.releases().custody(0).archived, uint64(1), "it tells other signers that they need not fetch them")
		n.mendsFrom(older)
	})
}

func TestASignerWithNoRecordOfWhatItDroppedCountsNothingAsArchivedUnlessItIsMigrated(t *testing.T) {
	holding(t, 1, 130, func(t *testing.T, w *world) {
		running := vfs.NewCrashableMem()
		n := w.signer(running).commits(130)
		n.link(keeping(1, 63))
		n.releases()
		unrecorded := func() vfs.FS {
			disk := running.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, disk.Remove("chain/released.000000000064"))
			return disk
		}
		n = w.signer(unrecorded())
		require.Equal(t, chain.Span{First: 1, Last: 63}, n.Gap())
		n.link(keeping(1, 63))
		require.Zero(t, n.releases().Gap().Len())

		disk := unrecorded()
		require.NoError(t, chain.RecordReleased(disk, "chain"))
		require.EqualValues(t, 64, w.signer(disk).custody(0).archived)
		require.NoError(t, chain.RecordReleased(vfs.NewMem(), "chain"), "a folder that never had a chain")
	})
}

func TestASignerThatHasKeptEveryBlockNoLongerSaysThatSomeAreArchived(t *testing.T) {
	holding(t, 1, 130, func(t *testing.T, w *world) {
		disk := vfs.NewCrashableMem()
		n := w.signer(disk).commits(130)
		n.link(keeping(1, 63))
		require.EqualValues(t, 64, n.releases().chain.DroppedBelow())
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		_, err := chain.Open(chain.Config{FS: disk, Dir: "chain", Genesis: w.honest.Genesis, KeepBodies: true, MayHoldLater: true})
		require.NoError(t, err)
		require.Zero(t, w.signer(disk.CrashClone(vfs.CrashCloneCfg{})).custody(0).archived)
	})
}

func TestASignerLeavesToTheKeepersWhatItHasYetToFetchAgain(t *testing.T) {
	holding(t, 1, 1, func(t *testing.T, w *world) {
		n := w.signer(vfs.NewMem())
		for _, first := range []uint64{1, 64} {
			signer := n.link(claiming(custody{Span: chain.Span{First: first, Last: 130}}))
			bucket, err := AskBucket(t.Context(), n, signer)
			require.NoError(t, err)
			require.Equal(t, first, bucket.Archived)
		}
	})
}

func TestBlocksThatANewDiskFetchedAreReadBackAtEachStart(t *testing.T) {
	holding(t, 1, 99, func(t *testing.T, w *world) {
		const skipped = 100
		w.honest.Renew().Grow(200)
		running, older := vfs.NewCrashableMem(), w.signer(vfs.NewMem()).commits(130)
		n := w.signer(running).skipsHeadsTo(skipped)
		n.skipsTo(128, older).mendsFrom(older)
		n.commits(200)

		disk := running.CrashClone(vfs.CrashCloneCfg{})
		spoilFirstBlock(t, disk, firstBodies)
		n = w.signer(disk)
		require.EqualValues(t, skipped, n.chain.FirstHead())
		n.mendsFrom(older)
	})
}

func TestADamagedBlockThatASnapshotPassedIsNotCountedAsFetched(t *testing.T) {
	holding(t, 1, 130, func(t *testing.T, w *world) {
		running, older := vfs.NewCrashableMem(), w.signer(vfs.NewMem()).commits(130)
		w.signer(running).commits(40)
		disk := running.CrashClone(vfs.CrashCloneCfg{})
		spoilFirstBlock(t, disk, "chain/bodies/000000000032.log")
		w.signer(disk).skipsTo(128, older).mendsFrom(older)
	})
}

func TestCopiesAreNotSoundUntilTheyHaveBeenReadBack(t *testing.T) {
	holding(t, 1, 130, func(t *testing.T, w *world) {
		running := vfs.NewCrashableMem()
		w.signer(running).commits(130)
		c, err := chain.Open(chain.Config{FS: running.CrashClone(vfs.CrashCloneCfg{}), Dir: "chain", Genesis: w.honest.Genesis, KeepBodies: true})
		require.NoError(t, err)
		require.Zero(t, w.node(c, false).Soundness(), "at a node that keeps no history")
		n := w.node(c, true)
		require.Equal(t, Soundness{Unchecked: 128}, n.Soundness())
		run(t, c.Run)
		time.Sleep(time.Second)
		require.Zero(t, n.Soundness())
	})
}

func TestNodesThatHaveEachLostADifferentBlockMendEachOther(t *testing.T) {
	const top = 50
	// Each has lost one block, and all later ones are above its tip.
	setBack := func(w *world, height uint64, file string) *node {
		disk := vfs.NewCrashableMem()
		w.honest.Tell(w.honest.Open(disk), height)
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		spoilFirstBlock(t, disk, file)
		n := w.node(w.honest.Open(disk), false)
		run(w.t, n.chain.Run)
		return n
	}
	for name, height := range map[string]uint64{"both have the anchored head": top, "only the one with the higher tip has": top - 5} {
		t.Run(name, func(t *testing.T) {
			holding(t, 1, top, func(t *testing.T, w *world) {
				w.settle(w.honest.Anchor(top))
				low, high := setBack(w, height, firstBodies), setBack(w, top, "chain/bodies/000000000032.log")
				low.link(high.respond)
				if height == top {
					low.links[ledger.Key{1}] = lacks(high.respond, kindTrace, top)
				}
				high.link(low.respond)
				low.start()
				high.start()
				time.Sleep(time.Minute)
				require.Equal(t, []uint64{top, top}, []uint64{low.chain.Tip().Height, high.chain.Tip().Height})
			})
		})
	}
}

func TestASignerThatFetchedItsOldHeadsAgainCanLinkAnyBlockToItsTip(t *testing.T) {
	const skipped, top = 2100, 2112
	if testing.Short() {
		t.Skip("it needs two thousand blocks")
	}
	holding(t, 1, skipped-1, func(t *testing.T, w *world) {
		w.honest.Renew().Grow(top)
		disk, older := vfs.NewCrashableMem(), w.signer(vfs.NewMem()).commits(top)
		n := w.signer(disk).skipsHeadsTo(skipped).skipsTo(top, older)
		n.linkSigner(1, older.respond)
		for range 2 { // and again after a restart, with no peer
			run(t, n.keepAllHeads, n.keepAllHashes)
			time.Sleep(time.Minute)
			for _, height := range []uint64{5, 1023, 1024, 2050} {
				want, err := older.chain.ProveHistory(height, top)
				require.NoError(t, err)
				link := n.server.link(request{kind: kindLink, height: top, number: height})
				require.NotNil(t, link, "from block %d", height)
				require.Equal(t, want, link.Path)
			}
			n = w.signer(disk.CrashClone(vfs.CrashCloneCfg{}))
		}
	})
}

// skipsHeadsTo has the node skip to the story's second switch block, after which comes a mandate.
func (n *node) skipsHeadsTo(height uint64) *node {
	t, story := n.world.t, n.world.honest
	peaks, err := story.Chain().ProveHistory(height, height+1)
	require.NoError(t, err)
	slices.Reverse(peaks)
	require.NoError(t, n.chain.SkipTo([]*ledger.Signed{story.Signed[1], story.Signed[height]}, peaks))
	return n
}

func TestANodeFetchesTheHashesThatItSkippedAndTakesNoFalseOnes(t *testing.T) {
	const skipped, top = 1100, 1152
	holding(t, 1, skipped-1, func(t *testing.T, w *world) {
		w.honest.Renew().Grow(top)
		older := w.signer(vfs.NewMem()).commits(top)
		n := w.signer(vfs.NewMem()).skipsHeadsTo(skipped).skipsTo(top, older)
		n.linkSigner(1, func(ctx context.Context, r request) ([]byte, error) {
			reply, err := older.respond(ctx, r)
			reply[40] ^= 1
			return reply, err
		})
		run(t, n.keepAllHashes)
		time.Sleep(10 * time.Second)
		require.False(t, n.chain.HasTile(0) || n.chain.HasTile(1))

		n.linkSigner(2, older.respond)
		time.Sleep(time.Minute)
		for _, height := range []uint64{5, 1023, 1024, 1099} {
			require.Equal(t, older.server.link(request{height: top, number: height}), n.server.link(request{height: top, number: height}), "from block %d", height)
		}
		require.Zero(t, n.asked(kindHeads))
	})
}
