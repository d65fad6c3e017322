package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/tallyport/quillway/internal/sys/durable"
)

// Nothing tells a bad sector from a file that is out of reach for a while. So when a copy that lacks some pages replaces
// a segment, the original stays beside it, and reads fall back on it: the pages may come back, and nobody else may have them.

// originalName holds the segment's first height, the original's serial, and its limit.
const originalName = "%012d.log.%d-%d.unread"

// An original is a segment's file from before a copy replaced it. It is never written.
type original struct {
	*segment
	serial uint64 // rises among those of one segment
	limit  uint64 // its records from this height on have been dropped
}

func (l *Log) original(number, serial, limit uint64) original {
	path := l.fs.PathJoin(l.dir, fmt.Sprintf(originalName, number*l.heightsPerSegment, serial, limit))
	return original{&segment{fs: l.fs, path: path, number: number, kept: true}, serial, limit}
}

func (l *Log) findOriginals() error {
	names, err := l.fs.List(l.dir)
	for _, name := range names {
		var first, serial, limit uint64
		if _, err := fmt.Sscanf(name, originalName, &first, &serial, &limit); err == nil {
			if o := l.original(first/l.heightsPerSegment, serial, limit); l.fs.PathBase(o.path) == name {
				l.originals = append(l.originals, o)
			}
		}
	}
	slices.SortFunc(l.originals, func(a, b original) int { return cmp.Compare(b.serial, a.serial) })
	return err
}

// Originals returns the paths of the files that are kept because a copy could not take them whole.
func (l *Log) Originals() (paths []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, o := range l.originals {
		paths = append(paths, o.path)
	}
	return paths
}

// originalsOf returns those of one segment, newest first.
func (l *Log) originalsOf(number uint64) []original {
	l.mu.Lock()
	defer l.mu.Unlock()
	var found []original
	for _, o := range l.originals {
		if o.number == number {
			found = append(found, o)
		}
	}
	return found
}

// keepOriginal gives a segment's file a second name, which outlasts a power loss once it returns.
func (l *Log) keepOriginal(number uint64) error {
	serial := uint64(1)
	if earlier := l.originalsOf(number); len(earlier) > 0 {
		serial = earlier[0].serial + 1
	}
	o := l.original(number, serial, (number+1)*l.heightsPerSegment)
	if err := l.fs.Link(l.path(number), o.path); err != nil {
		return fmt.Errorf("part of %s cannot be read, and no hard link to it can be made; if a second start fails too, "+
			"rename it to %s, and leave an empty file in its place: %w", l.path(number), o.path, err)
	}
	l.mu.Lock()
	l.originals = slices.Insert(l.originals, 0, o)
	l.mu.Unlock()
	return durable.SyncDir(l.fs, l.dir)
}

// limitOriginals drops the records at or above a height from a segment's originals, whether they can be read or not.
func (l *Log) limitOriginals(number, height uint64) error {
	for _, o := range l.originalsOf(number) {
		limited := l.original(number, o.serial, height)
		if o.limit <= height {
			continue
		} else if err := l.fs.Rename(o.path, limited.path); err != nil {
			return err
		}
		l.mu.Lock()
		l.originals[slices.Index(l.originals, o)] = limited
		l.mu.Unlock()
	}
	return nil
}

func (l *Log) removeOriginals(number uint64) error {
	for _, o := range l.originalsOf(number) {
		if err := l.fs.Remove(o.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		l.mu.Lock()
		l.originals = slices.DeleteFunc(l.originals, func(other original) bool { return other == o })
		l.mu.Unlock()
		if err := durable.SyncDir(l.fs, l.dir); err != nil {
			return err
		}
	}
	return nil
}

// Rescan scans again each file in which a read has failed or gone wrong, and reports whether one still fails. A bad sector
// can take seconds to fail, so no read or write waits for this.
func (l *Log) Rescan() (failing bool) {
	l.mu.Lock()
	segments := slices.Clone(l.cache)
	for _, o := range l.originals {
		segments = append(segments, o.segment)
	}
	l.mu.Unlock()
	for _, s := range segments {
		failing = s.rescan() || failing
	}
	return failing
}
