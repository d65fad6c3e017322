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
	// halfLife is how soon what a party has spent is forgiven.
	halfLife = 2 * time.Second
	// maxRemembered bounds the parties whose spending outlasts a halfLife, since keys cost nothing.
	maxRemembered = 4096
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
// that has lately cost least goes next, so one that asks for little waits only for the jobs that are
// running. Its callers bound how many jobs wait. It is safe for concurrent use.
type Queue struct {
	mu       sync.Mutex
	free     int
	waiting  []*job
	usage    map[Party]usage // of each party, and of each whole origin
	halvedAt time.Time
	paidAt   time.Time // when all that has been spent will have been made up for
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
	return &Queue{free: slots, usage: map[Party]usage{}, halvedAt: time.Now()}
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
	q.charge(next.party, usage{running: 1})
	close(next.started)
}

func (q *Queue) finish(party Party, cost time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	q.forgive(now)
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

func (q *Queue) forgive(now time.Time) {
	halvings := now.Sub(q.halvedAt) / halfLife
	if halvings == 0 {
		return
	}
	q.halvedAt = now
	for payer, u := range q.usage {
		q.usage[payer] = usage{u.running, u.spent >> halvings}
	}
	crowded := len(q.usage) > maxRemembered
	maps.DeleteFunc(q.usage, func(_ Party, u usage) bool { return u.running == 0 && (crowded || u.spent < time.Microsecond) })
}
