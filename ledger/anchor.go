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
func ParseAnchor(op []byte) (a Anchor, err error) {
	err = parseOp(op, anchorMark, &a)
	return a, err
}

// Op returns the bytes to post on the base chain.
func (a *Anchor) Op() []byte { return codec.Append([]byte(anchorMark), a) }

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
