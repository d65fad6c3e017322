package finality

import (
	"context"
	"errors"
	"slices"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/chain/store"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	linksDir = "links"
	// baseBlocksPerSegment is part of the format on disk.
	baseBlocksPerSegment = 1024
	maxPathHashes        = 64
)

// A Link is an ancestry proof: a head, and the Merkle path from an earlier block to that head's history root. A
// link to the last valid anchor stands in for all the heads between two anchors.
type Link struct {
	BaseHeight uint64 // of the block that holds the head's anchor; only a hint
	Index      uint32 // among that block's anchors; only a hint
	Head       ledger.Head
	Ancestor   ledger.Hash
	Path       []ledger.Hash // from Ancestor to the history root
}

// NewLink makes the link from a chain's block at a height to its ancestor at another.
func NewLink(chain Chain, height, ancestorHeight uint64) (*Link, error) {
	signed, err := chain.Signed(height)
	if err != nil {
		return nil, err
	}
	link := &Link{Head: signed.Head}
	if link.Ancestor, err = chain.AncestorHash(ancestorHeight); err != nil {
		return nil, err
	}
	if link.Path, err = chain.ProveHistory(ancestorHeight, height); err != nil {
		return nil, err
	}
	return link, nil
}

// Answers reports whether the link has the wanted head, and proves its ancestor at the wanted AncestorHeight.
func (l *Link) Answers(want Want) bool {
	return l.Head.Height == want.Height && l.Head.Hash() == want.Hash && l.Head.Extras == l.Head.HashExtras() &&
		ledger.CheckMerklePath(l.Head.History, ledger.LeafHash(l.Ancestor[:]), want.AncestorHeight, l.Head.Height, l.Path) == nil
}

// Code implements codec.Value.
func (l *Link) Code(c *codec.Codec) {
	c.U64(&l.BaseHeight)
	c.U32(&l.Index)
	l.Head.Code(c)
	l.Ancestor.Code(c)
	codec.List(c, &l.Path, maxPathHashes)
}

// Links returns the stored links of the anchors from a base height on, until they reach either bound. The
// caller must check them, as it would a peer's.
func (tr *Tracker) Links(baseHeight uint64, maxLinks, maxBytes int) (links []Link) {
	// A base chain may go for a while with no anchor. After that the asker names a later height.
	const maxEmptyBaseBlocks = 64
	for empty := 0; empty < maxEmptyBaseBlocks && len(links) < maxLinks && maxBytes > 0; baseHeight++ {
		empty++
		offered := map[string]bool{}                                      // a file with a bad sector is kept beside its copy
		_ = tr.links.Read(baseHeight, nil, func(r store.LogRecord) bool { // what cannot be read is lacking
			var link Link
			if len(links) < maxLinks && !offered[string(r.Data)] && codec.Decode(r.Data, &link) == nil {
				offered[string(r.Data)] = true
				links, maxBytes, empty = append(links, link), maxBytes-len(r.Data), 0
			}
			return false
		})
	}
	slices.SortStableFunc(links, compareLinks)
	return links
}

// saveLinks writes the links that are not on disk already.
func (tr *Tracker) saveLinks(links []Link) error {
	var records []store.LogRecord
	for i := range links {
		record := store.LogRecord{Height: links[i].BaseHeight, Hash: links[i].Head.Hash(), Data: codec.Encode(&links[i])}
		if tr.links.Read(record.Height, &record.Hash, func(r store.LogRecord) bool { return slices.Equal(r.Data, record.Data) }) != nil {
			records = append(records, record)
		}
	}
	if len(records) == 0 {
		return nil
	}
	return tr.links.Append(records...)
}

// keepLinks makes the link of each anchor that becomes final, so that a node which starts years
// later needs neither the heads below it nor a peer that has them.
func (tr *Tracker) keepLinks(ctx context.Context) error {
	const linksPerSync = 256
	var last *View
	var next uint64 // the first base height that is not linked
	for ctx.Err() == nil {
		changed, view := tr.Changed(), tr.View()
		final := view.validAnchors[:countFinal(view.validAnchors, view.Fork)]
		if last == nil || len(last.validAnchors) == 0 {
			next = tr.firstUnlinked(final)
		} else {
			next = min(next, last.Fork.Shared(view.Fork)+1)
		}
		last = view
		var links []Link
		for ; len(final) > 0 && next <= final[len(final)-1].baseHeight && len(links) < linksPerSync; next++ {
			links = append(links, tr.linksOf(view.Fork.At(next), final)...)
		}
		if err := tr.saveLinks(links); err != nil {
			return err
		}
		if len(links) < linksPerSync {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	}
	return nil
}

// firstUnlinked returns the base height at which keepLinks resumes: the last that has a link, since a crash may
// have left it with only some of them.
func (tr *Tracker) firstUnlinked(final []validAnchor) uint64 {
	for _, valid := range slices.Backward(final) {
		_, err := tr.links.Hash(valid.baseHeight)
		if !errors.Is(err, store.ErrMissing) {
			return valid.baseHeight
		}
	}
	return tr.config.Genesis.Base.Height + 1
}

// MissingLinks lists the links that later nodes need, and that this node has not kept and cannot make: those from
// its first heads to an anchor whose head it skipped. It is empty until the anchor of the first head is in the View.
func (tr *Tracker) MissingLinks() (wants []Want) {
	view, firstHead := tr.View(), tr.config.Chain.FirstHead()
	i := firstCovering(view.validAnchors, firstHead)
	if firstHead <= 1 || i == len(view.validAnchors) {
		return nil
	}
	last, first := lastOf(tr.config.Genesis, view.validAnchors[:i]), view.validAnchors[i]
	for baseHeight := last.baseHeight; baseHeight <= first.baseHeight; baseHeight++ {
		block := view.Fork.At(baseHeight)
		for index := 0; block != nil && index < len(block.Anchors); index++ {
			a := &block.Anchors[index]
			between := (baseHeight > last.baseHeight || index > last.index) && (baseHeight < first.baseHeight || index <= first.index)
			if !between || !last.counts(block, a) {
				continue
			}
			signed, err := tr.config.Chain.Signed(a.Height)
			if err != nil || signed.Hash() != a.Hash || a.Height <= last.height {
				continue
			}
			_, belongs := signed.SignersAfter(last.epoch, last.signers)
			kept := tr.links.Read(baseHeight, (*[32]byte)(&a.Hash), func(store.LogRecord) bool { return true }) == nil
			if !kept && (a.Hash == first.hash && baseHeight == first.baseHeight || !belongs) {
				wants = append(wants, Want{Height: a.Height, Hash: a.Hash, BaseHeight: baseHeight, AncestorHeight: last.height})
			}
		}
	}
	return wants
}

// KeepLink saves a link that Answers one of MissingLinks.
func (tr *Tracker) KeepLink(want Want, link Link) error {
	block := tr.View().Fork.At(want.BaseHeight)
	if block == nil {
		return nil
	}
	index := slices.IndexFunc(block.Anchors, func(a base.Anchor) bool { return a.Hash == want.Hash })
	link.BaseHeight, link.Index = want.BaseHeight, uint32(max(index, 0))
	return tr.saveLinks([]Link{link})
}

// linksOf returns the links of a base block's valid anchors, and of those that are invalid for skipping a
// switch, since only the head shows that. It leaves out any that the disk cannot give: other peers have them.
func (tr *Tracker) linksOf(block *base.Block, final []validAnchor) (links []Link) {
	if block == nil {
		return nil
	}
	before := countThrough(final, block.Height-1)
	for index, a := range block.Anchors {
		last := lastOf(tr.config.Genesis, final[:before])
		valid := before < len(final) && final[before].baseHeight == block.Height && final[before].index == index
		if valid {
			before++
		}
		if a.Height <= last.height || !last.counts(block, &a) {
			continue
		}
		link, err := NewLink(tr.config.Chain, a.Height, last.height)
		if err != nil || link.Head.Hash() != a.Hash {
			continue
		}
		_, belongs := link.Head.SignersAfter(last.epoch, last.signers)
		if valid || !belongs {
			link.BaseHeight, link.Index = block.Height, uint32(index)
			links = append(links, *link)
		}
	}
	return links
}
