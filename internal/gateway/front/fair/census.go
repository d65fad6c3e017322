package fair

import (
	"hash/maphash"
	"sync/atomic"
	"time"
)

const (
	// WalletsPerShare is how many wallets must pay through an address for it to count as one more.
	WalletsPerShare = 16
	censusPeriod    = time.Minute

	// A gateway confirms about 1.5 million accounts' payments in a period at most. A tenth of those then go uncounted, for
	// sharing a bit, and six are added to each address, for sharing a counter.
	censusBits, censusCounters = 1 << 24, 1 << 18
)

// A Census tells a mobile carrier's address from an attacker's, by counting the wallets behind each. Anyone can send what a
// carrier sends, but not have it confirmed: that takes as many funded accounts, each paying a fee every minute or two. An
// account counts for only one address in a period, so more addresses gain their owner nothing.
//
// A count lasts until a later period has replaced it, so a carrier keeps its share through an outage.
//
// It is safe for concurrent use. The nil Census has counted nobody.
type Census struct{ latest atomic.Pointer[periods] }

type periods struct {
	began         time.Time
	present, last *count // the last may be nil
}

type count struct {
	seed     maphash.Seed
	total    atomic.Int64
	accounts [censusBits / 32]atomic.Uint32
	wallets  [censusCounters]atomic.Uint32 // by the client's id, which nobody can choose
}

// Count takes note that an account's payment has come through a client, and been confirmed.
func (c *Census) Count(client Client, account []byte) {
	p := c.latest.Load()
	if p == nil || time.Since(p.began) >= censusPeriod {
		p = c.beginPeriod(p)
	}
	bit := maphash.Bytes(p.present.seed, account) % censusBits
	if mask := uint32(1) << (bit % 32); p.present.accounts[bit/32].Or(mask)&mask == 0 {
		p.present.wallets[client.ID%censusCounters].Add(1)
		p.present.total.Add(1)
	}
}

// Total is how many accounts have been counted in the present period.
func (c *Census) Total() int {
	if p := c.latest.Load(); p != nil {
		return int(p.present.total.Load())
	}
	return 0
}

func (c *Census) beginPeriod(ended *periods) *periods {
	p := &periods{began: time.Now(), present: &count{seed: maphash.MakeSeed()}}
	if ended != nil {
		p.last = ended.present
	}
	c.latest.CompareAndSwap(ended, p)
	return c.latest.Load()
}

// weight is a client's own, or else what its wallets have earned it among so many rivals. They earn no more than all the
// rivals have together, because an attacker can be among them: he then takes at most half of anyone's share.
func (c *Census) weight(client Client, rivals int) int64 {
	own := int64(client.Weight)
	if c == nil || int64(rivals) <= own {
		return own
	}
	p := c.latest.Load()
	if p == nil {
		return own
	}
	wallets := p.present.wallets[client.ID%censusCounters].Load()
	if p.last != nil {
		wallets = max(wallets, p.last.wallets[client.ID%censusCounters].Load())
	}
	return max(own, min(1+int64(wallets/WalletsPerShare), int64(rivals)))
}
