package durable_test

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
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
