package archive

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sort"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/ledger"
)

// A bucket may have lost some heads for good. A chain can still go on from a later head, if it is given the roots over the blocks
// before that one. Merged indexes and links have such roots.

// maxLooseBlocks bounds the heads that one path may read.
const maxLooseBlocks = 1 << 13

// ProveHistory is Chain.ProveHistory by the bucket's manifests, links and heads, and so is unchecked.
func (b *Backup) ProveHistory(ctx context.Context, height, inHeaderAt uint64) ([]ledger.Hash, error) {
	if b.archive.catalog.Load().segments()*SegmentBlocks+maxLooseBlocks >= inHeaderAt {
		if path, err := prove(height, inHeaderAt, b.nodes(ctx, nil)); err == nil {
			return path, nil
		}
	}
	undiscovered := b.archive.discover(ctx)
	path, err := prove(height, inHeaderAt, b.nodes(ctx, linkedNodes(b.LinksAround(ctx, inHeaderAt))))
	if err != nil {
		return nil, errors.Join(err, undiscovered)
	}
	return path, nil
}

// nodes reads those of the history tree, apart from some that are known already.
func (b *Backup) nodes(ctx context.Context, known map[int64]tlog.Hash) nodeSource {
	c := b.archive.catalog.Load()
	var loose chain.Span
	var heads []*ledger.Signed // of loose
	var looseBlocks uint64
	return func(level int, n uint64) (tlog.Hash, bool, error) {
		switch node, isKnown := known[tlog.StoredHashIndex(level, int64(n))]; {
		case isKnown:
			return node, true, nil
		case level >= segmentLevel && (n+1)<<level <= c.segments()*SegmentBlocks:
			return c.tree[tlog.StoredHashIndex(level-segmentLevel, int64(n))], true, nil
		case level > 0:
			return node, false, nil
		}
		if heads == nil || n < loose.First || loose.Last < n {
			loose, looseBlocks = span{n / SegmentBlocks, 1}.heights(), looseBlocks+SegmentBlocks
			heads = b.Heads(ctx, loose)
		}
		if heads[n-loose.First] == nil || looseBlocks > maxLooseBlocks+2*SegmentBlocks {
			return tlog.Hash{}, false, chain.ErrNotFound
		}
		hash := heads[n-loose.First].Hash()
		return tlog.Hash(ledger.LeafHash(hash[:])), true, nil
	}
}

// LinksAround returns the unchecked links of the final anchors near a height, rising.
func (b *Backup) LinksAround(ctx context.Context, height uint64) (links []finality.Link) {
	starts, _ := b.archive.listBatches(ctx) // whatever cannot be read is lacking
	above := sort.Search(len(starts), func(i int) bool {
		batch, err := b.archive.readBatch(ctx, starts[i])
		return err == nil && batch[0].Head.Height > height
	})
	for _, start := range starts[max(above-2, 0):min(above+1, len(starts))] {
		batch, _ := b.archive.readBatch(ctx, start)
		links = append(links, batch...)
	}
	return links
}

// linkedNodes returns the roots over the blocks before each linked head. They are the left siblings in the next link's path.
func linkedNodes(links []finality.Link) map[int64]tlog.Hash {
	nodes := map[int64]tlog.Hash{}
	for i := 1; i < len(links); i++ {
		link, from := &links[i], links[i-1].Head.Height
		if link.Answers(finality.Want{Height: link.Head.Height, Hash: link.Head.Hash(), AncestorHeight: from}) {
			nodes[tlog.StoredHashIndex(0, int64(from))] = tlog.Hash(ledger.LeafHash(link.Ancestor[:]))
			maps.Copy(nodes, leftSiblings(link.Path, from, link.Head.Height))
		}
	}
	return nodes
}

func leftSiblings(path []ledger.Hash, leaf, leaves uint64) map[int64]tlog.Hash {
	nodes := map[int64]tlog.Hash{}
	for level := 0; len(path) > 0; level++ {
		n := leaf >> level
		if n%2 == 1 {
			nodes[tlog.StoredHashIndex(level, int64(n-1))] = tlog.Hash(path[0])
		}
		if n^1 <= (leaves-1)>>level { // the last node of a level has no sibling
			path = path[1:]
		}
	}
	return nodes
}

// A Bridge leads past lost heads, as chain.SkipTo takes it. Its certificates are unchecked.
type Bridge struct {
	Heads []*ledger.Signed // the switch blocks on the way, and then the head to go on from
	Peaks []ledger.Hash    // of that one's history, largest first
}

// Bridge returns the shortest way past the lost heads that follow a height, to a head that is at most upTo, or nil.
func (b *Backup) Bridge(ctx context.Context, after, upTo uint64) *Bridge {
	const atOnce = readsAtOnce * SegmentBlocks
	var switches []*ledger.Signed
	var linked []finality.Link
	followsGap := true
	for first := after + 2; first <= upTo && ctx.Err() == nil; first += atOnce {
		for _, head := range b.Heads(ctx, chain.Span{First: first, Last: min(first+atOnce-1, upTo)}) {
			if head == nil {
				followsGap = true
				continue
			}
			if followsGap {
				linked = b.LinksAround(ctx, head.Height)
			}
			if followsGap || slices.ContainsFunc(linked, func(l finality.Link) bool { return l.Head.Height == head.Height }) {
				if peaks := b.peaksBefore(ctx, head); peaks != nil {
					return &Bridge{append(switches, head), peaks}
				}
			}
			if followsGap = false; head.Switch != nil {
				switches = append(switches, head)
			}
		}
	}
	return nil
}

// peaksBefore returns nil unless they add up to the head's history root.
func (b *Backup) peaksBefore(ctx context.Context, head *ledger.Signed) []ledger.Hash {
	peaks, err := b.ProveHistory(ctx, head.Height, head.Height+1)
	if err != nil {
		return nil
	}
	root := tlog.Hash(peaks[0])
	for _, peak := range peaks[1:] {
		root = tlog.NodeHash(tlog.Hash(peak), root)
	}
	if slices.Reverse(peaks); ledger.Hash(root) != head.History {
		return nil
	}
	return peaks
}
