// Package fair shares scarce things between clients: a Limit what they hold, and a Queue the time
// that their work takes. Neither restrains anybody until there is contention, since one client may
// be a wallet or a whole carrier.
package fair

import (
	"container/heap"
	"container/list"
	"sync"
)

// A Client is whoever shares are counted for.
type Client struct {
	ID     uint64
	Weight uint32 // its share, where an ordinary client's is 1
}

// Ranks is how many ranks a holding may have.
const Ranks = 4

// A Limit bounds the sum of its holdings. When it is full, the client that holds most for its weight
// gives way: its holdings are evicted, those of the highest rank first. Of rank 0 the oldest goes, since
// it is most likely to be forgotten. Of any other the youngest does, so that some large things get done.
type Limit struct {
	mu         sync.Mutex
	most, used int
	holders    map[Client]*holder
	largest    ordered[*holder]
}

type holder struct {
	client   Client
	used     int
	holdings [Ranks]list.List
	index    int // in the heap
}

// NewLimit returns a limit with nothing held.
func NewLimit(most int) *Limit { return &Limit{most: most, holders: map[Client]*holder{}} }

// Used is the sum of all holdings.
func (l *Limit) Used() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.used
}

// A Holding is one thing that a client holds. It must not be copied once it has been set.
type Holding struct {
	// Evict is called on a goroutine of its own once the holding has been dropped to make room for
	// another. It must free what was held.
	Evict func()

	holder     *holder // nil while nothing is held
	element    *list.Element
	size, rank int
}

// Set changes a holding's size, and makes it the youngest of its rank. It reports false if this very
// holding has had to give way. Then nothing is held, and Evict is not called.
func (l *Limit) Set(h *Holding, client Client, size, rank int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if h.holder != nil && h.holder.client == client && h.rank == rank {
		h.holder.holdings[rank].MoveToBack(h.element)
	} else {
		l.drop(h)
		h.holder, h.rank = l.holderOf(client), rank
		h.element = h.holder.holdings[rank].PushBack(h)
	}
	l.resize(h, size)
	for l.used > l.most {
		victim := l.largest[0].first()
		l.drop(victim)
		if victim == h {
			return false
		}
		go victim.Evict()
	}
	return true
}

// Release drops a holding, if it is held.
func (l *Limit) Release(h *Holding) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.drop(h)
}

func (l *Limit) holderOf(client Client) *holder {
	owner := l.holders[client]
	if owner == nil {
		owner = &holder{client: client}
		l.holders[client] = owner
		heap.Push(&l.largest, owner)
	}
	return owner
}

func (l *Limit) resize(h *Holding, size int) {
	l.used += size - h.size
	h.holder.used += size - h.size
	h.size = size
	heap.Fix(&l.largest, h.holder.index)
}

func (l *Limit) drop(h *Holding) {
	owner := h.holder
	if owner == nil {
		return
	}
	l.resize(h, 0)
	owner.holdings[h.rank].Remove(h.element)
	h.holder, h.element = nil, nil
	if owner.first() == nil {
		heap.Remove(&l.largest, owner.index)
		delete(l.holders, owner.client)
	}
}

// first returns the holding that would give way first, or nil.
func (o *holder) first() *Holding {
	for rank := Ranks - 1; rank > 0; rank-- {
		if youngest := o.holdings[rank].Back(); youngest != nil {
			return youngest.Value.(*Holding)
		}
	}
	if oldest := o.holdings[0].Front(); oldest != nil {
		return oldest.Value.(*Holding)
	}
	return nil
}

func (o *holder) Before(other *holder) bool {
	return o.used*int(other.client.Weight) > other.used*int(o.client.Weight)
}

func (o *holder) MoveTo(index int) { o.index = index }
