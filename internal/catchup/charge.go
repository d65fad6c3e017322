package catchup

import (
	"context"
	"sync"
)

// A Charge is the heights that a replay is about to commit. Their certificates have been checked, so no peer's claim can keep
// the rules from a block. It is zero while there is no such replay.
type Charge struct {
	UpTo   uint64
	GoesOn bool // it will take on later blocks too, if they are certified before it is done
}

// Covers reports whether other work on a height would repeat the replay's, or take its time. No later block can be locked on
// before those that the node lacks, and by then that block may be certified too.
func (c Charge) Covers(height uint64) bool { return height <= c.UpTo || c.GoesOn }

// Frees reports whether a height that an earlier charge covered may be free now.
func (c Charge) Frees(earlier Charge) bool {
	return c.UpTo < earlier.UpTo || earlier.GoesOn && !c.GoesOn
}

type sharedCharge struct {
	mu    sync.Mutex
	now   Charge
	freed chan struct{} // closed when a charge next frees a height; nil if nobody waits for that
}

func (c *sharedCharge) set(next Charge) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.freed != nil && next.Frees(c.now) {
		close(c.freed)
		c.freed = nil
	}
	c.now = next
}

// covering returns nil if a height is free, and otherwise a channel that is closed when it may be.
func (c *sharedCharge) covering(height uint64) <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.now.Covers(height) {
		return nil
	} else if c.freed == nil {
		c.freed = make(chan struct{})
	}
	return c.freed
}

// Charge returns the present replay's.
func (s *Syncer) Charge() Charge {
	s.charge.mu.Lock()
	defer s.charge.mu.Unlock()
	return s.charge.now
}

// Yield waits while the Charge covers a height, or until ctx ends.
func (s *Syncer) Yield(ctx context.Context, height uint64) {
	for freed := s.charge.covering(height); freed != nil; freed = s.charge.covering(height) {
		select {
		case <-freed:
		case <-ctx.Done():
			return
		}
	}
}
