package ledger

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tallyport/quillway/ledger/codec"
)

// Bounds on the pace that settings may give.
const (
	MinBlockInterval = 50 * time.Millisecond
	MaxBlockInterval = time.Minute
	MinSlack         = 400 * time.Millisecond
	MaxSlack         = 30 * time.Second
)

// DefaultSlack suits signers on several continents.
const DefaultSlack = 2 * time.Second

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
	s.More = a.More()
}

// BlockInterval is the time between blocks under these settings, on the network of this genesis.
func (s *Settings) BlockInterval(genesis *Genesis) time.Duration {
	return cmp.Or(millis(s.Additions().Pace.IntervalMillis), genesis.BlockInterval())
}

// Slack is how long a block may be overdue under these settings.
func (s *Settings) Slack() time.Duration {
	return cmp.Or(millis(s.Additions().Pace.SlackMillis), DefaultSlack)
}

// BlockInterval is the time from this tip to the next block.
func (t *Tip) BlockInterval() time.Duration { return t.Settings.BlockInterval(t.Genesis) }

// Slack is how long the next block may be overdue.
func (t *Tip) Slack() time.Duration { return t.Settings.Slack() }
