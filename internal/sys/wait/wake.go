package wait

import (
	"context"
	"sync"
)

// A Change wakes everyone who waits for something to change. The zero value is ready for use.
//
// Whoever changes the thing calls Announce afterwards. Whoever waits calls Next before looking at
// the thing, so that no change can fall between the look and the wait.
type Change struct {
	mu   sync.Mutex
	next chan struct{} // nil while nobody waits
}

// Next returns a channel that the next Announce closes.
func (c *Change) Next() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.next == nil {
		c.next = make(chan struct{})
	}
	return c.next
}

// Announce wakes all who have called Next.
func (c *Change) Announce() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.next != nil {
		close(c.next)
		c.next = nil
	}
}

// Until calls done now, and again after each change, until it returns true or ctx ends. It returns the last answer.
func Until(ctx context.Context, changed func() <-chan struct{}, done func() bool) bool {
	for next := changed(); !done(); next = changed() {
		select {
		case <-next:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// Follow calls look now, and again after each change, until it fails or ctx ends.
func Follow(ctx context.Context, changed func() <-chan struct{}, look func() error) (err error) {
	Until(ctx, changed, func() bool {
		err = look()
		return err != nil
	})
	return err
}

// A Bell tells one worker, which receives from it, that there may be work. A ring is kept while the
// worker is busy, and many rings count as one.
type Bell chan struct{}

// NewBell returns a bell that has not rung.
func NewBell() Bell { return make(Bell, 1) }

// Ring never blocks.
func (b Bell) Ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}
