package salvage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/internal/votes/recent"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// archived returns the folder of a bucket that has the first two segments. Two more blocks follow, of which the last is anchored.
func (r *ruin) archived() string { return r.archivedBy(gateway, r.Chain()) }

func (r *ruin) archivedBy(writer string, blocks archive.Chain) string {
	const end = 2 * archive.SegmentBlocks
	r.Grow(end + 1)
	r.post(r.Anchor(end + 1))
	dir := r.t.TempDir()
	keeper := archive.New(archive.Config{
		Options: archive.Options{Bucket: bucket.Folder{FS: vfs.Default, Dir: dir}, NoParquet: true, Trust: []ledger.Key{}},
		Genesis: r.Genesis, Chain: blocks, Key: ledgertest.Key(writer), Alarms: alarm.NewBoard(nil, nil),
	})
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(r.t.Context())
	defer stop()
	running.Go(func() { _ = keeper.Run(ctx, nil) })
	require.Eventually(r.t, func() bool { return keeper.Through() == end-1 }, 5*time.Minute, 10*time.Millisecond)
	return dir
}

func TestFinalBlocksThatAreOnlyInABucketAreCounted(t *testing.T) {
	r := newRuin(t)
	dir, behind := r.archived(), r.survivor(ana, 7)
	rebuilt := func() (survivor, Survey) {
		s := r.survivor(gateway, 0)
		s.config.Archive = service.ArchiveConfig{Bucket: dir, Create: true, Trust: r.Chain().Tip().Settings.Gateways.Keys()}
		return s, Survey{Tips: tips(s, behind), Lost: []string{bo, producer, gateway}}
	}
	keeper, survey := rebuilt()
	behind.refuses("at block 127. Run this command there", survey)
	keeper.refuses("reached block 129", survey)
	survey.GiveUpAfter = 127
	keeper.writes(127, survey)

	t.Log("The bucket's blocks do not make the new disk pass for the old.")
	keeper.refuses(`gateway "gateway"`, Survey{Tips: tips(keeper, behind), Lost: []string{bo, producer}, GiveUpAfter: 127})

	t.Log("A damaged bucket counts as far as it is whole.")
	objects, err := filepath.Glob(filepath.Join(dir, "segments", "000000000064", "blocks-*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(objects[0]))
	keeper, survey = rebuilt()
	r.server.Close()
	survey = Survey{Tips: survey.Tips[:1], Lost: []string{ana, bo, producer, gateway}, WithoutBase: true}
	keeper.refuses("reached block 128", survey)
	survey.GiveUpAfter = 63
	keeper.writes(63, survey)
}

// keeper is a gateway with a bucket, whose disk has the blocks up to a height.
func (r *ruin) keeper(dir string, height uint64) survivor {
	s := r.survivor(gateway, height)
	s.config.Archive = service.ArchiveConfig{Bucket: dir}
	return s
}

// without returns a copy of a bucket that lacks some objects.
func (r *ruin) without(dir, pattern string) string {
	rest := r.t.TempDir()
	require.NoError(r.t, os.CopyFS(filepath.Join(rest, "segments"), os.DirFS(filepath.Join(dir, "segments"))))
	objects, _ := filepath.Glob(filepath.Join(rest, "segments", pattern))
	require.NotEmpty(r.t, objects)
	for _, object := range objects {
		require.NoError(r.t, os.RemoveAll(object))
	}
	return rest
}

func TestADiskThatIsPastAHoleTakesTheLaterBlocksFromAnotherNodesBucket(t *testing.T) {
	r := newRuin(t)
	whole := r.archived()
	for _, hole := range []string{"000000000000/blocks-*", "000000000000"} {
		dir, signer := r.without(whole, hole), r.survivor(ana, 70)
		survey := Survey{Tips: tips(r.keeper(dir, 0), signer), Lost: []string{bo, producer, gateway}}
		signer.refuses("goes up to block 127. Run this again with --bucket", survey)
		signer.buckets = []string{dir}
		signer.refuses("--give-up-after 127", survey)
		survey.GiveUpAfter = 127
		signer.writes(127, survey)
		signer.buckets = []string{t.TempDir()}
		signer.refuses("holds no bucket", survey)
	}
}

func TestBucketsWithDifferentHolesAddUp(t *testing.T) {
	r := newRuin(t)
	whole := r.archived()
	keeper := r.keeper(r.without(whole, "000000000000/blocks-*"), 0)
	keeper.buckets = []string{r.without(whole, "000000000064/blocks-*")}
	require.EqualValues(t, 127, tips(keeper)[0].Height)
}

func TestABucketThatCannotBeReadIsNotTakenForEmpty(t *testing.T) {
	r := newRuin(t)
	unmounted, survivor := r.keeper(t.TempDir(), 0), r.survivor(producer, 7)
	survey := Survey{Tips: tips(unmounted), Lost: []string{ana, bo, gateway}}
	survivor.refuses(`the bucket of gateway "gateway"`, survey)
	survey.GiveUpAfter = 7
	survivor.writes(7, survey)

	t.Log("No bucket is needed if every quorum has a signer who says that it signed no more.")
	survey = Survey{Tips: tips(unmounted, r.survivor(ana, 7)), Lost: []string{bo, gateway}}
	survivor.writes(7, survey)
	survey.Lost = append(survey.Lost, ana) // its disk was restored
	survivor.refuses("could not be read", survey)
}

func TestALostManifestDoesNotPassForABucketsEnd(t *testing.T) {
	r := newRuin(t)
	keeper := r.keeper(r.without(r.archived(), "*/manifest"), 7)
	r.server.Close()
	keeper.refuses("reached block 128", Survey{Lost: []string{ana, bo, producer, gateway}, WithoutBase: true})
}

func TestAReplayGoesOnFromTheBucketsEndWithTheDisksOwnBlocks(t *testing.T) {
	r := newRuin(t)
	keeper := r.keeper(r.archived(), 129)
	require.NoError(t, os.RemoveAll(filepath.Join(keeper.config.Data, "chain", "snapshots")))
	require.NoError(t, os.Remove(filepath.Join(keeper.config.Data, "chain", "bodies", "000000000000.log")))
	require.EqualValues(t, 129, tips(keeper)[0].Height)
}

func TestABucketIsReplayedWhoeverWroteIt(t *testing.T) {
	r := newRuin(t)
	require.EqualValues(t, 127, tips(r.keeper(r.archivedBy("listed later", r.Chain()), 0))[0].Height)
}

// A falseChain gives one block the certificate of its parent.
type falseChain struct {
	archive.Chain
	height uint64
}

func (c falseChain) Signed(height uint64) (*ledger.Signed, error) {
	signed, err := c.Chain.Signed(height)
	if err != nil || height != c.height {
		return signed, err
	}
	parent, err := c.Chain.Signed(height - 1)
	if err != nil {
		return nil, err
	}
	return &ledger.Signed{Head: signed.Head, Certificate: parent.Certificate}, nil
}

func TestNoBlockIsReplayedWithoutItsCertificate(t *testing.T) {
	r := newRuin(t)
	require.EqualValues(t, 19, tips(r.keeper(r.archivedBy(gateway, falseChain{r.Chain(), 20}), 0))[0].Height)
}

// backedUp is a keeper's chain.
type backedUp struct{ *chain.Chain }

func (backedUp) CaughtUp() bool                    { return true }
func (backedUp) LinkBatch(uint64) ([]byte, uint64) { return nil, 0 }

// backedUp returns a bucket with every block of a chain of 129, and a snapshot at block 128.
func (r *ruin) backedUp() string {
	const last = 2*archive.SegmentBlocks + 1
	blocks, dir := r.Grow(last).Open(vfs.NewMem()), r.t.TempDir()
	keeper := archive.New(archive.Config{
		Options: archive.Options{Bucket: bucket.Folder{FS: vfs.Default, Dir: dir}, NoParquet: true},
		Genesis: r.Genesis, Chain: blocks, Node: backedUp{blocks}, Key: ledgertest.Key(gateway), Alarms: alarm.NewBoard(nil, nil),
	})
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(r.t.Context())
	defer stop()
	r.Tell(blocks, last) // first, since a chain that is writing one snapshot passes over the next
	running.Go(func() { _ = blocks.Run(ctx) })
	require.Eventually(r.t, func() bool { return len(blocks.Snapshots()) > 0 && blocks.Snapshots()[0].Height == last-1 }, 5*time.Minute, 10*time.Millisecond)
	running.Go(func() { _ = keeper.Run(ctx, nil) })
	require.Eventually(r.t, func() bool {
		report, err := archive.Verify(ctx, archive.Options{Bucket: bucket.Folder{FS: vfs.Default, Dir: dir}}, ledger.Key{}, nil, true)
		_, unnoted := os.Stat(filepath.Join(dir, "end"))
		return err == nil && unnoted == nil && len(report.Faults) == 0 && report.Through == last && slices.Contains(report.Snapshots, last-1) && keeper.Through() == last-2
	}, 5*time.Minute, 50*time.Millisecond)
	return dir
}

func TestASnapshotInABucketLeadsPastAHoleAndTheTailToTheLastBlock(t *testing.T) {
	r := newRuin(t)
	dir, signer := r.backedUp(), r.survivor(ana, 3)
	objects, _ := filepath.Glob(filepath.Join(dir, "segments", "000000000000", "blocks-*"))
	require.NoError(t, os.Remove(objects[0]))
	tail, _ := filepath.Glob(filepath.Join(dir, "tail", "*"))
	for _, object := range tail[:len(tail)-1] {
		require.NoError(t, os.Remove(object))
	}
	signer.buckets = []string{dir}
	signer.writes(129, Survey{Lost: []string{bo, producer, gateway}})
}

func TestTheBlocksBesideASignersVotesLeadOnFromABucketsEnd(t *testing.T) {
	r := newRuin(t)
	archived := r.archived()
	r.Grow(140)
	for _, signed := range []uint64{140, 119} { // by its last signature, and by the certificates of blocks that others signed
		onlyVotes, blocks := r.Open(vfs.NewMem()), r.survivor(bo, 0).havingSigned(signed)
		log, err := recent.Open(vfs.Default, blocks.config.Votes, onlyVotes)
		require.NoError(t, err)
		for height := uint64(120); height <= 140; height++ {
			r.Tell(onlyVotes, height)
			require.NoError(t, log.Save())
		}
		require.NoError(t, errors.Join(log.Close(), os.RemoveAll(blocks.config.Data)))
		r.keeper(archived, 0).writes(140, Survey{Tips: tips(blocks), Lost: []string{ana, producer, gateway}})
	}
}

func TestNoFlagPassesOverABucketThatGoesFurther(t *testing.T) {
	r := newRuin(t)
	whole, signer := r.archived(), r.survivor(ana, 70)
	further := r.without(whole, "000000000000/blocks-*")
	survey := Survey{Tips: tips(r.keeper(further, 0), signer), Lost: []string{bo, producer, gateway}, GiveUpAfter: 70}
	signer.refuses("goes up to block 127", survey)
	signer.buckets = []string{r.without(whole, "000000000064")}
	signer.refuses("goes up to block 127", survey)

	t.Log("Nor does an address at which there is no bucket.")
	empty := bucket.Folder{FS: vfs.Default, Dir: t.TempDir()}
	require.NoError(t, empty.Mark())
	signer.buckets = []string{empty.Dir}
	signer.refuses("neither a genesis nor any block", survey)
}

func TestALostKeepersBucketIsAskedForBeforeAnyLossIsAdvised(t *testing.T) {
	const west = "gateway-west"
	r := newRuinWith(t, func(s *ledger.Settings) {
		s.Gateways = append(s.Gateways, ledger.Member{Name: west, Key: ledger.KeyOf(ledgertest.Key(west))})
		s.SetKeepers(s.Gateways.Keys())
	})
	survivor, survey := r.survivor(producer, 7), Survey{Lost: []string{ana, bo, gateway, west}}
	survivor.refuses(`gateway "gateway-west"`, survey)
	whole := r.archived()
	survivor.buckets = []string{r.without(whole, "000000000064")}
	survivor.refuses("could not be read or was not given", survey)
	survivor.buckets = append(survivor.buckets, whole, r.archived())
	survivor.refuses(`bucket of gateway "gateway-west"`, survey) // two copies of one gateway's bucket are not the other's
	survivor.buckets = append(survivor.buckets, r.archivedBy(west, r.Chain()))
	survivor.refuses("--give-up-after 127", survey)
}

func TestTheBucketOfAKeeperThatWasDownExcusesNoOther(t *testing.T) {
	const west = "gateway-west"
	r := newRuinWith(t, func(s *ledger.Settings) {
		s.Gateways = append(s.Gateways, ledger.Member{Name: west, Key: ledger.KeyOf(ledgertest.Key(west))})
		s.SetKeepers(s.Gateways.Keys())
	})
	survivor, survey := r.survivor(producer, 7), Survey{Lost: []string{ana, bo, gateway, west}}
	survivor.buckets = []string{r.backedUp()}
	survivor.refuses("could not be read or was not given", survey)
	survey.GiveUpAfter = 129
	survivor.writes(129, survey)
}

func TestTheBucketOfALostGatewayIsAskedForThoughItIsNoKeeper(t *testing.T) {
	r := newRuinWith(t, func(s *ledger.Settings) { s.SetKeepers(nil) })
	survivor, survey := r.survivor(producer, 7), Survey{Lost: []string{ana, bo, gateway}}
	survivor.refuses("could not be read or was not given", survey)
	survivor.buckets = []string{r.backedUp()}
	survivor.writes(129, survey)
}

func TestADamagedTailDoesNotPassForABucketsEnd(t *testing.T) {
	r := newRuin(t)
	dir, survivor := r.backedUp(), r.survivor(producer, 7)
	later := fmt.Sprintf("%012d-%012d-%032x", 130, 131, 1)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "tail", later), nil, 0o600))
	survivor.buckets = []string{dir}
	survivor.refuses("reached block 131", Survey{Lost: []string{ana, bo, gateway}})
}
