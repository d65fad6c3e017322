package audit

import (
	"context"
	"errors"

	"github.com/tallyport/quillway/ledger"
)

// checkMarkLink checks that a block repeats its parent's mark, or brings a later one that its signers certified.
func (a *auditor) checkMarkLink(b, parent *block) {
	m, before := b.Mark, parent.Mark
	if b.MarkCertificate == nil {
		a.require(CheckCertificate, m == before, "block %d has another mark than its parent, and no certificate of it", b.Height)
		return
	}
	err := b.jury.certified(m.Statement(), *b.MarkCertificate)
	a.require(CheckCertificate, err == nil, "the mark in block %d: %v", b.Height, err)
	a.require(CheckDepth, m.BaseHeight > before.BaseHeight && m.Final <= m.Anchored && m.Anchored < b.Height, "the mark in block %d does not follow its parent's", b.Height)
	a.require(CheckFinalKept, m.Final >= before.Final, "the mark in block %d takes the final height from %d to %d", b.Height, before.Final, m.Final)
}

// fetchMarked returns the blocks that bring a mark, and adds the base blocks that they name to the tree.
func (a *auditor) fetchMarked(ctx context.Context, t *baseTree) (marked []*block, _ error) {
	for i := range a.chain.blocks {
		b := &a.chain.blocks[i]
		if b.MarkCertificate == nil {
			continue
		}
		named, err := t.block(ctx, b.Mark.BaseHash)
		if err != nil && !errors.Is(err, errNotFound) {
			return nil, err
		}
		if named != nil || !a.excusesMissingBase("a mark", b.Mark.Anchored) {
			marked = append(marked, b)
		}
	}
	return marked, nil
}

// checkMark checks that a block's new mark says exactly what its base block does. A final height outlives its anchor.
func (a *auditor) checkMark(t *baseTree, b *block) {
	m, named := b.Mark, t.blocks[b.Mark.BaseHash]
	if !a.require(CheckDepth, named != nil && named.height == m.BaseHeight, "the mark in block %d names %s, which the base chain never had at height %d", b.Height, m.BaseHash, m.BaseHeight) {
		return
	}
	final := max(named.buried().anchored, a.chain.blocks[b.Height-1].Mark.Final)
	want := ledger.Mark{BaseHeight: named.height, BaseHash: named.hash, Anchored: max(named.anchored, final), Final: final}
	a.requireAnchor(CheckDepth, m.Anchored, m == want, "the mark in block %d has %d anchored and %d final, but its base block gives %d and %d",
		b.Height, m.Anchored, m.Final, want.Anchored, want.Final)
}
