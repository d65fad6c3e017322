package pool

import (
	"hash/maphash"
	"slices"
)

// tableSeed is a secret of this process, so nobody can choose keys that collide.
var tableSeed = maphash.MakeSeed()

func hashOf[N comparable](name N) uint64 { return maphash.Comparable(tableSeed, name) }

// A table finds a value by its name. Unlike a Go map, it lets a batch of look-ups wait for
// memory together: see likely.
//
// It is split into parts that grow by themselves, so no insertion moves more than a few thousand values.
type table[N comparable, T any] struct {
	nameOf func(*T) N
	parts  [256]tablePart[T]
}

// A tablePart is searched by linear probing. Its length is a power of two, and it is at most half full.
type tablePart[T any] struct {
	slots []slot[T]
	count int
}

type slot[T any] struct {
	hash  uint64
	value *T // nil if the slot is free
}

func newTable[N comparable, T any](nameOf func(*T) N) *table[N, T] {
	t := &table[N, T]{nameOf: nameOf}
	free := make([]slot[T], 1) // never written, since a part grows before it takes its first value
	for i := range t.parts {
		t.parts[i].slots = free
	}
	return t
}

func (t *table[N, T]) part(hash uint64) *tablePart[T] { return &t.parts[hash>>56] }

func (p *tablePart[T]) at(i uint64) *slot[T] { return &p.slots[i&uint64(len(p.slots)-1)] }

// get returns nil if no value has the name.
func (t *table[N, T]) get(name N) *T { return t.find(name, hashOf(name)) }

func (t *table[N, T]) find(name N, hash uint64) *T {
	for p, i := t.part(hash), hash; ; i++ {
		if s := p.at(i); s.value == nil || s.hash == hash && t.nameOf(s.value) == name {
			return s.value
		}
	}
}

// likely sets each of up to warmBatch values to what get would almost surely return, and does not read the values.
func (t *table[N, T]) likely(hashes []uint64, values []*T) {
	var homes [warmBatch]slot[T]
	for i, hash := range hashes {
		homes[i] = *t.part(hash).at(hash)
	}
	for i, hash := range hashes {
		s := &homes[i]
		for next := hash + 1; s.value != nil && s.hash != hash; next++ {
			s = t.part(hash).at(next)
		}
		values[i] = s.value
	}
}

// add takes a value, unless another has its name. Then it returns that one.
func (t *table[N, T]) add(value *T) (other *T) {
	name := t.nameOf(value)
	hash := hashOf(name)
	if other = t.find(name, hash); other != nil {
		return other
	}
	p := t.part(hash)
	if p.count++; 2*p.count > len(p.slots) {
		old := p.slots
		p.slots = make([]slot[T], 2*len(old))
		for _, s := range old {
			if s.value != nil {
				p.place(s)
			}
		}
	}
	p.place(slot[T]{hash, value})
	return nil
}

func (p *tablePart[T]) place(s slot[T]) {
	i := s.hash
	for p.at(i).value != nil {
		i++
	}
	*p.at(i) = s
}

// remove does nothing to a value that is not in the table.
func (t *table[N, T]) remove(value *T) {
	hole := hashOf(t.nameOf(value))
	p := t.part(hole)
	for ; p.at(hole).value != value; hole++ {
		if p.at(hole).value == nil {
			return
		}
	}
	// A search stops at a free slot. So each later value moves back into the hole, unless its search begins after that.
	for i, mask := hole+1, uint64(len(p.slots)-1); p.at(i).value != nil; i++ {
		if (i-p.at(i).hash)&mask >= i-hole {
			*p.at(hole), hole = *p.at(i), i
		}
	}
	*p.at(hole) = slot[T]{}
	p.count--
}

// all yields every value that stays in the table meanwhile, once. It may also yield some that come or go.
func (t *table[N, T]) all(yield func(*T) bool) {
	for i := range t.parts {
		if t.parts[i].count == 0 {
			continue
		}
		for _, s := range slices.Clone(t.parts[i].slots) {
			if s.value != nil && !yield(s.value) {
				return
			}
		}
	}
}
