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
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// archived returns the folder of a bucket that has the first two segments. Two more blocks follow, of which the last is anchored.
func (r *ruin) archived() string {
	const end = 2 * archive.SegmentBlocks
	r.Grow(end + 1).Chain().SetFinal(end)
	r.post(r.Anchor(end + 1))
	dir := r.t.TempDir()
	keeper := archive.New(archive.Config{
		Options: archive.Options{Bucket: bucket.Folder{FS: vfs.Default, Dir: dir}, NoParquet: true},
		Genesis: r.Genesis, Chain: r.Chain(), Key: ledgertest.Key(gateway), Alarms: alarm.NewBoard(nil, nil),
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
