//go:build unix

package lossy

import (
	"io/fs"
	"sync/atomic"
	"syscall"
)

const blockBytes = 4096

// A space is what is left of a disk that something else has filled.
type space struct {
	left int64 // at first
	free atomic.Int64
}

// Fill leaves only so many bytes free, or with nil gives the disk its room back. Unlike with SetFull, files can still be written
// over, and what is deleted can be used again. The same figure a second time changes nothing.
func (l *FS) Fill(left *int64) {
	if left == nil {
		l.space.Store(nil)
	} else if old := l.space.Load(); old == nil || old.left != *left {
		s := &space{left: *left}
		s.free.Store(*left)
		l.space.Store(s)
	}
}

func wholeBlocks(bytes int64) int64 { return (bytes + blockBytes - 1) / blockBytes * blockBytes }

// grow takes the room for a file to reach a length.
func (f *file) grow(op string, length int64) error {
	if err := f.fs.room(op, f.name); err != nil {
		return err
	}
	has, needs := f.inode.allocated.Load(), wholeBlocks(length)
	if needs <= has {
		return nil
	}
	if s := f.fs.space.Load(); s != nil {
		info, err := f.Stat()
		if err != nil {
			return err
		}
		if !s.take(needs - max(has, wholeBlocks(info.Size()))) {
			return &fs.PathError{Op: op, Path: f.name, Err: syscall.ENOSPC}
		}
	}
	f.inode.allocated.Store(needs)
	return nil
}

func (s *space) take(bytes int64) bool {
	for free := s.free.Load(); free >= bytes; free = s.free.Load() {
		if s.free.CompareAndSwap(free, free-max(bytes, 0)) {
			return true
		}
	}
	return false
}

// freeing returns a function that gives back whatever a file or folder has lost meanwhile.
func (l *FS) freeing(name string) func() {
	before := l.bytesUnder(name)
	return func() {
		if s := l.space.Load(); s != nil {
			s.free.Add(max(before-l.bytesUnder(name), 0))
		}
	}
}

// bytesUnder is 0 unless the disk has been filled.
func (l *FS) bytesUnder(name string) (bytes int64) {
	if l.space.Load() == nil {
		return 0
	}
	info, err := l.Stat(name)
	if err != nil {
		return 0
	} else if !info.IsDir() {
		return wholeBlocks(info.Size())
	}
	children, _ := l.List(name) // it may have gone
	for _, child := range children {
		bytes += l.bytesUnder(l.PathJoin(name, child))
	}
	return bytes
}
