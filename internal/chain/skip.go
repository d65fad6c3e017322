package chain

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/tallyport/quillway/ledger"
)

// ErrNoMandate means that no head between SkipTo's and a snapshot carries a mandate, so the chain
// could not say whose turn it is. It needs AddMandate.
var ErrNoMandate = fmt.Errorf("the heads since the shortcut hold no mandate: %w", ErrStale)

// FirstHead returns the height from which the chain means to have every head. Below it, it is sure
// to have only the switch blocks.
func (c *Chain) FirstHead() uint64 { return max(c.view.Load().history.first, 1) }

// SkipTo makes the last of heads the LastHead, without the heads between it and the tip. The earlier ones must
// be all the switch blocks in that range. peaks are the roots of the complete subtrees under its history root,
// largest first.
//
// The caller must have taken each head's hash from a valid anchor. Everything else is checked here.
func (c *Chain) SkipTo(heads []*ledger.Signed, peaks []ledger.Hash) error {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	from := c.view.Load().headState
	if len(heads) == 0 || heads[0].Height <= from.tip.Height {
		return ErrStale
	}
	h := &headState{tip: from.tip, switches: slices.Clip(from.switches)}
	for _, head := range heads {
		if err := checkSkip(h.tip, head); err != nil {
			return invalid(head.Height, err)
		}
		h.tip = h.tip.After(*head)
		if head.Switch != nil {
			h.switches = append(h.switches, switchBlock{head.Height, h.tip.Hash, head.ChangesSigners()})
		}
	}
	height := h.tip.Height
	h.history = history{size: height, peaks: peaks, first: height, edge: peaks, upper: make([]ledger.Hash, tlog.StoredHashCount(int64(height>>tileDepth)))}
	if len(peaks) != bits.OnesCount64(height) || h.history.root() != h.tip.History {
		return invalid(height, errors.New("those are not the peaks of its history"))
	}
	h.history = h.history.with(h.tip.Hash)
	if h.tip.Mandate == nil {
		// A placeholder with enough to check the next heads by, until one of them carries a real mandate.
		h.tip.Tenure = &ledger.Mandate{Turn: h.tip.Turn, Ranking: ledger.Ranking{{Key: h.tip.Producer}}, Epoch: h.tip.Epoch.Number}
	}
	if err := c.writeHeads(heads); err != nil {
		return err
	}
	c.ahead.Store(h)
	return nil
}

// checkSkip checks a head some way above a tip, with no switch block between the two.
func checkSkip(tip *ledger.Tip, head *ledger.Signed) error {
	chainID, after := tip.Genesis.ChainID(), tip.After(*head)
	_, belongs := head.SignersAfter(tip.NextEpochNumber(), tip.Signers)
	if head.Height <= tip.Height || head.Epoch != tip.NextEpoch() || !belongs {
		return errors.New("it is out of order, or a switch before it is missing")
	}
	if head.Switch != nil {
		if err := tip.CheckSwitch(head.Switch); err != nil {
			return err
		}
	}
	return tip.Signers.Verify(chainID, ledger.Signing(head.Height, after.Hash), head.Certificate)
}

// AddMandate takes the mandate of LastHead's turn, whose first head SkipTo left out. The caller has verified its certificate.
func (c *Chain) AddMandate(mandate *ledger.Mandate) error {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	ahead := c.ahead.Load()
	if ahead == nil || ahead.knowsMandate() {
		return ErrStale
	}
	h, tip := *ahead, *ahead.tip
	if mandate.Turn != tip.Turn || mandate.Epoch != tip.Epoch.Number || mandate.Signers != tip.Epoch.Signers || len(mandate.Ranking) == 0 ||
		mandate.Producer().Key != tip.Producer {
		return invalid(tip.Height, errors.New("that is not the mandate of its turn"))
	}
	tip.Tenure, h.tip = mandate, &tip
	c.ahead.Store(&h)
	return nil
}

// EpochBegan returns the first height in the epoch of a head, which may be above the tip and up to LastHead.
func (c *Chain) EpochBegan(height uint64) uint64 {
	h := cmp.Or(c.ahead.Load(), c.view.Load().headState)
	if below, _ := h.switchesBelow(height); below > 0 {
		return h.switches[below-1].height + 1
	}
	return 1
}

// knowsMandate is false from SkipTo until a head carries a mandate.
func (h *headState) knowsMandate() bool {
	return h.tip.Tenure == nil || h.tip.Tenure.Signers != ledger.Hash{}
}

// missingHead says why the disk lacks the head of a committed block.
func (c *Chain) missingHead(height uint64) error {
	v := c.view.Load()
	_, isSwitch := v.switchesBelow(height)
	if height < min(v.history.first, c.FirstBody()) && !isSwitch { // a gap that was filled has its heads
		return fmt.Errorf("head %d: %w", height, ErrPruned)
	}
	return c.noteDamage(Damage{Height: height, Head: true})
}

// onEdge returns a node of the history tree if it is one of the peaks below the first head.
func (h history) onEdge(level int, n uint64) (ledger.Hash, bool) {
	above := h.first >> level
	if above%2 == 0 || n != above-1 {
		return ledger.Hash{}, false
	}
	return h.edge[bits.OnesCount64(above)-1], true
}
