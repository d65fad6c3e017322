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

	"github.com/tallyport/quillway/internal/chain/store"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	// maxDamage bounds the list of damage, switch blocks aside. What does not fit is found again later.
	maxDamage = 4096

	minRereadPeriod, maxRereadPeriod = time.Second, time.Minute
)

// Damage is a part of a committed block that the disk has lost.
type Damage struct {
	Height uint64
	Head   bool // its head and certificate, for RepairHead; otherwise its body, for RepairBody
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

// RepairHead puts back the head of a committed block. It checks everything, the
// certificate too. ErrDamaged means that it cannot tell until more is repaired.
func (c *Chain) RepairHead(signed *ledger.Signed) error {
	hash, err := c.recognise(&signed.Head)
	if err != nil {
		return err
	}
	signers, err := c.SignersAt(signed.Height)
	if err != nil {
		return err
	}
	if err := signers.Verify(c.config.Genesis.ChainID(), ledger.Signing(signed.Height, hash), signed.Certificate); err != nil {
		return invalid(signed.Height, err)
	}
	if err := c.heads.Append(store.LogRecord{Height: signed.Height, Hash: hash, Data: codec.Encode(signed)}); err != nil {
		return err
	}
	c.forgetDamage(func(d Damage) bool { return d == Damage{Height: signed.Height, Head: true} })
	return nil
}

// RepairBody puts back a committed block's transfers.
func (c *Chain) RepairBody(b *ledger.Block) error {
	if err := c.FillGap(b); err != nil {
		return err
	}
	c.forgetDamage(func(d Damage) bool { return d == Damage{Height: b.Height} })
	return nil
}

// FillGap saves committed blocks whose transfers the disk lacks, after checking each against its hash.
func (c *Chain) FillGap(blocks ...*ledger.Block) error {
	for _, b := range blocks {
		if err := c.checkCommitted(b); err != nil {
			return err
		}
	}
	return c.Store(blocks...)
}

// LeadUp reports whether heads are consecutive, and end just below a committed one that the disk has.
func (c *Chain) LeadUp(heads []ledger.Signed) bool {
	if len(heads) == 0 {
		return false
	}
	child, err := c.Signed(heads[len(heads)-1].Height + 1)
	for i := len(heads) - 1; i >= 0 && err == nil; i-- {
		if heads[i].Hash() != child.Parent || heads[i].Extras != heads[i].HashExtras() {
			return false
		}
		child = &heads[i]
	}
	return err == nil
}

// FillHeads saves heads that SkipTo left out, if they LeadUp. The caller has verified their certificates.
func (c *Chain) FillHeads(heads []ledger.Signed) error {
	if !c.LeadUp(heads) {
		return fmt.Errorf("heads that do not lead to this chain's are %w", ErrInvalid)
	}
	records := make([]store.LogRecord, len(heads))
	for i := range heads {
		records[i] = store.LogRecord{Height: heads[i].Height, Hash: heads[i].Hash(), Data: codec.Encode(&heads[i])}
	}
	return c.heads.Append(records...)
}

func (c *Chain) checkCommitted(b *ledger.Block) error {
	if _, err := c.recognise(&b.Head); err != nil {
		return err
	}
	if !b.MatchesRoot() {
		return invalid(b.Height, errWrongBody)
	}
	return nil
}

// recognise returns the hash of a head if it is the committed one at its height.
func (c *Chain) recognise(head *ledger.Head) (ledger.Hash, error) {
	hash, err := c.HashAt(head.Height)
	if err == nil && (hash != head.Hash() || head.Extras != head.HashExtras()) {
		err = invalid(head.Height, errors.New("it is not the block that was committed"))
	}
	return hash, err
}

func (d *damage) count() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.known)
}

// resume moves the tip over blocks that are already on disk with their
// certificates. They lie beyond a gap that damage left, and once a peer has
// filled that, this node may be the only one that has them. Or the disk was
// away when they were last read, so it also looks when nothing has changed.
func (c *Chain) resume(ctx context.Context) error {
	for ctx.Err() == nil {
		v := c.view.Load()
		if next, err := c.readHead(v.tip.Height + 1); err == nil && c.ahead.Load() == nil {
			if err := c.Commit(next.Hash(), next.Certificate); err != nil && !errors.Is(err, ErrStale) {
				return err
			}
		}
		wait.Unless(ctx, minRereadPeriod, v.changed)
	}
	return nil
}

// reread tries again what failed reads have hidden. If every node's disk was away at once, no peer can supply that.
// It slows down while reads go on failing, since they may be of a bad sector.
func (c *Chain) reread(ctx context.Context) error {
	// Only a start can pass a snapshot over.
	passedOver, named := true, c.nameOriginals(nil)
	for period := minRereadPeriod; wait.For(ctx, period); named = c.nameOriginals(named) {
		heads, bodies := c.heads.Rescan(), c.bodies.Rescan()
		if passedOver {
			var err error
			if passedOver, err = c.retrySnapshot(ctx); err != nil {
				return err
			}
		}
		if period = min(2*period, maxRereadPeriod); !heads && !bodies && !passedOver {
			period = minRereadPeriod
		}
	}
	return nil
}

// nameOriginals warns of each kept file that is not among those named already, and returns them all.
func (c *Chain) nameOriginals(named []string) []string {
	kept := append(c.heads.Originals(), c.bodies.Originals()...)
	for _, path := range kept {
		if !slices.Contains(named, path) {
			c.log.Warn("part of this file could not be read, and it may have the only copy of some blocks; "+
				"check the disk, and delete neither the file nor data until the node has caught up", "file", path)
		}
	}
	return kept
}
