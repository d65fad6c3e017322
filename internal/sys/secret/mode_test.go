//go:build unix

package secret

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAKeyThatIsMountedForTheProcessesGroupIsRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.key")
	require.NoError(t, Create(path, []byte("seed")))
	for mode, isRead := range map[fs.FileMode]bool{0o400: true, 0o440: true, 0o640: false, 0o460: false, 0o444: false, 0o404: false} {
		require.NoError(t, os.Chmod(path, mode))
		_, err := Read(path)
		require.Equal(t, isRead, err == nil, "%o: %v", mode, err)
	}
	if os.Chown(path, -1, 54321) == nil { // only root may
		require.NoError(t, os.Chmod(path, 0o440))
		_, err := Read(path)
		require.ErrorContains(t, err, "chmod 600", "a stranger's group")
	}
}
