package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/internal/lab/history"
)

// The block that ends an outage answers a hundred thousand wallets at once. Any lock that they all
// take is then handed from one to the next through the scheduler, for seconds, and that would be
// counted as the network's delay. So wallets share only the things in this file, none of which parks them.

// A quota is a counting semaphore that fails instead of blocking.
type quota struct {
	most  int64
	taken atomic.Int64
}

func (q *quota) take(n int64) bool {
	if q.taken.Add(n) <= q.most {
		return true
	}
	q.give(n)
	return false
}

func (q *quota) give(n int64) { q.taken.Add(-n) }

// A backlog runs a bounded number of jobs at once, and the others in order as those end.
type backlog struct {
	room    int64
	open    atomic.Int64
	waiting chan func() // has room for as many as its user lets wait
}

// run starts a job, or queues it if too many are open. The job must not block, and must see that end is called.
func (b *backlog) run(start func()) {
	if b.open.Add(1) > b.room {
		b.waiting <- start
	} else {
		start()
	}
}

func (b *backlog) end() {
	if b.open.Add(-1) >= b.room {
		go (<-b.waiting)()
	}
}

// A spread is many contexts that end together. Every request of the shipped clients takes its context's lock, and so
// does a bare one that is late, so sharing one would make that lock a bottleneck.
type spread []context.Context

func (s spread) any() context.Context { return s[rand.IntN(len(s))] }

func newSpread(ctx context.Context) (contexts spread) {
	for range 1024 {
		child, cancel := context.WithCancel(ctx)
		context.AfterFunc(ctx, cancel)
		contexts = append(contexts, child)
	}
	return contexts
}

const recorderRest = 5 * time.Millisecond

// A recorder takes records from every wallet, and counts them on one goroutine.
type recorder struct {
	records chan []*history.Record
	done    sync.WaitGroup
}

// startRecorder is given no writer if no history is kept.
func startRecorder(t *tally, w *history.Writer) *recorder {
	r := &recorder{records: make(chan []*history.Record, maxOpenSubmissions)}
	r.done.Go(func() {
		for records := range r.records {
			for _, record := range records {
				t.add(record)
				if w != nil {
					w.Write(record)
				}
			}
			if len(r.records) == 0 {
				time.Sleep(recorderRest) // or each record would have to wake it
			}
		}
	})
	return r
}

// record takes records that must not change afterwards.
func (r *recorder) record(records ...*history.Record) { r.records <- records }

func (r *recorder) stop() {
	close(r.records)
	r.done.Wait()
}
