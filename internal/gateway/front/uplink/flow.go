package uplink

import (
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// lookEvery is longer than a round trip to the far side of the world. Bytes are late if a second look finds them unacknowledged.
const lookEvery = 250 * time.Millisecond

// To ask the kernel about a connection takes a few microseconds, so about this many stand for all, where there are more.
const fewestSampled, mostSampled = 256, 640

// A Flow is one connection's part of a Link.
type Flow struct {
	progress atomic.Pointer[func() (Progress, bool)] // nil once it is closed
	written  atomic.Uint64
	watched  atomic.Bool
	level    int32       // it is in the sample while the link's level is no higher; each has half the flows of the one below
	skipped  atomic.Bool // it has been written to while it was not in the sample

	// look's own. They count from the connection's first byte.
	acknowledged    uint64
	dueFrom, dueEnd uint64 // had been written at the last look but one, and at the last
}

// NewFlow takes a function that asks the connection's kernel, and reports false if that cannot say.
func NewFlow(progress func() (Progress, bool)) *Flow {
	f := &Flow{level: int32(bits.TrailingZeros32(rand.Uint32()))}
	f.progress.Store(&progress)
	return f
}

// Close lets go of the connection, which would otherwise stay in memory until the next look. The Flow may be nil.
func (f *Flow) Close() {
	if f != nil {
		f.progress.Store(nil)
	}
}

// Progress is what a kernel knows of a connection.
type Progress struct {
	AcknowledgedBytes uint64
	UnsentBytes       uint32
	Client            uint64 // whose it is
	Slow              bool   // its client is very far away, or is not reading, so its lateness says nothing of the link
}

func (l *Link) watch(f *Flow) {
	if f.level < l.level.Load() {
		f.skipped.Store(true)
		return
	}
	if f.watched.Load() || f.watched.Swap(true) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.watched = append(l.watched, f)
	if !l.looking {
		l.looking, l.lookedAt = true, time.Now()
		time.AfterFunc(lookEvery, l.look)
	}
}

// look costs a system call for each connection of the sample that has lately been written to. Only one runs at a time.
func (l *Link) look() {
	l.mu.Lock()
	flows, seen := l.watched, sample{took: time.Since(l.lookedAt)}
	l.watched, l.lookedAt = nil, time.Now()
	l.mu.Unlock()
	seen.clients = make(map[uint64]lateness, len(flows))
	sampled := 0
	for _, f := range flows {
		f.watched.Store(false)
		if f.level < l.level.Load() {
			f.skipped.Store(true)
			continue
		}
		sampled++
		if f.addTo(&seen) {
			l.watch(f)
		}
	}
	if written := float64(l.written.Swap(0)); l.level.Load() > 0 && seen.writtenBytes > 0 {
		seen.writtenBytes, seen.deliveredBytes = written, seen.deliveredBytes*written/seen.writtenBytes
	}
	if sampled > mostSampled {
		l.level.Add(1)
	} else if sampled < fewestSampled && l.level.Load() > 0 {
		l.level.Add(-1)
	}
	l.pace.Store(int64(l.gauge.next(seen)))

	l.mu.Lock()
	defer l.mu.Unlock()
	if l.looking = len(l.watched) > 0 || l.Paced() || l.level.Load() > 0; l.looking {
		time.AfterFunc(lookEvery, l.look)
	}
}

// addTo reports whether the flow needs another look. One that was answered in time needs it too, to be counted as such.
func (f *Flow) addTo(seen *sample) (again bool) {
	ask := f.progress.Load()
	if ask == nil {
		return false
	}
	progress, ok := (*ask)()
	if !ok {
		return false
	}
	written := f.written.Load()
	acknowledged := min(progress.AcknowledgedBytes, written) // a FIN counts as a byte
	if f.skipped.Swap(false) {
		f.acknowledged, f.dueFrom, f.dueEnd = acknowledged, written, written
	}
	seen.writtenBytes += float64(written - f.dueEnd)
	seen.deliveredBytes += float64(acknowledged - f.acknowledged)
	if due := float64(f.dueEnd - f.dueFrom); due > 0 && !progress.Slow {
		late := float64(f.dueEnd - min(max(acknowledged, f.dueFrom), f.dueEnd))
		others := seen.clients[progress.Client]
		seen.clients[progress.Client] = lateness{dueBytes: others.dueBytes + due, lateBytes: others.lateBytes + late}
		seen.dueFlows++
	}
	f.acknowledged, f.dueFrom, f.dueEnd = acknowledged, f.dueEnd, written
	return acknowledged < written || f.dueFrom < written
}
