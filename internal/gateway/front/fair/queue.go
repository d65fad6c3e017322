package fair

import (
	"container/list"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxWait is how long a task waits before it is refused: time for a burst or a block to pass.
	MaxWait = 500 * time.Millisecond
	// A client with no more tasks than this is refused none, since its wait is a pause and no flood.
	// Large and small ones are counted apart.
	shortQueue = 32
	// Tasks are refused many at a time, since refusals that share a write are far cheaper.
	shedEvery = MaxWait / 10
	// Go's scheduler has no priorities, and would let each holder of a slot run for 10 ms while the
	// node's own goroutines wait. They give up the processor this often instead. The time is counted for
	// the whole queue, or a string of goroutines that each work briefly would never yield.
	yieldEvery = time.Millisecond
	// tasksPerWorker keeps a burst of small tasks from waking every core.
	tasksPerWorker = 64
)

// A Queue lets a few tasks run at a time, and shares their time between clients by start-time fair
// queueing. A client is charged for as long as it holds a slot, whether for the processor or the disk,
// so no request needs a price list. The next free slot goes to the client that has been charged least.
//
// Tasks that wait are not ready to run, so however many there are, the node's own work competes only
// with the few that hold slots.
type Queue struct {
	// Rest, if it is set before the queue is used, says how long a slot stays idle after some work.
	Rest func(client Client, worked time.Duration) time.Duration
	// Pause, if it is set before the queue is used, says how long a slot waits before its next work. Nobody is charged for that.
	Pause func() time.Duration
	// Census, if it is set before the queue is used, gives more time to a client with many wallets.
	Census *Census

	owed atomic.Int64 // rest that is too short to be worth a sleep yet
	busy atomic.Bool  // tasks wait; it spares most questions the lock

	mu          sync.Mutex
	slots, free int
	maxCharge   time.Duration
	leeway      time.Duration
	flows       map[Client]*flow
	waiting     ordered[*flow] // the flows that have tasks
	queued      int            // tasks
	busyAt      time.Time      // since when there have been some
	clock       time.Duration  // what a client that had been busy all along would have been charged
	worked      time.Duration  // in all slots, since the holder of one last yielded
	sweepAt     int            // the number of flows at which idle ones are next forgotten
	shedding    bool           // shed is due
}

// A flow is one client's part of a queue.
type flow struct {
	queue     *Queue
	client    Client
	weight    int64         // with what it has earned
	charged   time.Duration // divided by its weight
	lastCost  time.Duration // which is charged in advance, or one client could take every slot at once
	tasks     list.List
	deferred  ordered[*Task] // which go after those
	refusable [sizes]int     // of all those
	running   int
	since     time.Time // it has had tasks queued without a break
	index     int       // in the heap, while it has tasks
	forgotten bool
}

// NewQueue returns a queue that charges at most maxCharge each time a slot is held.
func NewQueue(slots int, maxCharge time.Duration) *Queue {
	return &Queue{slots: slots, free: slots, maxCharge: maxCharge, flows: map[Client]*flow{}}
}

// A Size says how dear a task is to send again. A few large ones are not refused for the many small
// ones of a crowd that shares their address.
type Size uint8

// The sizes.
const (
	Small Size = iota
	Large
	sizes
)

// A Task is one piece of work. Unless it is removed, exactly one of its functions is called each time
// it is added.
type Task struct {
	Client Client
	Run    func(*Slot) // if it returns with the slot held, its goroutine goes on to the next task
	Refuse func()      // if nil, it waits for as long as it takes
	Size   Size
	Order  uint64 // above 0 it is deferred behind its client's tasks of a lower order; see order.go

	element *list.Element // while it is queued, unless it is deferred
	added   time.Time
	known   *flow // its client's, when it was last added
	isBegun bool  // see AcquireToFinish
	blocked *Slot // in place of Run: the slot that a goroutine waits to acquire
	queued  bool
	index   int // among the deferred
}

// Waited is how long ago a task that may be refused was added.
func (t *Task) Waited() time.Duration { return time.Since(t.added) }

// A Slot is the right to run. It belongs to one goroutine.
type Slot struct {
	queue   *Queue
	client  Client
	flow    *flow // nil unless it is held
	known   *flow // its client's, when it was last acquired
	since   time.Time
	advance time.Duration // added to its flow's charge when it was acquired
	yields  bool          // its holder must give up the processor before it begins
	granted chan struct{}
}

// Slot returns a slot for a client, which is not held yet.
func (q *Queue) Slot(client Client) Slot { return Slot{queue: q, client: client} }

// Resize changes the number of slots. Any that are held beyond it go as they are released.
func (q *Queue) Resize(slots int) {
	q.mu.Lock()
	q.free += slots - q.slots
	q.slots = slots
	q.mu.Unlock()
	q.Dispatch()
}

// SetLeeway lets tasks wait so much longer before they are refused.
func (q *Queue) SetLeeway(leeway time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.leeway = leeway
}

// Len is how many tasks wait.
func (q *Queue) Len() int {
	if !q.busy.Load() {
		return 0
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.queued
}

// BusyFor is for how long any tasks have been waiting without a break.
func (q *Queue) BusyFor() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.queued == 0 {
		return 0
	}
	return time.Since(q.busyAt)
}

// Backlogged is for how long a client has had tasks waiting without a break.
func (q *Queue) Backlogged(client Client) time.Duration {
	if !q.busy.Load() {
		return 0
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if f := q.flows[client]; f != nil && f.queued() > 0 {
		return time.Since(f.since)
	}
	return 0
}

// Add queues a task. Dispatch must follow, once for any number of them.
func (q *Queue) Add(t *Task) {
	q.mu.Lock()
	defer q.mu.Unlock()
	t.known = q.refresh(t.known, t.Client)
	q.add(t.known, t)
}

// Dispatch starts tasks in the slots that are free.
func (q *Queue) Dispatch() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for range min(q.free, (q.queued+tasksPerWorker-1)/tasksPerWorker) {
		q.startNext()
	}
}

// Remove takes a task out of the queue, and reports false if it is too late for that.
func (q *Queue) Remove(t *Task) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !t.queued {
		return false
	}
	q.remove(q.flows[t.Client], t)
	return true
}

// Charge adds to what a client has been charged, as if it had held a slot for that long.
func (q *Queue) Charge(client Client, cost time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.charge(q.flowOf(client), cost)
}

// Acquire blocks until the slot is held.
func (s *Slot) Acquire() { s.AcquireInOrder(0, nil) }

// AcquireInOrder is Acquire behind all of the same client's work that has a lower order. If cancel is
// closed first, it leaves the queue and reports false.
func (s *Slot) AcquireInOrder(order uint64, cancel <-chan struct{}) bool {
	return s.acquire(Task{Order: order}, false, cancel)
}

// AcquireFirst is AcquireInOrder ahead of all of the same client's work.
func (s *Slot) AcquireFirst(cancel <-chan struct{}) bool { return s.acquire(Task{}, true, cancel) }

// AcquireOrRefuse is AcquireInOrder for work that is refused if it grows stale, as a Task is. Refuse must close cancel.
func (s *Slot) AcquireOrRefuse(refuse func(), cancel <-chan struct{}) bool {
	return s.acquire(Task{Refuse: refuse}, false, cancel)
}

func (s *Slot) acquire(kind Task, first bool, cancel <-chan struct{}) bool {
	q := s.queue
	q.mu.Lock()
	s.known = q.refresh(s.known, s.client)
	if q.free > 0 && q.queued == 0 {
		q.take(s, s.known)
		q.mu.Unlock()
	} else {
		if s.granted == nil {
			s.granted = make(chan struct{}, 1)
		}
		t := &Task{Client: s.client, Refuse: kind.Refuse, Order: kind.Order, isBegun: kind.isBegun, blocked: s}
		q.add(s.known, t)
		if first {
			s.known.tasks.MoveToFront(t.element)
		}
		if q.free > 0 {
			q.startNext()
		}
		q.mu.Unlock()
		if !s.awaitGrant(t, cancel) {
			return false
		}
	}
	s.yield()
	s.since = time.Now()
	return true
}

func (s *Slot) awaitGrant(t *Task, cancel <-chan struct{}) bool {
	select {
	case <-s.granted:
		return true
	case <-cancel:
	}
	q := s.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	select {
	case <-s.granted: // in the meantime
		return true
	default:
		if t.queued { // or it has been refused
			q.remove(s.known, t)
		}
		return false
	}
}

// Since is when the slot was acquired.
func (s *Slot) Since() time.Time { return s.since }

// HeldFor is how long ago the slot was acquired.
func (s *Slot) HeldFor() time.Duration { return time.Since(s.since) }

// Release gives the slot up, if it is held. It must come before anything that a client can make slow.
func (s *Slot) Release() {
	if s.flow == nil {
		return
	}
	q, rested := s.queue, s.rest()
	q.mu.Lock()
	q.give(s, rested)
	if q.free > 0 && q.queued > 0 {
		q.startNext()
	}
	q.mu.Unlock()
}

// PassTo has another slot, which is not held, be held in this one's place. If that is another queue's, it only releases this one.
func (s *Slot) PassTo(other *Slot) {
	if s.queue != other.queue {
		s.Release()
		return
	}
	other.client, other.flow, other.since, other.advance = s.client, s.flow, s.since, s.advance
	s.flow = nil
}

// rest keeps the slot from everyone. Its client is charged for all of that, since it may have caused it.
func (s *Slot) rest() (rested time.Duration) {
	q := s.queue
	if q.Rest == nil {
		return 0
	}
	if rest := q.Rest(s.client, s.HeldFor()); rest > 0 && q.owed.Add(int64(rest)) >= int64(yieldEvery) {
		rested = time.Duration(q.owed.Swap(0))
		time.Sleep(rested)
	}
	return rested
}

// yield must come while the slot is held, or any number of goroutines could be ready to run.
func (s *Slot) yield() {
	if s.yields {
		runtime.Gosched()
	}
	if pause := s.queue.Pause; pause != nil {
		time.Sleep(pause())
	}
}

func (q *Queue) add(f *flow, t *Task) {
	if t.Order > 0 {
		f.deferred.push(t, int64(min(t.Order, math.MaxInt64)), &t.index)
	} else {
		t.element = f.tasks.PushBack(t)
	}
	t.queued = true
	if q.queued++; q.queued == 1 {
		q.busy.Store(true)
		q.busyAt = time.Now()
	}
	if f.queued() == 1 {
		f.since = time.Now()
		q.waiting.push(f, int64(f.charged), &f.index)
	}
	if t.takesTurns() {
		t.added = time.Now()
	}
	if t.Refuse == nil {
		return
	}
	f.refusable[t.Size]++
	if f.floods() && !q.shedding {
		q.shedding = true
		time.AfterFunc(shedEvery, q.shed)
	}
}

func (q *Queue) remove(f *flow, t *Task) {
	if t.Order > 0 {
		f.deferred.remove(t.index)
	} else {
		f.tasks.Remove(t.element)
		t.element = nil
	}
	t.queued = false
	if q.queued--; q.queued == 0 {
		q.busy.Store(false)
	}
	if t.Refuse != nil {
		f.refusable[t.Size]--
	}
	if f.queued() == 0 {
		q.waiting.remove(f.index)
	}
}

// flowOf returns a client's flow. One that was idle has saved nothing up.
func (q *Queue) flowOf(client Client) *flow { return q.refresh(nil, client) }

// refresh is flowOf for a caller that may have the flow already, which spares a look in a large map.
func (q *Queue) refresh(f *flow, client Client) *flow {
	if f == nil || f.queue != q || f.client != client || f.forgotten {
		f = q.flows[client]
	}
	if f == nil {
		q.sweep()
		f = &flow{queue: q, client: client, weight: int64(client.Weight)}
		q.flows[client] = f
	}
	if f.queued() == 0 {
		f.charged = max(f.charged, q.clock)
	}
	return f
}

// sweep forgets the idle clients that owe nothing. While a slot is free, nobody does.
func (q *Queue) sweep() {
	const fewFlows = 1024
	if len(q.flows) < q.sweepAt {
		return
	}
	maps.DeleteFunc(q.flows, func(_ Client, f *flow) bool {
		f.forgotten = f.queued()+f.running == 0 && (f.charged <= q.clock || q.free > 0)
		return f.forgotten
	})
	q.sweepAt = 2*len(q.flows) + fewFlows
}

func (q *Queue) charge(f *flow, cost time.Duration) {
	f.charged += cost / time.Duration(f.weight)
	if f.queued() > 0 {
		q.waiting.rekey(f.index, int64(f.charged))
	}
}

func (q *Queue) take(s *Slot, f *flow) {
	q.free--
	f.running++
	f.weight = q.Census.weight(f.client, len(q.waiting)-min(f.queued(), 1))
	q.clock = max(q.clock, f.charged)
	s.client, s.flow, s.advance = f.client, f, f.lastCost/time.Duration(f.weight)
	q.charge(f, f.lastCost)
	if s.yields = q.worked >= yieldEvery; s.yields {
		q.worked = 0
	}
}

func (q *Queue) give(s *Slot, rested time.Duration) {
	f, cost := s.flow, min(time.Since(s.since)-rested, q.maxCharge)+rested
	q.free++
	f.running--
	f.lastCost, s.flow, q.worked = cost, nil, q.worked+cost
	f.charged -= s.advance
	q.charge(f, cost)
	// The clock moves even if every task is a newcomer's. Otherwise an attacker with endless
	// addresses would always be ahead of a client that has been served once.
	if len(q.waiting) > 0 && time.Duration(q.waiting[0].key) <= q.clock {
		q.clock += cost / time.Duration((len(q.waiting)+q.slots)*int(f.weight))
	}
}

// next gives a free slot to the first task of the client that has been charged least. A goroutine
// that waited for it is woken. Any other task is returned, with s held for it.
func (q *Queue) next(s *Slot) *Task {
	f := q.waiting.first()
	t := f.first()
	q.remove(f, t)
	if t.blocked == nil {
		q.take(s, f)
		return t
	}
	q.take(t.blocked, f)
	t.blocked.granted <- struct{}{}
	return nil
}

func (q *Queue) startNext() {
	s := &Slot{queue: q}
	if t := q.next(s); t != nil {
		go q.work(s, t)
	}
}

// work runs tasks for as long as there are any, which spares each a new goroutine and its stack.
func (q *Queue) work(s *Slot, t *Task) {
	for t != nil {
		s.yield()
		s.since = time.Now()
		if t.Run(s); s.flow == nil {
			return
		}
		rested := s.rest()
		q.mu.Lock()
		q.give(s, rested)
		t = nil
		if q.free > 0 && q.queued > 0 {
			t = q.next(s)
		}
		if q.free > 0 && q.queued > 0 && s.yields { // the burst was not so small
			q.startNext()
		}
		q.mu.Unlock()
	}
}

// shed refuses the tasks that have waited too long behind their own client's.
func (q *Queue) shed() {
	var refusals []func()
	q.mu.Lock()
	q.shedding = false
	for _, waiting := range slices.Clone(q.waiting) {
		f := waiting.item
		for _, t := range f.overdue(q.leeway) {
			q.remove(f, t)
			refusals = append(refusals, t.Refuse)
		}
		q.shedding = q.shedding || f.floods() && len(f.deferred) > 0
		for e := f.tasks.Front(); e != nil && f.floods(); {
			t := e.Value.(*Task)
			e = e.Next()
			if t.Refuse == nil || f.refusable[t.Size] <= shortQueue {
				continue
			}
			if time.Since(t.added) < MaxWait+q.leeway {
				q.shedding = true
				break
			}
			q.remove(f, t)
			refusals = append(refusals, t.Refuse)
		}
	}
	if q.shedding {
		time.AfterFunc(shedEvery, q.shed)
	}
	q.mu.Unlock()
	for _, refuse := range refusals {
		refuse()
	}
}

func (f *flow) queued() int { return f.tasks.Len() + len(f.deferred) }

func (f *flow) floods() bool { return max(f.refusable[Small], f.refusable[Large]) > shortQueue }

func (f *flow) first() *Task {
	if f.tasks.Len() == 0 || f.deferredGoesFirst() {
		return f.deferred.first()
	}
	return f.tasks.Front().Value.(*Task)
}
