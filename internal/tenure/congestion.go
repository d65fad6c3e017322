package tenure

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// If nodes need longer than an interval for each block, a producer that kept the interval would fill the window, and every
// payment would wait behind a whole window of blocks. Fewer, larger blocks carry as much. So blocks are spaced out as soon as
// they take longer to be signed than the distance explains. journal/a-window-of-heights.md has the figures.

const (
	// queueParts is how much of the time that blocks spend queueing is added to the interval: one part in so many. With much
	// more, the spacing would swing, since a block's time is known only several blocks later.
	queueParts = 6
	// driftParts is how fast the least time rises, in case the quorum has moved away: by one part in so many of the time that passes.
	driftParts = 1000
)

// rememberedProducers bounds the least times that are kept, since anyone can win an election.
const rememberedProducers = 4 * ledger.MaxStanding

// congestion estimates for how long blocks queue, between their proposal and their signature.
type congestion struct {
	queued time.Duration
	// A node sees its own proposal a trip sooner than another's, and each producer is at another distance from the quorum. So a
	// block is compared only with those of the same producer.
	least map[ledger.Key]leastTime
}

type leastTime struct {
	took time.Duration
	at   time.Time
}

func (c *congestion) sample(now time.Time, producer ledger.Key, took time.Duration) {
	least := took
	if before, known := c.least[producer]; known {
		least = min(took, before.took+now.Sub(before.at)/driftParts)
	} else if c.least == nil || len(c.least) == rememberedProducers {
		c.least = map[ledger.Key]leastTime{}
	}
	c.least[producer], c.queued = leastTime{least, now}, (c.queued+took-least)/2
}

// delay is what to add to the interval. Some queueing is usual, and counts for nothing.
func (c *congestion) delay(usual time.Duration) time.Duration {
	return max(c.queued-usual, 0) / queueParts
}
