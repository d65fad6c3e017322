package bucket

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/sys/durable"
)

// Under a default ACL the kernel ignores the umask. Not every disk has ACLs, so the test takes the umask away itself.
func TestAPrivateNetworksFilesAreClosedToOthersWhereTheUmaskIsIgnored(t *testing.T) {
	dir := t.TempDir()
	defer syscall.Umask(syscall.Umask(0o022))
	durable.KeepFromOthers()
	syscall.Umask(0)
	require.NoError(t, Folder{FS: vfs.Default, Dir: dir}.Put(t.Context(), "object", []byte{1}))
	require.NoError(t, durable.WriteFile(vfs.Default, filepath.Join(dir, "replaced"), []byte{1}))
	require.NoError(t, durable.Overwrite(filepath.Join(dir, "overwritten"), []byte{1}, 0o644))
	for _, name := range []string{"object", "replaced", "overwritten"} {
		info, err := os.Stat(filepath.Join(dir, name))
		require.NoError(t, err)
		require.EqualValues(t, 0o040, info.Mode()&0o047, "%s should be open to its group, and to no others", name)
	}
}
