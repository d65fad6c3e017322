package store

import (
	"errors"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/durable"
)

// Once a write has failed to reach the disk, Linux goes on showing it, and later syncs succeed without saving it. A
// process that starts cannot tell whether that has happened. So Open writes again the file that was written last.

const copyBytes, pageBytes = 1 << 20, 4 << 10

// lastWritten returns the last segment, and any that was changed last, which is an old one if a record was being mended.
// There may be several, since a file's date is only as fine as the kernel's tick.
func (l *Log) lastWritten(numbers []uint64) (last []uint64) {
	var at time.Time
	for _, number := range numbers {
		if info, err := l.fs.Stat(l.path(number)); err == nil && !info.ModTime().Before(at) {
			if info.ModTime().After(at) {
				last, at = nil, info.ModTime()
			}
			last = append(last, number)
		}
	}
	return slices.Compact(append(last, numbers[len(numbers)-1]))
}

// writeAgain replaces a segment with a copy, which owes nothing to what a failure left of the old file. With no room
// for a copy it writes in place. Not every file system need save that, so later reads must then go to the disk.
func (l *Log) writeAgain(number uint64) error {
	if l.isEmpty(number) {
		return nil
	}
	path, draft := l.path(number), l.fs.PathJoin(l.dir, "copy"+durable.TemporarySuffix)
	old, err := l.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer old.Close()
	fresh, err := l.fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err == nil {
		if err = copyReadable(fresh, old); err == nil {
			err = durable.Publish(l.fs, fresh, draft, path)
		} else {
			err = errors.Join(err, fresh.Close())
		}
	}
	if err != nil {
		_ = l.fs.Remove(draft) // or else the next start replaces it
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return errors.Join(copyReadable(old, old), dropCache(old))
	}
	return err
}

// copyReadable leaves out what cannot be read, which is damage in the copy as it was in the original. It fails if the
// disk was only away for a moment, since the copy would make that damage last.
func copyReadable(to, from vfs.File) error {
	info, err := from.Stat()
	if err != nil {
		return err
	}
	var unread []int64
	buffer := make([]byte, min(copyBytes, info.Size()))
	for at := int64(0); at < info.Size(); {
		n, err := from.ReadAt(buffer, at)
		if _, err := to.WriteAt(buffer[:n], at); err != nil {
			return err
		}
		if at += int64(n); errors.Is(err, io.EOF) {
			break
		} else if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) {
			unread, at = append(unread, at), at+pageBytes-at%pageBytes
		} else if err != nil {
			return err
		}
	}
	if err := to.SyncData(); err != nil {
		return err
	}
	for _, at := range unread {
		if n, _ := from.ReadAt(buffer[:1], at); n > 0 {
			return errors.New("the disk failed a read, and then answered it")
		}
	}
	return nil
}
