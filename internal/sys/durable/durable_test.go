package durable_test

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/sys/durable"
)

func TestAReplacedFileInNewFoldersSurvivesAPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	require.NoError(t, durable.MakeDir(disk, "/a/b/c"))
	for _, want := range []string{"the first", "second"} {
		require.NoError(t, durable.WriteFile(disk, "/a/b/c/file", []byte(want)))
		file, err := disk.CrashClone(vfs.CrashCloneCfg{}).Open("/a/b/c/file")
		require.NoError(t, err)
		got, err := io.ReadAll(file)
		require.NoError(t, err)
		require.Equal(t, want, string(got))
	}
}

func TestAFolderSurvivesAPowerLossThoughWhoeverMadeItsParentWasKilled(t *testing.T) {
	disk := vfs.NewCrashableMem()
	require.NoError(t, disk.MkdirAll("/a/b", 0o700))
	require.NoError(t, durable.MakeDir(disk, "/a/b/c"))
	_, err := disk.CrashClone(vfs.CrashCloneCfg{}).Stat("/a/b/c")
	require.NoError(t, err)
}

func TestASyncedFileInNewFoldersSurvivesAPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	require.NoError(t, disk.MkdirAll("/a/b", 0o700))
	file, err := disk.Create("/a/b/file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write([]byte("whole"))
	require.NoError(t, errors.Join(err, file.Close(), durable.SyncFile(disk, "/a/b/file")))
	info, err := disk.CrashClone(vfs.CrashCloneCfg{}).Stat("/a/b/file")
	require.NoError(t, err)
	require.EqualValues(t, len("whole"), info.Size())
}

func TestASecretIsPrivateAndNeverReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys", "key")
	require.NoError(t, durable.CreateSecret(path, []byte("first")))
	require.ErrorIs(t, durable.CreateSecret(path, []byte("second")), fs.ErrExist)

	got, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "first", string(got))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode().Perm())
}

// watched notes the folders that are opened, which is done only to sync them.
type watched struct {
	vfs.FS
	folders []string
	fails   map[string]error
}

func (w *watched) OpenDir(dir string) (vfs.File, error) {
	if w.folders = append(w.folders, dir); w.fails[dir] != nil {
		return nil, w.fails[dir]
	}
	return w.FS.OpenDir(dir)
}

func TestTheFoldersAboveASecretSurviveAPowerLoss(t *testing.T) {
	home := t.TempDir()
	disk := &watched{FS: vfs.Default, fails: map[string]error{filepath.Dir(home): syscall.EACCES}}
	vfs.Default = disk
	defer func() { vfs.Default = disk.FS }()
	require.NoError(t, durable.CreateSecret(filepath.Join(home, "config", "keys", "key"), nil))
	require.Subset(t, disk.folders, []string{home, filepath.Join(home, "config"), filepath.Join(home, "config", "keys")})

	disk.fails[home] = syscall.EIO
	require.ErrorIs(t, durable.CreateSecret(filepath.Join(home, "other", "key"), nil), syscall.EIO)
}
