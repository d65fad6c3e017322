package notify

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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
		q := must(openQueue("/state", ledger.Hash{}, disk))
		require.NoError(t, q.add(nil, q.state))
		require.NoError(t, q.close())
		must(openQueue("/state", ledger.Hash{}, fullDisk{disk}))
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

func TestBlocksAreReadWhileTheDiskSyncsAndNoWebhookLeavesBefore(t *testing.T) {
	f := newFirm(t)
	var syncing sync.RWMutex
	f.disk = errorfs.Wrap(f.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync {
			syncing.RLock()
			defer syncing.RUnlock()
		}
		return nil
	}))
	f.Monitor = NewMonitor()
	f.start()
	f.pay([]uint64{1}, 1)
	f.gets("ana", 1)

	func() {
		syncing.Lock()
		defer syncing.Unlock()
		for amount := range uint64(3) {
			f.pay([]uint64{1}, 2+amount)
		}
		courier := f.Monitor.running.Load().courier
		require.Eventually(t, func() bool {
			courier.mu.Lock()
			defer courier.mu.Unlock()
			l := courier.lines[holder{account: dev(1)}]
			return l != nil && l.end == l.saved+3
		}, time.Minute, time.Millisecond)
		f.gets("ana", 1)
	}()
	f.gets("ana", 1, 2, 3, 4)
}
