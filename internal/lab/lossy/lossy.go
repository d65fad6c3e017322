//go:build unix

// Package lossy is a file system on which killing the process is a power loss.
// It stands in for the kernel's page cache: writes wait in the memory of this
// process, where its reads see them, and reach the real disk when they are synced.
//
// Like a kernel, it writes the oldest data back early when too much is waiting,
// so a file of any size costs bounded memory and still loses its unsynced end.
// Names are not held back: a creation, rename or removal survives at once.
// Files keep their real descriptors, and with them their inode and birth time.
package lossy

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Bounds on the files that were closed with unsynced writes.
const (
	maxParkedFiles = 64
	maxParkedBytes = 64 << 20
)

// FS is a vfs.FS over the real disk. A process should have only one.
type FS struct {
	vfs.FS
	// InstantSyncs leaves out the real sync, which tells nothing in simulated time. Set it before any use.
	// The real time that this saves was not measured. It is off because drills on real processes must wait for a real
	// disk. Turn it on only in simulated time. See journal/simulated-time.md.
	InstantSyncs bool
	// SyncTime is added to every sync. On tmpfs a sync takes no time, so no kill would fall between a write and its sync.
	// Set it before any use.
	SyncTime time.Duration

	full, warns, failing, hung atomic.Bool
	space                      atomic.Pointer[space] // nil unless the disk has been filled
	delay                      atomic.Int64          // of each sync, in nanoseconds

	mu     sync.Mutex
	inodes map[inodeID]*inode // open or parked
	parked []*inode           // closed with unsynced writes, oldest first
}

// New returns a file system with nothing waiting and room to spare.
func New() *FS { return &FS{FS: vfs.Default, inodes: map[inodeID]*inode{}} }

// SetFull makes every write and every new name fail with ENOSPC, or work again. As with a quota, the free space that the disk reports
// gives no warning, but for SetWarns: a signer that saw it coming would write nothing, and so meet no failure.
func (l *FS) SetFull(full bool) { l.full.Store(full) }

// SetWarns makes a full disk report that it has no free space, or not.
func (l *FS) SetWarns(warns bool) { l.warns.Store(warns) }

// SetFailing makes one sync in four fail with EIO, or none. As on Linux, what such a sync was to save is
// lost, and the next sync does not say so.
func (l *FS) SetFailing(failing bool) { l.failing.Store(failing) }

// SetHung makes every sync wait, or lets them go on.
func (l *FS) SetHung(hung bool) { l.hung.Store(hung) }

// SetDelay makes every sync take so much longer.
func (l *FS) SetDelay(delay time.Duration) { l.delay.Store(int64(delay)) }

// beginSync waits for as long as the disk hangs, and returns an error if this sync is to fail.
func (l *FS) beginSync(name string) error {
	time.Sleep(l.SyncTime + time.Duration(l.delay.Load()))
	for l.hung.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	if l.failing.Load() && rand.IntN(4) == 0 {
		return &fs.PathError{Op: "sync", Path: name, Err: syscall.EIO}
	}
	return nil
}

// Flush hands every waiting write to the kernel. Call it before a clean exit,
// which on a real machine loses nothing.
func (l *FS) Flush() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	var err error
	for _, n := range l.inodes {
		err = errors.Join(err, n.flush())
	}
	return errors.Join(err, l.trimParked())
}

func (l *FS) room(op, name string) error {
	if l.full.Load() {
		return &fs.PathError{Op: op, Path: name, Err: syscall.ENOSPC}
	}
	return nil
}

// Create implements vfs.FS.
func (l *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := l.room("create", name); err != nil {
		return nil, err
	}
	defer l.freeing(name)()
	f, err := l.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return l.wrap(f, name, true)
}

// Open implements vfs.FS.
func (l *FS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := l.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return l.wrap(f, name, false)
}

// OpenDir implements vfs.FS.
func (l *FS) OpenDir(name string) (vfs.File, error) {
	dir, err := l.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return folder{dir, l, name}, nil
}

type folder struct {
	vfs.File
	fs   *FS
	name string
}

func (f folder) Sync() error {
	if err := f.fs.beginSync(f.name); err != nil || f.fs.InstantSyncs {
		return err
	}
	return f.File.Sync()
}

// OpenReadWrite implements vfs.FS.
func (l *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	if err := l.roomUnlessExists("create", name); err != nil {
		return nil, err
	}
	f, err := l.FS.OpenReadWrite(name, category, opts...)
	if err != nil {
		return nil, err
	}
	return l.wrap(f, name, true)
}

// ReuseForWrite implements vfs.FS.
func (l *FS) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := l.Rename(oldname, newname); err != nil {
		return nil, err
	}
	return l.OpenReadWrite(newname, category)
}

// MkdirAll implements vfs.FS.
func (l *FS) MkdirAll(dir string, perm os.FileMode) error {
	if err := l.roomUnlessExists("mkdir", dir); err != nil {
		return err
	}
	return l.FS.MkdirAll(dir, perm)
}

func (l *FS) roomUnlessExists(op, name string) error {
	if _, err := l.FS.Stat(name); err == nil {
		return nil
	}
	return l.room(op, name)
}

// Remove implements vfs.FS.
func (l *FS) Remove(name string) error {
	defer l.freeing(name)()
	return l.afterRemoval(l.FS.Remove(name))
}

// RemoveAll implements vfs.FS.
func (l *FS) RemoveAll(name string) error {
	defer l.freeing(name)()
	return l.afterRemoval(l.FS.RemoveAll(name))
}

// Rename implements vfs.FS.
func (l *FS) Rename(oldname, newname string) error {
	replaced := l.bytesUnder(newname)
	err := l.FS.Rename(oldname, newname)
	if s := l.space.Load(); s != nil && err == nil {
		s.free.Add(replaced)
	}
	return err
}

func (l *FS) afterRemoval(err error) error {
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.trimParked()
}

// Stat implements vfs.FS.
func (l *FS) Stat(name string) (vfs.FileInfo, error) {
	// Holding the table keeps a parked file from being written back and
	// forgotten between the two looks.
	l.mu.Lock()
	defer l.mu.Unlock()
	info, err := l.FS.Stat(name)
	if err != nil {
		return nil, err
	}
	if n := l.inodes[idOf(info)]; n != nil {
		return n.stat(func() (vfs.FileInfo, error) { return l.FS.Stat(name) })
	}
	return info, nil
}

// GetDiskUsage implements vfs.FS.
func (l *FS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := l.FS.GetDiskUsage(path)
	if l.full.Load() && l.warns.Load() {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	} else if s := l.space.Load(); s != nil {
		usage.AvailBytes = min(usage.AvailBytes, uint64(s.free.Load()))
		usage.UsedBytes = usage.TotalBytes - usage.AvailBytes
	}
	return usage, err
}

// Unwrap implements vfs.FS.
func (l *FS) Unwrap() vfs.FS { return l.FS }

// wrap joins a new handle to the inode that all handles of its file share,
// whatever names they were opened by.
func (l *FS) wrap(f vfs.File, name string, writable bool) (vfs.File, error) {
	info, err := f.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	n := l.inodes[idOf(info)]
	if n == nil {
		n = &inode{id: idOf(info)}
		l.inodes[n.id] = n
	}
	n.handles++
	l.parked = slices.DeleteFunc(l.parked, func(p *inode) bool { return p == n })
	return &file{File: f, fs: l, inode: n, name: name, writable: writable, lent: writable && n.borrow(f)}, nil
}

func (l *FS) release(n *inode) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	n.handles--
	if n.handles > 0 {
		return nil
	}
	l.parked = append(l.parked, n)
	return l.trimParked()
}

// trimParked lets go of the parked files that have nothing to lose, and of the
// oldest beyond the bounds.
func (l *FS) trimParked() (err error) {
	var kept []*inode
	keptBytes := 0
	for _, n := range slices.Backward(l.parked) {
		bytes := n.bytesAtRisk()
		if bytes > 0 && len(kept) < maxParkedFiles && keptBytes+bytes <= maxParkedBytes {
			kept, keptBytes = append(kept, n), keptBytes+bytes
			continue
		}
		delete(l.inodes, n.id)
		err = errors.Join(err, n.close())
	}
	slices.Reverse(kept)
	l.parked = kept
	return err
}
