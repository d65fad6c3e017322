package load

import (
	"context"
	"sync"
	"sync/atomic"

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

// run starts a job, or queues it if too many are running. It never blocks. The group is done when every
// job is.
func (b *backlog) run(group *sync.WaitGroup, job func()) {
	if b.open.Add(1) > b.room {
		b.waiting <- job
		return
	}
	group.Go(func() {
		job()
		for b.open.Add(-1) >= b.room {
			(<-b.waiting)()
		}
	})
}

// spread returns many contexts that end with ctx. Every request takes its context's lock, so sharing one
// would make that lock a bottleneck.
func spread(ctx context.Context) (contexts []context.Context) {
	for range 256 {
		child, cancel := context.WithCancel(ctx)
		context.AfterFunc(ctx, cancel)
		contexts = append(contexts, child)
	}
	return contexts
}

// A recorder takes records from every wallet, and counts and writes them on one goroutine.
type recorder struct {
	records chan encoded
	history *history.Writer // nil if none is kept
	done    sync.WaitGroup
}

type encoded struct {
	*history.Record
	line []byte
}

func startRecorder(t *tally, w *history.Writer) *recorder {
	r := &recorder{records: make(chan encoded, maxOpenSubmissions), history: w}
	r.done.Go(func() {
		for e := range r.records {
			t.add(e.Record)
			if w != nil {
				w.WriteLine(e.line)
			}
		}
	})
	return r
}

// record takes a record that must not change afterwards.
func (r *recorder) record(record *history.Record) {
	e := encoded{Record: record}
	if r.history != nil {
		e.line = record.Line()
	}
	r.records <- e
}

func (r *recorder) stop() {
	close(r.records)
	r.done.Wait()
}
