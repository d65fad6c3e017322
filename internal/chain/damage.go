package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/internal/chain/store"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

const (
	// maxDamage bounds the list of damage, switch blocks aside. What does not fit is found again later.
	maxDamage = 4096

	scrubBytesPerSecond = 8 << 20
	scrubBytesPerHead   = 8 << 10 // what reading a head costs, as if it were so many bytes
)

// Damage is a part of a committed block that the disk has lost.
type Damage struct {
	Height uint64
	Head   bool // its head and certificate, for RestoreHeads; otherwise its body, for RestoreBodies
}

type damage struct {
	mu    sync.Mutex
	known map[Damage]struct{}
}

func (c *Chain) noteDamage(d Damage) error {
	c.damage.mu.Lock()
	defer c.damage.mu.Unlock()
	if len(c.damage.known) == 0 {
		c.damage.known = map[Damage]struct{}{}
		c.log.Warn("a block is damaged on disk and will be fetched again; check the disk", "height", d.Height)
	}
	if _, isSwitch := c.view.Load().switchesBelow(d.Height); isSwitch || len(c.damage.known) < maxDamage {
		c.damage.known[d] = struct{}{}
	}
	return fmt.Errorf("block %d: %w", d.Height, ErrDamaged)
}

func (c *Chain) forgetDamage(mended func(Damage) bool) {
	c.damage.mu.Lock()
	defer c.damage.mu.Unlock()
	maps.DeleteFunc(c.damage.known, func(d Damage, _ struct{}) bool { return mended(d) })
}

// Damaged lists the damage found so far, in the order to repair it in. Switch blocks come first, lowest first,
// since a certificate is checked with the signers that the switch before it named. The rest come highest first,
// since a lost head is recognised by the parent hash in the one above it.
func (c *Chain) Damaged() []Damage {
	v := c.view.Load()
	rank := func(d Damage) int64 {
		if i, isSwitch := v.switchesBelow(d.Height); isSwitch {
			return math.MinInt64 + int64(i)
		}
		return -int64(d.Height)
	}
	c.damage.mu.Lock()
	defer c.damage.mu.Unlock()
	return slices.SortedFunc(maps.Keys(c.damage.known), func(a, b Damage) int { return cmp.Compare(rank(a), rank(b)) })
}

// scrub reads back, slowly and once for each start, every block that is kept,
// so that damage is found while peers still have a copy.
func (c *Chain) scrub(ctx context.Context) error {
	pace := rate.NewLimiter(scrubBytesPerSecond, ledger.MaxBlockBytes+scrubBytesPerHead)
	for height := c.Tip().Height; height >= c.FirstHead(); height-- {
		cost := scrubBytesPerHead
		if _, err := c.readHead(height); errors.Is(err, store.ErrMissing) {
			_ = c.noteDamage(Damage{Height: height, Head: true})
		}
		if height >= c.FirstBody() {
			if b, err := c.Block(height); err == nil { // which notes any damage
				cost += ledger.TransferBytes(b.Transfers)
			}
		}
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

func (d *damage) count() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.known)
}

// resume moves the tip over blocks that are already on disk with their
// certificates. They lie beyond a gap that damage left, and once a peer has
// filled that, this node may be the only one that has them.
func (c *Chain) resume(ctx context.Context) error {
	return wait.Follow(ctx, c.Changed, func() error {
		if next, err := c.readHead(c.Tip().Height + 1); err == nil && c.ahead.Load() == nil {
			if err := c.Commit(next.Hash(), next.Certificate); !errors.Is(err, ErrStale) {
				return err
			}
		}
		return nil
	})
}
