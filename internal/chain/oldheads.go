package chain

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// Quick blocks make 160 GB of heads in a year, which the keepers' buckets have too. So a node drops the heads that lie far
// below its first body, and is then just like one that skipped them: see SkipTo. But an archive that has lost every bucket can
// go on only with every head, so the heaviest signers keep them all. See journal/old-heads.md.
const (
	// defaultKeptHeads take about 500 MB.
	defaultKeptHeads = 1_000_000
	// leastHeadKeepers keep every head, and as many more as it takes to have over half of the weight. Liars have 30%.
	leastHeadKeepers = 4
)

// KeptHeadsFor is Config.KeptHeads for a node that fetches so many heads when it is far behind. Both may be 0 for their defaults.
func KeptHeadsFor(traceBlocks uint64) uint64 { return 50 * min(traceBlocks, 1<<32) }

// KeepsAllHeads reports whether this node is one of those signers. So is one that is out of office, since it may be about to
// take office, or have heads that its successors have yet to fetch.
func (c *Chain) KeepsAllHeads() bool {
	if !c.config.MayHoldLater && !c.config.HoldForGateways {
		return false
	}
	return keepsAllHeads(c.Tip().Signers, c.config.Self)
}

func keepsAllHeads(set *ledger.SignerSet, self ledger.Key) bool {
	own, member := set.Index(self)
	if !member {
		return true
	}
	var before, weightBefore uint64
	for i, other := range set.Signers {
		if cmp.Or(cmp.Compare(other.Weight, set.Signers[own].Weight), own-i) > 0 {
			before, weightBefore = before+1, weightBefore+other.Weight
		}
	}
	return before < leastHeadKeepers || 2*weightBefore <= set.Total()
}

// dropHeads follows dropBodies. It names the height to which commits raise FirstHead, and deletes the files below that
// once the checkpoints have it too, since a start goes by those.
func (c *Chain) dropHeads() error {
	c.dropMu.Lock()
	defer c.dropMu.Unlock()
	keep, kept := max(cmp.Or(c.config.KeptHeads, defaultKeptHeads), headsPerSegment), c.snapshots.list()
	if c.droppedBelow <= keep || len(kept) == 0 || c.KeepsAllHeads() {
		return nil
	}
	below := (c.droppedBelow - keep) / headsPerSegment * headsPerSegment
	if err := c.saveTiles(c.FirstHead()/TileBlocks, below/TileBlocks); err != nil {
		return err
	}
	if c.wantedFirstHead.Store(below); below <= c.headsDroppedBelow {
		return nil
	}
	for _, snapshot := range kept {
		start, err := c.snapshots.readCheckpoint(snapshot.Height, c.config.Genesis)
		if err != nil {
			return nil //nolint:nilerr // a start would rebuild it from the heads, and a later snapshot will replace it
		}
		below = min(below, start.history.first)
	}
	c.headsDroppedBelow = below
	switches := c.Switches()
	c.forgetDamage(func(d Damage) bool { return d.Height < below && !slices.Contains(switches, d.Height) })
	return c.heads.DropBelow(below, switches...)
}

// withoutOldHeads raises the first head of a new tip's state as dropHeads wants.
func (c *Chain) withoutOldHeads(h *headState) *headState {
	first := c.wantedFirstHead.Load()
	if first <= h.history.first || first > h.tip.Height {
		return h
	}
	raised := *h
	raised.history.first, raised.history.edge = first, nil
	for level := bits.Len64(first) - 1; level >= tileDepth; level-- {
		if above := first >> level; above%2 == 1 {
			peak, err := c.subtree(h.history, level, above-1)
			if err != nil {
				return h
			}
			raised.history.edge = append(raised.history.edge, peak)
		}
	}
	return &raised
}
