package salvage

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// archived returns the folder of a bucket that has the first two segments. Two more blocks follow, of which the last is anchored.
func (r *ruin) archived() string { return r.archivedBy(gateway, r.Chain()) }

func (r *ruin) archivedBy(writer string, blocks archive.Chain) string {
	const end = 2 * archive.SegmentBlocks
	r.Grow(end + 1).Chain().SetFinal(end)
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
