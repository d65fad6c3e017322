package store

import (
	"errors"
	"io"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/durable"
)

// Once a write has failed to reach the disk, Linux goes on showing it, and later syncs succeed without saving it. A
// process that starts cannot tell whether that has happened. So Open writes again the file that was written last.

const copyBytes, pageBytes = 1 << 20, 4 << 10

// lastWritten returns the segment that was changed last, which is an old one if a record was being mended.
func (l *Log) lastWritten(numbers []uint64) (last uint64) {
	var at time.Time
	for _, number := range numbers {
		if info, err := l.fs.Stat(l.path(number)); err == nil && !info.ModTime().Before(at) {
			last, at = number, info.ModTime()
		}
	}
	return last
}

// writeAgain replaces a segment with a copy, since ext4 may not save even what is written again in the same place.
// That must do only on a disk with no room for the copy.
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
		return copyReadable(old, old)
	}
	return err
}

// copyReadable leaves out what cannot be read, which is damage in the copy as it was in the original.
func copyReadable(to, from vfs.File) error {
	info, err := from.Stat()
	if err != nil {
		return err
	}
	buffer := make([]byte, min(copyBytes, info.Size()))
	for at := int64(0); at < info.Size(); {
		n, err := from.ReadAt(buffer, at)
		if _, err := to.WriteAt(buffer[:n], at); err != nil {
			return err
		}
		if at += int64(n); errors.Is(err, io.EOF) {
			break
		} else if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) {
			at += pageBytes - at%pageBytes
		} else if err != nil {
			return err
		}
	}
	return to.SyncData()
}
