// Package door lets clients' work into the process only as fast as the process gets through it.
//
// Go's scheduler has no priorities. With ten thousand handlers ready to run, the goroutine that
// would commit the next block waits behind them all, at each of its many steps. So work waits here,
// where it is not ready to run, and is let in while the scheduler's queues are short. What is already
// inside, and all that the node does by itself, is then never more than a few handlers from a core.
//
// Nothing is tuned to a machine: a process that has less of one simply opens its door less often.
package door

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// runnablePerCore is how long the scheduler's queues may get: a millisecond or two of handlers.
	runnablePerCore = 32
	// MaxWait is how long a ticket waits before it is refused: time for a burst or a block to pass.
	MaxWait = 500 * time.Millisecond
	// A lane no longer than shortLane refuses nobody, since such a wait is a pause and not a crowd.
	shortLane = 32
	// MaxTickets bounds each lane's tickets that can be refused. The others each stand for a
	// connection that is not being read.
	MaxTickets = 1 << 15
	// The door is crowded while tickets wait for longer than crowdedWait.
	crowdedWait = MaxWait / 10
	// Tickets are refused many at a time, since refusals that share a write are far cheaper.
	sweepEvery = MaxWait / 10
)

// A Ticket is one piece of work. Exactly one of its functions is called, and neither may block.
type Ticket struct {
	Cost   int // in plain requests; at least 1
	Admit  func()
	Refuse func() // if nil, it waits for as long as it takes

	since time.Time
}

// A Door shares the process between its lanes. The zero Door is ready for use, and needs no closing.
type Door struct {
	mu      sync.Mutex
	lanes   []*Lane
	clock   int  // what the lane that was served last had spent
	staffed bool // work is running
	sweptAt time.Time
	crowded atomic.Bool
	gauges  [2]metrics.Sample // work's own
}

// A Lane is served in order. Lanes that have tickets get equal shares, by cost.
type Lane struct {
	door    *Door
	tickets []Ticket
	spent   int
}

// NewLane adds a lane.
func (d *Door) NewLane() *Lane {
	d.mu.Lock()
	defer d.mu.Unlock()
	l := &Lane{door: d}
	d.lanes = append(d.lanes, l)
	return l
}

// Crowded reports whether work is coming faster than it is let in.
func (d *Door) Crowded() bool { return d.crowded.Load() }

// Enter queues a ticket, or refuses it at once and reports false if the lane is full.
func (l *Lane) Enter(t Ticket) bool {
	d := l.door
	t.since = time.Now()
	d.mu.Lock()
	if t.Refuse != nil && len(l.tickets) >= MaxTickets {
		d.mu.Unlock()
		t.Refuse()
		return false
	}
	defer d.mu.Unlock()
	l.tickets, l.spent = append(l.tickets, t), max(l.spent, d.clock) // an empty lane saves nothing up
	if !d.staffed {
		d.staffed = true
		go d.work()
	}
	return true
}

// Wait blocks until it is the caller's turn.
func (l *Lane) Wait(cost int) {
	turn := make(chan struct{})
	l.Enter(Ticket{Cost: cost, Admit: func() { close(turn) }})
	<-turn
}

// Len is how many tickets wait.
func (l *Lane) Len() int {
	l.door.mu.Lock()
	defer l.door.mu.Unlock()
	return len(l.tickets)
}

// work runs while tickets wait. After each round it goes to the back of the scheduler's queue, so it
// comes round as often as the cores do.
func (d *Door) work() {
	var calls []func()
	for {
		calls = d.round(calls[:0], d.room())
		for _, call := range calls {
			call()
		}
		if d.rest() {
			return
		}
		runtime.Gosched()
	}
}

// room is the cost that a round may let in. It is never 0, so that nothing can shut clients out.
func (d *Door) room() int {
	d.gauges[0].Name, d.gauges[1].Name = "/sched/gomaxprocs:threads", "/sched/goroutines/runnable:goroutines"
	metrics.Read(d.gauges[:])
	cores, runnable := int(d.gauges[0].Value.Uint64()), int(d.gauges[1].Value.Uint64())
	return max(cores*runnablePerCore-runnable, 1)
}

// round adds to calls the refusals of tickets that have waited too long, and then the admissions.
func (d *Door) round(calls []func(), room int) []func() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now := time.Now(); now.Sub(d.sweptAt) >= sweepEvery {
		calls, d.sweptAt = d.sweep(calls, now), now
	}
	for l := d.next(); l != nil && room > 0; l = d.next() {
		t := l.pop()
		d.clock, l.spent = l.spent, l.spent+t.Cost
		calls, room = append(calls, t.Admit), room-t.Cost
	}
	return calls
}

func (d *Door) sweep(calls []func(), now time.Time) []func() {
	crowded := false
	for _, l := range d.lanes {
		for len(l.tickets) > shortLane && l.tickets[0].Refuse != nil && now.Sub(l.tickets[0].since) > MaxWait {
			calls = append(calls, l.pop().Refuse)
		}
		crowded = crowded || len(l.tickets) > 0 && now.Sub(l.tickets[0].since) > crowdedWait
	}
	d.crowded.Store(crowded)
	return calls
}

// next returns the lane that has spent least of those with tickets, or nil.
func (d *Door) next() (next *Lane) {
	for _, l := range d.lanes {
		if len(l.tickets) > 0 && (next == nil || l.spent < next.spent) {
			next = l
		}
	}
	return next
}

// rest ends the work if no ticket waits.
func (d *Door) rest() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.staffed = d.next() != nil; !d.staffed {
		d.crowded.Store(false)
	}
	return !d.staffed
}

func (l *Lane) pop() Ticket {
	t := l.tickets[0]
	l.tickets[0], l.tickets = Ticket{}, l.tickets[1:]
	return t
}
