package store

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/internal/sys/durable"
)

// mostNamed is how many segments the blocks in flight can span.
const mostNamed = 4

// A group is the records that share a sync, in the order in which they were given.
type group struct {
	records []LogRecord
	done    []func(error)
}

// Append writes the records and returns once they would survive a power loss.
func (l *Log) Append(records ...LogRecord) error {
	saved := make(chan error, 1)
	l.Begin(records, func(err error) { saved <- err })
	return <-saved
}

// Begin is Append for a caller that does not wait. It calls done, which must not block, once these records and all that were
// given before them would survive a power loss. Whatever is given during one write goes in the next, with one sync.
func (l *Log) Begin(records []LogRecord, done func(error)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.queued == nil {
		l.queued = new(group)
		go l.writeQueued()
	}
	l.queued.records, l.queued.done = append(l.queued.records, records...), append(l.queued.done, done)
}

func (l *Log) writeQueued() {
	l.writeMu.Lock()
	defer l.writeMu.Unlock()
	l.mu.Lock()
	g := l.queued
	l.queued = nil
	l.mu.Unlock()
	err := l.writeLocked(func() error { return l.append(g.records) })
	for _, done := range g.done {
		done(err)
	}
}

// SyncFilesTogether has a write that spans files sync them side by side, so that it takes the time of one sync. A power loss in
// the middle of one may then keep the records of a later file alone. Call it before the first write.
func (l *Log) SyncFilesTogether() { l.together = true }

func (l *Log) append(records []LogRecord) (err error) {
	var earlier errgroup.Group
	defer func() { err = errors.Join(err, earlier.Wait()) }()
	l.recyclePages()
	slices.SortStableFunc(records, func(a, b LogRecord) int { // so that each file is synced once
		return cmp.Compare(a.Height/l.heightsPerSegment, b.Height/l.heightsPerSegment)
	})
	for len(records) > 0 {
		number, n := records[0].Height/l.heightsPerSegment, 1
		for n < len(records) && records[n].Height/l.heightsPerSegment == number {
			n++
		}
		if err := l.writeTo(number); err != nil {
			return err
		}
		if l.together && n < len(records) {
			err = l.leaveAppending(&earlier, records[:n])
		} else {
			err = l.appendMarked(records[:n])
		}
		if err != nil {
			return err
		}
		records = records[n:]
	}
	return nil
}

// leaveAppending hands the segment that is open for writing to a goroutine, which appends to it and closes it.
func (l *Log) leaveAppending(group *errgroup.Group, records []LogRecord) error {
	s, file, sync := l.writing, l.file, l.syncer()
	if err := l.mark(s); err != nil { // before any later file exists
		return err
	}
	l.writing, l.file = nil, nil
	l.mu.Lock()
	l.left = append(l.left, s)
	l.mu.Unlock()
	group.Go(func() error {
		err := errors.Join(s.append(file, records, new([]byte), sync), file.Close())
		if err != nil {
			return err // it stays in left, so that no scan shows what may not be saved
		}
		l.mu.Lock()
		l.left = slices.DeleteFunc(l.left, func(other *segment) bool { return other == s })
		l.mu.Unlock()
		return l.unmark(s)
	})
	return nil
}

// syncer returns what saves the file that is open for writing. If its name may not be saved yet, that syncs the folder meanwhile,
// so that a new file keeps a vote waiting no longer than an old one.
func (l *Log) syncer() func() error {
	file := l.file
	if slices.Contains(l.named, l.writing.number) {
		return file.SyncData
	}
	l.named = append(l.named[max(len(l.named)+1-mostNamed, 0):], l.writing.number) // a failure ends all writing
	return func() error {
		folder := make(chan error, 1)
		go func() { folder <- durable.SyncDir(l.fs, l.dir) }()
		return errors.Join(file.SyncData(), <-folder)
	}
}
