// Package choice says which gateway a wallet turns to, and when. The Go client and the lab's load both run it, and
// sdk/typescript/src/choice.ts is its twin. It is no part of the client's interface.
//
// A wallet is not told where its gateways are. But those of one region are about equally far from it, so when one has been
// lost, the wallet first tries one that is at another distance.
package choice

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// AsNear is the round trip below which all gateways count as equally near, so that the order of their list decides.
	AsNear = 20 * time.Millisecond
	// Unknown is the distance of a gateway that has not answered a survey.
	Unknown time.Duration = math.MaxInt64
)

// A Choice is what one wallet knows of its gateways, which it names by their places in its list. It is safe for concurrent use.
type Choice struct {
	salt uint64 // spreads the wallets of a lost region over the gateways of the next

	mu       sync.Mutex
	gateways []gateway
	losses   uint64
	usual    time.Duration // a moving average of the waits that ended in a confirmation
	debt     int           // for hedges, in answers that were on time
}

type gateway struct {
	distance time.Duration
	loss     uint64 // the number of its last, or 0 if it has answered since
	probedAt time.Time
}

// New returns the Choice of a wallet that knows nothing of so many gateways.
func New(count int) *Choice {
	return &Choice{salt: rand.Uint64(), gateways: slices.Repeat([]gateway{{distance: Unknown}}, count)}
}

// NoteDistance takes the time of a gateway's answer to a survey, or Unknown.
func (c *Choice) NoteDistance(gateway int, took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gateways[gateway].distance = took
}

// NoteLost is told that a gateway has left a request unanswered, or has lost the chain. Its region may have too. It comes last
// until it answers again.
func (c *Choice) NoteLost(gateway int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.losses++
	c.gateways[gateway].loss = c.losses
}

// NoteAnswer is told of any reply.
func (c *Choice) NoteAnswer(gateway int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gateways[gateway].loss = 0
}

// IsLost reports whether a gateway has been lost, and has not answered since.
func (c *Choice) IsLost(gateway int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.gateways[gateway].loss != 0
}

// trip is a gateway's distance, or 0 if that is not known.
func (c *Choice) trip(gateway int) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if d := c.gateways[gateway].distance; d != Unknown {
		return d
	}
	return 0
}

// Leave adds a gateway to those that a wallet has tried in one lap. Once that is all of them, it begins the next lap.
func (c *Choice) Leave(lap []int, gateway int) []int {
	lap = append(slices.DeleteFunc(slices.Clone(lap), func(i int) bool { return i == gateway }), gateway)
	if len(lap) == len(c.gateways) {
		return []int{gateway}
	}
	return lap
}

// After returns the gateway to try after those of a lap, which has left one out. That is the nearest, but lost ones come last,
// and their neighbours before them. So a lap reaches every gateway, whatever the others do.
func (c *Choice) After(lap ...int) int { return c.best(lap, false) }

// best is After. If the lap's gateways are doubted, their neighbours count as those of lost ones.
func (c *Choice) best(lap []int, isDoubted bool) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	var gone []time.Duration
	for i, g := range c.gateways {
		if g.loss != 0 || isDoubted && slices.Contains(lap, i) {
			gone = append(gone, g.distance)
		}
	}
	risk := func(i int) uint64 {
		switch g := c.gateways[i]; {
		case g.loss != 0:
			return 2 + g.loss
		case g.distance == Unknown:
			return 2
		case slices.ContainsFunc(gone, func(d time.Duration) bool { return areNeighbours(d, g.distance) }):
			return 1
		}
		return 0
	}
	last := lap[len(lap)-1]
	var left []int
	for step := range len(c.gateways) {
		if i := (last + 1 + step) % len(c.gateways); !slices.Contains(lap, i) {
			left = append(left, i)
		}
	}
	if left == nil {
		return last
	}
	best := slices.MinFunc(left, func(a, b int) int {
		return cmp.Or(cmp.Compare(risk(a), risk(b)), cmp.Compare(c.gateways[a].distance/AsNear, c.gateways[b].distance/AsNear))
	})
	far := c.gateways[best].distance
	if far < AsNear || far == Unknown || areNeighbours(far, c.gateways[last].distance) {
		return best
	}
	alike := slices.DeleteFunc(left, func(i int) bool { return risk(i) != risk(best) || (c.gateways[i].distance-far).Abs() >= AsNear/2 })
	return alike[c.salt%uint64(len(alike))]
}

// neighbour returns the next gateway in the list that is as far as this one, unless any such is lost.
func (c *Choice) neighbour(of int) (next int, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for step := len(c.gateways) - 1; step > 0; step-- {
		i := (of + step) % len(c.gateways)
		if g := c.gateways[i]; g.distance != Unknown && areNeighbours(g.distance, c.gateways[of].distance) {
			if next, ok = i, true; g.loss != 0 {
				return 0, false
			}
		}
	}
	return next, ok
}

// areNeighbours reports whether two gateways are so equally far that they may be in one place.
func areNeighbours(a, b time.Duration) bool { return (a - b).Abs() < max(AsNear, min(a, b)/4) }
