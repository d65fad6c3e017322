package notify

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// A fullDisk has no room for a table.
type fullDisk struct{ vfs.FS }

func (d fullDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name, category)
}

func TestAStartOnAFullDiskEndsWithOneError(t *testing.T) {
	const inChild = "QUILLWAY_FULL_DISK"
	if os.Getenv(inChild) != "" {
		disk := vfs.NewMem()
		q := must(openQueue("/state", ledger.Hash{}, "", disk))
		require.NoError(t, q.add(nil, q.state))
		require.NoError(t, q.close())
		must(openQueue("/state", ledger.Hash{}, "", fullDisk{disk}))
		return
	}
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, must(os.Executable()), "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), inChild+"=1")
	output, err := command.CombinedOutput()
	require.EqualError(t, err, "exit status 1")
	require.Regexp(t, `^.* /state cannot be written: .*no space left on device\n$`, string(output))
}
