package accounts

import (
	"runtime"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// With millions of accounts nearly every look at one misses the cache, two or three times in a row. So accounts are
// looked up in batches, a step at a time for the whole batch, and the processor waits for many misses at once.

// lookupBatch is about as many misses as a core can have under way.
const lookupBatch = 64

// Senders sets into[i] to the account of the sender of transfers[i], and returns the height that they all reflect.
// It is several times as quick as Account for each. A commit waits for it, so give it a few thousand at most.
func (s *State) Senders(transfers []ledger.Transfer, into []Account) uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var room [lookupBatch]change
	for batch := range slices.Chunk(transfers, lookupBatch) {
		found := room[:len(batch)]
		for i, t := range batch {
			found[i].seek(t.From())
		}
		s.findAll(found)
		for i := range found {
			into[i] = found[i].Account
		}
		into = into[len(batch):]
	}
	return s.version.height
}

// seek makes c an account that has yet to be looked up.
func (c *change) seek(key ledger.Key) {
	c.key, c.Account, c.position = key, Account{}, unplaced
	c.hash = touchedHash(&c.key)
}

// findAll is find for up to lookupBatch accounts that seek has prepared. It needs mu.
func (s *State) findAll(sought []change) {
	x := s.index
	if x == nil {
		return
	}
	s.landing.answer(sought)
	var slots [lookupBatch]int
	var entries, tags [lookupBatch]uint32
	for i := range sought {
		slots[i], tags[i] = x.home(&sought[i].key)
	}
	for i := range sought {
		entries[i] = x.slots[slots[i]].Load()
	}
	for i := range sought {
		for entries[i] != 0 && entries[i]&^x.positionMask != tags[i] {
			slots[i] = x.after(slots[i])
			entries[i] = x.slots[slots[i]].Load()
		}
	}
	var sum byte
	for i := range sought {
		if entries[i] != 0 {
			key := s.pages.at(entries[i]&x.positionMask - 1).key() // not the balance, which a commit may be writing
			sum += key[0] + key[len(key)-1]
		}
	}
	runtime.KeepAlive(sum)
	for i := range sought {
		c := &sought[i]
		if entries[i] == 0 || c.position != unplaced {
			continue
		}
		position, known := entries[i]&x.positionMask-1, true
		if *s.pages.at(position).key() != c.key { // another account has the same tag
			position, known = x.find(&s.pages, c.key)
		}
		if known {
			c.position, c.Account = position, s.pages.at(position).account()
		}
	}
}

// answer fills in those of the sought accounts that the layer has changed. A nil layer has changed none.
func (l *layer) answer(sought []change) {
	if l == nil || len(l.changes) == 0 {
		return
	}
	l.warm(sought)
	for i := range sought {
		if place := l.byKey.find(l.changes, &sought[i].key, sought[i].hash); place >= 0 {
			sought[i] = l.changes[place]
		}
	}
}

// warm brings into the cache what the layer has of up to lookupBatch accounts, and changes nothing.
func (l *layer) warm(sought []change) {
	var slots [lookupBatch]touchedSlot
	for i := range sought {
		slots[i] = l.byKey[l.byKey.home(sought[i].hash)]
	}
	var sum uint32
	for i := range sought {
		for at := l.byKey.home(sought[i].hash); slots[i].place != 0 && slots[i].hash != sought[i].hash; {
			at = l.byKey.home(at + 1)
			slots[i] = l.byKey[at]
		}
	}
	for _, slot := range slots[:len(sought)] {
		if slot.place != 0 {
			c := &l.changes[slot.place-1]
			sum += uint32(c.key[0]) + c.hash
		}
	}
	runtime.KeepAlive(sum)
}

// lookUp finds the sender and then the receiver of each transfer, as they were before the draft. It reads nothing
// that Apply writes, so it may run on any goroutine.
func (d *Draft) lookUp(transfers []ledger.Transfer, parties []change) {
	for batch := range slices.Chunk(transfers, lookupBatch/2) {
		sought := parties[:2*len(batch)]
		for i, t := range batch {
			sought[2*i].seek(t.From())
			sought[2*i+1].seek(t.To())
		}
		d.findBefore(sought)
		parties = parties[len(sought):]
	}
}

// findBefore finds up to lookupBatch accounts that seek has prepared, as they were before the draft.
func (d *Draft) findBefore(sought []change) {
	d.state.mu.RLock()
	d.state.findAll(sought)
	committed := d.state.version.height
	d.state.mu.RUnlock()
	answerFrom(d.layersAbove(committed), sought)
}
