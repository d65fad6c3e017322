package peer

import (
	"slices"
	"sync"
)

// maxQueuedBytes bounds what waits for one peer on each lane.
var maxQueuedBytes = [laneCount]int{Votes: 4 << 20, Bulk: 32 << 20, calls: MaxCalls*MaxReplyBytes + 1<<20}

// slotBytes is charged for each message besides its body, so that the bound holds for tiny ones too.
const slotBytes = 64

// A queue holds a lane's messages from push until they have been written.
type queue struct {
	maxBytes int
	ready    chan struct{} // holds a token while there may be something to take

	mu      sync.Mutex
	waiting []message
	bytes   int
}

func newQueue(maxBytes int) *queue {
	return &queue{maxBytes: maxBytes, ready: make(chan struct{}, 1)}
}

// A long reply may wait long for the uplink. So all else goes in front of it, and it is taken alone.
func (m message) isLongReply() bool { return m.kind == kindReply && len(m.body) > shortBytes }

// push reports whether there was room.
func (q *queue) push(m message) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes+len(m.body)+slotBytes > q.maxBytes {
		return false
	}
	q.bytes += len(m.body) + slotBytes
	at := len(q.waiting)
	for at > 0 && q.waiting[at-1].isLongReply() && !m.isLongReply() {
		at--
	}
	q.waiting = slices.Insert(q.waiting, at, m)
	select {
	case q.ready <- struct{}{}:
	default:
	}
	return true
}

// take returns about one write of what waits, so that the rest can still be withdrawn. It counts against the bound until it is released.
func (q *queue) take() []message {
	q.mu.Lock()
	defer q.mu.Unlock()
	count := 0
	for bytes := 0; count < len(q.waiting) && bytes < flushBytes && (count == 0 || !q.waiting[count].isLongReply()); count++ {
		bytes += headerBytes + len(q.waiting[count].body)
	}
	batch := q.waiting[:count:count]
	q.waiting = q.waiting[count:]
	return batch
}

func (q *queue) withdraw(stale func(frame []byte) bool) {
	q.remove(func(m message) bool { return m.kind == kindFrame && stale(m.body) })
}

func (q *queue) remove(unwanted func(message) bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = slices.DeleteFunc(q.waiting, func(m message) bool {
		if !unwanted(m) {
			return false
		}
		q.bytes -= len(m.body) + slotBytes
		return true
	})
}

func (q *queue) release(batch []message) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, m := range batch {
		q.bytes -= len(m.body) + slotBytes
	}
	clear(batch) // it shares an array with those that still wait
}

func (q *queue) size() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes
}
