// Package patient makes the writes to a full disk wait for room. Another program can fill a disk at any moment, so no check
// before a write is enough. Nor does the free space that a disk reports say anything: it may be out of inodes, or of a quota.
//
// Only calls that change nothing when they fail, or that can be carried on, are tried again. A sync that fails is still an
// error, since nobody knows what it has lost.
package patient

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/wait"
)

const tryEvery = 50 * time.Millisecond

// IsNoRoom reports whether an error says that a disk, or this user's share of it, is full.
func IsNoRoom(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// A Disk waits only between Begin and the end of its context.
type Disk struct {
	vfs.FS
	makeRoom func(bytes int)

	ctx     atomic.Pointer[context.Context]
	waiting atomic.Int64
}

// New wraps a disk. makeRoom is called whenever a write of some size finds no room.
func New(under vfs.FS, makeRoom func(bytes int)) *Disk { return &Disk{FS: under, makeRoom: makeRoom} }

// Begin has writes wait until ctx ends. They then fail with its error.
func (d *Disk) Begin(ctx context.Context) { d.ctx.Store(&ctx) }

// IsWaiting reports whether a write waits for room. The disk may be nil.
func (d *Disk) IsWaiting() bool { return d != nil && d.waiting.Load() > 0 }

// Unwrap implements vfs.FS.
func (d *Disk) Unwrap() vfs.FS { return d.FS }

// Without returns a disk on which nothing waits, for files that are better given up than left to hold the last of the room.
func Without(disk vfs.FS) vfs.FS {
	if d, is := disk.(*Disk); is {
		return d.FS
	}
	return disk
}

func (d *Disk) persist(bytes int, try func() error) error {
	err, ctx := try(), d.ctx.Load()
	if !IsNoRoom(err) || ctx == nil {
		return err
	}
	d.waiting.Add(1)
	defer d.waiting.Add(-1)
	for ; IsNoRoom(err); err = try() {
		d.makeRoom(bytes)
		if !wait.For(*ctx, tryEvery) {
			return errors.Join((*ctx).Err(), err)
		}
	}
	return err
}

func (d *Disk) open(open func() (vfs.File, error)) (vfs.File, error) {
	var opened vfs.File
	if err := d.persist(0, func() (err error) { opened, err = open(); return err }); err != nil {
		return nil, err
	}
	return file{opened, d}, nil
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(func() (vfs.File, error) { return d.FS.Create(name, category) })
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.open(func() (vfs.File, error) { return d.FS.OpenReadWrite(name, category, options...) })
}

// Rename implements vfs.FS.
func (d *Disk) Rename(from, to string) error {
	return d.persist(0, func() error { return d.FS.Rename(from, to) })
}

// Link implements vfs.FS.
func (d *Disk) Link(from, to string) error {
	return d.persist(0, func() error { return d.FS.Link(from, to) })
}

// Remove implements vfs.FS. A file system that copies on write needs room even for that.
func (d *Disk) Remove(name string) error {
	return d.persist(0, func() error { return d.FS.Remove(name) })
}

type file struct {
	vfs.File
	disk *Disk
}

func (f file) Write(p []byte) (written int, err error) {
	err = f.disk.persist(len(p), func() error {
		n, err := f.File.Write(p[written:])
		written += n
		return err
	})
	return written, err
}

func (f file) WriteAt(p []byte, offset int64) (written int, err error) {
	err = f.disk.persist(len(p), func() (err error) { written, err = f.File.WriteAt(p, offset); return err })
	return written, err
}
