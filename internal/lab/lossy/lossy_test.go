//go:build unix

package lossy

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallyport/quillway/internal/votes/register"
)

func create(t require.TestingT, l *FS, path string) vfs.File {
	f, err := l.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	return f
}

func write(t require.TestingT, f vfs.File, data []byte) {
	_, err := f.Write(data)
	require.NoError(t, err)
}

func readAll(t require.TestingT, disk vfs.FS, path string) []byte {
	f, err := disk.Open(path)
	require.NoError(t, err)
	data, err := io.ReadAll(f)
	require.NoError(t, err)
	require.NoError(t, f.Close())
	return data
}

func TestKillLosesWhatPebbleDidNotSyncAndNothingElse(t *testing.T) {
	const victimEnv, keys = "LOSSY_VICTIM_DIR", 5000
	key := func(i int) []byte { return fmt.Appendf(nil, "%06d", i) }
	if dir := os.Getenv(victimEnv); dir != "" {
		db, err := pebble.Open(dir, &pebble.Options{FS: New(), MemTableSize: 256 << 10})
		require.NoError(t, err)
		for i := range keys {
			require.NoError(t, db.Set(key(i), make([]byte, 500), pebble.NoSync))
		}
		require.NoError(t, db.Compact(t.Context(), key(0), key(keys), true))
		require.NoError(t, db.Set([]byte("synced"), nil, pebble.Sync))
		require.NoError(t, db.Set([]byte("unsynced"), nil, pebble.NoSync))
		require.NoError(t, db.Set([]byte("pushes it out of Pebble's buffer"), make([]byte, 64<<10), pebble.NoSync))
		require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGKILL))
		select {}
	}
	dir := t.TempDir()
	victim := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	victim.Env = append(os.Environ(), victimEnv+"="+dir)
	output, err := victim.CombinedOutput()
	require.EqualError(t, err, "signal: killed", "%s", output)

	db, err := pebble.Open(dir, &pebble.Options{FS: New()})
	require.NoError(t, err)
	has := func(key []byte) bool {
		_, closer, err := db.Get(key)
		return err == nil && closer.Close() == nil
	}
	for i := range keys {
		require.True(t, has(key(i)))
	}
	require.True(t, has([]byte("synced")))
	require.False(t, has([]byte("unsynced")))
	require.NoError(t, db.Close())
}

func TestReadsSeeEveryWriteAndTheDiskOnlySyncedOnes(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		l, path, other := New(), filepath.Join(dir, "a"), filepath.Join(dir, "b")
		f := create(t, l, path)
		written, synced := []byte{}, []byte{}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				at, data := rapid.IntRange(0, 200).Draw(t, "at"), rapid.SliceOfN(rapid.Byte(), 1, 50).Draw(t, "data")
				_, err := f.WriteAt(data, int64(at))
				require.NoError(t, err)
				written = append(written, make([]byte, max(0, at+len(data)-len(written)))...)
				copy(written[at:], data)
			},
			"flush": func(t *rapid.T) {
				require.NoError(t, l.Flush())
				synced = bytes.Clone(written)
			},
			"close, rename and reopen": func(t *rapid.T) {
				require.NoError(t, f.Close())
				var err error
				f, err = l.ReuseForWrite(path, other, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				path, other = other, path
			},
			"": func(t *rapid.T) {
				require.Equal(t, written, readAll(t, l, path))
				require.Equal(t, synced, readAll(t, vfs.Default, path))
				info, err := l.Stat(path)
				require.NoError(t, err)
				require.EqualValues(t, len(written), info.Size())
			},
		})
		require.NoError(t, f.Close())
		require.NoError(t, l.Remove(path))
		require.Empty(t, l.inodes)
	})
}

func TestALargeFileCostsBoundedMemoryAndStillLosesItsEnd(t *testing.T) {
	l, path := New(), filepath.Join(t.TempDir(), "snapshot")
	f := create(t, l, path)
	data := bytes.Repeat([]byte("quillway."), 2*maxWaitingBytes/9)
	write(t, f, data)
	require.LessOrEqual(t, f.(*file).inode.waitingBytes, maxWaitingBytes)
	require.True(t, bytes.Equal(data, readAll(t, l, path)))
	require.Less(t, len(readAll(t, vfs.Default, path)), len(data))
	require.NoError(t, f.Sync())
	require.True(t, bytes.Equal(data, readAll(t, vfs.Default, path)))
	require.NoError(t, f.Close())
}

func TestFilesClosedWithoutASyncAreBounded(t *testing.T) {
	l, dir := New(), t.TempDir()
	path := func(i int) string { return filepath.Join(dir, fmt.Sprint(i)) }
	for i := range maxParkedFiles + 1 {
		f := create(t, l, path(i))
		write(t, f, []byte("x"))
		require.NoError(t, f.Close())
	}
	require.Len(t, l.inodes, maxParkedFiles)
	require.Equal(t, []byte("x"), readAll(t, vfs.Default, path(0)))
	require.Empty(t, readAll(t, vfs.Default, path(1)))
	require.NoError(t, l.Flush())
	require.Empty(t, l.inodes)
}

func TestAFullDiskRefusesWritesAndServesReads(t *testing.T) {
	l, path := New(), filepath.Join(t.TempDir(), "a")
	f := create(t, l, path)
	write(t, f, []byte("before"))
	l.SetFull(true)
	_, err := f.Write([]byte("during"))
	require.ErrorIs(t, err, syscall.ENOSPC)
	_, err = l.Create(path+"2", vfs.WriteCategoryUnspecified)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, []byte("before"), readAll(t, l, path))
	l.SetFull(false)
	write(t, f, []byte(" and after"))
	require.Equal(t, []byte("before and after"), readAll(t, l, path))
	require.NoError(t, f.Close())
}

func TestACopiedRegisterIsStillVisiblyACopy(t *testing.T) {
	l, path := New(), filepath.Join(t.TempDir(), "votes")
	require.NoError(t, register.Create(l, path, 8, []byte("vote")))
	r, _, err := register.Open(vfs.Default, path, 8)
	require.NoError(t, err)
	require.NoError(t, r.Close())
	require.NoError(t, vfs.Copy(l, path, path+".copy"))
	_, _, err = register.Open(l, path+".copy", 8)
	require.ErrorIs(t, err, register.ErrLost)
}

func TestAFailedSyncLosesItsWritesAndTheNextDoesNotSaySo(t *testing.T) {
	disk, path := New(), filepath.Join(t.TempDir(), "file")
	disk.InstantSyncs = true
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	disk.SetFailing(true)
	saved := -1
	for ; err == nil; saved++ {
		_, err = file.Write([]byte{1})
		require.NoError(t, err)
		err = file.Sync()
	}
	require.ErrorIs(t, err, syscall.EIO)
	disk.SetFailing(false)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
	left, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Len(t, left, saved)
}
