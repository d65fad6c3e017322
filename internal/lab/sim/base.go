package sim

import (
	"time"

	"github.com/tallyport/quillway/internal/base/sortition"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// baseBlock is a block of the base chain. Each has one unit of work, so forks of one height tie.
type baseBlock struct {
	parent      *baseBlock
	height      uint64
	turn        ledger.Turn
	seed        ledger.Hash
	commitments []ledger.Commitment
	ranking     ledger.Ranking
	anchored    uint64 // the height of the newest anchor in its fork
}

// below stops at the first block.
func (b *baseBlock) below(depth int) *baseBlock {
	for ; depth > 0 && b.parent != nil; depth-- {
		b = b.parent
	}
	return b
}

type baseChain struct {
	blocks   map[ledger.Hash]*baseBlock
	tip      *baseBlock
	rival    *baseBlock // ties with the tip, if not nil
	misled   group      // follow the rival
	abstain  group      // producers that never bid
	unserved group      // cannot reach a base node
	withheld int        // faults that keep blocks from being mined
}

func newBaseChain(d dice, ranking ledger.Ranking) baseChain {
	first := &baseBlock{turn: ledger.Turn{Work: ledger.WorkOf(1), Base: d.hash()}, ranking: ranking}
	return baseChain{blocks: map[ledger.Hash]*baseBlock{first.turn.Base: first}, tip: first}
}

// mineOn gives a block the bids and anchors of the producers that are running.
func (w *world) mineOn(parent *baseBlock) *baseBlock {
	b := &baseBlock{parent: parent, height: parent.height + 1, anchored: parent.anchored}
	b.turn = ledger.Turn{Work: ledger.WorkOf(b.height + 1), Base: w.dice.hash()}
	b.seed = sortition.Seed(parent.seed, b.turn.Base)
	for _, n := range w.nodes {
		if n.role != tenure.Producer || !n.up() || w.base.abstain.has(n.id) || w.dice.chance(10) {
			continue
		}
		bid := ledger.Commitment{Producer: ledger.Producer{Key: n.key}, Burn: 1 + w.dice.Uint64N(9), BaseHeight: b.height}
		if w.dice.chance(10) {
			bid.BaseHeight-- // it landed late
		}
		b.commitments, b.anchored = append(b.commitments, bid), max(b.anchored, n.disk.tip().Height)
	}
	var landed [][]ledger.Commitment
	for at := b; at.parent != nil && len(landed) < sortition.Window; at = at.parent {
		landed = append(landed, at.commitments)
	}
	b.ranking = sortition.Rank(b.height, b.seed, landed, parent.ranking)
	w.base.blocks[b.turn.Base] = b
	w.log("base block %s: won by %s, anchors %d", b.turn, w.nameOf(b.ranking[0].Key), b.anchored)
	return b
}

// reorg replaces the last blocks with a fork that is one longer. At depth 0 it just mines one.
func (w *world) reorg(depth int) {
	old := w.base.tip
	tip := old.below(depth)
	for tip.height <= old.height {
		tip = w.mineOn(tip)
	}
	w.base.tip, w.base.rival = tip, nil
	w.announceBase()
}

// tie shows some nodes a rival to the tip, until the next block.
func (w *world) tie(misled group) {
	w.reorg(0)
	w.base.rival, w.base.misled = w.mineOn(w.base.tip.parent), misled
}

func (w *world) keepMining(interval time.Duration) {
	w.after(w.dice.between(interval/8, 2*interval), func() {
		if w.base.withheld == 0 {
			w.reorg(0)
		}
		w.keepMining(interval)
	})
}

func (w *world) announceBase() {
	for _, n := range w.nodes {
		if n.up() {
			n.later(w.dice.upTo(2*time.Second), n.readBase)
		}
	}
}

// openBase goes by a recent copy of the base chain at once, and reads any other to the tip first.
func (n *node) openBase() {
	if known := n.disk.base; known != nil && known.height+2 >= n.world.base.tip.height {
		n.read = known == n.world.base.tip && !n.world.base.unserved.has(n.id) // with nothing to fetch, a reading takes no time
		n.later(0, func() { n.follow(known) })
	}
	n.later(n.world.dice.upTo(2*time.Second), n.readBase)
}

func (n *node) readBase() {
	base := &n.world.base
	if base.unserved.has(n.id) {
		return
	}
	tip := base.tip
	if base.rival != nil && base.misled.has(n.id) {
		tip = base.rival
	}
	if !n.read || tip != n.disk.base {
		n.read = true
		n.follow(tip)
	}
}

func (n *node) follow(tip *baseBlock) {
	n.disk.base, n.settled, n.needed = tip, true, max(n.needed, tip.anchored)
	n.inbox = append(n.inbox,
		task{event: tenure.BaseMoved{Turn: tip.turn, Height: tip.height, Ranking: tip.ranking}},
		task{event: tenure.Anchored{Settled: true, Unread: !n.read, Needed: n.needed, Covered: tip.anchored}})
	n.catchUp(tip.anchored)
}
