// Package uplink finds out when a server's link to its clients is full, and then says how long reads must wait so that
// everything else finds it empty. It sends and queues nothing itself. See journal/a-full-link.md.
//
// No operator says how wide the link is, and its narrowest part may be outside the machine. So the only evidence is what
// clients' kernels acknowledge. While they do so in time, nothing is held back.
package uplink

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxWait is as far ahead as the link is booked.
	MaxWait = 250 * time.Millisecond
	// slack may be sent at once, so that the link does not fall idle while a reader sleeps.
	slack = 10 * time.Millisecond
	// Reads keep one part in readParts of the link, whatever else fills it, since a wallet reads before it pays.
	readParts = 8
)

// A Link is the way out that all of a server's connections share. The zero Link is ready for use.
type Link struct {
	pace                 atomic.Int64 // bytes a second, or 0 while nothing is held back
	all, reads, refusals booking
	written              atomic.Int64 // bytes, since the last look
	level                atomic.Int32 // of the sample; see Flow

	mu      sync.Mutex
	watched []*Flow // those with bytes that may not have been acknowledged
	looking bool    // a look is due

	gauge    gauge // look's own
	lookedAt time.Time
}

// A booking is when all that has been sent will have left, in Unix nanoseconds.
type booking struct{ until atomic.Int64 }

func (b *booking) add(cost time.Duration) {
	for {
		until, now := b.until.Load(), time.Now().UnixNano()
		if b.until.CompareAndSwap(until, min(max(until, now)+int64(cost), now+int64(MaxWait))) {
			return
		}
	}
}

func (b *booking) left() time.Duration {
	return min(time.Duration(b.until.Load()-time.Now().UnixNano()), MaxWait) // the clock may have been set back
}

// Pace is in bytes a second, or 0 if there is none.
func (l *Link) Pace() int { return int(l.pace.Load()) }

// Paced reports whether the link has lately been full.
func (l *Link) Paced() bool { return l.pace.Load() > 0 }

// TimeFor is how long so many bytes take, or 0 unless the link is Paced.
func (l *Link) TimeFor(bytes int) time.Duration {
	if pace := l.pace.Load(); pace > 0 {
		return time.Duration(bytes) * time.Second / time.Duration(pace)
	}
	return 0
}

// Wrote is told of all bytes that are written to a connection, before they are. One that has no kernel to ask has no Flow.
func (l *Link) Wrote(f *Flow, bytes int) {
	if cost := l.TimeFor(bytes); cost > 0 {
		l.all.add(cost)
	}
	if f != nil {
		l.written.Add(int64(bytes))
		f.written.Add(uint64(bytes))
		l.watch(f)
	}
}

// NoteRead is told which of those bytes answer a read, and returns their TimeFor.
func (l *Link) NoteRead(bytes int) time.Duration {
	cost := l.TimeFor(bytes)
	if cost > 0 {
		l.reads.add(readParts * cost)
	}
	return cost
}

// Busy reports whether the link is Paced, and has no room now.
func (l *Link) Busy() bool { return l.Paced() && l.all.left() > slack }

// MayRefuse reports whether there is room for one more refusal. They get a third of the link, or a flood's would fill it.
func (l *Link) MayRefuse() bool {
	const refusalBytes, parts = 300, 3
	if l.refusals.left() > MaxWait-slack {
		return false
	}
	l.refusals.add(l.TimeFor(parts * refusalBytes))
	return true
}

// Wait is how long the next read in the queue should wait before it is answered.
func (l *Link) Wait() time.Duration {
	if !l.Paced() {
		return 0
	}
	return max(min(l.all.left(), l.reads.left())-slack, 0)
}
