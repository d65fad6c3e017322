package pool

import (
	"slices"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

// settle removes what a block confirmed or ruled out. Fates are read from the block and not from
// the accounts, which may already reflect a later one. It may let go of the lock, and only one call
// may run at a time.
func (set *pendingSet) settle(block *ledger.Block) {
	if block.Height <= set.height {
		return
	}
	set.newest = max(set.newest, block.Height)
	var touched []*sender
	touch := func(s *sender) {
		if s != nil && s.size() > 0 && !s.touched {
			s.touched, touched = true, append(touched, s)
		}
	}
	for s := range set.unfinished {
		touch(s)
	}
	clear(set.unfinished)
	paid := func(key ledger.Key) {
		touch(set.stuck[key])
		awaiting := set.awaitingReceiver[key]
		delete(set.awaitingReceiver, key)
		for e := range awaiting {
			if !e.gone() && e.ref.stage == stageParked {
				set.doubt(e)
			}
			touch(e.sender)
			set.yield()
		}
	}
	if len(block.Transfers) > 0 {
		touch(set.senders.get(block.Producer)) // a draft pays the fees last, where Take does not see it
		paid(block.Producer)
		for number := range set.rules.Currencies {
			paid(ledger.NetworkAccountOf(uint8(number)))
		}
	}
	var changes []ledger.KeyChange
	for _, t := range set.warmed(block.Transfers) {
		paid(t.To())
		if t.Kind().ByFreezer() {
			// The run is cut even if a later block has undone this, since the producer was held up meanwhile.
			if s := set.senders.get(t.To()); s != nil {
				s.spoil()
				touch(s)
			}
		}
		if t.Kind() == ledger.Rekey {
			changes = append(changes, t.Approval().Change())
		} else if t.Kind() != ledger.Pay {
			set.watches.stir(t)
		}
		if s := set.senders.get(t.From()); s != nil {
			set.sent(s, t, block.Height)
			touch(s)
		}
		set.yield()
	}
	skipped, repriced := block.Height > set.height+1, set.reprice()
	if skipped || repriced || block.Switch != nil { // any switch may unfreeze a freezer
		for s := range set.senders.all {
			touch(s)
			if repriced {
				s.spoil()
			}
			if skipped {
				s.refs.assured = 0
				set.spend(s, set.read(s.key).Nonce, nil, fateSpentUnseen)
			}
			set.yield()
		}
	}
	if skipped {
		set.dropUsedRefs()
		set.followUnseenChanges(touch)
	}
	for _, change := range changes {
		set.followChange(change, fateKeysChanged, touch)
	}
	set.reviewPockets(block, touch)
	set.expire(&block.Header, touch)
	set.floor, _ = set.ledger.Window(nil, nil)
	set.eachUpTo(&set.byHeight, block.Height, touch, set.ringAlarm)
	set.eachUpTo(&set.byFloor, set.floor, touch, set.ringAlarm)
	set.dropLeaderless(touch)
	set.height = block.Height
	now := set.now()
	for some := range slices.Chunk(touched, warmBatch) {
		set.refresh(some, now)
	}
	set.reconcileLoosened(now)
}

// eachUpTo acts on each entry of a timetable up to a number, and touches its sender. The act must take the entry out of
// that part of the timetable. It may let go of the lock.
func (set *pendingSet) eachUpTo(table *timetable, limit uint64, touch func(*sender), act func(*entry)) {
	for e := table.upTo(limit); e != nil; e = table.upTo(limit) {
		s := e.sender
		touch(s)
		act(e)
		set.release(s)
		set.yield()
	}
}

// sent follows a transfer of a sender's in the block being settled. It may let go of the lock.
func (set *pendingSet) sent(s *sender, t ledger.Transfer, height uint64) {
	s.servedAt = height
	if !WaitsByRef(t) && (!t.IsRow() || !t.HasRef()) {
		set.spend(s, t.SignedNonce()+1, t, set.fateBefore(height))
	} else if s.count > 0 { // the block does not say which nonce it took
		s.outrun = true
		s.cutAll()
	}
	set.useRef(s, t)
	set.debit(s, t.Cost(), height)
}

// fateBefore is that of an entry whose nonce was used earlier in a block, or in those before it.
func (set *pendingSet) fateBefore(height uint64) fate {
	if height > set.height+1 {
		return fateSpentUnseen
	}
	return fateOutrun
}

// refresh reads the accounts of senders that a block has touched, and reconciles them. It may let go of the lock.
func (set *pendingSet) refresh(touched []*sender, now moment) {
	var senders [warmBatch]*sender
	var found [warmBatch]accounts.Account
	firsts := make([]ledger.Transfer, 0, warmBatch)
	for _, s := range touched {
		if s.touched = false; s.size() > 0 {
			senders[len(firsts)], firsts = s, append(firsts, s.any().transfer())
		}
	}
	if len(firsts) == 0 {
		return
	}
	height := set.ledger.Senders(firsts, found[:])
	for i, s := range senders[:len(firsts)] {
		if s.size() > 0 {
			set.follow(s, Reading{Account: found[i], Height: height})
			if s.outrun {
				set.dropOutrun(s)
			}
			set.reconcile(s, now)
		}
		set.yield()
	}
}

// dropOutrun removes a sender's entries below its account's nonce. A reading from a block that has yet to be settled
// does not show whether they were confirmed. It may let go of the lock.
func (set *pendingSet) dropOutrun(s *sender) {
	why := fateOutrun
	if s.outrun = false; set.newest > set.height {
		why = fateSpentUnseen
	}
	set.spend(s, s.account.Nonce, nil, why)
}

// spend removes a sender's entries below a nonce. The last of those nonces went to confirmed, if that is known, and
// the entries before it have the given fate. It may let go of the lock.
func (set *pendingSet) spend(s *sender, below uint64, confirmed ledger.Transfer, earlier fate) {
	if account := s.account; account.Nonce < below {
		s.servedAt = max(s.servedAt, set.height+1)
		// Until the account is read, its old balance stands in. That errs only towards what a block has yet to decide.
		account.Nonce = below
		s.follow(account)
	}
	for e := s.first(); e != nil && e.nonce < below; e = s.first() {
		switch {
		case confirmed == nil || e.nonce < confirmed.SignedNonce():
			set.remove(e, earlier)
		case sameID(e.transfer(), confirmed):
			set.remove(e, fateConfirmed)
		default:
			set.remove(e, fateOutrun)
		}
		set.release(s)
		set.yield()
	}
}
