package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAWriteTakesOneSyncsTimeForEachFileWhetherOrNotThatIsNew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		l, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync {
				time.Sleep(time.Second)
			}
			return nil
		})), "log", 16)
		require.NoError(t, err)
		for _, write := range []struct {
			heights []uint64
			files   time.Duration
		}{{[]uint64{1}, 1}, {[]uint64{16, 14, 17, 15}, 2}, {[]uint64{32}, 1}, {[]uint64{31}, 1}} {
			var records []LogRecord
			for _, height := range write.heights {
				records = append(records, LogRecord{Height: height, Data: []byte{1}})
			}
			began := time.Now()
			require.NoError(t, l.Append(records...))
			require.Equal(t, write.files*time.Second, time.Since(began))
			left, err := Open(disk.CrashClone(vfs.CrashCloneCfg{}), "log", 16)
			require.NoError(t, err)
			for _, height := range write.heights {
				require.NoError(t, left.Read(height, nil, func(LogRecord) bool { return true }))
			}
		}
	})
}

func TestAWriteWaitsForNoSyncOfOldFilesThatAreBeingDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		l, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync {
				time.Sleep(time.Second)
			}
			return nil
		})), "log", 1)
		require.NoError(t, err)
		for height := range uint64(4) {
			require.NoError(t, l.Append(LogRecord{Height: height, Data: []byte{1}}))
		}
		began, dropped := time.Now(), make(chan error, 2)
		for range cap(dropped) {
			go func() { dropped <- l.DropBelow(3) }()
		}
		synctest.Wait()
		require.NoError(t, l.Append(LogRecord{Height: 3, Data: []byte{2}}))
		assert.Equal(t, time.Second, time.Since(began))

		require.NoError(t, <-dropped)
		assert.Equal(t, 3*time.Second, time.Since(began), "each deletion is synced before the next")
		require.NoError(t, <-dropped)
		first, err := First(disk.CrashClone(vfs.CrashCloneCfg{}), "log")
		require.NoError(t, err)
		require.EqualValues(t, 3, first)
	})
}

func TestFilesThatAreSyncedTogetherTakeOneSyncsTimeAndShowNothingEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		l, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync {
				time.Sleep(time.Second)
			}
			return nil
		})), dir, 8)
		require.NoError(t, err)
		l.SyncFilesTogether()
		records := []LogRecord{record(7, 100), record(8, 100), record(16, 100), record(6, 100)}
		began, saved := time.Now(), make(chan error, 1)
		l.Begin(records, func(err error) { saved <- err })
		synctest.Wait()
		for number := range uint64(2 * cachedSegments) { // which turns the cache over
			require.False(t, has(t, l, record(8*(number+3), 100)))
		}
		for _, r := range records {
			assert.False(t, has(t, l, r), "record %d is shown before it is saved", r.Height)
		}
		require.NoError(t, <-saved)
		require.Equal(t, time.Second, time.Since(began))
		left := open(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		for _, r := range records {
			require.True(t, has(t, l, r) && has(t, left, r), r.Height)
		}
	})
}

// The later file's sync succeeds, so the one that failed is no longer the last.
func TestAnEarlierFileWhoseSyncFailedBesideALaterOneIsSavedBeforeARestartShowsIt(t *testing.T) {
	disk, unsaved := &forgetfulDisk{FS: vfs.NewMem(), forgot: map[int64]bool{}, failing: true}, record(7, 9000)
	l := open(t, disk)
	l.SyncFilesTogether()
	require.Error(t, l.Append(unsaved, record(8, 100)))
	require.False(t, has(t, l, unsaved))
	require.NotEmpty(t, disk.forgot)
	disk.failing = false
	require.True(t, has(t, open(t, disk), unsaved))
	require.Empty(t, disk.forgot, "it was not written again")
}
