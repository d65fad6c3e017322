package chain

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/internal/chain/store"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// The scrub slowly reads back every block that is kept, once for each start, so that damage is found while peers still
// have a copy. It goes from the newest down, and takes up each gap once that has been filled.
const (
	scrubBytesPerSecond = 8 << 20
	scrubBytesPerHead   = 8 << 10 // what reading a head costs, as if it were so many bytes
	scrubIdleInterval   = 250 * time.Millisecond
)

// unscrubbed has the heights that the scrub has yet to read, if the chain keeps them.
type unscrubbed struct {
	mu      sync.Mutex
	heights Coverage
}

// add also calls keep, which makes the chain keep the heights. Nobody sees one change without the other.
func (u *unscrubbed) add(heights Span, keep func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	keep()
	u.heights = Cover(append(u.heights, heights)...)
}

func (u *unscrubbed) remove(height uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.heights = u.heights.Without(Coverage{{height, height}})
}

// Unscrubbed returns the highest block that the chain keeps and has yet to read back, or 0. Damaged may lack any up to there.
func (c *Chain) Unscrubbed() uint64 {
	u := &c.unscrubbed
	u.mu.Lock()
	defer u.mu.Unlock()
	kept := u.heights.Meeting(Span{min(c.FirstHead(), c.FirstBody()), c.Tip().Height})
	if len(kept) == 0 {
		return 0
	}
	return min(kept[len(kept)-1].Last, c.Tip().Height)
}

func (c *Chain) keepScrubbing(ctx context.Context) error {
	for {
		if err := c.scrub(ctx); err != nil || !wait.For(ctx, scrubIdleInterval) {
			return err
		}
	}
}

// scrub returns once nothing is Unscrubbed.
func (c *Chain) scrub(ctx context.Context) error {
	pace := rate.NewLimiter(scrubBytesPerSecond, ledger.MaxBlockBytes+scrubBytesPerHead)
	for height := c.Unscrubbed(); height > 0; height = c.Unscrubbed() {
		cost := scrubBytesPerHead
		if _, err := c.readHead(height); errors.Is(err, store.ErrMissing) {
			_ = c.missingHead(height) // which notes the damage
		}
		if height >= c.FirstBody() {
			if b, err := c.Block(height); err == nil { // likewise
				cost += ledger.TransferBytes(b.Transfers)
			}
		}
		c.unscrubbed.remove(height)
		if err := pace.WaitN(ctx, cost); err != nil {
			return ctx.Err() // the limiter also refuses a wait that would outlast ctx
		}
		for c.damage.count() >= maxDamage/2 {
			if !wait.For(ctx, time.Second) {
				return nil
			}
		}
	}
	return nil
}
