//go:build unix

package lossy

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestADiskThatIsMerelyFullTakesOverwritesAndReusesWhatIsDeleted(t *testing.T) {
	disk, dir := New(), t.TempDir()
	create := func(name string, blocks int) vfs.File {
		f, err := disk.Create(filepath.Join(dir, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, f.Close()) })
		_, err = f.Write(make([]byte, blocks*blockBytes-1))
		require.NoError(t, err)
		return f
	}
	free := func() uint64 {
		usage, err := disk.GetDiskUsage(dir)
		require.NoError(t, err)
		return usage.AvailBytes / blockBytes
	}
	log := create("log", 1)
	create("spare", 2)
	disk.Fill(new(int64(0)))
	_, err := log.WriteAt(make([]byte, blockBytes), 0)
	require.NoError(t, err)
	_, err = log.WriteAt([]byte{1}, blockBytes)
	require.ErrorIs(t, err, syscall.ENOSPC)

	require.NoError(t, disk.Remove(filepath.Join(dir, "spare")))
	disk.Fill(new(int64(0)))
	require.EqualValues(t, 2, free())
	create("new", 2)
	require.Zero(t, free())
	require.NoError(t, disk.Rename(filepath.Join(dir, "new"), filepath.Join(dir, "log")))
	require.EqualValues(t, 1, free())
	disk.Fill(nil)
	create("large", 9)
}
