package finality

import (
	"cmp"
	"slices"
	"sort"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// The shortcut lets a node judge an old anchor by one Link, and never see the heads below it.
//
// A forger writes whatever history root he likes, so a head's root and its parents may tell two
// stories. Nodes that take the shortcut and nodes that follow parents must still agree. So an anchor
// extends the last valid one if either story says so, and is dismissed only when both deny it. A
// lying root gains its author nothing that a real fork from that anchor would not: every node whose
// chain it contradicts halts.

// DefaultTraceBlocks is eleven hours of 2 s blocks, whose heads take a few seconds to check.
const DefaultTraceBlocks = 20_000

// shortcutDepth is how deep an anchor must be to be judged by a link. It is reckoned in base
// blocks, because until the anchors are judged nobody can be believed about the chain's length.
func shortcutDepth(genesis *ledger.Genesis, traceBlocks uint64) uint64 {
	return max(ledger.FinalDepth, min(traceBlocks, 1<<32)*genesis.BlockIntervalMillis/max(genesis.Base.IntervalMillis, 1))
}

func (d *docket) isDeep(baseHeight uint64) bool {
	return baseHeight <= d.fork.Tip().Height && d.fork.Tip().Height-baseHeight >= d.shortcutDepth
}

// maySkip reports whether a link alone may settle the awaited anchor. Heads that Retrace asked for
// and that do not come are given up, since no peer may have kept them.
func (d *docket) maySkip(q *inquiry) bool {
	height := q.anchor.Height
	return d.isPruned(height) || height > d.tip.Height && d.isDeep(d.next.baseHeight) && (height <= d.skipThrough || d.isOverdue(q))
}

// linkWanted asks for the link from the awaited anchor to the last valid one.
func (d *docket) linkWanted(q *inquiry) Want {
	return Want{Height: q.anchor.Height, Hash: q.anchor.Hash, AncestorHeight: heightOf(d.rulings), BaseHeight: d.next.baseHeight}
}

func compareLinks(a, b Link) int {
	return cmp.Or(cmp.Compare(a.BaseHeight, b.BaseHeight), cmp.Compare(a.Index, b.Index))
}

// findLink gives the awaited anchor its link, if that is among some in base order.
func (d *docket) findLink(q *inquiry, links []Link) {
	want := d.linkWanted(q)
	first := sort.Search(len(links), func(i int) bool { return links[i].BaseHeight >= want.BaseHeight })
	for i := first; i < len(links) && links[i].BaseHeight == want.BaseHeight && q.link == nil; i++ {
		link := new(Link) // a copy, since a decoded link points into the whole of a peer's reply
		if links[i].Answers(want) && codec.Decode(codec.Encode(&links[i]), link) == nil {
			link.Index, q.link = uint32(d.next.index), link
		}
	}
}

// linksToLast reports whether the awaited anchor's history root holds the last valid anchor.
func (d *docket) linksToLast(q *inquiry) bool {
	if len(d.rulings) == 0 {
		return q.link.Ancestor == d.genesis.Tip().Hash
	}
	return q.link.Ancestor == d.rulings[len(d.rulings)-1].hash
}

// skip rules on the awaited anchor by its link, and reports whether that was enough.
func (d *docket) skip(q *inquiry) bool {
	if q.link == nil || !d.maySkip(q) {
		return false
	}
	a := q.anchor
	signers, belongs := q.link.Head.SignersAfter(d.signersAfter(d.rulings))
	if belongs && !d.linksToLast(q) {
		return false // its parents may still lead there
	}
	if belongs {
		d.rulings = append(d.rulings, ruling{a.Height, a.Hash, d.next.baseHeight, d.next.index, signers})
		d.trail, d.skipped, d.advanced = trail{end: a.Height}, a.Height, d.now
	}
	d.learned = append(d.learned, *q.link)
	return true
}

// retrace has the anchors above a height judged again, by their heads.
func (d *docket) retrace(height uint64) {
	if height < d.skipped {
		d.skipThrough = height
		d.reopen(d.rulings[firstCovering(d.rulings, height+1)].baseHeight)
	}
}

// certifyTogether checks the certificates of the anchors that links point to, at a fifth of the
// cost of checking each alone. It returns the set that certified each, as far as all hold.
func (d *docket) certifyTogether(links []Link) map[place]ledger.Hash {
	certified, signers := map[place]ledger.Hash{}, d.signersAfter(d.rulings)
	var places []place
	var anchors []ledger.Anchor
	flush := func() bool {
		if signers.VerifyAll(d.genesis.ChainID(), anchors) != nil {
			return false
		}
		for _, p := range places {
			certified[p] = signers.Hash()
		}
		places, anchors = nil, nil
		return true
	}
	for i := range links {
		at := place{links[i].BaseHeight, int(links[i].Index)}
		next, belongs := links[i].Head.SignersAfter(signers)
		if !belongs || at.baseHeight < d.next.baseHeight || !d.isDeep(at.baseHeight) {
			continue
		}
		block := d.fork.At(at.baseHeight)
		if block == nil || at.index >= len(block.Anchors) || block.Anchors[at.index].Hash != links[i].Head.Hash() {
			break
		}
		places, anchors = append(places, at), append(anchors, block.Anchors[at.index].Anchor)
		if next != signers && !flush() {
			return certified
		}
		signers = next
	}
	flush()
	return certified
}

// A Block is a height and a hash.
type Block struct {
	Height uint64
	Hash   ledger.Hash
}

// Shortcut returns the blocks by which a chain can get from a height to Skipped: every switch block
// between them, and then that block itself.
func (v *View) Shortcut(from uint64) (blocks []Block) {
	skipped := v.judged[:firstCovering(v.judged, v.Skipped+1)]
	for i := firstCovering(skipped, from+1); i < len(skipped); i++ {
		var epoch uint64
		if i > 0 {
			epoch = skipped[i-1].signers.Epoch
		}
		if r := skipped[i]; r.signers.Epoch != epoch || r.height == v.Skipped {
			blocks = append(blocks, Block{r.height, r.hash})
		}
	}
	return slices.Clip(blocks)
}
