package pool

import (
	"slices"
	"sort"
	"time"

	"github.com/tallyport/quillway/ledger"
)

const (
	// window bounds what is sent and not acknowledged, in the units of chargeFor: at most 7.4 MB,
	// well within a link's queue, and over 100,000 transfers a second across the widest round trip.
	window = 1 << 15
	// ackWait is how long the oldest batch may go unanswered. It doubles while nothing is answered.
	ackWait         = time.Second
	maxAckDoublings = 3
	// After a hand-off, what has been queued for this long, with no progress by its sender, goes last.
	idleBlocks = 3
	idleWait   = 5 * time.Second
)

// A batchInFlight is a batch that has been sent and not acknowledged.
type batchInFlight struct {
	serial  uint64
	entries []*entry
	sentAt  time.Duration
}

// A forwarder decides what an Outbox sends to one producer next. It has no socket and no clock.
//
// An entry that is on its way is in exactly one of prompt, later and batches. Entries that have
// left the pending set are skipped, and swept out before they can outnumber the rest.
type forwarder struct {
	number   int        // its index in entry.onItsWay, which stays when it changes places
	producer ledger.Key // zero while there is none
	started  moment     // when everything was last made ready to send

	arrivals []*entry // all, oldest first
	prompt   []*entry
	later    []*entry // what the producer probably has, or cannot use yet
	promoted bool     // its turn has begun, and no block has been signed since
	paused   bool     // the producer is full: later waits for a block

	serial     uint64
	batches    []batchInFlight // oldest first
	inFlight   int
	advancedAt time.Duration // when the oldest batch was last acknowledged
	silences   int           // timeouts in a row; while there are any, one batch goes at a time
}

func (f *forwarder) accept(e *entry, held int) {
	e.onItsWay[f.number] = true
	f.arrivals, f.prompt = append(f.arrivals, e), append(f.prompt, e)
	f.sweep(held)
}

func (f *forwarder) blockSigned(held int) {
	f.paused = false
	f.sweep(held)
	if f.promoted {
		f.promoted = false
		before := sort.Search(len(f.arrivals), func(i int) bool { return f.arrivals[i].takenAt >= f.started.time })
		f.again(f.arrivals[:before])
	}
}

func (f *forwarder) sweep(held int) {
	if len(f.arrivals) > 2*held {
		f.arrivals = slices.DeleteFunc(f.arrivals, (*entry).gone)
		f.prompt = slices.DeleteFunc(f.prompt, (*entry).gone)
		f.later = slices.DeleteFunc(f.later, (*entry).gone)
	}
}

// again queues entries that were acknowledged once.
func (f *forwarder) again(entries []*entry) {
	for _, e := range entries {
		if !e.onItsWay[f.number] {
			e.onItsWay[f.number], f.later = true, append(f.later, e)
		}
	}
}

// direct points the forwarder at a producer. A new one has nothing yet, so everything is queued for it.
func (f *forwarder) direct(producer ledger.Key, now moment) {
	if producer != f.producer {
		f.producer = producer
		f.startOver(now)
	}
}

// promote is called when the forwarder's producer begins its turn. As the heir it was sent everything, but may
// have evicted some, so whatever its first block leaves out is sent again. Resending sooner would give it a
// whole backlog of repeats just when it has least time. If it had stopped answering, the forwarder starts over
// at once, since it is evidently alive.
func (f *forwarder) promote(now moment) {
	if f.silences > 0 {
		f.startOver(now)
	}
	f.started, f.promoted = now, true
}

// startOver queues everything, oldest first, but with old junk behind all else.
func (f *forwarder) startOver(now moment) {
	f.prompt, f.later, f.batches = make([]*entry, 0, len(f.arrivals)), nil, nil
	f.started, f.paused, f.inFlight, f.silences = now, false, 0, 0
	for _, e := range f.arrivals {
		if e.gone() {
			continue
		}
		e.onItsWay[f.number] = true
		if e.queued.linked() && now.after(e.since, idleBlocks, idleWait) && now.after(e.sender.progressed, idleBlocks, idleWait) {
			f.later = append(f.later, e)
		} else {
			f.prompt = append(f.prompt, e)
		}
	}
}

// nextBatch returns a batch to send now, which may be empty.
func (f *forwarder) nextBatch(now moment) message {
	if f.producer == (ledger.Key{}) || f.inFlight+maxBatchTransfers > window || f.silences > 0 && len(f.batches) > 0 {
		return message{}
	}
	entries := takeBatch(&f.prompt)
	// What can wait gets a quarter of the window, so a fresh transfer never queues far behind it.
	if len(entries) == 0 && !f.paused && f.inFlight < window/4 {
		entries = takeBatch(&f.later)
	}
	if len(entries) == 0 {
		return message{}
	}
	f.serial++
	f.batches = append(f.batches, batchInFlight{f.serial, entries, now.time})
	f.inFlight += chargeFor(len(entries))
	batch := message{kind: kindBatch, serial: f.serial, transfers: make([]ledger.Transfer, len(entries))}
	for i, e := range entries {
		batch.transfers[i] = e.transfer()
	}
	return batch
}

func takeBatch(queue *[]*entry) []*entry {
	batch, rest := make([]*entry, 0, min(len(*queue), maxBatchTransfers)), *queue
	for ; len(rest) > 0 && len(batch) < maxBatchTransfers; rest = rest[1:] {
		if !rest[0].gone() {
			batch = append(batch, rest[0])
		}
		rest[0] = nil
	}
	*queue = rest
	return batch
}

// acknowledged takes acks in any order, since the producer checks batches in parallel.
func (f *forwarder) acknowledged(serial uint64, full bool, now moment) {
	i := slices.IndexFunc(f.batches, func(p batchInFlight) bool { return p.serial == serial })
	if i < 0 {
		return
	}
	entries := f.batches[i].entries
	f.batches = slices.Delete(f.batches, i, i+1)
	f.inFlight -= chargeFor(len(entries))
	f.silences = 0
	if i == 0 {
		f.advancedAt = now.time
	}
	for _, e := range entries {
		e.onItsWay[f.number] = false
	}
	if full {
		f.paused = true
		f.again(slices.DeleteFunc(entries, (*entry).gone))
	}
}

// expire gives up on unanswered batches. A producer that is slow but answers in order is waited for.
func (f *forwarder) expire(now moment) {
	deadline := now.time - ackWait<<f.silences
	if len(f.batches) == 0 || max(f.batches[0].sentAt, f.advancedAt) > deadline {
		return
	}
	var lost []*entry
	for len(f.batches) > 0 && f.batches[0].sentAt <= deadline {
		lost = append(lost, f.batches[0].entries...)
		f.inFlight -= chargeFor(len(f.batches[0].entries))
		f.batches[0], f.batches = batchInFlight{}, f.batches[1:]
	}
	f.prompt = append(lost, f.prompt...)
	f.silences = min(f.silences+1, maxAckDoublings)
}
