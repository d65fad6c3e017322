package accounts

import (
	"hash/maphash"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"github.com/tallyport/quillway/ledger"
)

const (
	minIndexSlots = 1 << 10
	// carriedPerAccount paces growth. It starts when an index is 70% full, so at
	// this pace it ends before the index is 80% full.
	carriedPerAccount = 8
	hugeIndexBytes    = 8 << 20
)

// An index finds an account's position from its key, by linear probing. Its
// hash is keyed by a secret of this process, so nobody can choose keys that
// collide. Accounts are never removed, and readers may run beside extend.
type index struct {
	seed   maphash.Seed
	memory []byte
	// A slot is 0 if free. Otherwise its low bits are a position plus one, and
	// the rest are bits of the hash, which save most looks at the wrong account.
	slots        []atomic.Uint32
	positionMask uint32
	count        uint32 // accounts below this position are in the index
}

// newIndex returns an empty index that the given accounts would half fill.
func newIndex(accounts uint32) (*index, error) {
	slots := max(2*int(accounts), minIndexSlots)
	memory, err := mapMemory(4*slots, 4*slots >= hugeIndexBytes)
	if err != nil {
		return nil, err
	}
	return &index{
		seed:         maphash.MakeSeed(),
		memory:       memory,
		slots:        unsafe.Slice((*atomic.Uint32)(unsafe.Pointer(&memory[0])), slots),
		positionMask: uint32(uint64(1)<<bits.Len(uint(slots)) - 1),
	}, nil
}

func (x *index) free() {
	if x != nil {
		unmapMemory(x.memory)
	}
}

func (x *index) crowdedAt() uint32 { return uint32(len(x.slots) / 10 * 7) }

func (x *index) home(key *ledger.Key) (slot int, tag uint32) {
	hash := maphash.Bytes(x.seed, key[:])
	scaled, _ := bits.Mul64(hash, uint64(len(x.slots)))
	return int(scaled), uint32(hash) &^ x.positionMask
}

func (x *index) after(slot int) int {
	if slot+1 == len(x.slots) {
		return 0
	}
	return slot + 1
}

func (x *index) find(p *pages, key ledger.Key) (position uint32, ok bool) {
	for slot, tag := x.home(&key); ; slot = x.after(slot) {
		entry := x.slots[slot].Load()
		if entry == 0 {
			return 0, false
		}
		position = entry&x.positionMask - 1
		if entry&^x.positionMask == tag && *p.at(position).key() == key {
			return position, true
		}
	}
}

// extend adds the accounts below position end. Their keys must be distinct.
func (x *index) extend(p *pages, end uint32) {
	const perTask = 1 << 14
	start := x.count
	if end <= start+perTask {
		x.insert(p, start, end)
	} else {
		spread(int(end-start+perTask-1)/perTask, func(task int) {
			from := start + uint32(task)*perTask
			x.insert(p, from, min(end, from+perTask))
		})
	}
	x.count = max(start, end)
}

// insert looks at a batch of slots before it claims any, so that their cache
// misses overlap; compare-and-swap would wait for them one by one.
func (x *index) insert(p *pages, from, end uint32) {
	const batch = 128
	var slots [batch]int
	var tags, seen [batch]uint32
	for ; from < end; from += batch {
		n := min(batch, end-from)
		for i := range n {
			slots[i], tags[i] = x.home(p.at(from + i).key())
		}
		for i := range n {
			seen[i] = x.slots[slots[i]].Load()
		}
		for i := range n {
			slot := slots[i]
			for entry := seen[i]; entry != 0 || !x.slots[slot].CompareAndSwap(0, tags[i]|(from+i+1)); {
				slot = x.after(slot)
				entry = x.slots[slot].Load()
			}
		}
	}
}
