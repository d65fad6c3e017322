package accounts

import (
	"hash/maphash"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"github.com/tallyport/quillway/internal/chain/accounts/prefetch"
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

// insert asks for each slot some accounts before it claims it, so that the cache misses overlap; compare-and-swap would wait for
// them one by one.
func (x *index) insert(p *pages, from, end uint32) {
	const ahead = 32
	var slots [ahead]int
	var entries [ahead]uint32
	for position := from; position < end+ahead; position++ {
		i := position % ahead
		if position >= from+ahead {
			slot := slots[i]
			for x.slots[slot].Load() != 0 || !x.slots[slot].CompareAndSwap(0, entries[i]) {
				slot = x.after(slot)
			}
		}
		if position < end {
			slots[i], entries[i] = x.home(p.at(position).key())
			entries[i] |= position + 1
			prefetch.At(&x.slots[slots[i]])
		}
	}
}
