package front

import (
	"slices"
	"sync"

	"github.com/tallyport/quillway/internal/gateway/front/fair"
	"github.com/tallyport/quillway/internal/gateway/front/h2"
)

// Reads that are answered as they are read share a write, and the later a connection is read, the more of them do. Reads that
// have queued must share one too. Otherwise they would cost more, and a server near its limit that had once begun a queue would
// never catch up. So when a Brief request gets its turn, the others of its client and connection go with it.

// mostInTurn take about a millisecond. A bound in time would count any wait for a core, and so fail when it is needed most.
const mostInTurn = 64

// briefs are the Brief requests of an HTTP/2 connection that are in a queue, oldest first.
type briefs struct {
	mu     sync.Mutex
	queued []*Request
}

func (b *briefs) add(r *Request) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.queued = append(b.queued, r)
}

// take removes the first that matches, and returns it or nil.
func (b *briefs) take(matches func(*Request) bool) (r *Request) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := slices.IndexFunc(b.queued, matches); i >= 0 {
		r = b.queued[i]
		b.queued = slices.Delete(b.queued, i, i+1)
	}
	if len(b.queued) == 0 && cap(b.queued) > leastCredit {
		b.queued = nil
	}
	return r
}

func (r *Request) isBrief() bool {
	_, multiplexed := r.out.(*h2.Stream)
	return r.pending.Brief && multiplexed
}

// runWithOthersAndUnlock goes on for mostInTurn requests, or until one of the requests blocks. The rest keep their places in the queue.
func (r *Request) runWithOthersAndUnlock(slot *fair.Slot) {
	turn := &volleyTurn{volley: &volley{streams: &r.conn.streams}}
	r.phase = running
	r.mu.Unlock()
	turn.streams.Cork()
	defer turn.end()
	r.mu.Lock()
	r.runAndUnlock(turn, slot)
	for count := 1; !turn.ended && count < mostInTurn; count++ {
		next := r.conn.briefs.take(func(other *Request) bool { return other.Client == r.Client })
		if next == nil {
			return
		}
		next.mu.Lock()
		if next.phase == queued && next.isBrief() && next.seize() {
			next.runAndUnlock(turn, slot)
		} else {
			next.mu.Unlock()
		}
	}
}
