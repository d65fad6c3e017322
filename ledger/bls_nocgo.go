//go:build !cgo

// BLS signatures in Go alone, for wallets on phones, Windows and in browsers. It must accept exactly
// what bls_cgo.go does, and the client's tests hold both to the same vectors.

package ledger

import (
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"

	curve "github.com/cloudflare/circl/ecc/bls12381"
)

// VoteSecret is a signer's BLS private key.
type VoteSecret struct{ scalar curve.Scalar }

// NewVoteSecret derives a key from 32 secret bytes, by the IETF draft's KeyGen.
func NewVoteSecret(seed [32]byte) *VoteSecret {
	s := new(VoteSecret)
	for salt := sha256.Sum256([]byte("BLS-SIG-KEYGEN-SALT-")); s.scalar.IsZero() == 1; salt = sha256.Sum256(salt[:]) {
		wide, _ := hkdf.Key(sha256.New, append(seed[:], 0), salt[:], "\x00\x30", 48) // fails only for other lengths
		s.scalar.SetBytes(wide)
	}
	return s
}

// Key returns the public key.
func (s *VoteSecret) Key() VoteKey {
	var key curve.G2
	key.ScalarMult(&s.scalar, curve.G2Generator())
	return VoteKey(key.BytesCompressed())
}

func (s *VoteSecret) sign(message, suite []byte) VoteSignature {
	var point curve.G1
	point.Hash(message, suite)
	point.ScalarMult(&s.scalar, &point)
	return VoteSignature(point.BytesCompressed())
}

// SumVotes adds up signatures of one statement. It does not check them.
func SumVotes(signatures []VoteSignature) (VoteSignature, error) {
	var sum, point curve.G1
	sum.SetIdentity()
	for i := range signatures {
		if point.SetBytes(signatures[i][:]) != nil {
			return VoteSignature{}, fmt.Errorf("vote %d is not a point of the group", i)
		}
		sum.Add(&sum, &point)
	}
	return VoteSignature(sum.BytesCompressed()), nil
}

type keyPoint = curve.G2

// decodeKey returns nil for a key that is not a point of the group.
func decodeKey(key VoteKey) *keyPoint {
	point := new(keyPoint)
	if point.SetBytes(key[:]) != nil {
		return nil
	}
	return point
}

func isPublicKey(key *keyPoint) bool { return !key.IsIdentity() }

func sumKeys(keys []*keyPoint) *keyPoint {
	sum := new(keyPoint)
	sum.SetIdentity()
	for _, key := range keys {
		sum.Add(sum, key)
	}
	return sum
}

func verifyVote(key *keyPoint, message, suite []byte, signature VoteSignature) error {
	var point, hashed curve.G1
	if point.SetBytes(signature[:]) != nil || point.IsIdentity() || key.IsIdentity() {
		return errBadVote
	}
	hashed.Hash(message, suite)
	if !curve.ProdPairFrac([]*curve.G1{&hashed, &point}, []*curve.G2{key, curve.G2Generator()}, []int{1, -1}).IsIdentity() {
		return errBadVote
	}
	return nil
}

func (s *SignerSet) verifyTogether(chainID Hash, anchors []Anchor) error {
	return s.verifyEach(chainID, anchors)
}
