package accounts

import (
	"iter"
	"math/bits"
	"runtime"
	"slices"
	"sync/atomic"
)

const (
	sieveLayers = 32
	// With masksPerKey, a search of sixteen layers looks in vain in one at most, on average.
	masksPerKey = 16
	mostMasks   = 1 << 22
)

// A sieve says which of some layers may have an account or a stub, so that a look-up costs the same however many are
// uncommitted. Each layer has one bit, which it sets in the mask of each of its hashes. A layer shares its parent's sieve until
// that is used up, so nothing is ever cleared or copied.
type sieve struct {
	masks []atomic.Uint32
	taken atomic.Uint32 // bits
}

func (s *sieve) mask(hash uint32) *atomic.Uint32 { return &s.masks[hash&uint32(len(s.masks)-1)] }

// joinSieve is for a finished layer whose parent is uncommitted. Any other is simply searched.
func (l *layer) joinSieve(parent *layer) {
	wanted, place := min(masksPerKey*(len(l.changes)+len(l.stubs.list)), mostMasks), uint32(sieveLayers)
	if l.sieve = parent.sieve; l.sieve != nil && len(l.sieve.masks) >= wanted {
		place = l.sieve.taken.Add(1) - 1
	}
	if place >= sieveLayers {
		l.sieve, place = &sieve{masks: make([]atomic.Uint32, min(1<<bits.Len(uint(wanted+wanted/4)), mostMasks))}, 0
		l.sieve.taken.Store(1)
	}
	l.bit = 1 << place
	for _, table := range []touched{l.byKey, l.stubs.slots} {
		for slots := range slices.Chunk(table, 2*lookupBatch) {
			var sum uint32
			for _, slot := range slots { // so that the cache misses overlap
				sum += l.sieve.mask(slot.hash).Load()
			}
			runtime.KeepAlive(sum)
			for _, slot := range slots {
				if slot.place != 0 {
					l.sieve.mask(slot.hash).Or(l.bit)
				}
			}
		}
	}
}

// sift visits some layers, newest first, each with those of up to lookupBatch hashes that it may have. Bit i stands for hash i.
func sift(layers []*layer, hashes []uint32, visit func(l *layer, candidates uint64)) {
	var read *sieve
	var byBit [sieveLayers]uint64
	for _, l := range slices.Backward(layers) {
		candidates := uint64(1)<<len(hashes) - 1
		if l.sieve != nil {
			if l.sieve != read {
				read, byBit = l.sieve, l.sieve.candidates(hashes)
			}
			candidates = byBit[bits.TrailingZeros32(l.bit)]
		}
		if candidates != 0 {
			visit(l, candidates)
		}
	}
}

func (s *sieve) candidates(hashes []uint32) (byBit [sieveLayers]uint64) {
	var masks [lookupBatch]uint32
	for i, hash := range hashes {
		masks[i] = s.mask(hash).Load()
	}
	for i := range hashes {
		for mask := masks[i]; mask != 0; mask &= mask - 1 {
			byBit[bits.TrailingZeros32(mask)] |= 1 << i
		}
	}
	return byBit
}

// eachBit yields the places of the bits that are set.
func eachBit(set uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; set != 0 && yield(bits.TrailingZeros64(set)); set &= set - 1 {
		}
	}
}

// answerFrom fills in those of up to lookupBatch accounts that some layers have changed.
func answerFrom(layers []*layer, sought []change) {
	if len(layers) == 0 {
		return
	}
	var hashes [lookupBatch]uint32
	for i := range sought {
		hashes[i] = sought[i].hash
	}
	var answered uint64
	sift(layers, hashes[:len(sought)], func(l *layer, candidates uint64) {
		l.byKey.warm(&hashes, candidates&^answered)
		for i := range eachBit(candidates &^ answered) {
			if place := l.byKey.find(l.changes, &sought[i].key, hashes[i]); place >= 0 {
				sought[i], answered = l.changes[place], answered|1<<i
			}
		}
	})
}

// findIn flags those of up to stubBatch stubs that some layers have.
func findIn(layers []*layer, sought []soughtStub) {
	if len(layers) == 0 {
		return
	}
	var hashes [lookupBatch]uint32
	for i := range sought {
		hashes[i] = sought[i].hash
	}
	sift(layers, hashes[:len(sought)], func(l *layer, candidates uint64) {
		l.stubs.slots.warm(&hashes, candidates)
		for i := range eachBit(candidates) {
			sought[i].isUsed = sought[i].isUsed || sought[i].isSought && l.stubs.has(&sought[i])
		}
	})
}

// warm brings the slots of some hashes into the cache, and changes nothing.
func (t touched) warm(hashes *[lookupBatch]uint32, which uint64) {
	if t == nil {
		return
	}
	var sum int32
	for i := range eachBit(which) {
		sum += t[t.home(hashes[i])].place
	}
	runtime.KeepAlive(sum)
}
