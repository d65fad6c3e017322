//go:build unix

package lossy

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Bounds on what waits for one file.
const (
	maxWaitingBytes   = 32 << 20
	maxWaitingExtents = 4096
	maxExtentBytes    = 1 << 20
)

type inodeID struct{ device, number uint64 }

func idOf(info vfs.FileInfo) inodeID {
	stat := info.Sys().(*syscall.Stat_t)
	return inodeID{uint64(stat.Dev), stat.Ino} //nolint:unconvert // Dev is narrower on some platforms
}

type extent struct {
	offset int64
	data   []byte
}

func (e extent) end() int64 { return e.offset + int64(len(e.data)) }

// buffers are for large extents. New memory for each would make a lab node write a large block more slowly than a real one does.
var buffers = sync.Pool{New: func() any { return new([maxExtentBytes]byte) }}

// keep copies what is to be an extent's data.
func keep(piece []byte) []byte {
	if len(piece) < maxExtentBytes/2 {
		return slices.Clone(piece)
	}
	return append(buffers.Get().(*[maxExtentBytes]byte)[:0], piece...)
}

// An inode is a file's unsynced writes.
type inode struct {
	id        inodeID
	handles   int          // under FS.mu
	allocated atomic.Int64 // bytes of whole blocks, as far as this process has written or allocated

	mu           sync.RWMutex
	disk         vfs.File // the first writable handle; it stays open, so the inode's number is not reused
	waiting      []extent // in the order written
	waitingBytes int
}

func (n *inode) borrow(f vfs.File) (borrowed bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.disk != nil {
		return false
	}
	n.disk = f
	return true
}

func (n *inode) write(p []byte, offset int64) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	for piece := range slices.Chunk(p, maxExtentBytes) {
		if i := len(n.waiting) - 1; i >= 0 && n.waiting[i].end() == offset && len(n.waiting[i].data)+len(piece) <= maxExtentBytes {
			n.waiting[i].data = append(n.waiting[i].data, piece...)
		} else {
			n.waiting = append(n.waiting, extent{offset, keep(piece)})
		}
		n.waitingBytes += len(piece)
		offset += int64(len(piece))
		if err := n.writeBack(maxWaitingBytes, maxWaitingExtents); err != nil {
			return err
		}
	}
	return nil
}

// writeBack writes the oldest extents to the real file until the rest is within
// the given bounds. A kill in the middle leaves a torn write.
func (n *inode) writeBack(keepBytes, keepExtents int) error {
	for n.waitingBytes > keepBytes || len(n.waiting) > keepExtents {
		e := n.waiting[0]
		if _, err := n.disk.WriteAt(e.data, e.offset); err != nil {
			return err
		}
		if cap(e.data) == maxExtentBytes {
			buffers.Put((*[maxExtentBytes]byte)(e.data[:maxExtentBytes]))
		}
		n.waiting[0] = extent{}
		n.waiting, n.waitingBytes = n.waiting[1:], n.waitingBytes-len(e.data)
	}
	return nil
}

func (n *inode) flush() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.writeBack(0, 0)
}

func (n *inode) discard() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.waiting, n.waitingBytes = nil, 0
}

func (n *inode) close() error {
	if n.disk == nil {
		return nil
	}
	return errors.Join(n.flush(), n.disk.Close())
}

// bytesAtRisk is what a kill would lose: nothing, once the file has no name.
func (n *inode) bytesAtRisk() int {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if n.waitingBytes == 0 {
		return 0
	}
	if info, err := n.disk.Stat(); err == nil && info.Sys().(*syscall.Stat_t).Nlink == 0 {
		return 0
	}
	return n.waitingBytes
}

func (n *inode) read(f vfs.File, p []byte, offset int64) (int, error) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	count, err := f.ReadAt(p, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return count, err
	}
	clear(p[count:]) // a hole between the real end and a waiting write reads as zeros
	end := offset + int64(len(p))
	for _, e := range n.waiting {
		count = max(count, int(min(e.end(), end)-offset))
		if from, to := max(e.offset, offset), min(e.end(), end); from < to {
			copy(p[from-offset:to-offset], e.data[from-e.offset:])
		}
	}
	if count < len(p) {
		return count, io.EOF
	}
	return count, nil
}

func (n *inode) stat(onDisk func() (vfs.FileInfo, error)) (vfs.FileInfo, error) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	info, err := onDisk()
	if err != nil {
		return nil, err
	}
	size := info.Size()
	for _, e := range n.waiting {
		size = max(size, e.end())
	}
	return resized{info, size}, nil
}

type resized struct {
	vfs.FileInfo
	size int64
}

func (r resized) Size() int64 { return r.size }

// A file is one handle.
type file struct {
	vfs.File
	fs       *FS
	inode    *inode
	name     string
	writable bool
	lent     bool // File now belongs to the inode
	position int64
	closed   atomic.Bool
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	if f.closed.Load() {
		return 0, fs.ErrClosed
	}
	return f.inode.read(f.File, p, offset)
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.position)
	f.position += int64(n)
	if n > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	if f.closed.Load() {
		return 0, fs.ErrClosed
	}
	if !f.writable || offset < 0 {
		return 0, &fs.PathError{Op: "write", Path: f.name, Err: fs.ErrInvalid}
	}
	if err := f.grow("write", offset+int64(len(p))); err != nil {
		return 0, err
	}
	if err := f.inode.write(p, offset); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.position)
	f.position += int64(n)
	return n, err
}

func (f *file) Preallocate(offset, length int64) error {
	if err := f.grow("allocate", offset+length); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}

func (f *file) Stat() (vfs.FileInfo, error) { return f.inode.stat(f.File.Stat) }

// Sync and SyncData still pay for the real call, so that timings stay honest.
func (f *file) Sync() error     { return f.sync(f.File.Sync) }
func (f *file) SyncData() error { return f.sync(f.File.SyncData) }

func (f *file) sync(onDisk func() error) error {
	if f.closed.Load() {
		return fs.ErrClosed
	}
	if err := f.fs.beginSync(f.name); err != nil {
		f.inode.discard()
		return err
	}
	if err := f.inode.flush(); err != nil || f.fs.InstantSyncs {
		return err
	}
	return onDisk()
}

// SyncTo promises nothing when it returns false, and so saves nothing here. It
// only hurries the kernel along with what was written back early.
func (f *file) SyncTo(length int64) (fullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

func (f *file) Close() error {
	if f.closed.Swap(true) {
		return fs.ErrClosed
	}
	if f.lent {
		return f.fs.release(f.inode)
	}
	return errors.Join(f.fs.release(f.inode), f.File.Close())
}
