package tenure

import "time"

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

// congestion estimates for how long blocks queue, between their proposal and their signature.
type congestion struct {
	least, recent time.Duration
	at            time.Time // of the last sample; zero before the first
}

func (c *congestion) sample(now time.Time, took time.Duration) {
	if c.at.IsZero() {
		c.least, c.recent, c.at = took, took, now
	}
	c.least, c.recent, c.at = min(took, c.least+now.Sub(c.at)/driftParts), (c.recent+took)/2, now
}

// delay is what to add to the interval. Some queueing is usual, and counts for nothing.
func (c *congestion) delay(usual time.Duration) time.Duration {
	return max(c.recent-c.least-usual, 0) / queueParts
}
