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
	// After a hand-off, what has been stranded for this long, with no progress by its sender, goes last.
	idleBlocks = 3
	idleWait   = 5 * time.Second
)

// A parcel is a batch that has been sent and not acknowledged.
type parcel struct {
	serial  uint64
	entries []*entry
	sentAt  time.Duration
}

// A courier decides what an Outbox sends to one producer next. It has no socket and no clock.
//
// An entry that is on its way is in exactly one of prompt, later and parcels. Entries that have
// left the book are skipped, and swept out before they can outnumber the rest.
type courier struct {
	number   int        // its index in entry.onItsWay, which stays when it changes places
	producer ledger.Key // zero while there is none
	started  moment     // when everything was last queued

	arrivals []*entry // all, oldest first
	prompt   []*entry
	later    []*entry // what the producer probably has, or cannot use yet
	promoted bool     // its turn has begun, and no block has been signed since
	paused   bool     // the producer is full: later waits for a block

	serial     uint64
	parcels    []parcel // oldest first
	inFlight   int
	advancedAt time.Duration // when the oldest parcel was last acknowledged
	silences   int           // timeouts in a row; while there are any, one parcel goes at a time
}

func (c *courier) accept(e *entry, held int) {
	e.onItsWay[c.number] = true
	c.arrivals, c.prompt = append(c.arrivals, e), append(c.prompt, e)
	c.sweep(held)
}

func (c *courier) blockSigned(held int) {
	c.paused = false
	c.sweep(held)
	if c.promoted {
		c.promoted = false
		before := sort.Search(len(c.arrivals), func(i int) bool { return c.arrivals[i].takenAt >= c.started.time })
		c.again(c.arrivals[:before])
	}
}

func (c *courier) sweep(held int) {
	if len(c.arrivals) > 2*held {
		c.arrivals = slices.DeleteFunc(c.arrivals, (*entry).gone)
		c.prompt = slices.DeleteFunc(c.prompt, (*entry).gone)
		c.later = slices.DeleteFunc(c.later, (*entry).gone)
	}
}

// again queues entries that were acknowledged once.
func (c *courier) again(entries []*entry) {
	for _, e := range entries {
		if !e.onItsWay[c.number] {
			e.onItsWay[c.number], c.later = true, append(c.later, e)
		}
	}
}

// direct turns to another producer, which has nothing yet.
func (c *courier) direct(producer ledger.Key, now moment) {
	if producer != c.producer {
		c.producer = producer
		c.startOver(now)
	}
}

// promote is for a producer whose turn has begun. It should have everything, but nothing has shown
// that it kept it, so what its first block leaves is sent again. Sooner would be a whole backlog of
// repeats, just when it has least time. And it is evidently alive, however long it has left a batch unanswered.
func (c *courier) promote(now moment) {
	if c.silences > 0 {
		c.startOver(now)
	}
	c.started, c.promoted = now, true
}

// startOver queues everything, oldest first, but with old junk behind all else.
func (c *courier) startOver(now moment) {
	c.prompt, c.later, c.parcels = make([]*entry, 0, len(c.arrivals)), nil, nil
	c.started, c.paused, c.inFlight, c.silences = now, false, 0, 0
	for _, e := range c.arrivals {
		if e.gone() {
			continue
		}
		e.onItsWay[c.number] = true
		if e.stranded.linked() && now.after(e.since, idleBlocks, idleWait) && now.after(e.sender.progressed, idleBlocks, idleWait) {
			c.later = append(c.later, e)
		} else {
			c.prompt = append(c.prompt, e)
		}
	}
}

// nextBatch returns a batch to send now, which may be empty.
func (c *courier) nextBatch(now moment) message {
	if c.producer == (ledger.Key{}) || c.inFlight+maxBatchTransfers > window || c.silences > 0 && len(c.parcels) > 0 {
		return message{}
	}
	entries := takeBatch(&c.prompt)
	// What can wait gets a quarter of the window, so a fresh transfer never queues far behind it.
	if len(entries) == 0 && !c.paused && c.inFlight < window/4 {
		entries = takeBatch(&c.later)
	}
	if len(entries) == 0 {
		return message{}
	}
	c.serial++
	c.parcels = append(c.parcels, parcel{c.serial, entries, now.time})
	c.inFlight += chargeFor(len(entries))
	batch := message{kind: kindBatch, serial: c.serial, transfers: make([]ledger.Transfer, len(entries))}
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
func (c *courier) acknowledged(serial uint64, full bool, now moment) {
	i := slices.IndexFunc(c.parcels, func(p parcel) bool { return p.serial == serial })
	if i < 0 {
		return
	}
	entries := c.parcels[i].entries
	c.parcels = slices.Delete(c.parcels, i, i+1)
	c.inFlight -= chargeFor(len(entries))
	c.silences = 0
	if i == 0 {
		c.advancedAt = now.time
	}
	for _, e := range entries {
		e.onItsWay[c.number] = false
	}
	if full {
		c.paused = true
		c.again(slices.DeleteFunc(entries, (*entry).gone))
	}
}

// expire gives up on unanswered parcels. A producer that is slow but answers in order is waited for.
func (c *courier) expire(now moment) {
	deadline := now.time - ackWait<<c.silences
	if len(c.parcels) == 0 || max(c.parcels[0].sentAt, c.advancedAt) > deadline {
		return
	}
	var lost []*entry
	for len(c.parcels) > 0 && c.parcels[0].sentAt <= deadline {
		lost = append(lost, c.parcels[0].entries...)
		c.inFlight -= chargeFor(len(c.parcels[0].entries))
		c.parcels[0], c.parcels = parcel{}, c.parcels[1:]
	}
	c.prompt = append(lost, c.prompt...)
	c.silences = min(c.silences+1, maxAckDoublings)
}
