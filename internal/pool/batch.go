package pool

import (
	"iter"
	"runtime"
	"slices"
	"unsafe"

	"github.com/tallyport/quillway/ledger"
)

// Turns and shares need one order over all senders, so a pending set has one lock. Nearly all that a transfer could
// cost under it is waiting for memory. This file takes that away: accounts are read and entries are made before
// the lock is taken, and what must be read under it is fetched for a batch of transfers at once.

// warmBatch is how many transfers wait for memory together.
const warmBatch = 32

// An arrival is a signed transfer on its way into a pending set.
type arrival struct {
	entry   *entry
	reading Reading
	sender  *sender // to use if the set has none; nil if it probably has
}

// prepare needs no lock.
func prepare(chain Ledger, transfers []ledger.Transfer) []arrival {
	arrivals := make([]arrival, len(transfers))
	for i, r := range Read(chain, transfers) {
		t := transfers[i]
		arrivals[i] = arrival{entry: newEntry(t), reading: r}
		if t.SignedNonce() == r.Nonce && (i == 0 || transfers[i-1].From() != t.From()) {
			arrivals[i].sender = &sender{key: t.From()}
		}
	}
	return arrivals
}

// senderOf returns an arrival's sender as of its reading. That is taken again if the set has seen a later height since, or
// the set could take a transfer whose block has been settled. A sender with no entries is not in the pending set.
func (set *pendingSet) senderOf(a *arrival) *sender {
	if a.reading.Height < set.newest {
		a.reading = ReadOne(set.ledger, a.entry.transfer())
	}
	key := a.entry.transfer().From()
	s := set.senders.get(key)
	if s == nil && a.sender != nil {
		s = a.sender
	} else if s == nil {
		s = &sender{key: key}
	}
	set.follow(s, a.reading)
	return s
}

// warmed yields the transfers, having brought into the cache what the set holds of their senders, nonces and refs. The
// caller holds the lock, and may let go of it in between.
func (set *pendingSet) warmed(transfers []ledger.Transfer) iter.Seq2[int, ledger.Transfer] {
	return func(yield func(int, ledger.Transfer) bool) {
		for i, t := range transfers {
			if i%warmBatch == 0 {
				set.warm(transfers[i:min(i+warmBatch, len(transfers))])
			}
			if !yield(i, t) {
				return
			}
		}
	}
}

// warm reads in tight loops and for no result, so that the cache misses of each loop overlap.
func (set *pendingSet) warm(transfers []ledger.Transfer) {
	var hashes [warmBatch]uint64
	var senders [warmBatch]*sender
	var sum uint64
	for i, t := range transfers {
		hashes[i] = hashOf(t.From())
	}
	set.senders.likely(hashes[:len(transfers)], senders[:])
	for _, s := range senders[:len(transfers)] {
		if s != nil {
			sum += readLines(s)
		}
	}
	var found [warmBatch]*entry
	refs := hashes[:0]
	for _, t := range transfers {
		if t.HasRef() {
			refs = append(refs, hashOf(refNameOf(t)))
		}
	}
	set.refs.likely(refs, found[:])
	held := slices.DeleteFunc(found[:len(refs)], func(e *entry) bool { return e == nil })
	for i, t := range transfers {
		if senders[i] == nil || t.HasRef() {
			continue
		}
		if replacements := senders[i].at(t.SignedNonce()); len(replacements) > 0 {
			held = append(held, replacements[0])
		}
	}
	for _, e := range held {
		sum += readLines(e)
	}
	runtime.KeepAlive(sum)
	set.warmIDs(len(held), func(i int) *entry { return held[i] })
}

// warmIDs is warm for the places of up to warmBatch entries in byID.
func (set *pendingSet) warmIDs(count int, entryAt func(int) *entry) {
	if set.byID == nil {
		return
	}
	var hashes [warmBatch]uint64
	var found [warmBatch]*entry
	for i := range count {
		hashes[i] = hashOf(entryAt(i).id)
	}
	set.byID.likely(hashes[:count], found[:])
}

// readLines reads a byte from each cache line of a value.
func readLines[T any](value *T) (sum uint64) {
	const cacheLineBytes = 64
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
	for i := 0; i < len(bytes); i += cacheLineBytes {
		sum += uint64(bytes[i])
	}
	return sum
}
