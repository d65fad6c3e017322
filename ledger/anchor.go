package ledger

import (
	"bytes"
	"crypto/ed25519"
	"errors"

	"github.com/tallyport/quillway/ledger/codec"
)

// FinalDepth is the depth of an anchor, in base blocks, at which the blocks it covers are final.
const FinalDepth = 6

// An operation on the base chain starts with one of these marks.
const (
	anchorMark     = "QWa"
	commitmentMark = "QWc"
)

func parseOp(op []byte, mark string, v codec.Value) error {
	body, ok := bytes.CutPrefix(op, []byte(mark))
	if !ok {
		return errors.New("another kind of operation")
	}
	return codec.Decode(body, v)
}

// Anchor settles a block, and all before it, on the base chain. Anyone may post one.
type Anchor struct {
	Height      uint64
	Hash        Hash
	Certificate Certificate
}

// ParseAnchor reads an operation from the base chain.
func ParseAnchor(op []byte) (Anchor, error) {
	p, err := ParsePosting(op)
	return p.Anchor, err
}

// Op returns the bytes to post on the base chain.
func (a *Anchor) Op() []byte { return (&Posting{Anchor: *a}).Op() }

// Verify checks that a quorum of this set signed the block.
func (a *Anchor) Verify(chainID Hash, signers *SignerSet) error {
	return signers.Verify(chainID, Signing(a.Height, a.Hash), a.Certificate)
}

// Code implements codec.Value.
func (a *Anchor) Code(c *codec.Codec) {
	c.U64(&a.Height)
	a.Hash.Code(c)
	a.Certificate.Code(c)
}

// A Posting is an anchor as the base chain holds it. Only a few anchors count in each base block, but a
// producer that signs its posting has a reserved place, which an outsider's junk cannot take.
type Posting struct {
	Anchor
	Producer   Key    // zero if it is not signed
	BaseHeight uint64 // of the producer's base tip, so that its older postings cannot displace this one
	Signature  Signature
}

// NewPosting signs an anchor as a producer's.
func NewPosting(chainID Hash, key ed25519.PrivateKey, anchor Anchor, baseHeight uint64) Posting {
	p := Posting{Anchor: anchor, Producer: KeyOf(key), BaseHeight: baseHeight}
	p.Signature = Sign(key, p.message(chainID))
	return p
}

// ParsePosting reads an operation from the base chain. It checks no signature.
func ParsePosting(op []byte) (p Posting, err error) {
	err = parseOp(op, anchorMark, &p)
	return p, err
}

// Op returns the bytes to post on the base chain.
func (p *Posting) Op() []byte { return codec.Append([]byte(anchorMark), p) }

// Signed reports whether the posting's producer signed it for this chain.
func (p *Posting) Signed(chainID Hash) bool {
	return p.Producer != (Key{}) && p.Producer.Verify(p.message(chainID), p.Signature)
}

func (p *Posting) message(chainID Hash) []byte {
	all := tagged("posting", chainID[:], p)
	return all[:len(all)-len(p.Signature)]
}

// Code implements codec.Value. A posting ends its operation, so its length tells whether it is signed.
func (p *Posting) Code(c *codec.Codec) {
	p.Anchor.Code(c)
	if c.Decoding() && len(c.Rest()) > 0 || p.Producer != (Key{}) {
		p.Producer.Code(c)
		c.U64(&p.BaseHeight)
		c.Fixed(p.Signature[:])
	}
}

// Commitment is a producer's bid to win the base block at one height.
type Commitment struct {
	Producer
	Burn       uint64
	BaseHeight uint64
	Signature  Signature
}

// NewCommitment signs a bid.
func NewCommitment(chainID Hash, key ed25519.PrivateKey, address string, burn, baseHeight uint64) Commitment {
	m := Commitment{Producer: Producer{Key: KeyOf(key), Address: address}, Burn: burn, BaseHeight: baseHeight}
	m.Signature = Sign(key, m.message(chainID))
	return m
}

// ParseCommitment reads an operation from the base chain, and checks its signature.
func ParseCommitment(chainID Hash, op []byte) (m Commitment, err error) {
	if err := parseOp(op, commitmentMark, &m); err != nil {
		return Commitment{}, err
	}
	if !m.Key.Verify(m.message(chainID), m.Signature) {
		return Commitment{}, errors.New("the commitment was not signed by its producer for this chain")
	}
	return m, nil
}

// Op returns the bytes to post on the base chain.
func (m *Commitment) Op() []byte { return codec.Append([]byte(commitmentMark), m) }

func (m *Commitment) message(chainID Hash) []byte {
	all := tagged("commitment", chainID[:], m)
	return all[:len(all)-len(m.Signature)]
}

// Code implements codec.Value.
func (m *Commitment) Code(c *codec.Codec) {
	m.Producer.Code(c)
	c.U64(&m.Burn)
	c.U64(&m.BaseHeight)
	c.Fixed(m.Signature[:])
}
