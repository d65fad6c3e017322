// Package fair shares scarce things between clients: a Limit what they hold, and a Queue the time
// that their work takes. Neither restrains anybody until there is contention, since one client may
// be a wallet or a whole carrier.
package fair

import (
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
//
// That rule alone lets a crowd shut out every large request: a thousand addresses that park a little each all hold
// less than one batch needs. So parked holdings are counted apart, and while they fill over half of the limit they
// give way to the others, except to those of a client that holds over an eighth of it.
type Limit struct {
	// Census, if it is set before the limit is used, gives more room to a client with many wallets.
	Census *Census

	mu             sync.Mutex
	most           int
	active, parked group
}

// A group is the holdings that are parked, or those that are not.
type group struct {
	used    int
	holders map[Client]*holder
	largest ordered[*holder]
}

type holder struct {
	group    *group
	client   Client
	used     int
	excused  int // of that, for the wallets that it had when it last set a holding
	holdings [Ranks]list.List
	index    int // in the heap
}

// NewLimit returns a limit with nothing held.
func NewLimit(most int) *Limit {
	return &Limit{most: most, active: group{holders: map[Client]*holder{}}, parked: group{holders: map[Client]*holder{}}}
}

// Used is the sum of all holdings.
func (l *Limit) Used() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.active.used + l.parked.used
}

// Most is what the sum may be.
func (l *Limit) Most() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.most
}

// Resize changes that. Any excess gives way at the next Set.
func (l *Limit) Resize(most int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.most = most
}

// A Holding is one thing that a client holds. It must not be copied once it has been set.
type Holding struct {
	// Evict is called on a goroutine of its own once the holding has been dropped to make room for
	// another. It must free what was held.
	Evict func()
	// Parked says that it costs its client next to nothing to keep, and may never come to anything. Set reads it.
	Parked bool

	holder     *holder // nil while nothing is held
	element    *list.Element
	size, rank int
}

// Set changes a holding's size, and makes it the youngest of its rank. It reports false if this very
// holding has had to give way. Then nothing is held, and Evict is not called.
func (l *Limit) Set(h *Holding, client Client, size, rank int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	g := &l.active
	if h.Parked {
		g = &l.parked
	}
	if h.holder != nil && h.holder.group == g && h.holder.client == client && h.rank == rank {
		h.holder.holdings[rank].MoveToBack(h.element)
	} else {
		h.drop()
		h.holder, h.rank = g.holderOf(client), rank
		h.element = h.holder.holdings[rank].PushBack(h)
	}
	// Only an eighth of the limit is held at the earned weight. Most rivals are phones that hold next to nothing, so an
	// attacker inside a carrier could otherwise have every batch evicted.
	owner := h.holder
	sheltered := int64(min(owner.used+size-h.size, l.most/8))
	h.resize(size, int(sheltered-sheltered*int64(client.Weight)/l.Census.weight(client, len(l.active.largest)+len(l.parked.largest)-1)))
	for l.active.used+l.parked.used > l.most {
		victim := l.loser().first()
		victim.drop()
		if victim == h {
			return false
		}
		go victim.Evict()
	}
	return true
}

// loser is who gives way in a full limit.
func (l *Limit) loser() *holder {
	switch {
	case len(l.parked.largest) == 0:
		return l.active.largest.first()
	case len(l.active.largest) == 0:
		return l.parked.largest.first()
	}
	active, parked := l.active.largest.first(), l.parked.largest.first()
	if parked.key() < active.key() || l.parked.used > l.most/2 && active.used/int(active.client.Weight) <= l.most/8 {
		return parked
	}
	return active
}

// Release drops a holding, if it is held.
func (l *Limit) Release(h *Holding) {
	l.mu.Lock()
	defer l.mu.Unlock()
	h.drop()
}

func (g *group) holderOf(client Client) *holder {
	owner := g.holders[client]
	if owner == nil {
		owner = &holder{group: g, client: client}
		g.holders[client] = owner
		g.largest.push(owner, 0, &owner.index)
	}
	return owner
}

func (h *Holding) resize(size, excused int) {
	owner := h.holder
	if size == h.size && excused == owner.excused {
		return
	}
	owner.group.used += size - h.size
	owner.used += size - h.size
	h.size, owner.excused = size, excused
	owner.group.largest.rekey(owner.index, owner.key())
}

func (h *Holding) drop() {
	owner := h.holder
	if owner == nil {
		return
	}
	h.resize(0, min(owner.excused, owner.used-h.size))
	owner.holdings[h.rank].Remove(h.element)
	h.holder, h.element = nil, nil
	if owner.first() == nil {
		owner.group.largest.remove(owner.index)
		delete(owner.group.holders, owner.client)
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

// key is least for the holder that has most for its weight.
func (o *holder) key() int64 {
	const fractionBits = 20
	return -int64(o.used-o.excused) << fractionBits / int64(o.client.Weight)
}
