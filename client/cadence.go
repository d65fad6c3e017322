package client

import (
	"cmp"
	"sync"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// A cadence is how often blocks come, for calls that poll. The genesis says so until the first switch. After that it is
// measured from proven headers, which spares those calls a request for the settings.
type cadence struct {
	mu       sync.Mutex
	height   uint64
	provenAt time.Time
	interval time.Duration
}

func (c *cadence) note(header *ledger.Header, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if header.Epoch.Number == 0 || header.Height <= c.height {
		return
	}
	if c.height > 0 {
		each := time.Duration(float64(now.Sub(c.provenAt)) / float64(header.Height-c.height))
		c.interval = min(max(each, ledger.MinBlockInterval), ledger.MaxBlockInterval)
	}
	c.height, c.provenAt = header.Height, now
}

// pause is the time between two polls.
func (c *cadence) pause(genesis *ledger.Genesis) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return cmp.Or(c.interval, genesis.BlockInterval()) / 4
}
