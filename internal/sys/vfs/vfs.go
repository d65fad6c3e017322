// Package vfs is the one way from a node to its disk, so that a test can put in its place a disk that
// fails any call, or loses what was not synced.
package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"
)

// An FS is a file system. A method without a comment does what package os does under that name.
//
// A power loss may undo any write until its file has been synced, and any change of a name until
// the folder that holds the name has been opened and synced.
type FS interface {
	// Create makes an empty file. Whoever has an older file of that name open still reads the older one.
	Create(name string) (File, error)
	Open(name string) (File, error)
	// OpenReadWrite makes the file if there is none.
	OpenReadWrite(name string) (File, error)
	Stat(name string) (fs.FileInfo, error)
	Rename(from, to string) error
	Remove(name string) error
	RemoveAll(name string) error
	MkdirAll(dir string, perm fs.FileMode) error
	// List returns the names in a folder, in no particular order.
	List(dir string) ([]string, error)
	// Lock fails at once if another holds the lock. It lasts until it is closed or the process ends.
	Lock(name string) (io.Closer, error)
	// Space describes the disk that holds a folder.
	Space(dir string) (Space, error)
}

// A File is an open file or folder.
type File interface {
	fs.File
	io.ReaderAt
	io.Writer
	io.WriterAt
	Sync() error
	// SyncData is Sync, except that it may leave out the file's times, which can spare a write.
	SyncData() error
	// Fd is the descriptor, which is not valid unless the file is on a real disk.
	Fd() uintptr
}

// Space is the size of a disk, and how much of it this process may still fill.
type Space struct{ FreeBytes, TotalBytes uint64 }

// Default is the operating system's file system.
var Default FS = osFS{}

type osFS struct{}

type osFile struct{ *os.File }

func open(name string, flags int) (File, error) {
	file, err := os.OpenFile(name, flags, 0o666)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (osFS) Create(name string) (File, error) {
	if err := os.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return open(name, os.O_RDWR|os.O_CREATE|os.O_EXCL)
}

func (osFS) Open(name string) (File, error)              { return open(name, os.O_RDONLY) }
func (osFS) OpenReadWrite(name string) (File, error)     { return open(name, os.O_RDWR|os.O_CREATE) }
func (osFS) Stat(name string) (fs.FileInfo, error)       { return os.Stat(name) }
func (osFS) Rename(from, to string) error                { return os.Rename(from, to) }
func (osFS) Remove(name string) error                    { return os.Remove(name) }
func (osFS) RemoveAll(name string) error                 { return os.RemoveAll(name) }
func (osFS) MkdirAll(dir string, perm fs.FileMode) error { return os.MkdirAll(dir, perm) }

func (osFS) List(dir string) ([]string, error) {
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	return folder.Readdirnames(0)
}

func (osFS) Lock(name string) (io.Closer, error) {
	lock := flock.New(name)
	switch locked, err := lock.TryLock(); {
	case err != nil:
		return nil, err
	case !locked:
		return nil, unix.EWOULDBLOCK
	}
	return lock, nil
}

func (osFS) Space(dir string) (Space, error) {
	var stat unix.Statfs_t
	err := unix.Statfs(dir, &stat)
	return Space{uint64(stat.Bavail) * blockBytes(&stat), stat.Blocks * blockBytes(&stat)}, err //nolint:unconvert // Bavail is signed on some platforms
}
