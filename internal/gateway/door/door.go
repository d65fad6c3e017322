// Package door lets clients' work into the process only as fast as the process gets through it.
//
// Go's scheduler has no priorities. With ten thousand handlers ready to run, the goroutine that
// would commit the next block waits behind them all, at each of its many steps. So work waits here,
// where it is not ready to run, and is let in while the scheduler's queues are short. What is already
// inside, and all that the node does by itself, is then never more than a few handlers from a core.
//
// The scheduler does not count a handler that is parked on a lock or by the collector, and hundreds of
// those would all become ready at once. So a request also needs a Place, and a lane has only so many.
//
// Nothing is tuned to a machine: a process that has less of one simply opens its door less often.
package door

import (
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// runnablePerCore is how long the scheduler's queues may get: a millisecond or two of handlers.
	runnablePerCore = 32
	// placesPerCore is how many requests of one lane may be at work. They cannot fill those queues,
	// so however slow they are, the other lanes have room.
	placesPerCore = runnablePerCore / 2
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
	Place  *Place // if not nil, it is held from just before Admit

	since time.Time
}

// A Door shares the process between its lanes. The zero Door is ready for use, and needs no closing.
type Door struct {
	mu      sync.Mutex
	lanes   []*Lane
	clock   int         // what the lane that was served last had spent
	staffed bool        // work is running
	stalled atomic.Bool // work sleeps until a place is left
	wake    chan struct{}
	sweptAt time.Time
	agedAt  time.Time
	crowded atomic.Bool
	gauges  [2]metrics.Sample // work's own
}

// A Lane is served in order. Lanes that have tickets get equal shares, by cost.
type Lane struct {
	door    *Door
	tickets []Ticket
	spent   int
	// The places held, in two generations. Those of older ones have lapsed.
	young, old *atomic.Int32
}

// NewLane adds a lane.
func (d *Door) NewLane() *Lane {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.wake == nil {
		d.wake = make(chan struct{}, 1)
	}
	l := &Lane{door: d, young: new(atomic.Int32), old: new(atomic.Int32)}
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
	d.rouse()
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
// comes round as often as the cores do. Having waited there, it may let one ticket in however long
// the queue is, so that nothing can shut clients out.
func (d *Door) work() {
	var calls []func()
	for least := 0; ; least = 1 {
		cores, runnable := d.gauge()
		calls = d.round(calls[:0], max(cores*runnablePerCore-runnable, least), cores*placesPerCore)
		for _, call := range calls {
			call()
		}
		if d.rest() {
			return
		}
		d.awaitPlace(cores * placesPerCore)
		runtime.Gosched()
	}
}

func (d *Door) gauge() (cores, runnable int) {
	d.gauges[0].Name, d.gauges[1].Name = "/sched/gomaxprocs:threads", "/sched/goroutines/runnable:goroutines"
	metrics.Read(d.gauges[:])
	return int(d.gauges[0].Value.Uint64()), int(d.gauges[1].Value.Uint64())
}

// round adds to calls the refusals of tickets that have waited too long, and then admissions that
// cost up to room.
func (d *Door) round(calls []func(), room, places int) []func() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now := time.Now(); now.Sub(d.sweptAt) >= sweepEvery {
		calls, d.sweptAt = d.sweep(calls, now), now
		d.age(now)
	}
	for l := d.next(places); l != nil && room > 0; l = d.next(places) {
		t := l.pop()
		if t.Place != nil {
			t.Place.take(l)
		}
		d.clock, l.spent = max(d.clock, l.spent), max(d.clock, l.spent)+t.Cost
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

// next returns the lane that has spent least of those with tickets and a free place, or nil.
func (d *Door) next(places int) (next *Lane) {
	for _, l := range d.lanes {
		if len(l.tickets) > 0 && l.held() < places && (next == nil || l.spent < next.spent) {
			next = l
		}
	}
	return next
}

// rest ends the work if no ticket waits.
func (d *Door) rest() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.staffed = slices.ContainsFunc(d.lanes, func(l *Lane) bool { return len(l.tickets) > 0 }); !d.staffed {
		d.crowded.Store(false)
	}
	return !d.staffed
}

func (l *Lane) pop() Ticket {
	t := l.tickets[0]
	l.tickets[0], l.tickets = Ticket{}, l.tickets[1:]
	return t
}
