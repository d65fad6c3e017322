package relay

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// A signer that passes a parcel to all members at once fills its uplink, on a tight link for most of the time until the next
// parcel. A vote that it casts meanwhile waits behind all of that, and a block takes three votes. So while a block is being
// signed, the next block's parcels, for which nothing waits yet, go out evenly at the pace at which they come. That needs no
// knowledge of the link, since one that carries the chain carries that pace. See journal/bugs/bug-blocks-liars-who-fetch.md.
const (
	// trickleStep is the time between two bursts of copies. Parcels that come nearly as often are passed on whole.
	trickleStep = 40 * time.Millisecond
	// No parcel takes longer than one part in trickleParts of an interval, so quick blocks never wait for one.
	trickleParts = 5
)

func (r *Relay) longestTrickle() time.Duration {
	if r.config.Tip == nil {
		return 0
	}
	return min(r.config.Tip().BlockInterval()/trickleParts, overdueAfter)
}

// A trickle holds the copies of this signer's parcels that have yet to be sent. The Relay's lock guards it.
type trickle struct {
	waiting []parcelCopy // oldest first
	cameAt  time.Time    // when the last parcel did
	steps   int          // in which all that waits is to go
	dueAt   time.Time    // of the next step
}

type parcelCopy struct {
	to     ledger.Key
	stream Stream
	frame  []byte
}

func (t *trickle) add(id Stream, frame []byte, listeners []ledger.Key, longest time.Duration, now time.Time) {
	for _, key := range listeners {
		t.waiting = append(t.waiting, parcelCopy{key, id, frame})
	}
	t.steps = int(min(now.Sub(t.cameAt), longest) / trickleStep)
	t.cameAt, t.dueAt = now, now
}

// take removes the copies that are due. All are, once the next vote is about one of them.
func (t *trickle) take(v turnView, now time.Time) (due []parcelCopy) {
	t.waiting = slices.DeleteFunc(t.waiting, func(c parcelCopy) bool { return v.passed(c.stream) })
	if slices.ContainsFunc(t.waiting, func(c parcelCopy) bool { return c.stream.Height == v.tipHeight+1 }) {
		t.steps = 1
	} else if now.Before(t.dueAt) {
		return nil
	}
	steps := max(t.steps, 1)
	count := (len(t.waiting) + steps - 1) / steps
	due, t.waiting = t.waiting[:count:count], t.waiting[count:]
	t.steps, t.dueAt = steps-1, now.Add(trickleStep)
	return due
}

// sendDue sends the copies that are due, and returns the time until it should be called again.
func (r *Relay) sendDue() (next time.Duration, waiting bool) {
	r.mu.Lock()
	now := time.Now()
	due := r.trickle.take(r.view, now)
	next, waiting = r.trickle.dueAt.Sub(now), len(r.trickle.waiting) > 0
	r.mu.Unlock()
	for _, c := range due {
		r.send(c.to, c.frame)
	}
	return next, waiting
}
