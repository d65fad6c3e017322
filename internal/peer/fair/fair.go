// Package fair shares a node's time between peers that all want more of it than there is. It does
// not know who they are or what they ask for: its callers name each party and price each job.
package fair

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/ledger"
)

const (
	// burst is how much a queue that has been idle may spend at once.
	burst = 250 * time.Millisecond
	// A party pays off what it has spent with one part in so many of the time that passes. That is half of an
	// equal share among all of a mesh's strangers, so however many are greedy, they cannot all be out of debt.
	payOffShare = 512
	payOffEvery = time.Second
	// keptDebt is the part of a debt that only time pays off. It takes 51 s.
	keptDebt = 100 * time.Millisecond
)

// A Party is whom a job is done for. Origins share a queue equally, and the keys of one origin share
// its part, so that more keys win nothing from anyone elsewhere. Parties whose keys cannot be made
// at will leave Origin zero.
type Party struct {
	Origin netip.Prefix
	Key    ledger.Key
}

func (p Party) wholeOrigin() Party { return Party{Origin: p.Origin} }

// A Queue runs a few jobs at a time, and no more than a second's cost of them in a second. The party
// with the least debt goes next, so one that asks for little waits only for the jobs that are running,
// and for one job of each party that has not yet shown what it costs, or has rested since.
// Its callers bound how many jobs wait. It is safe for concurrent use.
//
// The gateway's queue would not do here. It gives an idle client no credit, so after one small job a
// peer could wait for a dear job of every greedy one.
type Queue struct {
	mu        sync.Mutex
	free      int
	waiting   []*job
	usage     map[Party]usage // of each party, and of each whole origin
	paidOffAt time.Time
	paidAt    time.Time // when all that has been spent will have been made up for
}

type job struct {
	party   Party
	started chan struct{}
}

type usage struct {
	running int
	spent   time.Duration
}

// compare counts running jobs first, since their cost is not known yet.
func (u usage) compare(other usage) int {
	return cmp.Or(cmp.Compare(u.running, other.running), cmp.Compare(u.spent, other.spent))
}

// NewQueue returns a queue that runs so many jobs at a time.
func NewQueue(slots int) *Queue {
	return &Queue{free: slots, usage: map[Party]usage{}, paidOffAt: time.Now()}
}

// Do waits for the party's turn and runs work, unless ctx ends first. Work returns its cost: for
// jobs that may have a quarter of a core together, four times what it took. Later jobs wait that
// cost out, and this one does not.
func (q *Queue) Do(ctx context.Context, party Party, work func() (cost time.Duration)) error {
	j := &job{party, make(chan struct{})}
	q.mu.Lock()
	q.waiting = append(q.waiting, j)
	q.startNext()
	q.mu.Unlock()

	select {
	case <-j.started:
	case <-ctx.Done():
		if q.withdraw(j) {
			return ctx.Err()
		}
	}
	q.finish(party, work())
	return nil
}

// withdraw reports false if the job has started.
func (q *Queue) withdraw(j *job) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	i := slices.Index(q.waiting, j)
	if i >= 0 {
		q.waiting = slices.Delete(q.waiting, i, i+1)
	}
	return i >= 0
}

// startNext fills a free slot. The caller holds q.mu.
func (q *Queue) startNext() {
	if q.free == 0 || len(q.waiting) == 0 {
		return
	}
	next := slices.MinFunc(q.waiting, func(a, b *job) int {
		if a.party.Origin != b.party.Origin {
			return q.usage[a.party.wholeOrigin()].compare(q.usage[b.party.wholeOrigin()])
		}
		return q.usage[a.party].compare(q.usage[b.party])
	})
	i := slices.Index(q.waiting, next)
	q.waiting = slices.Delete(q.waiting, i, i+1)
	q.free--
	q.forgive(next.party.wholeOrigin(), func(p Party) bool { return p == p.wholeOrigin() })
	q.forgive(next.party, func(p Party) bool { return p != p.wholeOrigin() && p.Origin == next.party.Origin })
	q.charge(next.party, usage{running: 1})
	close(next.started)
}

func (q *Queue) finish(party Party, cost time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	q.payOff(now)
	q.charge(party, usage{running: -1, spent: cost})
	q.paidAt = now.Add(max(q.paidAt.Sub(now), -burst) + cost)
	if !q.paidAt.After(now) {
		q.freeSlot()
		return
	}
	time.AfterFunc(q.paidAt.Sub(now), func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.freeSlot()
	})
}

func (q *Queue) freeSlot() {
	q.free++
	q.startNext()
}

func (q *Queue) charge(party Party, more usage) {
	for _, payer := range []Party{party, party.wholeOrigin()} {
		u := q.usage[payer]
		q.usage[payer] = usage{u.running + more.running, u.spent + more.spent}
	}
}

// forgive keeps time that nobody else wanted from being held against a party. If one that is deep in debt gets
// a turn, all its rivals that wait are as deep, and all that they owe beyond keptDebt is halved.
func (q *Queue) forgive(next Party, isRival func(Party) bool) {
	for q.usage[next].spent > 3*keptDebt {
		for payer, u := range q.usage {
			if isRival(payer) && u.spent > keptDebt {
				q.usage[payer] = usage{u.running, (u.spent + keptDebt) / 2}
			}
		}
	}
}

// payOff also bounds q.usage, although keys cost nothing. Debts grow by a second in a second at most, which is what
// payOffShare debtors pay off.
func (q *Queue) payOff(now time.Time) {
	elapsed := now.Sub(q.paidOffAt)
	if elapsed < payOffEvery {
		return
	}
	q.paidOffAt = now
	for payer, u := range q.usage {
		q.usage[payer] = usage{u.running, max(0, u.spent-elapsed/payOffShare)}
	}
	maps.DeleteFunc(q.usage, func(_ Party, u usage) bool { return u == usage{} })
}
