package pool

import "github.com/tallyport/quillway/ledger"

// A source is where a Pool's entries came from: one listed gateway, or everyone else together.
type source struct {
	listed   bool
	arrivals list[entry]  // oldest first
	oldest   *link[entry] // takeOldest has already tried every entry before it
	senders  list[sender] // those who may have something for the draft, served in turn
	turn     link[holder] // among the listed gateways that have such senders

	takenBytes int  // into the present draft
	byAge      bool // its last turn went to its oldest entry
}

func newSource(listed bool) *holder { return &holder{weight: 1, source: &source{listed: listed}} }

func (s *source) append(e *entry) {
	s.arrivals.pushBack(&e.arrived, e)
	if s.oldest == nil {
		s.oldest = &e.arrived
	}
}

func (s *source) forget(e *entry) {
	if s.oldest == &e.arrived {
		s.oldest = e.arrived.next
	}
	s.arrivals.remove(&e.arrived)
}

// hasShare says whether a source that has some of a pool, or of a block, may have more. Unlisted
// peers get a quarter at most, unless the network lists nobody.
func (s *source) hasShare(own, used, capacity, listedGateways int) bool {
	switch {
	case listedGateways == 0:
		return true
	case s.listed:
		return !crowded(used, capacity) || own < capacity/listedGateways
	default:
		return !crowded(used, capacity) && own < capacity/4
	}
}

// sourceOf returns the holder that a peer's entries are charged to. The caller holds p.mu.
func (p *Pool) sourceOf(peer ledger.Key) *holder {
	if !p.config.Ledger.Tip().Settings.Gateways.Has(peer) {
		return p.unlisted
	}
	if p.listed[peer] == nil {
		p.listed[peer] = newSource(true)
	}
	return p.listed[peer]
}

// creditToListed moves an entry that an unlisted peer brought first to the listed gateway that now brings it.
// Otherwise that gateway would see it wait behind unlisted traffic, and blame the producer.
func (p *Pool) creditToListed(e *entry, from *holder) {
	if !from.listed || e.holder.listed {
		return
	}
	e.holder.forget(e)
	p.pending.reassign(e, from)
	from.append(e)
	e.sender.listedBy = from
	p.wake(e.sender)
}

// wake puts a sender in a source's line, to be served by Take. If that is not the source of its next transfer,
// takeNext moves it.
func (p *Pool) wake(s *sender) {
	switch {
	case s == nil || s.waitsAt != nil && (s.waitsAt.listed || s.listedBy == nil):
	case s.listedBy != nil:
		p.queue(s, s.listedBy)
	default:
		p.queue(s, p.unlisted)
	}
}

// queue puts a sender at the back of a source's line.
func (p *Pool) queue(s *sender, at *holder) {
	s.leaveLine()
	s.waitsAt = at
	at.senders.pushBack(&s.line, s)
	if at.listed {
		p.turns.pushBack(&at.turn, at)
	}
}

func (s *sender) leaveLine() {
	if s.waitsAt != nil {
		s.waitsAt.senders.remove(&s.line)
		s.waitsAt = nil
	}
}

// rewind puts the senders of a source at the front of its line, in the order that they came.
func (h *holder) rewind() {
	h.oldest = h.arrivals.first
	for k := h.arrivals.last; k != nil; k = k.previous {
		if s := k.owner.sender; s.hasExecutable() {
			s.leaveLine()
			s.waitsAt = h
			h.senders.pushFront(&s.line, s)
		}
	}
}
