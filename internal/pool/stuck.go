package pool

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// starvedAfter is many times as long as hostile producers can keep a transfer waiting. It is for blocks of 2 s.
const starvedAfter = 50 * time.Second

// A starvation counts the time for which blocks have taken nothing from a pending set, though one entry could execute throughout.
// Nothing that clients or a few producers do can make that long, so it shows a bug. An outage adds no more than a late block does.
type starvation struct {
	entry    *entry
	since    moment // that entry's
	lookedAt time.Duration
	length   time.Duration
	isLong   atomic.Bool // read without the lock
}

// noteBlock follows a block that should have taken an entry. That is nil if there was none, or the block took others.
func (s *starvation) noteBlock(passed *entry, now, interval time.Duration) {
	switch {
	case passed == nil:
		s.entry, s.length = nil, 0
	case passed != s.entry || passed.since != s.since:
		s.entry, s.since, s.length = passed, passed.since, 0
	default:
		s.length += min(now-s.lookedAt, 2*interval)
	}
	s.lookedAt = now
	s.isLong.Store(s.length >= max(starvedAfter, starvedAfter/(2*time.Second)*interval))
}

// Starved reports whether blocks have long gone on, and taken nothing of what this gateway is owed. It takes no lock.
func (o *Outbox) Starved() bool { return o.starvation.isLong.Load() }

func (o *Outbox) noteStarvation(confirmed int) {
	passed := o.promises.owed.front()
	if confirmed > 0 {
		passed = nil
	}
	o.starvation.noteBlock(passed, o.pending.now().time, o.limits().interval)
}

// Starved reports whether this producer's own blocks have long left out all that its pool holds. It takes no lock.
func (p *Pool) Starved() bool { return p.starvation.isLong.Load() }

// noteStarvation does not count other producers' blocks, since they may never have been sent the entry.
func (p *Pool) noteStarvation(block *ledger.Block, confirmed uint64) {
	passed := p.pending.executables.front()
	if confirmed > 0 {
		passed = nil
	}
	if passed == nil || block.Producer == p.config.Self {
		p.starvation.noteBlock(passed, p.pending.now().time, p.pending.rules.Interval)
	}
}

// errTorn ends an outbox's Run, and so its node. A gateway outlives a panic in one request, but it must not go on with lists that
// are half changed: they could lose transfers, or get producers blamed. Wallets send again whatever a restart has dropped.
var errTorn = errors.New("the outbox was left half changed by a panic, which the log shows; report that, and start the gateway again")

// endUnless is deferred by whoever changes the outbox for a request.
func (o *Outbox) endUnless(finished *bool) {
	if !*finished {
		signal(o.torn)
	}
}
