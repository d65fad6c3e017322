package chain

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/sys/patient"
)

func TestASignerGivesUpASnapshotThatDoesNotFitAndTakesALaterOne(t *testing.T) {
	s := theStory(t)
	peer := s.tell(t, s.open(t, vfs.NewMem()), 3*every)
	for calls, gaveUp := int64(0), true; gaveUp; calls++ {
		var left atomic.Int64
		left.Store(1 << 60)
		disk := patient.New(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			takesRoom := op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpRename
			if takesRoom && strings.Contains(op.Path, "snapshots") && left.Add(-1) < 0 {
				return syscall.ENOSPC
			}
			return nil
		})), func(int) { t.Error("a snapshot waits for room") })
		disk.Begin(t.Context())
		c := s.open(t, disk, func(config *Config) { config.MayHoldLater = true })

		left.Store(calls)
		if gaveUp = len(s.tell(t, c, every).Snapshots()) == 0; gaveUp {
			names, err := disk.List("chain/snapshots")
			require.NoError(t, err)
			require.Empty(t, names, "call %d", calls)
		}
		left.Store(calls)
		if err := s.install(c, peer, 2*every); err != nil {
			require.ErrorIs(t, err, ErrNoRoom, "call %d", calls)
			left.Store(1 << 60)
			require.NoError(t, s.install(c, peer, 2*every), "call %d", calls)
		}
		left.Store(1 << 60)
		require.Contains(t, heightsOf(s.tell(t, c, 3*every).Snapshots()), uint64(3*every))
		require.True(t, gaveUp || calls > 2)
	}
}
