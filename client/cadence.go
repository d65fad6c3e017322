package client

import (
	"cmp"
	"sync"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// A cadence is how often blocks come, which every pause follows. The genesis says so until the first switch. After that it is
// measured from proven headers, unless a wallet has proven that epoch's settings. That spares other calls a request for them.
type cadence struct {
	mu       sync.Mutex
	height   uint64
	provenAt time.Time
	interval time.Duration
	settings *ledger.Hash // that interval is from, if it was not measured
}

func (c *cadence) note(header *ledger.Header, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if header.Epoch.Number == 0 || header.Height <= c.height || c.settings != nil && header.NextSettings == *c.settings {
		return
	}
	if c.height > 0 {
		each := time.Duration(float64(now.Sub(c.provenAt)) / float64(header.Height-c.height))
		c.interval = min(max(each, ledger.MinBlockInterval), ledger.MaxBlockInterval)
	}
	c.height, c.provenAt = header.Height, now
}

// set takes the interval of the settings that follow a header.
func (c *cadence) set(header *ledger.Header, interval time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.settings, c.interval, c.height = new(header.NextSettings), interval, 0
}

// interval is the longest that there can be while the genesis is being fetched.
func (c *Client) interval() time.Duration {
	if c.config.Genesis == nil {
		return ledger.MaxBlockInterval
	}
	return 4 * c.cadence.pause(c.config.Genesis)
}

// pause is the time between two polls.
func (c *cadence) pause(genesis *ledger.Genesis) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return cmp.Or(c.interval, genesis.BlockInterval()) / 4
}
