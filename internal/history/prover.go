package history

import (
	"cmp"
	"errors"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/ledger"
)

// ErrBaseUnread means that an answer needs a base block which is damaged on the disk.
var ErrBaseUnread = errors.New("this gateway cannot read its copy of the base chain, and is fetching it again; try again, or ask another")

// A Prover makes proofs that can be checked offline.
type Prover struct {
	*Reader
	View         *finality.View // gives the anchors
	KnownSigners string         // the ID of the changes of signers that the client has checked, which proofs leave out

	changes *lineage // read once, since all of a bundle's blocks share its switches
}

// Receipt proves a transfer, and its anchor if it has one.
func (p *Prover) Receipt(e *Entry) (*ledger.Receipt, error) {
	height := e.Place.Height()
	signed, err := p.Signed(height)
	if err != nil {
		return nil, err
	}
	r := &ledger.Receipt{Transfer: e.Transfer, Position: uint32(e.Place.Position()), Header: signed.Header, Certificate: signed.Certificate}
	r.Path, err = p.transferPath(e.Place)
	if err != nil {
		return nil, err
	}
	r.Settlement, err = p.Settlement(height)
	if err != nil {
		return nil, err
	}
	top := height
	if r.Settlement != nil {
		top = cmp.Or(r.Settlement.Anchored, &r.Header).Height
	}
	r.Retirement, r.Switches, err = p.attest(top)
	return r, err
}

// Header proves a committed block's header.
func (p *Prover) Header(height uint64) (*ledger.HeaderProof, error) {
	signed, err := p.Signed(height)
	if err != nil {
		return nil, err
	}
	proof := &ledger.HeaderProof{Header: signed.Header, Certificate: signed.Certificate}
	if height > 0 {
		proof.Retirement, proof.Switches, err = p.attest(height)
	}
	return proof, err
}

// attest returns the last two fields of a proof whose highest block is top.
func (p *Prover) attest(top uint64) (retirement []ledger.Hash, switches ledger.Lineage, err error) {
	if p.changes == nil {
		p.changes, err = p.shownLineage()
	}
	if err != nil {
		return nil, nil, err
	}
	if needed := p.changes.blocks.For(top); len(needed) > 0 && needed[len(needed)-1].Height > top {
		retirement, err = p.HistoryPath(top, needed[len(needed)-1].Height)
	}
	return retirement, p.changes.switchesFor(top, p.KnownSigners), err
}

// shownLineage is lineage without the blocks that a halted gateway may not show.
func (p *Prover) shownLineage() (*lineage, error) {
	l, err := p.lineage()
	if err != nil || !p.View.Halted {
		return l, err
	}
	return &lineage{blocks: l.blocks.Below(p.View.FinalHeight + 1), counts: l.counts}, nil
}

// Settlement links a block to its anchor. It returns nil if the block has none.
func (p *Prover) Settlement(height uint64) (*ledger.Settlement, error) {
	if height > p.View.AnchoredHeight {
		return nil, nil
	}
	cover, ok := p.View.Cover(height)
	if !ok {
		return nil, ErrBaseUnread
	}
	cover = p.pastHoles(cover)
	settlement := &ledger.Settlement{Transaction: cover.Transaction, Position: cover.Index, Path: cover.Path}
	if cover.Height > height {
		anchored, err := p.Signed(cover.Height)
		if err != nil {
			return nil, err
		}
		settlement.Anchored = &anchored.Header
		settlement.HistoryPath, err = p.HistoryPath(height, cover.Height)
		if err != nil {
			return nil, err
		}
	}
	for above := range min(cover.Depth, ledger.FinalDepth) {
		block := p.View.Fork.At(cover.Base.Height + above)
		if block == nil {
			return nil, ErrBaseUnread
		}
		settlement.BaseHeaders, settlement.BaseTip = append(settlement.BaseHeaders, block.Header), block.Hash
	}
	return settlement, nil
}

// pastHoles returns a later final anchor in place of one whose block has been lost with its head. Any anchor above a
// block proves that block.
func (p *Prover) pastHoles(cover finality.Cover) finality.Cover {
	for cover.Height < p.chain.FirstHead() {
		_, err := p.Signed(cover.Height)
		hole := chain.HoleIn(err)
		if hole == nil {
			break
		}
		later, ok := p.View.Cover(max(hole.Last, cover.Height) + 1)
		if !ok || later.Depth < ledger.FinalDepth {
			break
		}
		cover = later
	}
	return cover
}
