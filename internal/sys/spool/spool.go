// Package spool keeps a log's reader from holding up those who write to the log. It knows nothing of what the lines say.
package spool

import (
	"bytes"
	"io"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/sys/wait"
)

const (
	// maxWaitingBytes is some thousands of lines, where a hand-off logs one.
	maxWaitingBytes = 1 << 20
	// flushTime is how long a process that is ending waits for the reader.
	flushTime = time.Second
)

// A Writer passes lines on in the background, whole and in order. While too many wait, it drops new ones, since the
// first lines of an incident say the most.
type Writer struct {
	to      io.Writer
	resumed func(dropped uint64)

	mu           sync.Mutex
	waiting      [][]byte
	waitingBytes int
	drained      chan struct{} // nil unless a goroutine is passing lines on
	dropped      uint64
	reported     uint64 // how many of those resumed has been told of
}

// New returns a Writer. It calls resumed, which may write, when it has caught up after dropping lines.
func New(to io.Writer, resumed func(dropped uint64)) *Writer {
	return &Writer{to: to, resumed: resumed}
}

// Write takes one line. It never waits for the reader, and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.waitingBytes >= maxWaitingBytes {
		w.dropped++
		return len(line), nil
	}
	w.waiting, w.waitingBytes = append(w.waiting, bytes.Clone(line)), w.waitingBytes+len(line)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drain()
	}
	return len(line), nil
}

func (w *Writer) drain() {
	for line, ok := w.next(); ok; line, ok = w.next() {
		_, err := w.to.Write(line)
		if unreported := w.passed(line, err); unreported > 0 {
			w.resumed(unreported)
		}
	}
}

// next takes the oldest line. If there is none, its caller must end.
func (w *Writer) next() (line []byte, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.waiting) == 0 {
		close(w.drained)
		w.waiting, w.drained = nil, nil
		return nil, false
	}
	line, w.waiting = w.waiting[0], w.waiting[1:]
	return line, true
}

// passed notes how a write ended, and returns how many dropped lines it is now time to report.
func (w *Writer) passed(line []byte, err error) (unreported uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waitingBytes -= len(line)
	if err != nil {
		w.dropped++
	} else if len(w.waiting) == 0 {
		unreported, w.reported = w.dropped-w.reported, w.dropped
	}
	return unreported
}

// Dropped counts the lines that were lost, and says whether the reader has yet to catch up since the last of them.
func (w *Writer) Dropped() (lines uint64, ongoing bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.dropped, w.dropped > w.reported
}

// Flush gives the reader a moment to take the lines that wait.
func (w *Writer) Flush() {
	w.mu.Lock()
	drained := w.drained
	w.mu.Unlock()
	if drained != nil {
		wait.AtMost(flushTime, func() { <-drained })
	}
}
