package pool

import "github.com/tallyport/quillway/ledger"

// Each leg of an exchange is an entry of its own pocket, and travels like any other. Four rules keep a pair from getting an
// honest producer blamed:
//
//   - A run counts on both legs or on neither. So whatever spoils one stops the clocks of both.
//   - Both must be at their pockets' very next nonces, and no run counts on anything behind them. So a pair waits for
//     no other transfer, and nothing waits for a pair.
//   - Both become owed together. A producer may drop what is spare, and could not then take the owed leg.
//   - A producer takes both in the turn of whichever comes first.

// A legName is all that a leg's signatures cover, so only one entry has it, and no stranger's leg can pose as a partner.
type legName struct{ own, partner ledger.Hash }

type pairs struct {
	names  map[*entry]legName
	byName map[legName]*entry
	// loosened has the senders whose leg left their run with its partner. Another entry at that nonce may now execute.
	loosened map[*sender]bool
}

func newPairs() pairs { return pairs{map[*entry]legName{}, map[legName]*entry{}, map[*sender]bool{}} }

// isLeg reads no more of a plain payment than weight does. Every leg weighs more than 1.
func (e *entry) isLeg() bool { return e.long != nil && e.long.Kind() == ledger.Exchange }

func (p *pairs) add(e *entry) {
	name := legName{e.transfer().LegHash(), e.transfer().PartnerHash()}
	p.names[e], p.byName[name] = name, e
}

func (p *pairs) remove(e *entry) {
	delete(p.byName, p.names[e])
	delete(p.names, e)
}

// partnerOf returns nil unless the other leg is here, and the two make an exchange.
func (p *pairs) partnerOf(e *entry) *entry {
	name := p.names[e]
	if partner := p.byName[legName{name.partner, name.own}]; partner != nil && ledger.CheckPair(inOrder(e, partner)) == nil {
		return partner
	}
	return nil
}

func inOrder(a, b *entry) (first, second ledger.Transfer) {
	if a.transfer().IsSecondLeg() {
		a, b = b, a
	}
	return a.transfer(), b.transfer()
}

// pairAllows reports whether the rules above let a run count on an entry of a pocket's kind, which is at its end.
func (set *pendingSet) pairAllows(e *entry) bool {
	if s := e.sender; s.end > s.account.Nonce {
		return !e.isLeg() && !s.counted(s.account.Nonce).isLeg()
	} else if !e.isLeg() {
		return true
	}
	partner := set.pairs.partnerOf(e)
	if partner == nil {
		return false
	}
	s := partner.sender
	hasNoRun := s.end == s.account.Nonce && s.cutEnd <= s.end
	return hasNoRun && !partner.lastMinute && partner.nonce == s.end && obstacle(set.ledger, set.rules, partner.transfer(), s.account.Frozen, s.account.Balance) == nil
}

// pairWait says what an entry waits for that pairAllows has kept out of its run.
func pairWait(e *entry) (_ Wait, nonce uint64) {
	if e.nonce > e.sender.account.Nonce {
		return WaitBlock, 0
	}
	return WaitPartner, e.nonce
}

// countPartner follows the counting of a leg.
func (set *pendingSet) countPartner(e *entry, now moment) {
	partner := set.pairs.partnerOf(e)
	set.countOn(partner, now)
	set.keeper.changed(partner.sender)
}

// uncountPartner follows a leg's leaving its run.
func (set *pendingSet) uncountPartner(e *entry) {
	if partner := set.pairs.partnerOf(e); partner.executable {
		partner.sender.cut(partner)
		set.enqueue(partner, set.now())
		set.pairs.loosened[partner.sender] = true
	}
}

// reconcileLoosened ends the settling of a block. It may let go of the lock.
func (set *pendingSet) reconcileLoosened(now moment) {
	for s := range set.pairs.loosened {
		delete(set.pairs.loosened, s)
		set.reconcile(s, now)
	}
}

// promisePartner follows a leg's becoming owed, in a client's turn.
func (o *Outbox) promisePartner(e *entry, turn *holder) {
	partner := o.pending.pairs.partnerOf(e)
	o.promises.credit.tokens -= float64(partner.weight())
	turn.picks += partner.weight()
	o.leaveSpare(partner)
	partner.sender.owedEnd = max(partner.sender.owedEnd, min(partner.nonce+1, partner.sender.end))
	partner.owedAt, partner.excused = e.owedAt, e.excused
	o.promises.owed.pushBack(&partner.ordered, partner)
}

// takePair applies a leg with its partner, and charges the room for the partner. It reports false if the pair cannot
// execute, or sets full if it does not fit.
func (h *haul) takePair(e *entry, owed bool) bool {
	partner := h.pending.pairs.partnerOf(e)
	if partner == nil {
		return false
	}
	first, second := inOrder(e, partner)
	if size := len(first) + len(second); size > h.room.Bytes || !owed && size > h.spareRoom.Bytes {
		h.full = true
		return false
	}
	if !h.apply(first) || !h.apply(second) {
		return false
	}
	h.took(e.sender, first)
	h.took(e.sender, second)
	h.room, h.spareRoom, partner.sender.tried = h.room.less(partner.transfer()), h.spareRoom.less(partner.transfer()), true
	h.wake(partner.sender) // it may have left its line for lack of this leg
	return true
}
