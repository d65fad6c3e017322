package pool

import (
	"context"
	"sync"

	"github.com/tallyport/quillway/ledger"
)

// Bounds on the batches that await a signature check, in the units of chargeFor. An honest
// gateway keeps within its window, and so within its bound.
const (
	maxPeerIntake = 2 * window
	maxIntake     = 16 * window
)

// chargeFor is a batch's share of a window or an intake. The minimum bounds the number of frames.
func chargeFor(transfers int) int { return max(transfers, 16) }

type peerQueue struct {
	line    link[peerQueue]
	peer    ledger.Key
	batches []message
	charge  int
}

// An intake holds listed gateways' unchecked batches, and hands them out peer by peer in turn.
type intake struct {
	ready chan struct{} // holds a token while there may be work

	mu     sync.Mutex
	queues map[ledger.Key]*peerQueue
	turns  list[peerQueue]
	charge int
}

func newIntake() *intake {
	return &intake{ready: make(chan struct{}, 1), queues: map[ledger.Key]*peerQueue{}}
}

// put drops a batch for which there is no room. With no ack, its gateway will send it again.
func (in *intake) put(from ledger.Key, batch message) {
	in.mu.Lock()
	defer in.mu.Unlock()
	q := in.queues[from]
	if q == nil {
		q = &peerQueue{peer: from}
		in.queues[from] = q
		in.turns.pushBack(&q.line, q)
	}
	q.batches = append(q.batches, batch)
	in.account(q, chargeFor(len(batch.transfers)))
	if q.charge > maxPeerIntake {
		in.dropNewest(q)
	}
	for in.charge > maxIntake {
		in.dropNewest(in.longest())
	}
	signal(in.ready)
}

func (in *intake) longest() *peerQueue {
	longest := in.turns.front()
	for q := range in.turns.all {
		if q.charge > longest.charge {
			longest = q
		}
	}
	return longest
}

func (in *intake) dropNewest(q *peerQueue) {
	last := len(q.batches) - 1
	charge := chargeFor(len(q.batches[last].transfers))
	q.batches[last], q.batches = message{}, q.batches[:last]
	in.account(q, -charge)
}

func (in *intake) account(q *peerQueue, charge int) {
	q.charge += charge
	in.charge += charge
	if q.charge == 0 {
		in.turns.remove(&q.line)
		delete(in.queues, q.peer)
	}
}

// next waits for work, and returns nothing once ctx has ended.
func (in *intake) next(ctx context.Context) (from ledger.Key, batches []message) {
	for len(batches) == 0 {
		select {
		case <-ctx.Done():
			return from, nil
		case <-in.ready:
			from, batches = in.take()
		}
	}
	return from, batches
}

// take returns about one signature check's worth of batches. They are all from one peer, so that
// a forgery spoils nobody else's check.
func (in *intake) take() (from ledger.Key, batches []message) {
	in.mu.Lock()
	defer in.mu.Unlock()
	q := in.turns.front()
	if q == nil {
		return from, nil
	}
	in.turns.remove(&q.line)
	in.turns.pushBack(&q.line, q)
	for transfers := 0; len(q.batches) > 0 && transfers < ledger.BatchSize; {
		batch := q.batches[0]
		q.batches[0], q.batches = message{}, q.batches[1:]
		batches, transfers = append(batches, batch), transfers+chargeFor(len(batch.transfers))
		in.account(q, -chargeFor(len(batch.transfers)))
	}
	if in.charge > 0 {
		signal(in.ready)
	}
	return q.peer, batches
}

// signal leaves a token in a channel of capacity one.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
