package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/internal/gateway/front/fair"
	"github.com/tallyport/quillway/internal/pool"
	"github.com/tallyport/quillway/ledger"
)

const (
	gatheredTransfers = 256
	// How long a transfer waits for others to share its batch. A wallet that is about to wait two seconds for
	// a block loses little by the longer one, which is never more than a lingerShare of the interval.
	waitingLinger, lingerShare = 10 * time.Millisecond, 25
	promptLinger               = time.Millisecond

	// One bad signature makes a whole batch be checked again, which costs others more than its sender. So its
	// client is charged many times what the check took, and for a while its transfers are checked apart.
	forgeryPenalty = time.Millisecond
	suspectFor     = time.Minute
)

// A gatherer hands single transfers to the outbox in batches, where a signature costs a tenth as much.
//
// The goroutine that fills a batch submits it, and does not read its connection meanwhile. That is the
// backpressure: transfers are read no faster than they are checked, so the gatherer needs no bound.
type gatherer struct {
	outbox *pool.Outbox

	mu   sync.Mutex
	open *gathering
}

// A gathering is one batch.
type gathering struct {
	transfers []ledger.Transfer
	from      []pool.Client
	due       time.Time

	checked front.Event
	errs    []error // one for each transfer; set before checked fires
}

// add returns the batch that a transfer has joined, and its place there.
func (g *gatherer) add(t ledger.Transfer, from fair.Client, linger time.Duration) (*gathering, int) {
	due := time.Now().Add(linger)
	g.mu.Lock()
	batch := g.open
	if batch == nil {
		batch = new(gathering)
		g.open = batch
	}
	// Timers are never stopped or reset, because enough of either makes the runtime scan the timers of every
	// waiting request. A timer that fires for a batch that has gone does nothing.
	if batch.due.IsZero() || due.Before(batch.due) {
		batch.due = due
		time.AfterFunc(linger, func() { g.submit(batch) })
	}
	place := len(batch.transfers)
	batch.transfers, batch.from = append(batch.transfers, t), append(batch.from, pool.Client(from))
	g.mu.Unlock()
	if place+1 >= gatheredTransfers {
		g.submit(batch)
	}
	return batch, place
}

func (g *gatherer) submit(batch *gathering) {
	g.mu.Lock()
	mine := g.open == batch
	if mine {
		g.open = nil
	}
	g.mu.Unlock()
	if !mine {
		return
	}
	defer func() {
		if batch.errs == nil { // a panic in one request's handler must not leave the others waiting
			batch.errs = slices.Repeat([]error{errFailed}, len(batch.transfers))
		}
		batch.checked.Fire()
	}()
	batch.errs = g.outbox.SubmitFrom(context.Background(), batch.transfers, batch.from)
}

// suspects has the time until which each client is suspected of forging. Clients that share a slot
// share the suspicion, which costs an innocent one only a slower check.
type suspects [1 << 16]atomic.Int64

func (s *suspects) of(client fair.Client) *atomic.Int64 { return &s[client.ID%uint64(len(s))] }

func (req *request) isSuspect() bool {
	return req.suspects.of(req.raw.Client).Load() > req.raw.Began.Unix()
}

func (req *request) punishForgery() {
	req.suspects.of(req.raw.Client).Store(time.Now().Add(suspectFor).Unix())
	req.front.Penalize(req.raw.Client, front.Submissions, forgeryPenalty)
}
