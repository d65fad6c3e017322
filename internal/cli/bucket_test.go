package cli

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

type caughtUpChain struct{ *chain.Chain }

func (caughtUpChain) CaughtUp() bool                    { return true }
func (caughtUpChain) LinkBatch(uint64) ([]byte, uint64) { return nil, 0 }

// bucketOf70Blocks returns a folder that has one segment and a tail.
func bucketOf70Blocks(t *testing.T) string {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		story := chaintest.New(t, simchain.NewGenesis(time.Minute), 3).Grow(70)
		keeper := archive.New(archive.Config{
			Options: archive.Options{Bucket: bucket.Folder{FS: vfs.Default, Dir: dir}, NoParquet: true}, Genesis: story.Genesis,
			Chain: story.Chain(), Node: caughtUpChain{story.Chain()}, Key: ledgertest.Key("keeper"), Alarms: alarm.NewBoard(nil, nil),
		})
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { _ = keeper.Run(ctx, nil) })
		time.Sleep(15 * time.Second)
		stop()
		running.Wait()
	})
	return dir
}

func TestBucketSetAsideLeavesAWholeBucketThatEndsBeforeTheFork(t *testing.T) {
	d, dir := newDesk(t), bucketOf70Blocks(t)
	_, err := d.run("bucket", "set-aside", dir)
	require.ErrorContains(t, err, "from")
	_, err = d.run("bucket", "set-aside", dir, "--from", "0")
	require.ErrorContains(t, err, "the first block is 1")

	out, err := d.run("bucket", "set-aside", dir, "--from", "40")
	require.NoError(t, err)
	require.Contains(t, out, "Blocks 40 to 70")
	out, err = d.run("bucket", "set-aside", dir, "--from", "40")
	require.NoError(t, err)
	require.Contains(t, out, "no block after 39")
	out, err = d.run("bucket", "verify", dir, "--deep")
	require.NoError(t, err)
	require.Regexp(t, `is whole, .* to block 39\.`, out)
}

func TestBucketVerifyPassesOnlyAWholeBucketOfTheNamedNetwork(t *testing.T) {
	d, dir := newDesk(t), bucketOf70Blocks(t)
	out, err := d.run("bucket", "verify", dir, "--deep")
	require.NoError(t, err)
	require.Regexp(t, `is whole, .* to block 70\.`, out)

	_, err = d.run("bucket", "verify", dir, "--genesis", d.writeGenesis())
	require.ErrorContains(t, err, "give each network a bucket")
	_, err = d.run("bucket", "verify", filepath.Join(dir, "segments"))
	require.Error(t, err)

	require.NoError(t, os.RemoveAll(filepath.Join(dir, "segments")))
	out, err = d.run("bucket", "verify", dir, "--json")
	require.ErrorContains(t, err, "not whole")
	require.Contains(t, out, `"lacking":[[1,63]]`)
}
