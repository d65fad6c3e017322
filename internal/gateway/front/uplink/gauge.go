package uplink

import (
	"math"
	"slices"
	"time"
)

// A sample is what one look has found.
type sample struct {
	took                         time.Duration
	writtenBytes, deliveredBytes float64
	dueFlows                     int
	clients                      map[uint64]lateness // of those flows
}

type lateness struct{ dueBytes, lateBytes float64 }

// lateShare is that of the bytes or of the clients, whichever is less. So neither a few clients that are sent much nor a crowd
// that is sent next to nothing can feign a full link.
func (s sample) lateShare() float64 {
	const leastFlows = 8
	if s.dueFlows < leastFlows {
		return 0
	}
	var lateClients, lateBytes, dueBytes float64
	for _, c := range s.clients {
		lateClients, lateBytes, dueBytes = lateClients+c.lateBytes/c.dueBytes, lateBytes+c.lateBytes, dueBytes+c.dueBytes
	}
	return min(lateClients/float64(len(s.clients)), lateBytes/dueBytes)
}

// A link is full when over fullShare is late in two looks running. Its width is then the most that it has lately delivered. The
// pace holds a little under that, and lower while there is still a queue. After the hold it rises, until the link is full again or
// the pace is not needed. The first hold is short, since the cause may have passed, and each further one is twice as long.
//
// The width is not lowered until the pace has been above it, nor by more than half in all, or one low pace could be the reason for a lower one.
const (
	fullShare                   = 0.25
	firstHoldLooks              = 5
	mostHoldLooks               = 40
	leastGain, holdGain         = 0.5, 0.9
	riseEachLook                = 1.05
	measuringGain, unneededGain = 1.05, 2

	leastBytesPerSecond = 1 << 20
)

// A gauge turns samples into a pace. It has no clock.
type gauge struct {
	last        sample
	late        float64    // its lateShare
	rates       [8]float64 // delivered, each over two samples, newest first
	width       float64    // bytes a second, or 0 while there is no pace
	widest      float64    // since there was no pace
	looks, hold int        // since the hold began, and its length
}

// next returns the pace in bytes a second, or 0 for none.
func (g *gauge) next(s sample) float64 {
	copy(g.rates[1:], g.rates[:])
	g.rates[0] = (s.deliveredBytes + g.last.deliveredBytes) / (s.took + g.last.took).Seconds()
	late := s.lateShare()
	switch {
	case g.width > 0 && g.gain() < measuringGain:
		g.width = max(g.width, g.rates[0])
	case min(late, g.late) > fullShare:
		g.width = max(slices.Max(g.rates[:]), g.widest/2, leastBytesPerSecond)
		fallthrough
	case g.overflowed(s) && g.overflowed(g.last):
		g.looks, g.hold = 0, min(max(2*g.hold, firstHoldLooks), mostHoldLooks)
	}
	s.clients = nil
	g.last, g.late, g.widest = s, late, max(g.widest, g.width)
	if g.looks++; g.gain() >= unneededGain {
		g.width, g.widest, g.hold = 0, 0, 0
	}
	return g.width * g.gain()
}

// overflowed reports whether the link was offered more than its width, and delivered only about that. It ends a rise before
// the queue is so long that anything is late.
func (g *gauge) overflowed(s sample) bool {
	room := g.width * s.took.Seconds()
	return s.writtenBytes > max(room, riseEachLook*s.deliveredBytes) && s.deliveredBytes < riseEachLook*room && s.deliveredBytes > holdGain*room
}

func (g *gauge) gain() float64 {
	if g.looks > g.hold {
		return min(holdGain*math.Pow(riseEachLook, float64(g.looks-g.hold)), unneededGain)
	}
	return max(holdGain-g.late, leastGain)
}
