package ledger

import (
	"encoding/hex"
	"errors"

	"github.com/tallyport/quillway/ledger/codec"
)

// Kind says what a statement means.
type Kind uint8

// The kinds of statement. A proposal and an answer are signed with a node's ed25519 key. Signers vote on the rest with
// their BLS keys.
const (
	KindReady   Kind = iota + 1 // let this turn begin
	KindPledge                  // in this turn I back this block
	KindLock                    // in this turn I hold to this block
	KindSign                    // this is the block at this height, for ever
	KindApprove                 // this signer set may follow ours
	KindPropose                 // in my turn I offer this block
	KindAnswer                  // this is how far I am, in reply to your nonce
	KindMark                    // this base block anchors so much, and makes so much final
)

var kindNames = [...]string{"unknown", "ready", "pledge", "lock", "sign", "approve", "propose", "answer", "mark"}

func (k Kind) String() string {
	if int(k) < len(kindNames) {
		return kindNames[k]
	}
	return kindNames[0]
}

// Statement is what a signer or producer signs. Fields that its kind does not use are zero.
type Statement struct {
	Kind   Kind
	Turn   Turn
	Height uint64
	Hash   Hash
}

// Signing is the statement that confirms a block. It names no turn, so two at one height are
// proof of lying by themselves.
func Signing(height uint64, hash Hash) Statement {
	return Statement{Kind: KindSign, Height: height, Hash: hash}
}

// Message returns the bytes that are signed.
func (s Statement) Message(chainID Hash) []byte { return tagged("statement", chainID[:], &s) }

// Code implements codec.Value.
func (s *Statement) Code(c *codec.Codec) {
	c.U8((*uint8)(&s.Kind))
	s.Turn.Code(c)
	c.U64(&s.Height)
	s.Hash.Code(c)
}

// Votes are BLS12-381 signatures in G1, under the IETF proof-of-possession scheme.
var (
	voteSuite       = []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
	possessionSuite = []byte("BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
)

// VoteKey is a signer's compressed BLS public key. Its text form is hex.
type VoteKey [96]byte

// MarshalText implements encoding.TextMarshaler.
func (k VoteKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *VoteKey) UnmarshalText(text []byte) error { return decodeHex(k[:], text) }

// VoteSignature is a compressed BLS signature, or a sum of them. Its text form is hex.
type VoteSignature [48]byte

// MarshalText implements encoding.TextMarshaler.
func (s VoteSignature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *VoteSignature) UnmarshalText(text []byte) error { return decodeHex(s[:], text) }

// A VoteHint is the coordinate that a compressed signature leaves out. It spares whoever adds the vote up a square root,
// which is nearly all of that work. A wrong hint is ignored, so nobody need trust or sign one.
type VoteHint [48]byte

// Possession proves that the key's owner has its secret. Without it, a key made from other
// signers' keys could forge a sum of their votes.
func (s *VoteSecret) Possession() VoteSignature {
	key := s.Key()
	return s.sign(key[:], possessionSuite)
}

// Vote signs a statement.
func (s *VoteSecret) Vote(chainID Hash, statement Statement) VoteSignature {
	return s.sign(statement.Message(chainID), voteSuite)
}

var errBadVote = errors.New("the signature does not match")

// Certificate is the sum of a quorum's votes for one statement.
type Certificate struct {
	Signers   Bitmap
	Signature VoteSignature
}

// Code implements codec.Value.
func (x *Certificate) Code(c *codec.Codec) {
	c.Bytes((*[]byte)(&x.Signers), MaxSigners/8)
	c.Fixed(x.Signature[:])
}

// Bitmap is a set of signer indexes: signer i is bit i%8 of byte i/8, counting from the lowest.
type Bitmap []byte

// NewBitmap returns an empty bitmap for a set of this many signers.
func NewBitmap(signers int) Bitmap { return make(Bitmap, (signers+7)/8) }

// Set adds a signer.
func (b Bitmap) Set(i int) { b[i/8] |= 1 << (i % 8) }

// Has reports whether a signer is present.
func (b Bitmap) Has(i int) bool { return i >= 0 && i/8 < len(b) && b[i/8]&(1<<(i%8)) != 0 }

// Indexes lists the signers in order.
func (b Bitmap) Indexes() []int {
	indexes := make([]int, 0, 8*len(b))
	for i := range 8 * len(b) {
		if b.Has(i) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}
