package memfs

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/sys/vfs"
)

// contents returns every file of a folder.
func contents(t require.TestingT, disk vfs.FS, dir string) map[string]string {
	names, err := disk.List(dir)
	require.NoError(t, err)
	files := map[string]string{}
	for _, name := range names {
		f, err := disk.Open(filepath.Join(dir, name))
		require.NoError(t, err)
		data, err := io.ReadAll(f)
		require.NoError(t, errors.Join(err, f.Close()))
		files[name] = string(data)
	}
	return files
}

func writeAt(t require.TestingT, disk vfs.FS, name string, data []byte, offset int) vfs.File {
	f, err := disk.OpenReadWrite(name)
	require.NoError(t, err)
	_, err = f.WriteAt(data, int64(offset))
	require.NoError(t, err)
	return f
}

func TestUntilItCrashesItIsLikeARealDisk(t *testing.T) {
	dir := t.TempDir()
	name := rapid.Map(rapid.SampledFrom([]string{"a", "b", "c"}), func(name string) string { return filepath.Join(dir, name) })
	rapid.Check(t, func(t *rapid.T) {
		memory := New()
		onBoth := func(t *rapid.T, change func(vfs.FS) error) {
			onDisk, inMemory := change(vfs.Default), change(memory)
			require.Equal(t, onDisk == nil, inMemory == nil)
			require.Equal(t, errors.Is(onDisk, fs.ErrNotExist), errors.Is(inMemory, fs.ErrNotExist))
		}
		onBoth(t, func(disk vfs.FS) error { return errors.Join(disk.RemoveAll(dir), disk.MkdirAll(dir, 0o700)) })
		for range 8 {
			one, other, offset := name.Draw(t, "one"), name.Draw(t, "other"), rapid.IntRange(0, 20).Draw(t, "offset")
			onBoth(t, rapid.SampledFrom([]func(vfs.FS) error{
				func(disk vfs.FS) error { return writeAt(t, disk, one, []byte(filepath.Base(other)), offset).Close() },
				func(disk vfs.FS) error { return disk.Rename(one, other) },
				func(disk vfs.FS) error { return disk.Remove(one) },
				func(disk vfs.FS) error {
					f, err := disk.Create(one)
					require.NoError(t, err)
					return f.Close()
				},
			}).Draw(t, "change"))
		}
		require.Equal(t, contents(t, vfs.Default, dir), contents(t, memory, dir))
	})
}

func TestALockKeepsOthersOutUntilItIsClosed(t *testing.T) {
	dir := t.TempDir()
	for _, disk := range []vfs.FS{vfs.Default, New()} {
		require.NoError(t, disk.MkdirAll(dir, 0o700))
		for range 2 {
			lock, err := disk.Lock(filepath.Join(dir, "lock"))
			require.NoError(t, err)
			_, err = disk.Lock(filepath.Join(dir, "lock"))
			require.Error(t, err)
			require.NoError(t, lock.Close())
		}
	}
}

func TestACrashKeepsOnlySyncedNamesAndSyncedBytes(t *testing.T) {
	disk := New()
	f := writeAt(t, disk, "a", []byte("synced"), 0)
	require.NoError(t, f.Sync())
	require.Empty(t, contents(t, disk.Crash(), "/"), "its name is not synced")
	require.NoError(t, durable.SyncDir(disk, "/"))
	writeAt(t, disk, "a", []byte("overwritten"), 2)
	writeAt(t, disk, "a", []byte("twice"), 0)
	require.NoError(t, disk.Rename("a", "b"))
	require.Equal(t, map[string]string{"a": "synced"}, contents(t, disk.Crash(), "/"))
	require.NoError(t, errors.Join(f.SyncData(), durable.SyncDir(disk, "/")))
	require.Equal(t, map[string]string{"b": "twicerwritten"}, contents(t, disk.Crash(), "/"))
}

func TestACrashMayKeepAnyOfTheUnsyncedPages(t *testing.T) {
	disk, random := New(), rand.New(rand.NewPCG(1, 1))
	require.NoError(t, durable.WriteFile(disk, "a", bytes.Repeat([]byte("o"), pageBytes)))
	writeAt(t, disk, "a", bytes.Repeat([]byte("n"), 2*pageBytes), 0)
	seen := map[string]bool{}
	for range 50 {
		after := contents(t, disk.CrashKeeping(50, random), "/")["a"]
		seen[after[:1]+after[pageBytes:min(len(after), pageBytes+1)]] = true
	}
	require.Equal(t, map[string]bool{"o": true, "n": true, "on": true, "nn": true}, seen)
}

func TestACrashMayKeepARemovalButNeverLosesARenamedFile(t *testing.T) {
	disk, random := New(), rand.New(rand.NewPCG(1, 1))
	require.NoError(t, errors.Join(durable.WriteFile(disk, "a", nil), durable.WriteFile(disk, "x", nil)))
	require.NoError(t, errors.Join(disk.Rename("a", "b"), disk.Remove("x")))
	seen := map[string]bool{}
	for range 100 {
		seen[strings.Join(slices.Sorted(maps.Keys(contents(t, disk.CrashKeeping(50, random), "/"))), "")] = true
	}
	require.Equal(t, map[string]bool{"a": true, "b": true, "ab": true, "ax": true, "bx": true, "abx": true}, seen)
}
