package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// An advisedFile counts how often its descriptor is asked for, which only dropCache does.
type advisedFile struct {
	vfs.File
	times int
}

func (f *advisedFile) Fd() uintptr {
	f.times++
	return f.File.Fd()
}

func TestOnlyAHugeRecordLeavesThePageCacheAndItIsStillRead(t *testing.T) {
	l, err := Open(vfs.Default, t.TempDir(), 8)
	require.NoError(t, err)
	defer l.Close()
	require.NoError(t, l.Append(record(5, 100)))
	file, huge := &advisedFile{File: l.file}, record(7, hugeBytes)
	l.file = file
	require.NoError(t, l.Append(record(6, 1<<20)))
	require.NoError(t, l.Append(huge))
	require.Zero(t, file.times)
	require.NoError(t, l.Append(record(8, 100)))
	require.Equal(t, 1, file.times, "even though the next record is in another file")
	require.True(t, has(t, l, huge))
}
