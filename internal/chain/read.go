package chain

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tallyport/quillway/internal/chain/store"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// Signed returns the head of a committed block, with its certificate.
func (c *Chain) Signed(height uint64) (*ledger.Signed, error) {
	switch tip := c.Tip(); {
	case height > tip.Height:
		return nil, ErrNotFound
	case height == tip.Height:
		return &tip.Signed, nil
	case height == 0:
		return &c.config.Genesis.Tip().Signed, nil
	}
	if recent := c.view.Load().recentAt(height); recent != nil {
		return recent.signed, nil
	}
	signed, err := c.readHead(height)
	if errors.Is(err, store.ErrMissing) {
		return nil, withCause(c.missingHead(height), err)
	}
	return signed, err
}

// Reached returns the highest intact head on disk. It is above the tip if damage has set the tip back, or if the node
// stopped between AddHeads and its snapshot. It is nil if the disk has lost even the tip's, and so perhaps later ones.
func (c *Chain) Reached() (*ledger.Signed, error) {
	tip := c.Tip()
	top, err := c.heads.Top()
	if err != nil {
		return nil, err
	}
	for height := top; height >= max(tip.Height, 1); height-- {
		if signed, err := c.readHead(height); !errors.Is(err, store.ErrMissing) {
			return signed, err
		}
	}
	if tip.Height == 0 {
		return &tip.Signed, nil
	}
	return nil, nil
}

// SavedAboveTip returns a head that is on disk and not committed: see Reached. It is nil if there is none at that height.
func (c *Chain) SavedAboveTip(height uint64) *ledger.Signed {
	if height <= c.Tip().Height {
		return nil
	}
	signed, _ := c.readHead(height) // one that cannot be read is fetched again
	return signed
}

// SavedBody returns a block that is on disk, whether or not it is committed, or nil.
func (c *Chain) SavedBody(height uint64, hash ledger.Hash) *ledger.Block {
	b, _ := c.readBody(height, hash) // one that cannot be read is fetched again
	return b
}

func (c *Chain) readHead(height uint64) (signed *ledger.Signed, err error) {
	err = c.heads.Read(height, nil, func(r store.LogRecord) bool {
		signed = new(ledger.Signed)
		return codec.Decode(r.Data, signed) == nil && signed.Height == height && signed.Hash() == r.Hash
	})
	if err != nil {
		return nil, err
	}
	return signed, nil
}

// HashAt returns the hash of a committed block.
func (c *Chain) HashAt(height uint64) (ledger.Hash, error) {
	switch tip := c.Tip(); {
	case height > tip.Height:
		return ledger.Hash{}, ErrNotFound
	case height == tip.Height:
		return tip.Hash, nil
	case height == 0:
		return c.config.Genesis.Tip().Hash, nil
	}
	hash, err := c.heads.Hash(height)
	if !errors.Is(err, store.ErrMissing) {
		return hash, err
	}
	damaged := withCause(c.missingHead(height), err)
	if errors.Is(damaged, ErrPruned) {
		return ledger.Hash{}, damaged
	}
	v := c.view.Load()
	if i, isSwitch := v.switchesBelow(height); isSwitch {
		return v.switches[i].hash, nil
	}
	child, err := c.Signed(height + 1)
	if err != nil {
		return ledger.Hash{}, damaged
	}
	return child.Parent, nil
}

// heightOf looks for a hash among the last recommitWindow committed blocks.
func (c *Chain) heightOf(hash ledger.Hash) (uint64, bool) {
	tip := c.Tip().Height
	for back := range min(tip, recommitWindow) {
		if at, err := c.HashAt(tip - back); err == nil && at == hash {
			return tip - back, true
		}
	}
	return 0, false
}

// Block returns a committed block, which the caller must not change. It may give
// ErrNotFound, ErrPruned or ErrDamaged.
func (c *Chain) Block(height uint64) (*ledger.Block, error) {
	if recent := c.view.Load().recentAt(height); recent != nil {
		return recent.block, nil
	}
	if height == 0 {
		return &ledger.Block{Head: c.config.Genesis.Tip().Head}, nil
	}
	hash, err := c.HashAt(height)
	if err != nil {
		return nil, err
	}
	b, err := c.readBody(height, hash)
	switch {
	case !errors.Is(err, store.ErrMissing):
		return b, err
	case height < c.FirstBody():
		return nil, withCause(fmt.Errorf("block %d: %w", height, ErrPruned), err)
	}
	return nil, withCause(c.noteDamage(Damage{Height: height}), err)
}

// withCause adds ErrUnread to an error, if that is why a log found no record.
func withCause(err, missing error) error {
	if errors.Is(missing, ErrUnread) {
		return fmt.Errorf("%w (%w)", err, ErrUnread)
	}
	return err
}

// TransferBytes returns part of a committed block's transfers but for rows, laid end to end, from a
// distance before their end. It is unchecked: a caller whose own checksum fails asks Block.
func (c *Chain) TransferBytes(height uint64, fromEnd, length uint32) ([]byte, error) {
	hash, err := c.HashAt(height)
	if err != nil {
		return nil, err
	}
	return c.bodies.ReadPart(height, hash, fromEnd, length)
}

// BlockByHash returns a block that is held, is about to be, or was recently committed, or nil.
func (c *Chain) BlockByHash(hash ledger.Hash) *ledger.Block {
	if held := c.findHeld(hash); held != nil {
		return held.block
	}
	if height, ok := c.heightOf(hash); ok {
		b, _ := c.Block(height) // the caller can ask someone else
		return b
	}
	return nil
}

// readBody checks the transfers against the hash. A checksum would not do: Hold
// also writes blocks that turn out to have the right head and the wrong body.
func (c *Chain) readBody(height uint64, hash ledger.Hash) (b *ledger.Block, err error) {
	err = c.bodies.Read(height, (*[32]byte)(&hash), func(r store.LogRecord) bool {
		b = new(ledger.Block)
		return codec.Decode(r.Data, b) == nil && b.Hash() == hash && b.MatchesRoot()
	})
	if err != nil {
		return nil, err
	}
	return b, nil
}

// Switches returns the heights of the switch blocks, rising.
func (c *Chain) Switches() []uint64 {
	var heights []uint64
	for _, s := range c.view.Load().switches {
		heights = append(heights, s.height)
	}
	return heights
}

// SignerChanges returns the heights of the switch blocks that changed the signers, rising.
func (c *Chain) SignerChanges() []uint64 {
	var heights []uint64
	for _, s := range c.view.Load().switches {
		if s.changesSigners {
			heights = append(heights, s.height)
		}
	}
	return heights
}

// signerCache keeps the last retired set that was asked for. Callers tend to ask
// for one many times, and its keys are slow to unpack.
type signerCache struct {
	mu       sync.Mutex
	switched uint64 // the height of the block that brought it in
	set      *ledger.SignerSet
}

// SignersAt returns the set that signs a height, up to the one after the tip.
func (c *Chain) SignersAt(height uint64) (*ledger.SignerSet, error) {
	v := c.view.Load()
	before, _ := v.switchesBelow(height)
	switch {
	case height > v.tip.Height+1:
		return nil, ErrNotFound
	case !slices.ContainsFunc(v.switches[before:], func(s switchBlock) bool { return s.changesSigners }):
		return v.tip.Signers, nil
	}
	for before > 0 && !v.switches[before-1].changesSigners {
		before--
	}
	if before == 0 {
		return c.config.Genesis.Signers, nil
	}
	cache, switched := &c.signers, v.switches[before-1].height
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if cache.switched != switched {
		signed, err := c.Signed(switched)
		if err != nil {
			return nil, err
		}
		cache.switched, cache.set = switched, signed.Switch.Signers
	}
	return cache.set, nil
}
