package memfs

import (
	"errors"
	"io"
	"io/fs"
	"path"
	"syscall"
	"time"
)

// A file is an open handle. Any use after Close panics, since a caller might ignore an error.
type file struct {
	fs       *FS
	name     string
	node     *node // nil once it is closed
	writable bool
	position int64
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	f.fs.mu.RLock()
	defer f.fs.mu.RUnlock()
	if f.node.names != nil {
		return 0, failure("read", f.name, syscall.EISDIR)
	}
	count := copy(p, f.node.data[min(int(offset), len(f.node.data)):])
	if count < len(p) {
		return count, io.EOF
	}
	return count, nil
}

func (f *file) Read(p []byte) (int, error) {
	count, err := f.ReadAt(p, f.position)
	f.position += int64(count)
	if count > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return count, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if !f.writable {
		return 0, failure("write", f.name, syscall.EBADF)
	}
	f.node.write(p, int(offset))
	return len(p), nil
}

func (f *file) Write(p []byte) (int, error) {
	count, err := f.WriteAt(p, f.position)
	f.position += int64(count)
	return count, err
}

func (f *file) Sync() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.node.sync()
	return nil
}

func (f *file) SyncData() error { return f.Sync() }

func (f *file) Fd() uintptr { return ^uintptr(0) }

func (f *file) Close() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if f.node == nil {
		panic(f.name + " is closed twice")
	}
	f.node = nil
	return nil
}

func (f *file) Stat() (fs.FileInfo, error) {
	f.fs.mu.RLock()
	defer f.fs.mu.RUnlock()
	i := info{path.Base(f.name), int64(len(f.node.data)), fs.ModePerm}
	if f.node.names != nil {
		i.mode |= fs.ModeDir
	}
	return i, nil
}

type info struct {
	name string
	size int64
	mode fs.FileMode
}

func (i info) Name() string      { return i.name }
func (i info) Size() int64       { return i.size }
func (i info) Mode() fs.FileMode { return i.mode }
func (i info) IsDir() bool       { return i.mode.IsDir() }
func (info) ModTime() time.Time  { return time.Time{} }
func (info) Sys() any            { return nil }
