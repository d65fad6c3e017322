package bucket_test

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive/bucket"
)

func TestAFolderThatHasGoneIsNotTakenForAnEmptyBucket(t *testing.T) {
	disk, ctx := vfs.NewMem(), t.Context()
	folder := bucket.Folder{FS: disk, Dir: "mount/history", Note: "note"}
	_, err := folder.Get(ctx, "segments/1", 0, 1)
	require.ErrorIs(t, err, bucket.ErrMissing, "a new one is empty")
	require.NoError(t, folder.Put(ctx, "segments/1", []byte{1}))

	require.NoError(t, disk.RemoveAll(folder.Dir))
	for _, state := range []string{"missing", "a bare mount point"} {
		_, getErr := folder.Get(ctx, "segments/1", 0, 1)
		_, listErr := folder.List(ctx, "segments")
		for _, err := range []error{getErr, listErr, folder.Put(ctx, "segments/2", []byte{2})} {
			require.ErrorContains(t, err, "mount its disk", state)
			require.NotErrorIs(t, err, bucket.ErrMissing)
		}
		require.NoError(t, disk.MkdirAll(folder.Dir, 0o700))
	}

	require.NoError(t, disk.Remove(folder.Note))
	require.NoError(t, folder.Put(ctx, "segments/2", []byte{2}), "its operator has given the old one up")
	folder.Dir = "elsewhere"
	require.NoError(t, folder.Put(ctx, "segments/2", []byte{2}), "or has named another")
}

func TestANewFolderStaysABucketWhateverIsPutThereFirst(t *testing.T) {
	for _, first := range []string{"listed", "transfers/1"} {
		folder := bucket.Folder{FS: vfs.NewMem(), Dir: "history", Note: "note"}
		require.NoError(t, folder.Put(t.Context(), first, []byte{1}))
		require.NoError(t, folder.Put(t.Context(), "name", []byte{1}))
		require.NoError(t, folder.FS.RemoveAll(folder.Dir))
		require.ErrorContains(t, folder.Put(t.Context(), "name", []byte{1}), "mount its disk")
	}
}

func TestAFolderThatHasGoneIsNoticedByAGatewayWithNewData(t *testing.T) {
	const symptom = "archived onto a disk that the mount will hide"
	disk := vfs.NewMem()
	folder := bucket.Folder{FS: disk, Dir: "mount/history", Note: "note", MustExist: true}
	require.NoError(t, folder.Mark())
	require.NoError(t, folder.Put(t.Context(), "segments/1", []byte{1}))
	require.NoError(t, disk.RemoveAll(folder.Dir))
	require.NoError(t, disk.Remove(folder.Note))
	require.Error(t, folder.Put(t.Context(), "segments/2", []byte{2}), symptom)
	require.NoError(t, disk.MkdirAll(folder.Dir+"/not-mounted", 0o700))
	require.ErrorContains(t, folder.Put(t.Context(), "segments/2", []byte{2}), "touch mount/history/quillway-history", symptom)

	require.NoError(t, folder.Mark())
	require.NoError(t, folder.Put(t.Context(), "segments/2", []byte{2}), "its operator has given the old one up")
	require.NoError(t, disk.Remove(folder.Dir+"/quillway-history"))
	require.NoError(t, folder.Put(t.Context(), "segments/3", []byte{3}), "a bucket from before there were marks")
}

func TestAFileThatMayNotBeOpenedIsUnreadable(t *testing.T) {
	refusing := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { return syscall.EACCES }))
	_, err := bucket.Folder{FS: refusing, Dir: "history"}.Get(t.Context(), "segments/1", 0, 1)
	require.ErrorIs(t, err, bucket.ErrUnreadable)
}
