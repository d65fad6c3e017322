package finality

import (
	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	// rulingsPerSave bounds the final anchors that a restart judges again.
	rulingsPerSave = 64
	// maxPrecedents fit in maxFileBytes, and last twenty years of ten-minute base blocks.
	maxPrecedents = 1 << 20
)

// precedents are the first rulings, all final. Without them every start would check a certificate
// and read a head for each anchor since the genesis.
type precedents struct {
	baseHash ledger.Hash // of the block that holds the last
	rulings  []ruling
}

// extend takes in the final rulings of a fork, once enough are new.
func (p *precedents) extend(final []ruling, fork *base.Fork) {
	if len(final) < len(p.rulings)+rulingsPerSave || len(final) > maxPrecedents {
		return
	}
	if block := fork.At(final[len(final)-1].baseHeight); block != nil {
		*p = precedents{block.Hash, final}
	}
}

// followPrecedents starts a docket after its precedents, and reports whether they hold: a verdict
// depends only on the two chains below it, and one hash vouches for each.
func (d *docket) followPrecedents() bool {
	saved := d.record.precedents
	if len(saved.rulings) == 0 {
		return false
	}
	last := saved.rulings[len(saved.rulings)-1]
	if block := d.fork.At(last.baseHeight); block == nil || block.Hash != saved.baseHash || !d.isOurs(last.height, last.hash) {
		return false
	}
	rulings := make([]ruling, len(saved.rulings))
	for i, r := range saved.rulings {
		if r.signers = d.signersAt(r.height + 1); r.signers == nil {
			return false
		}
		rulings[i] = r
	}
	d.rulings, d.held, d.trail = rulings, len(rulings), trail{end: last.height}
	d.next = place{baseHeight: last.baseHeight, index: last.index + 1}
	return true
}

// Code implements codec.Value.
func (p *precedents) Code(c *codec.Codec) {
	p.baseHash.Code(c)
	codec.List(c, &p.rulings, maxPrecedents)
}

// Code implements codec.Value. It leaves out the signers, which the chain knows.
func (r *ruling) Code(c *codec.Codec) {
	c.U64(&r.height)
	r.hash.Code(c)
	c.U64(&r.baseHeight)
	index := uint32(r.index)
	if c.U32(&index); c.Decoding() {
		r.index = int(index)
	}
}
