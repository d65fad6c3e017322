package pool

import (
	"cmp"
	"errors"
	"iter"
	"math"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

// A ref transfer whose claim names a height needs no particular nonce, so it waits by its ref, and for no other transfer.
// It is executable if its claim holds, no rival is executable, and the balance covers it and its sender's earlier executable
// ones. One that is not executable holds up nothing. A ref transfer whose since is 0 needs its exact nonce, and waits by that.
//
// Rivals are entries with one sender and one ref, however they wait. At most one of them can ever be confirmed.

// WaitsByRef reports whether a transfer needs no particular nonce.
func WaitsByRef(t ledger.Transfer) bool { return t.HasRef() && t.Since() > 0 }

// A refName is what rivals share. It stands for the stub, and costs no hash.
type refName struct {
	from ledger.Key
	ref  ledger.Ref
}

func refNameOf(t ledger.Transfer) refName { return refName{t.From(), t.Ref()} }

// A refEntry is the part of an entry that only a ref transfer uses.
type refEntry struct {
	rival *entry      // the next to have arrived, in a ring: the entry itself if it has none, and nil if it has no ref
	place link[entry] // if it waits by ref: in the list of its stage
	line  link[entry] // in a Pool, in its lane or else among the tried; in an Outbox, among the urgent closes
	lane  *lane       // in a Pool

	// If it waits by ref:
	shortAt int32
	stage   refStage
	alarm   alarm

	// In a Pool:
	taken   bool // by a draft, since the last Rewind
	refused bool // by a draft, as a close that was tried in a rival's turn
}

// A refStage is where in its sender's refQueue an entry is.
type refStage uint8

const (
	stageNone       refStage = iota
	stageCounted             // it is executable
	stageUnreviewed          // something has changed that bears on it
	stageShort               // it lacks only funds
	stageParked              // it waits for something else, which will have it reviewed
)

func (e *entry) hasRef() bool  { return e.ref.rival != nil }
func (e *entry) isClose() bool { return e.hasRef() && e.transfer().IsClose() }

// hasRivals reads no other entry.
func (e *entry) hasRivals() bool { return e.hasRef() && e.ref.rival != e }

// ring yields an entry and then its rivals. The entry may be nil. None may leave meanwhile.
func (e *entry) ring() iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for next := e; next != nil && yield(next); {
			if next = next.ref.rival; next == e {
				return
			}
		}
	}
}

// rivalsOf returns the oldest entry with a transfer's sender and ref, or nil.
func (set *pendingSet) rivalsOf(t ledger.Transfer) *entry {
	if !t.HasRef() {
		return nil
	}
	return set.refs.get(refNameOf(t))
}

// countedIn returns the executable entry of a ring, or nil. There is at most one.
func countedIn(ring *entry) *entry {
	for e := range ring.ring() {
		if e.executable {
			return e
		}
	}
	return nil
}

func (e *entry) hasCountedRival() bool { return e.hasRivals() && countedIn(e) != nil }

// lastOf returns the entry that comes before another in their ring.
func lastOf(ring *entry) (last *entry) {
	for last = range ring.ring() {
	}
	return last
}

func (set *pendingSet) joinRivals(e *entry) {
	if oldest := set.refs.add(e); oldest != nil {
		lastOf(oldest).ref.rival, e.ref.rival = e, oldest
	}
}

func (set *pendingSet) leaveRivals(e *entry) {
	if !e.hasRivals() {
		set.refs.remove(e)
		return
	}
	next := e.ref.rival
	lastOf(e).ref.rival, e.ref.rival = next, e
	set.refs.remove(e)
	set.refs.add(next) // unless an older one stands for the ring
}

// A refQueue is one sender's entries that wait by ref.
//
// A sender could drain and refill its account within every block. Its transfer would then always be executable at a
// gateway, and never when the producer tried it. So an entry keeps its clock only while assured covers it: the balance
// before each block, less that block's debits. Any other entry is queued, even if the new balance covers it again at once.
type refQueue struct {
	count   int
	counted list[entry] // longest executable first
	cost    uint64      // of those
	reserve uint64      // the most that any of those must leave

	assured   uint64
	assuredAt uint64 // it allows for all blocks up to this height, and for later ones as they are settled

	spoilt bool        // every entry has yet to be made unreviewed
	rest   *queuedRefs // nil until it is needed, which for most senders is never
}

// queuedRefs has a sender's entries that wait by ref, and are not executable or have an unusual claim.
type queuedRefs struct {
	unreviewed, parked list[entry]
	short              timetable // by cost
	byNonce            timetable // see alarm
}

func (q *refQueue) queued() *queuedRefs {
	if q.rest == nil {
		q.rest = &queuedRefs{short: newTimetable(func(e *entry) *int32 { return &e.ref.shortAt }), byNonce: newAlarms()}
	}
	return q.rest
}

// follow takes in a balance. One from a block that has yet to be settled is of no use while entries are counted, since it
// may be without the cost of some of them.
func (q *refQueue) follow(balance, height, settled uint64) {
	if height <= settled || q.counted.length == 0 {
		q.assured, q.assuredAt = balance, height
	}
}

func (q *refQueue) coveredBy(balance uint64) bool {
	return q.counted.length == 0 || q.cost <= balance && q.reserve <= balance-q.cost
}

func (q *refQueue) lacksFunds() bool { return q.rest != nil && q.rest.short.count > 0 }

// leaveStage takes an entry out of the queue's lists. It must then be given another stage, or be removed.
func (q *refQueue) leaveStage(e *entry) {
	switch e.ref.stage {
	case stageCounted:
		q.counted.remove(&e.ref.place)
		if q.cost -= e.transfer().Cost(); q.counted.length == 0 {
			q.reserve = 0
		}
	case stageUnreviewed:
		q.rest.unreviewed.remove(&e.ref.place)
	case stageShort:
		q.rest.short.remove(e.transfer().Cost(), e)
	case stageParked:
		q.rest.parked.remove(&e.ref.place)
	case stageNone:
	}
	e.ref.stage = stageNone
}

// any returns one of a sender's entries, or nil.
func (s *sender) any() *entry {
	if e := cmp.Or(s.refs.counted.front(), s.first()); e != nil || s.refs.count == 0 {
		return e
	}
	rest := s.refs.rest
	return cmp.Or(rest.unreviewed.front(), rest.parked.front(), rest.short.upTo(math.MaxUint64))
}

// funds is the balance that a sender's entries which wait by ref may count on.
func (s *sender) funds() uint64 { return max(s.account.Balance, s.refs.assured) }

// uncommitted is what funds leave, after all of a sender's executable entries.
func (s *sender) uncommitted() uint64 {
	return less(less(s.funds(), s.runCost()), s.refs.cost)
}

// less stops at 0.
func less(a, b uint64) uint64 { return a - min(a, b) }

// obstacleByRef says why an entry that waits by ref cannot be counted now, but for its rivals.
func (set *pendingSet) obstacleByRef(s *sender, t ledger.Transfer) error {
	if err := set.checkClaim(t, s.account); err != nil {
		return err
	}
	// It must leave the highest reserve that a counted entry needs, as coveredBy demands, though a close needs none itself.
	balance := less(s.uncommitted(), less(s.refs.reserve, set.rules.ReserveOf(t)))
	return obstacle(set.ledger, set.rules, t, s.account.Frozen, balance)
}

// checkClaim says why the claim of a transfer that waits by ref does not hold in the next block.
func (set *pendingSet) checkClaim(t ledger.Transfer, account accounts.Account) error {
	if t.Follows() {
		return accounts.CheckFollower(t, account, set.newest+1, set.hasLead(t))
	}
	return accounts.CheckClaim(t, account, set.newest+1, set.floor)
}

func isLackOfFunds(err error) bool {
	return errors.Is(err, accounts.ErrInsufficientFunds) || errors.Is(err, accounts.ErrSpendsReserve)
}

// reviewRef gives a queued entry the stage that it should now have.
func (set *pendingSet) reviewRef(e *entry, now moment) {
	q, t := &e.sender.refs, e.transfer()
	q.leaveStage(e)
	switch err := set.obstacleByRef(e.sender, t); {
	case err == nil && !e.lastMinute && !e.hasCountedRival():
		e.ref.stage, q.cost, q.reserve = stageCounted, q.cost+t.Cost(), max(q.reserve, set.rules.ReserveOf(t))
		q.counted.pushBack(&e.ref.place, e)
		set.makeExecutable(e, now)
	case isLackOfFunds(err):
		e.ref.stage = stageShort
		q.queued().short.add(t.Cost(), e)
	default:
		e.ref.stage = stageParked
		q.queued().parked.pushBack(&e.ref.place, e)
		if accounts.AwaitsReceiver(err) {
			set.awaitReceiver(e)
		} else if t.Kind() == ledger.Hold {
			set.watches.byPocket[t.PocketAddress()].hasParked = true
		}
	}
}

// doubt has an entry that waits by ref reviewed by the next reconcile. If it was executable, it loses its clock.
func (set *pendingSet) doubt(e *entry) {
	q := &e.sender.refs
	if q.leaveStage(e); e.executable {
		set.enqueue(e, set.now())
	}
	e.ref.stage = stageUnreviewed
	q.queued().unreviewed.pushBack(&e.ref.place, e)
}

// doubtNewest keeps the order of those that it doubts, one after another.
func (set *pendingSet) doubtNewest(q *refQueue) {
	e := q.counted.last.owner
	set.doubt(e)
	q.rest.unreviewed.remove(&e.ref.place)
	q.rest.unreviewed.pushFront(&e.ref.place, e)
}

// freeRivals follows an entry's ceasing to be executable.
func (set *pendingSet) freeRivals(e *entry) {
	for rival := range e.ring() {
		if rival != e && rival.ref.stage == stageParked {
			set.doubt(rival)
		}
	}
}

// debit follows a transfer of a sender's in the block being settled. It may let go of the lock.
func (set *pendingSet) debit(s *sender, cost, height uint64) {
	q := &s.refs
	if q.assuredAt >= height {
		return
	}
	for q.assured = less(q.assured, cost); !q.coveredBy(q.assured); set.yield() {
		set.doubtNewest(q)
	}
}

// stepRefs is one step of reconcile for the entries that wait by ref. It reports false if there was none to take.
func (set *pendingSet) stepRefs(s *sender, now moment) bool {
	q := &s.refs
	if q.count == 0 || q.spoilt {
		return set.spoilNext(q)
	}
	if !q.coveredBy(s.funds()) {
		set.doubtNewest(q)
		return true
	}
	if q.rest == nil {
		return false
	}
	if e := q.rest.byNonce.upTo(s.account.Nonce); e != nil {
		set.ringAlarm(e)
		set.release(s)
		return true
	}
	next := q.rest.unreviewed.front()
	// If the cheapest lacks funds, so do all. So a payment to a sender costs nothing for those that it does not free.
	if cheapest := q.rest.short.upTo(s.uncommitted()); next == nil && cheapest != nil && !isLackOfFunds(set.obstacleByRef(s, cheapest.transfer())) {
		next = cheapest
	}
	if next != nil {
		set.reviewRef(next, now)
	}
	return next != nil
}

// spoilNext doubts one more entry of a spoilt queue, and reports whether the queue was spoilt.
func (set *pendingSet) spoilNext(q *refQueue) bool {
	switch {
	case q.count == 0:
		q.spoilt = false
		return false
	case q.counted.length > 0:
		set.doubtNewest(q)
	case q.queued().short.count > 0:
		set.doubt(q.rest.short.upTo(math.MaxUint64))
	case q.rest.parked.length > 0:
		set.doubt(q.rest.parked.front())
	default:
		q.spoilt = false
	}
	return true
}

// An alarm is the next event that changes what an entry's claim allows. Each entry that waits by ref has one set.
type alarm uint8

const (
	alarmHeight      alarm = iota // the chain reaches the claim's height
	alarmNonce                    // the account reaches the claim's nonce
	alarmFloor                    // the window's floor passes the claim's height, after which the entry needs its exact nonce
	alarmNoncePassed              // the account passes that nonce, and the entry has lapsed, unless that was its lead's doing
	alarmLead                     // the window drops the lead that the entry follows: see parts.go
)

func newAlarms() timetable { return newTimetable(func(e *entry) *int32 { return &e.alarmAt }) }

// alarmOf returns where an entry's alarm is filed, and under which number.
func (set *pendingSet) alarmOf(e *entry) (*timetable, uint64) {
	switch e.ref.alarm {
	case alarmHeight:
		return &set.byHeight, e.transfer().Since()
	case alarmFloor:
		return &set.byFloor, e.transfer().Since() + 1
	case alarmNonce:
		return &e.sender.refs.queued().byNonce, e.nonce
	default:
		return &e.sender.refs.queued().byNonce, e.nonce + 1
	}
}

func (set *pendingSet) setAlarm(e *entry) {
	t := e.transfer()
	switch since, follows := t.Since(), t.Follows(); {
	case since > set.newest:
		e.ref.alarm = alarmHeight
	case e.nonce > e.sender.account.Nonce:
		e.ref.alarm = alarmNonce
	case follows && e.nonce < e.sender.account.Nonce && set.hasLead(t):
		e.ref.alarm = alarmLead
		set.followers.add(e)
		return
	case since >= set.floor && !follows:
		e.ref.alarm = alarmFloor
	default:
		e.ref.alarm = alarmNoncePassed
	}
	alarms, number := set.alarmOf(e)
	alarms.add(number, e)
}

func (set *pendingSet) clearAlarm(e *entry) {
	if e.ref.alarm == alarmLead {
		set.followers.remove(e)
		return
	}
	alarms, number := set.alarmOf(e)
	alarms.remove(number, e)
}

// ringAlarm removes an entry that has lapsed, and otherwise sets its next alarm. It must be followed by release and reconcile.
func (set *pendingSet) ringAlarm(e *entry) {
	if e.ref.alarm == alarmNoncePassed && !set.hasLead(e.transfer()) {
		set.remove(e, fateLapsed)
		return
	}
	set.clearAlarm(e)
	if set.setAlarm(e); e.ref.stage == stageParked {
		set.doubt(e)
	}
}

// useRef removes the entries with the sender and ref of a confirmed transfer.
func (set *pendingSet) useRef(s *sender, confirmed ledger.Transfer) {
	for e := set.rivalsOf(confirmed); e != nil; {
		next := e.ref.rival
		if sameID(e.transfer(), confirmed) {
			set.remove(e, fateConfirmed)
		} else {
			set.remove(e, fateRefUsed)
		}
		if next == e {
			set.release(s)
			return
		}
		e = next
	}
}

// dropUsedRefs follows blocks that the set was not shown. It may let go of the lock.
func (set *pendingSet) dropUsedRefs() {
	for oldest := range set.refs.all {
		if t := oldest.transfer(); ReadOne(set.ledger, t).refUsed {
			for e := set.rivalsOf(t); e != nil; e = set.rivalsOf(t) {
				s := e.sender
				set.remove(e, fateSpentUnseen)
				set.release(s)
			}
		}
		set.yield()
	}
}

// makeRoomAmongRivals lets a ref have one more entry in an Outbox. The oldest queued one gives way, and a
// payment before a close: the newest has the freshest claim, fee and deadline, and whoever waits for the one that has
// gone still learns which transfer won.
func (set *pendingSet) makeRoomAmongRivals(t ledger.Transfer) {
	var victim *entry
	count := 0
	for e := range set.rivalsOf(t).ring() {
		if count++; !e.executable && (victim == nil || victim.isClose() && !e.isClose()) {
			victim = e
		}
	}
	if count >= maxReplacements {
		set.remove(victim, fateEvicted)
	}
}
