package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/durable"
)

// Once a write has failed to reach the disk, Linux goes on showing it, and later syncs succeed without saving it. A
// process that starts cannot tell whether that has happened. So Open writes again the last segment, and any that is marked.

const copyBytes, pageBytes = 1 << 20, 4 << 10

// markSuffix names an empty file that lies beside an older segment from before a write to it until its sync has succeeded.
// A mark needs no sync itself: after a power loss, a segment shows only what the disk has.
const markSuffix = ".unsynced"

// appendMarked appends to the segment that is open for writing.
func (l *Log) appendMarked(records []LogRecord) error {
	if l.writing.number >= l.highest {
		return l.writing.append(l.file, records, &l.buffer, l.syncer())
	}
	if err := l.mark(l.writing); err != nil {
		return err
	}
	if err := l.writing.append(l.file, records, &l.buffer, l.syncer()); err != nil {
		return err
	}
	return l.unmark(l.writing)
}

func (l *Log) mark(s *segment) error {
	mark, err := l.fs.Create(s.path+markSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return mark.Close()
}

func (l *Log) unmark(s *segment) error { return l.fs.Remove(s.path + markSuffix) }

// saveUnsynced writes again each segment whose sync may have failed.
func (l *Log) saveUnsynced(numbers []uint64) error {
	for i, number := range numbers {
		mark := l.path(number) + markSuffix
		if _, err := l.fs.Stat(mark); errors.Is(err, fs.ErrNotExist) && i < len(numbers)-1 {
			continue
		}
		if err := l.writeAgain(number); err != nil {
			return err
		}
		if err := l.fs.Remove(mark); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

var errReadAtLast = errors.New("the disk failed a read, and then answered it")

// writeAgain is tryWriteAgain, and once more if the disk came back during the first try.
func (l *Log) writeAgain(number uint64) error {
	if err := l.tryWriteAgain(number); !errors.Is(err, errReadAtLast) {
		return err
	}
	return l.tryWriteAgain(number)
}

// tryWriteAgain replaces a segment with a copy, which owes nothing to what a failure left of the old file. It writes in
// place if there is no room for a copy, or if the copy is damaged: the old file may be sound, and only have been misread.
func (l *Log) tryWriteAgain(number uint64) error {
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
		var unread []int64
		if unread, err = copyReadable(fresh, old); err == nil && len(unread) > 0 {
			if err = checkBadSectors(fresh, old, unread); err == nil {
				err = l.keepOriginal(number)
			}
		} else if err == nil {
			err = checkCopy(fresh, old)
		}
		if err == nil {
			err = durable.Publish(l.fs, fresh, draft, path)
		} else {
			err = errors.Join(err, fresh.Close())
		}
	}
	if errors.Is(err, errDamagedCopy) {
		return errors.Join(l.fs.Remove(draft), writeInPlace(old))
	} else if err != nil {
		_ = l.fs.Remove(draft) // or else the next start replaces it
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return writeInPlace(old)
	}
	return err
}

func dropCache(file vfs.File) error { return DropCache(file, 0, 0) }

var errDamagedCopy = errors.New("the copy is damaged")

// checkCopy fails unless the copy has nothing but intact frames, and perhaps one that the old file's end cuts short.
func checkCopy(fresh, old vfs.File) error {
	info, err := old.Stat()
	if err != nil {
		return err
	}
	frames, _, garbled := scan(fresh, info.Size())
	if garbled || slices.ContainsFunc(frames, func(f frame) bool { return f.end() <= info.Size() && f.data(fresh) == nil }) {
		return errDamagedCopy
	}
	return nil
}

// writeInPlace writes only intact frames, so that it never saves what was misread. Not every file system need save
// such a write, so later reads must go to the disk.
func writeInPlace(file vfs.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	frames, _, _ := scan(file, info.Size())
	for _, f := range frames {
		if stored := f.stored(file); stored != nil {
			if _, err := file.WriteAt(stored, f.offset-headerBytes); err != nil {
				return err
			}
		}
	}
	return errors.Join(file.SyncData(), dropCache(file))
}

// copyReadable leaves out what cannot be read, and returns an offset in each such page.
func copyReadable(to, from vfs.File) (unread []int64, err error) {
	info, err := from.Stat()
	if err != nil {
		return nil, err
	}
	buffer := make([]byte, min(copyBytes, info.Size()))
	for at := int64(0); at < info.Size(); {
		n, err := from.ReadAt(buffer, at)
		if _, err := to.WriteAt(buffer[:n], at); err != nil {
			return nil, err
		}
		if at += int64(n); errors.Is(err, io.EOF) {
			break
		} else if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) {
			unread, at = append(unread, at), at+pageBytes-at%pageBytes
		} else if err != nil {
			return nil, err
		}
	}
	return unread, to.SyncData()
}

// checkBadSectors fails if the disk was only away, since the node would seem to have lost blocks. A sector is bad if its
// reads fail both before and after the disk has given back a byte that was just written to the copy.
func checkBadSectors(fresh, old vfs.File, unread []int64) error {
	probe := []byte{0}
	if _, err := fresh.WriteAt(probe, unread[0]); err != nil {
		return err
	}
	if err := errors.Join(fresh.SyncData(), dropCache(fresh)); err != nil {
		return err
	}
	if n, err := fresh.ReadAt(probe, unread[0]); n == 0 {
		return fmt.Errorf("the disk answers no reads: %w", err)
	}
	for _, at := range unread {
		if n, _ := old.ReadAt([]byte{0}, at); n > 0 {
			return errReadAtLast
		}
	}
	return nil
}
