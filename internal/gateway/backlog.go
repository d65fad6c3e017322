package gateway

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/internal/pool"
)

// After an outage one block can confirm hundreds of thousands of waits, whose replies take seconds. In no order, the wallet
// that paid first might hear last, and all those seconds would add to the longest wait. So while a backlog lasts, waits are
// grouped by the second in which their transfers first came, and woken a group at a time. See journal/oldest-first.md.
// Quick blocks are never so large, and each wakes only its own waits: see wakeups.go.

// A backlog is those groups. It is safe for concurrent use.
type backlog struct {
	lasts atomic.Bool

	mu   sync.Mutex
	open map[int64]*ageGroup // wait for the next state
	due  []*ageGroup         // their states have been replaced, in this order

	waking, tookOldest bool
}

type ageGroup struct {
	second  int64
	woken   front.Event
	resumed atomic.Int64
}

// heldSince returns the Unix second in which a wait's first transfer came, or 0 unless that is part of a backlog.
func (req *request) heldSince(lookups []*lookup) int64 {
	if !req.backlog.lasts.Load() || req.now().tip.BlockInterval() < sweepEvery {
		return 0
	}
	if first := slices.IndexFunc(lookups, (*lookup).open); first >= 0 {
		if pending, held := req.node.Outbox().Lookup(lookups[first].id); held && pending.Wait == pool.WaitBlock && pending.Age > time.Second {
			return time.Now().Add(-pending.Age).Unix()
		}
	}
	return 0
}

// groupAfter returns the group in which to wait for a state's successor, or nil if that has come already, or never will.
func (g *Gateway) groupAfter(s *state, second int64) *ageGroup {
	b := &g.backlog
	b.mu.Lock()
	defer b.mu.Unlock()
	if s != g.now() || g.hasStopped() {
		return nil
	}
	if b.open == nil {
		b.open = map[int64]*ageGroup{}
	}
	if b.open[second] == nil {
		b.open[second] = &ageGroup{second: second}
	}
	return b.open[second]
}

// wake must follow each new state, and the gateway's stop. It does not wait.
func (b *backlog) wake() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.due, b.open = append(b.due, slices.SortedFunc(maps.Values(b.open), byAge)...), nil
	if len(b.due) > 0 && !b.waking {
		b.waking = true
		go b.wakeInTurn()
	}
}

func byAge(a, b *ageGroup) int { return cmp.Compare(a.second, b.second) }

// wakeInTurn goes on to the next group when most of the last has been resumed. Some never are, since their clients leave.
func (b *backlog) wakeInTurn() {
	const longestTurn, few = 250 * time.Millisecond, 64
	for group := b.next(); group != nil; group = b.next() {
		group.resumed.Store(0)
		most := int64(group.woken.Waiting())*7/8 - few
		group.woken.Fire()
		for began := time.Now(); group.resumed.Load() < most && time.Since(began) < longestTurn; {
			time.Sleep(time.Millisecond)
		}
	}
}

// next takes by turns the oldest group, and the one that has been due longest. With only the first rule, quick blocks could have
// the same old groups looked through for ever.
func (b *backlog) next() *ageGroup {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waking = len(b.due) > 0; !b.waking {
		return nil
	}
	place := 0
	if b.tookOldest = !b.tookOldest; b.tookOldest {
		place = slices.Index(b.due, slices.MinFunc(b.due, byAge))
	}
	group := b.due[place]
	b.due = slices.Delete(b.due, place, place+1)
	return group
}
