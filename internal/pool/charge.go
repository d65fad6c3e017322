package pool

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// A Pool keeps one entry for a transfer, and charges it to every gateway that has sent it. Each limit on a gateway
// counts its own charges, in the order in which it sent them, and can only make that gateway let go. The entry leaves when
// the last one does. So nothing that a liar sends, repeats or overflows changes what is kept for an honest gateway.

// A charge is an entry's place in one holder's lists.
type charge struct {
	holder  *holder
	held    link[entry]   // while it is queued, or spare in an Outbox: in that list of its holder
	ordered link[entry]   // in an Outbox, among the owed; in a Pool, among its source's arrivals
	takenAt time.Duration // in a Pool, when the source last sent it
}

// An extraCharge is one beyond the entry's own, which says in whose line the entry waits. In a backlog that wallets
// have taken to one gateway after another, most entries have some.
type extraCharge struct {
	charge
	age  link[extraCharge] // among its source's extras
	next *extraCharge      // the entry's next oldest
}

// chargeTo returns nil unless the entry is charged to one of the sources.
func (p *Pool) chargeTo(e *entry, sources ...*holder) *charge {
	if slices.Contains(sources, e.holder) {
		return &e.charge
	}
	for c := e.extra; c != nil; c = c.next {
		if slices.Contains(sources, c.holder) {
			return &c.charge
		}
	}
	return nil
}

// sentAgain takes note that a gateway has sent a transfer that is already here.
func (p *Pool) sentAgain(e *entry, g *gateway, owed bool, now moment) {
	c := p.chargeFor(e, g, owed, now)
	if c == nil {
		return
	}
	to, waited := c.holder, e.ref.lane != nil
	p.offerAgain(e, g, now)
	if c.takenAt = now.time; !e.executable {
		// The gateway may be a block ahead, and have found it executable. So it is now the last that it lets go of.
		to.queued.remove(&c.held)
		to.queued.pushBack(&c.held, e)
		p.pending.weigh(to)
	}
	if !owed || !to.owed {
		return
	}
	// It goes to the back, or trimOwed could drop it just as the gateway counts on it anew. But one that is only waiting for
	// its turn keeps its age while there is no such danger: a gateway sends its oldest again first.
	if !waited || to.count > g.most/2 {
		to.arrivals.remove(&c.ordered)
	}
	to.arrivals.pushBack(&c.ordered, e)
	// It waits in the shorter line of those that owe it, or a lying gateway could hold it back in its own.
	if to.isQuickerThan(e.holder) {
		e.moveTo(&p.newExtra(e, e.holder).charge)
		p.promote(e, to)
	}
	// As in offerAgain, a repeat costs no signature, so it has a refused sender tried again only at the gateway's rate.
	if e.holder == to && (!p.wasRefused(e) || g.allows(&g.retries, e, now)) {
		p.arrive(e)
	}
}

// chargeFor returns a gateway's charge for an entry. It makes one, or makes it owed, if the gateway's limits allow that.
func (p *Pool) chargeFor(e *entry, g *gateway, owed bool, now moment) *charge {
	c, t := p.chargeTo(e, g.owed, g.spare), e.transfer()
	switch {
	case c != nil && c.holder.owed, c == nil && t.Kind() == ledger.Return && !p.admitsReturn(t, g):
		return c
	case owed && g.owes(e, now):
		p.chargeAsOwed(e, g)
	case c == nil && (p.hasShare(g.spare) || p.letGo(g.spare.queued.front(), g.spare)):
		p.addCharge(e, g.spare)
	default:
		return c
	}
	if c == nil && t.Kind() == ledger.Seize {
		p.trimUnauthorized(g, e)
	}
	return p.chargeTo(e, g.owed, g.spare)
}

// chargeAsOwed reuses the entry's own charge if it can, since above the promised rate every payment is first sent as spare.
func (p *Pool) chargeAsOwed(e *entry, g *gateway) {
	if e.holder != g.spare {
		p.addCharge(e, g.owed)
		p.letGo(e, g.spare)
		return
	}
	p.dropSurplus(e.sender, e, g.owed)
	e.end(e)
	e.holder = g.owed
	g.owed.count += e.weight()
}

// addCharge bounds the spare extras of all gateways by the pool's capacity. trimOwed bounds the owed ones.
func (p *Pool) addCharge(e *entry, to *holder) {
	p.dropSurplus(e.sender, e, to)
	if !to.owed && to.extras.length >= p.equalShare() {
		p.letGo(to.extras.front().ordered.owner, to)
	}
	to.count += e.weight()
	to.arrivals.pushBack(&p.newExtra(e, to).ordered, e)
}

// letGo ends a source's charge for an entry, and evicts the entry if that was its last. It reports false if there is no
// entry or no such charge. If the entry is executable, reconcile must follow.
func (p *Pool) letGo(e *entry, from *holder) bool {
	if e == nil || p.chargeTo(e, from) == nil {
		return false
	} else if e.extra == nil {
		return p.pending.evict(e)
	}
	if p.chargeTo(e, from).end(e); e.holder != from {
		p.takeExtra(e, from)
		return true
	}
	heir := e.extra.holder
	for c := e.extra; c != nil; c = c.next {
		if c.holder.isQuickerThan(heir) {
			heir = c.holder
		}
	}
	if from.owed && !heir.owed {
		p.demoted += e.weight()
	}
	p.promote(e, heir)
	p.arrive(e)
	return true
}

// promote makes a source's extra charge the entry's own, which must have been ended or moved.
func (p *Pool) promote(e *entry, source *holder) { p.takeExtra(e, source).moveTo(&e.charge) }

func (p *Pool) newExtra(e *entry, source *holder) *extraCharge {
	c := &extraCharge{charge: charge{holder: source}}
	source.extras.pushBack(&c.age, c)
	end := &e.extra
	for *end != nil {
		end = &(*end).next
	}
	*end = c
	return c
}

// takeExtra undoes newExtra.
func (p *Pool) takeExtra(e *entry, source *holder) *extraCharge {
	place := &e.extra
	for (*place).holder != source {
		place = &(*place).next
	}
	c := *place
	*place = c.next
	source.extras.remove(&c.age)
	return c
}

// moveTo keeps the charge's places in its holder's lists.
func (c *charge) moveTo(to *charge) {
	to.holder, to.takenAt = c.holder, c.takenAt
	c.holder.queued.replace(&c.held, &to.held)
	c.holder.arrivals.replace(&c.ordered, &to.ordered)
}

func (c *charge) end(e *entry) {
	c.holder.count -= e.weight()
	c.holder.queued.remove(&c.held)
	c.holder.arrivals.remove(&c.ordered)
}

// The pending set looks after an entry's own charge. These three keep the extra ones in step.

func (p *Pool) counted(e *entry) {
	for c := e.extra; c != nil; c = c.next {
		c.holder.queued.remove(&c.held)
	}
	if p.offer(e); p.wasRefused(e) {
		p.wake(e.sender)
	}
}

func (p *Pool) uncounted(e *entry) {
	for c := e.extra; c != nil; c = c.next {
		c.holder.queued.pushBack(&c.held, e)
	}
}

func (p *Pool) removed(e *entry, _ fate) {
	e.holder.arrivals.remove(&e.ordered)
	p.leaveLane(e)
	for e.extra != nil {
		p.takeExtra(e, e.extra.holder).end(e)
	}
}
