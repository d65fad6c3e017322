package store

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
