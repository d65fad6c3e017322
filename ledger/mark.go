package ledger

import (
	"errors"
	"fmt"

	"github.com/tallyport/quillway/ledger/codec"
)

// A Mark is what one base block says of the signed chain. Every node that has judged the anchors up to that block works out
// the same mark, so a quorum can certify it. Under SignedStatus each head carries the newest mark that the chain has, and
// that alone gives every block its status.
//
// The zero Mark is a chain's until its first. It calls every block confirmed.
type Mark struct {
	BaseHeight uint64
	BaseHash   Hash
	Anchored   uint64 // the highest block that an anchor covers; a reorg may lower it, as far as Final
	Final      uint64 // the highest block whose anchor has been FinalDepth deep
}

// Code implements codec.Value.
func (m *Mark) Code(c *codec.Codec) {
	c.U64(&m.BaseHeight)
	m.BaseHash.Code(c)
	c.U64(&m.Anchored)
	c.U64(&m.Final)
}

// Statement is what signers vote for. A signer may vote for any number of marks, since each is true of its own base block.
func (m Mark) Statement() Statement {
	return Statement{Kind: KindMark, Height: m.BaseHeight, Hash: hashOf("mark", &m)}
}

// Status is that of the block at a height, which must be no higher than the head that has this mark.
func (m Mark) Status(height uint64) string {
	switch {
	case height <= m.Final:
		return StatusAtDepth(FinalDepth)
	case height <= m.Anchored:
		return StatusAtDepth(1)
	}
	return StatusAtDepth(0)
}

// Supersedes reports whether a chain may go on from an earlier mark to this one.
func (m Mark) Supersedes(earlier Mark) bool {
	return m.BaseHeight > earlier.BaseHeight && m.Final >= earlier.Final && m.Anchored >= m.Final
}

// A CertifiedMark is a mark with a quorum's votes.
type CertifiedMark struct {
	Mark
	Signers     Hash // of the set that voted, whose blocks alone can carry it
	Certificate Certificate
}

// Code implements codec.Value.
func (m *CertifiedMark) Code(c *codec.Codec) {
	m.Mark.Code(c)
	m.Signers.Code(c)
	m.Certificate.Code(c)
}

// HasSignedStatus reports whether the tip's mark is what gives statuses. A network that has switched to SignedStatus keeps
// the earlier rule, by which each gateway reads statuses from its own base node, until its first mark.
func (t *Tip) HasSignedStatus() bool { return t.Mark != Mark{} || t.Genesis.Settings.Has(SignedStatus) }

// SetMark gives the head after a tip its mark: the offered one if that fits, and otherwise the tip's. The offer may be nil.
func (h *Head) SetMark(tip *Tip, offered *CertifiedMark) {
	h.Mark, h.MarkCertificate = tip.Mark, nil
	if offered != nil && offered.Signers == tip.Signers.Hash() && tip.TakesMark(offered.Mark) {
		h.Mark, h.MarkCertificate = offered.Mark, &offered.Certificate
	}
	h.Extras = h.HashExtras()
}

// TakesMark reports whether the next block may bring a mark, if the signers of that block have certified it.
func (t *Tip) TakesMark(m Mark) bool {
	return t.Settings.Has(SignedStatus) && m.Supersedes(t.Mark) && m.Anchored <= t.Height
}

// checkMarkLink checks all of the next head's mark but the signatures.
func (t *Tip) checkMarkLink(next *Head) error {
	switch {
	case next.MarkCertificate == nil && next.Mark != t.Mark:
		return errors.New("its mark is not its parent's, and has no certificate")
	case next.MarkCertificate != nil && !t.TakesMark(next.Mark):
		return fmt.Errorf("its mark of base block %d does not follow its parent's, of base block %d", next.Mark.BaseHeight, t.Mark.BaseHeight)
	}
	return nil
}
