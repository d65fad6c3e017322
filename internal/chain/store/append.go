package store

import (
	"cmp"
	"errors"
	"slices"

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

func (l *Log) append(records []LogRecord) error {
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
		if err := l.appendMarked(records[:n]); err != nil {
			return err
		}
		records = records[n:]
	}
	return nil
}

// sync saves the file that is open for writing. If its name may not be saved yet, it syncs the folder meanwhile, so that a new
// file keeps a vote waiting no longer than an old one.
func (l *Log) sync() error {
	if slices.Contains(l.named, l.writing.number) {
		return l.file.SyncData()
	}
	folder := make(chan error, 1)
	go func() { folder <- durable.SyncDir(l.fs, l.dir) }()
	l.named = append(l.named[max(len(l.named)+1-mostNamed, 0):], l.writing.number) // a failure ends all writing
	return errors.Join(l.file.SyncData(), <-folder)
}
