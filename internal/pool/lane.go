package pool

import "github.com/tallyport/quillway/ledger"

// A Pool tries each entry that waits by ref once, in order of arrival, whether or not it seems executable here: a gateway
// may count on an entry whose funds or ref the pool has put down to another gateway's.
//
// An entry that the draft refuses is tried again when it next becomes executable, here or at a gateway, which then sends it
// again. That is soon enough for blame, since whatever made the draft refuse it also stops its clock at every gateway.

// A lane has entries that wait by ref, and have yet to be tried. Each source of owed entries has one lane, since its gateway
// has put them in a fair order. Spare entries are in their senders' lanes, which take turns, so that a payout delays no wallet.
type lane struct {
	entries list[entry]
	line    link[lane]
	waitsAt *holder // the source whose line it is in, while it has entries
}

// offer has Take try an entry, unless a draft has it.
func (p *Pool) offer(e *entry) {
	if e.ref.refused = false; e.byRef && !e.ref.taken {
		p.enterLane(e)
	}
}

// offerAgain is offer for an entry that a gateway has sent again. A repeat costs a liar no signature, and what is owed
// goes before all that is spare. So a gateway may have owed entries tried again only as fast as it may call new ones owed.
func (p *Pool) offerAgain(e *entry, g *gateway, now moment) {
	wasRefused := e.byRef && !e.ref.taken && e.ref.lane == nil
	if !wasRefused || !e.holder.owed || g.allows(&g.retries, e, now) {
		p.offer(e)
	}
}

// enterLane leaves an entry where it is if that is the lane for its source.
func (p *Pool) enterLane(e *entry) {
	l := &e.sender.lane
	if e.holder.owed {
		l = &e.holder.lane
	}
	if e.ref.lane == l {
		return
	}
	p.leaveLane(e)
	e.ref.lane = l
	if l.entries.pushBack(&e.ref.line, e); l.waitsAt == nil {
		p.queueLane(l)
	}
}

// queueLane puts a lane at the back of the line of its first entry's source.
func (p *Pool) queueLane(l *lane) {
	l.leaveLine()
	if first := l.entries.front(); first != nil {
		l.waitsAt = first.holder
		l.waitsAt.lanes.pushBack(&l.line, l)
		p.turnsOf(l.waitsAt).pushBack(&l.waitsAt.turn, l.waitsAt)
	}
}

func (l *lane) leaveLine() {
	if l.waitsAt != nil {
		l.waitsAt.lanes.remove(&l.line)
		l.waitsAt = nil
	}
}

func (p *Pool) leaveLane(e *entry) {
	if e.ref.lane == nil {
		p.tried.remove(&e.ref.line)
		return
	}
	l := e.ref.lane
	e.ref.lane = nil
	if l.entries.remove(&e.ref.line); l.entries.length == 0 {
		l.leaveLine()
	}
}

// setAside keeps an entry for Rewind.
func (p *Pool) setAside(e *entry) {
	p.leaveLane(e)
	p.tried.pushBack(&e.ref.line, e)
}

// markTaken follows a draft's applying an entry, or the pick that expects it to.
func (p *Pool) markTaken(e *entry) {
	p.setAside(e)
	e.ref.taken = true
}

// takeByRef picks an entry that is in a lane, or a close that cancels it, unless there is no room.
func (h *haul) takeByRef(e *entry) {
	l, t := e.ref.lane, e.transfer()
	isPassed := h.passesOver(t)
	if h.full = !isPassed && !h.fits(t, e.holder.owed); h.full {
		return
	}
	if isPassed || h.takeCloseOf(e, e.holder.owed) {
		h.setAside(e)
	} else if !h.full {
		h.markTaken(e)
		h.picks = append(h.picks, pick{sender: e.sender, transfer: t, byRef: e})
		h.spend(t)
	}
	if !h.full && l.waitsAt != nil && !l.waitsAt.owed {
		h.queueLane(l)
	}
}

// takeCloseOf applies a close of an entry's ref in that entry's turn, if there is one that executes. So a cancel wins
// wherever it came from, and the payment's gateway waits no longer for that. It sets full if the close does not fit.
func (h *haul) takeCloseOf(e *entry, owed bool) bool {
	if !e.hasRivals() || e.isClose() {
		return false
	}
	for rival := range e.ring() {
		if !rival.isClose() || rival.ref.taken || rival.ref.refused {
			continue
		}
		h.applyPicks() // which go first
		h.settlePicks()
		t := rival.transfer()
		if !rival.byRef && rival.nonce != h.draft.Account(t.From()).Nonce {
			continue
		}
		if h.full = !h.fits(t, owed); h.full {
			return false
		}
		if rival.ref.refused = !h.apply(t); !rival.ref.refused {
			h.markTaken(rival)
			h.spend(t)
			h.took(rival.sender, t)
			h.raisedNonce(rival.sender)
			return true
		}
		h.setAside(rival)
	}
	return false
}

// raisedNonce follows a draft's applying a transfer out of its sender's order of nonces, which makes another nonce the next.
func (h *haul) raisedNonce(s *sender) {
	if s.count > 0 {
		s.tried = true
		h.wake(s)
	}
}

// Cancels reports whether the pool has a close for the ref of one of these transfers, other than that transfer itself.
// One that could not take the transfer's place does not count, or it would have block after block given up, for nothing.
func (p *Pool) Cancels(transfers []ledger.Transfer) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pending.closes == 0 {
		return false
	}
	for _, t := range p.pending.warmed(transfers) {
		for e := range p.pending.rivalsOf(t).ring() {
			if e.isClose() && !t.IsClose() && p.pending.couldReplace(e, t) {
				return true
			}
		}
		p.pending.yield()
	}
	return false
}

// couldReplace reports whether a close could execute in a block that would otherwise have a payment of its ref.
func (set *pendingSet) couldReplace(e *entry, payment ledger.Transfer) bool {
	account, _ := set.ledger.Account(e.sender.key)
	if e.byRef && set.checkClaim(e.transfer(), account) != nil || !e.byRef && e.nonce > max(e.sender.end, payment.SignedNonce()) {
		return false
	}
	return obstacle(set.ledger, set.tipRules(), e.transfer(), account.Frozen, account.Balance) == nil
}
