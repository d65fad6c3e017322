package ledger

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/ledger/codec"
)

// Bounds on the pace that settings may give. The upper ones let a wallet judge a proof's age by the genesis alone: it
// takes a block of the last 10 s for the present, which is two of the longest intervals, and allows 20 s more for a hand-off.
const (
	MinBlockInterval = 50 * time.Millisecond
	MaxBlockInterval = 5 * time.Second
	MinSlack         = 400 * time.Millisecond
	MaxSlack         = 10 * time.Second
)

// DefaultSlack suits signers on several continents.
const DefaultSlack = 2 * time.Second

// The quick pace gives the shortest waits that signers on several continents can keep up. Half the interval saves the typical
// payment 35 ms, and leaves slow signers no time to catch up in. See journal/one-choice-of-pace.md.
const (
	QuickInterval = 100 * time.Millisecond
	QuickSlack    = time.Second
)

// MaxHeadStart is how far signers let heights run ahead of their clocks, over any span and whatever producers do. It leaves
// room for a producer that hurries, and then for the first blocks of several quick hand-offs.
const MaxHeadStart = 15 * time.Second

// LeastInterval is what signers count a block as. With a whole interval, a clock that runs a little slow would find honest blocks ever earlier.
func LeastInterval(interval time.Duration) time.Duration { return interval * 999 / 1000 }

// Pace says how often blocks come, and how long signers wait for one that is overdue.
type Pace struct {
	// IntervalMillis is the time from one block to the next. 0 means the genesis's.
	IntervalMillis uint32
	// SlackMillis is how long a block may be overdue before signers replace its producer. The other timeouts are in
	// proportion to it. It should follow the distance between signers and the speed of their disks, and not the
	// interval. 0 means DefaultSlack.
	SlackMillis uint32
}

// Code implements codec.Value.
func (p *Pace) Code(c *codec.Codec) {
	c.U32(&p.IntervalMillis)
	c.U32(&p.SlackMillis)
}

func (p Pace) validate() error {
	interval, slack := millis(p.IntervalMillis), millis(p.SlackMillis)
	switch {
	case interval != 0 && (interval < MinBlockInterval || interval > MaxBlockInterval):
		return fmt.Errorf("the block interval must be from %s to %s, not %s", MinBlockInterval, MaxBlockInterval, interval)
	case slack != 0 && (slack < MinSlack || slack > MaxSlack):
		return fmt.Errorf("the slack must be from %s to %s, not %s", MinSlack, MaxSlack, slack)
	}
	return nil
}

func millis(n uint32) time.Duration { return time.Duration(n) * time.Millisecond }

// SetPace changes the interval and the slack.
func (s *Settings) SetPace(pace Pace) {
	a := s.Additions()
	a.Pace = pace
	s.setAdditions(a)
}

// lastPaces spares decoding the additions, since a node asks for the pace several times for each message. A simulation has many
// settings in one process, so there are places for several.
var (
	lastPaces [64]atomic.Pointer[decodedPace]
	paceSeed  = maphash.MakeSeed()
)

type decodedPace struct {
	more string
	pace Pace
}

func (s *Settings) pace() Pace {
	lastPace := &lastPaces[maphash.Bytes(paceSeed, s.More)%uint64(len(lastPaces))]
	last := lastPace.Load()
	if last == nil || last.more != string(s.More) {
		last = &decodedPace{string(s.More), s.Additions().Pace}
		lastPace.Store(last)
	}
	return last.pace
}

// BlockInterval is the time between blocks under these settings, on the network of this genesis.
func (s *Settings) BlockInterval(genesis *Genesis) time.Duration {
	return cmp.Or(millis(s.pace().IntervalMillis), genesis.BlockInterval())
}

// Slack is how long a block may be overdue under these settings.
func (s *Settings) Slack() time.Duration {
	return cmp.Or(millis(s.pace().SlackMillis), DefaultSlack)
}

// BlockInterval is the time from this tip to the next block.
func (t *Tip) BlockInterval() time.Duration { return t.Settings.BlockInterval(t.Genesis) }

// Slack is how long the next block may be overdue.
func (t *Tip) Slack() time.Duration { return t.Settings.Slack() }

// MaxWindow is the most heights above its tip at which a signer votes at once.
const MaxWindow = 16

// Window is how many heights above this tip signers vote on at once: as many as come within the slack. So a producer need
// wait for a certificate only when signers would find that overdue.
//
// Blocks that are slowInterval apart are signed one at a time. Votes take far less than that unless disks crawl, and then
// more blocks in flight only queue behind the same syncs. See journal/a-window-of-heights.md.
func (t *Tip) Window() uint64 {
	const slowInterval = 2 * time.Second
	if !t.Settings.Has(HeightWindow) || t.BlockInterval() >= slowInterval {
		return 1
	}
	return min(t.BlocksIn(t.Slack(), 1), MaxWindow)
}

// BlocksIn is how many blocks come in a span of time at the pace after this tip, but no fewer than least.
func (t *Tip) BlocksIn(span time.Duration, least uint64) uint64 {
	return max(uint64(span/t.BlockInterval()), least)
}
