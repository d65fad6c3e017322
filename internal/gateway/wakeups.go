package gateway

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/ledger"
)

// With quick blocks a payment sees ten go by before its own. To wake every waiter for each would cost more than the payments
// do, and the replies that are due would queue behind those looks. So a waiter is woken by the block that has its transfer,
// and by any change but a new block. A block can also rule a transfer out, which a sweep finds within two of sweepEvery.

const sweepEvery = 500 * time.Millisecond

// wakeups has an event for each transfer that is waited for, by the beginning of its id. It is safe for concurrent use.
type wakeups struct {
	mu         sync.Mutex
	young, old map[uint64]*front.Event // made since the last sweep, and before it
	sweepsDue  int                     // none in a stall, where there is nothing to find
}

func wakeKey(id ledger.Hash) uint64 { return binary.LittleEndian.Uint64(id[:]) }

// eventAfter returns what to wait for if a state does not satisfy some lookups, or nil if that is its successor. Only one
// of them need wake the waiter, since it waits for all.
func (g *Gateway) eventAfter(s *state, waiting []*lookup) *front.Event {
	if s.tip.BlockInterval() >= sweepEvery {
		return nil
	}
	var key uint64 // stays 0 if only statuses are waited for
	for _, l := range waiting {
		if l.open() {
			key = wakeKey(l.id)
		}
	}
	w := &g.wakeups
	w.mu.Lock()
	defer w.mu.Unlock()
	if s != g.now() || g.hasStopped() {
		return nil
	}
	if w.young == nil {
		w.young = map[uint64]*front.Event{}
	}
	if w.young[key] == nil {
		w.young[key] = new(front.Event)
	}
	return w.young[key]
}

// wakeFor must follow each new state. It does not wait.
func (g *Gateway) wakeFor(old, s *state) {
	onlyBlocks := s.cutOff == old.cutOff && s.caughtUp == old.caughtUp && s.view.Halted == old.view.Halted &&
		s.view.AnchoredHeight == old.view.AnchoredHeight && s.view.FinalHeight == old.view.FinalHeight
	for height := old.tip.Height + 1; onlyBlocks && height <= s.tip.Height; height++ {
		var ids []ledger.Hash
		ids, onlyBlocks = g.store.IDsInMemory(height)
		g.wakeups.wake(ids)
	}
	if !onlyBlocks {
		g.wakeups.wakeAll()
	}
}

func (w *wakeups) wake(ids []ledger.Hash) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.young)+len(w.old) == 0 {
		return
	}
	var due []*front.Event
	for _, events := range [...]map[uint64]*front.Event{w.old, w.young} {
		for i := range ids {
			if key := wakeKey(ids[i]); events[key] != nil {
				due = append(due, events[key])
				delete(events, key)
			}
		}
	}
	go front.FireAll(due)
	if w.sweepsDue == 0 {
		time.AfterFunc(sweepEvery, w.sweep)
	}
	w.sweepsDue = 2
}

func (w *wakeups) sweep() {
	w.mu.Lock()
	defer w.mu.Unlock()
	go fireEach(w.old)
	w.old, w.young = w.young, nil
	if w.sweepsDue--; w.sweepsDue > 0 {
		time.AfterFunc(sweepEvery, w.sweep)
	}
}

func (w *wakeups) wakeAll() {
	w.mu.Lock()
	defer w.mu.Unlock()
	go fireEach(w.old)
	go fireEach(w.young)
	w.old, w.young = nil, nil
}

func fireEach(events map[uint64]*front.Event) { front.FireAll(slices.Collect(maps.Values(events))) }
