package pool

import "github.com/tallyport/quillway/ledger"

// A part that follows a payout's lead waits by ref. It is parked until its account has passed the claim's nonce, and it has lapsed
// as soon as the window then lacks the lead's stub. The window is never older than a sender's account, so that is for good.

// hasLead reports whether a transfer follows a lead that is in the window.
func (set *pendingSet) hasLead(t ledger.Transfer) bool {
	if !t.Follows() {
		return false
	}
	has, _ := windowHas(set.ledger, t.LeadStub())
	return has
}

func windowHas(chain Ledger, stub ledger.Stub) (has bool, height uint64) {
	used := []bool{false}
	_, height = chain.Window([]ledger.Stub{stub}, used)
	return used[0], height
}

// readLead is readKeys for the lead that a part follows.
func (r *Reading) readLead(chain Ledger, t ledger.Transfer) (isSameHeight bool) {
	has, height := windowHas(chain, t.LeadStub())
	r.lacksLead = !has
	return height == r.Height
}

// followers has a pending set's entries whose alarm is alarmLead, by their lead. Each lead has been paid for, so they are few.
type followers map[ledger.Stub]map[*entry]bool

func (f followers) add(e *entry) {
	lead := e.transfer().LeadStub()
	if f[lead] == nil {
		f[lead] = map[*entry]bool{}
	}
	f[lead][e] = true
}

func (f followers) remove(e *entry) {
	lead := e.transfer().LeadStub()
	if delete(f[lead], e); len(f[lead]) == 0 {
		delete(f, lead)
	}
}

// dropLeaderless removes the entries whose lead has left the window. It may let go of the lock.
func (set *pendingSet) dropLeaderless(touch func(*sender)) {
	for lead, entries := range set.followers {
		if has, _ := windowHas(set.ledger, lead); !has {
			for e := range entries {
				set.end(e, fateLapsed, touch)
				set.yield()
			}
		}
		set.yield()
	}
}
