package watchdog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestASyncThatHangsShowsWhileItDoesAndIsThenForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var timer Timer
		disk := Disk(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				time.Sleep(time.Minute)
			}
			return nil
		})), &timer)
		file, err := disk.Create("votes", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		synced := make(chan error)
		go func() { synced <- file.SyncData() }()

		time.Sleep(40 * time.Second)
		_, err = file.Write([]byte("a quick call hides no slow one"))
		require.NoError(t, err)
		require.Equal(t, 40*time.Second, timer.Waiting())
		require.Zero(t, timer.Slowest())

		require.NoError(t, <-synced)
		require.Zero(t, timer.Waiting())
		time.Sleep(memory)
		require.Equal(t, time.Minute, timer.Slowest())
		time.Sleep(memory)
		require.Zero(t, timer.Slowest())
	})
}
