package finality

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// The shortcut lets a node judge an old anchor by one Link, and never see the heads below it.
//
// Byzantine signers can certify any history root, so a head's root and its parents may name different
// ancestors. Nodes that take the shortcut and nodes that follow parents must still agree. So an anchor
// extends the last valid one if either its root or its parents lead there, and is dismissed only when
// neither does. A false root gains nothing that a real fork from that anchor would not: every node
// whose chain it contradicts halts.

// DefaultTraceBlocks is eleven hours of 2 s blocks, whose heads take a few seconds to check.
const DefaultTraceBlocks = 20_000

// shortcutDepth is how deep an anchor must be to be judged by a link. It is reckoned in base
// blocks, because until the anchors are judged nobody can be believed about the chain's length. For the same reason it goes by
// the interval at the node's own tip.
func shortcutDepth(tip *ledger.Tip, traceBlocks uint64) uint64 {
	return max(ledger.FinalDepth, min(traceBlocks, 1<<32)*uint64(tip.BlockInterval().Milliseconds())/max(tip.Genesis.Base.IntervalMillis, 1))
}

func (r *rules) isDeep(baseHeight uint64) bool {
	depth := r.shortcutDepth
	if r.headsAreLost {
		depth = ledger.FinalDepth
	}
	return baseHeight <= r.fork.Tip().Height && r.fork.Tip().Height-baseHeight >= depth
}

// lostHeadsTimeout is how long a node that starts waits for one anchor's heads before it judges every final anchor by its link, as it
// would with the least TraceBlocks. If every node has lost its data, a hole in the buckets may have taken those heads for good.
// That lasts until it has every anchored block, since it may first replay those below the hole.
const lostHeadsTimeout = 30 * time.Second

func (r *rules) noteLostHeads(check *ancestryCheck) {
	r.headsAreLost = r.headsAreLost || r.isRestoring() && r.now.Sub(check.opened) >= lostHeadsTimeout
}

// maySkip reports whether a link alone may decide the awaited anchor: its head was pruned, or it is above the
// tip and deep in the base chain. After a retrace the heads are tried first, but only until they are overdue,
// since no peer may have kept them.
func (r *rules) maySkip(check *ancestryCheck) bool {
	height := check.anchor.Height
	return r.isPruned(height) || height > r.tip.Height && r.isDeep(r.next.baseHeight) && (height <= r.skipThrough || r.isOverdue(check))
}

// linkWanted asks for the link from the awaited anchor to the last valid one.
func (r *rules) linkWanted(check *ancestryCheck) Want {
	return Want{Height: check.anchor.Height, Hash: check.anchor.Hash, AncestorHeight: heightOf(r.validAnchors), BaseHeight: r.next.baseHeight}
}

func compareLinks(a, b Link) int {
	return cmp.Or(cmp.Compare(a.BaseHeight, b.BaseHeight), cmp.Compare(a.Index, b.Index))
}

// findLink looks for the awaited anchor's link among links, which are unchecked and in base order.
func (r *rules) findLink(check *ancestryCheck, links []Link) {
	want := r.linkWanted(check)
	first := sort.Search(len(links), func(i int) bool { return links[i].BaseHeight >= want.BaseHeight })
	for i := first; i < len(links) && links[i].BaseHeight == want.BaseHeight && check.link == nil; i++ {
		link := new(Link) // a copy, since a decoded link points into the whole of a peer's reply
		if links[i].Answers(want) && codec.Decode(codec.Encode(&links[i]), link) == nil {
			link.Index, check.link = uint32(r.next.index), link
		}
	}
}

// linksToLast reports whether the awaited anchor's history root holds the last valid anchor.
func (r *rules) linksToLast(check *ancestryCheck) bool {
	if len(r.validAnchors) == 0 {
		return check.link.Ancestor == r.genesis.Tip().Hash
	}
	return check.link.Ancestor == r.validAnchors[len(r.validAnchors)-1].hash
}

// skip decides the awaited anchor by its link, and reports whether the link was enough. It is enough to accept
// an anchor, or to dismiss one that skips a switch. It is never enough to show that an anchor fails to extend
// the last.
func (r *rules) skip(check *ancestryCheck) bool {
	if check.link == nil || !r.maySkip(check) {
		return false
	}
	a := check.anchor
	accepted, belongs := r.asValid(&check.link.Head)
	if belongs && !r.linksToLast(check) {
		return false // its parents may still lead there
	}
	if belongs {
		r.validAnchors = append(r.validAnchors, accepted)
		r.pinned, r.skipped = pinnedHashes{end: a.Height}, a.Height
		if a.Height > r.newest.height { // to judge an anchor again is no progress
			r.advanced = r.now
		}
		if r.isOverdue(check) { // peers may have skipped many anchors' heads, and one wait must do for them all
			r.skipThrough = math.MaxUint64
		}
	}
	r.learned = append(r.learned, *check.link)
	return true
}

// retrace undoes the shortcut above a height, so that those anchors are judged again by their heads.
func (r *rules) retrace(height uint64) {
	if height < r.skipped {
		r.skipThrough = height
		r.reopen(r.validAnchors[firstCovering(r.validAnchors, height+1)].baseHeight)
	}
}

// skipAgain has the deep anchors above the tip that were judged by their heads be judged anew by their links, as after a restart.
func (r *rules) skipAgain() {
	r.skipThrough = math.MaxUint64
	above := firstCovering(r.validAnchors, max(r.tip.Height, r.skipped)+1)
	if above < len(r.validAnchors) && r.isDeep(r.validAnchors[above].baseHeight) {
		r.reopen(r.validAnchors[above].baseHeight)
	}
}

// certifyTogether batch-verifies the certificates of the anchors that links point to, at a fifth of the cost of
// verifying each alone. It returns the hash of the set that certified each, up to the first batch that fails.
//
// The links are unchecked, so this is only a cache: judge uses an entry only if it names the set in force.
func (r *rules) certifyTogether(links []Link) map[anchorPosition]ledger.Hash {
	certified, signers, epoch := map[anchorPosition]ledger.Hash{}, r.signersAfter(r.validAnchors), lastOf(r.genesis, r.validAnchors).epoch
	var places []anchorPosition
	var anchors []ledger.Anchor
	flush := func() bool {
		if signers.VerifyAll(r.genesis.ChainID(), anchors) != nil {
			return false
		}
		for _, p := range places {
			certified[p] = signers.Hash()
		}
		places, anchors = nil, nil
		return true
	}
	for i := range links {
		at := anchorPosition{links[i].BaseHeight, int(links[i].Index)}
		next, belongs := links[i].Head.SignersAfter(epoch, signers)
		if !belongs || at.baseHeight < r.next.baseHeight || !r.isDeep(at.baseHeight) {
			continue
		}
		block := r.fork.At(at.baseHeight)
		if block == nil || at.index >= len(block.Anchors) || block.Anchors[at.index].Hash != links[i].Head.Hash() {
			break
		}
		places, anchors = append(places, at), append(anchors, block.Anchors[at.index].Anchor)
		if next != signers && !flush() {
			return certified
		}
		signers, epoch = next, links[i].Head.NextEpochNumber()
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
			epoch = skipped[i-1].epoch
		}
		if valid := skipped[i]; valid.epoch != epoch || valid.height == v.Skipped {
			blocks = append(blocks, Block{valid.height, valid.hash})
		}
	}
	return slices.Clip(blocks)
}

// isRestoring reports whether the node is empty, or has yet to judge every anchor since its start.
func (r *rules) isRestoring() bool { return r.tip.Height == 0 || !r.settled }
