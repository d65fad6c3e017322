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

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallyport/quillway/internal/chain/store"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/sys/vfs"
	"github.com/tallyport/quillway/internal/votes/register"
)

func create(t require.TestingT, l *FS, path string) vfs.File {
	f, err := l.Create(path)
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

func TestKillLosesWhatWasNotSyncedAndNothingElse(t *testing.T) {
	const victimEnv, heights, heightsPerSegment = "LOSSY_VICTIM_DIR", 5000, 500
	var records []store.LogRecord
	for height := range uint64(heights) {
		records = append(records, store.LogRecord{Height: height, Data: fmt.Appendf(nil, "%0500d", height)})
	}
	if dir := os.Getenv(victimEnv); dir != "" {
		l := New()
		log, err := store.Open(l, filepath.Join(dir, "log"), heightsPerSegment)
		require.NoError(t, err)
		require.NoError(t, log.Append(records...))
		require.NoError(t, durable.WriteFile(l, filepath.Join(dir, "replaced"), []byte("old")))
		require.NoError(t, durable.WriteFile(l, filepath.Join(dir, "replaced"), []byte("new")))
		open, closed := create(t, l, filepath.Join(dir, "open")), create(t, l, filepath.Join(dir, "closed"))
		for _, f := range []vfs.File{open, closed} {
			write(t, f, []byte("synced"))
			require.NoError(t, f.SyncData())
			write(t, f, make([]byte, 64<<10))
		}
		require.NoError(t, closed.Close())
		require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGKILL))
		select {}
	}
	dir := t.TempDir()
	victim := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	victim.Env = append(os.Environ(), victimEnv+"="+dir)
	output, err := victim.CombinedOutput()
	require.EqualError(t, err, "signal: killed", "%s", output)

	log, err := store.Open(New(), filepath.Join(dir, "log"), heightsPerSegment)
	require.NoError(t, err)
	for _, saved := range records {
		require.NoError(t, log.Read(saved.Height, nil, func(r store.LogRecord) bool { return bytes.Equal(r.Data, saved.Data) }))
	}
	require.NoError(t, log.Close())
	for name, left := range map[string]string{"replaced": "new", "open": "synced", "closed": "synced"} {
		require.Equal(t, left, string(readAll(t, New(), filepath.Join(dir, name))), name)
	}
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
				require.NoError(t, l.Rename(path, other))
				var err error
				f, err = l.OpenReadWrite(other)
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
	_, err = l.Create(path + "2")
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
	require.NoError(t, durable.WriteFile(l, path+".copy", readAll(t, l, path)))
	_, _, err = register.Open(l, path+".copy", 8)
	require.ErrorIs(t, err, register.ErrLost)
}
