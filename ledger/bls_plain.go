// BLS signatures in Go alone, for wallets on phones, Windows and in browsers, and for processors on which blst cannot run.
// It must accept exactly what bls_cgo.go does, and the client's tests hold both to the same vectors.

package ledger

import (
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"

	curve "github.com/cloudflare/circl/ecc/bls12381"
)

type plainSecret struct{ scalar curve.Scalar }

// newPlainSecret derives a key from 32 secret bytes, by the IETF draft's KeyGen.
func newPlainSecret(seed [32]byte) *plainSecret {
	s := new(plainSecret)
	for salt := sha256.Sum256([]byte("BLS-SIG-KEYGEN-SALT-")); s.scalar.IsZero() == 1; salt = sha256.Sum256(salt[:]) {
		wide, _ := hkdf.Key(sha256.New, append(seed[:], 0), salt[:], "\x00\x30", 48) // fails only for other lengths
		s.scalar.SetBytes(wide)
	}
	return s
}

func (s *plainSecret) key() VoteKey {
	var key curve.G2
	key.ScalarMult(&s.scalar, curve.G2Generator())
	return VoteKey(key.BytesCompressed())
}

func (s *plainSecret) sign(message, suite []byte) VoteSignature {
	var point curve.G1
	point.Hash(message, suite)
	point.ScalarMult(&s.scalar, &point)
	return VoteSignature(point.BytesCompressed())
}

func plainSumVotes(signatures []VoteSignature) (VoteSignature, error) {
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

type plainKey = curve.G2

// decodePlainKey returns nil for a key that is not a point of the group.
func decodePlainKey(key VoteKey) *plainKey {
	point := new(plainKey)
	if point.SetBytes(key[:]) != nil {
		return nil
	}
	return point
}

func sumPlainKeys(keys []*plainKey) *plainKey {
	sum := new(plainKey)
	sum.SetIdentity()
	for _, key := range keys {
		sum.Add(sum, key)
	}
	return sum
}

func plainVerifyVote(key *plainKey, message, suite []byte, signature VoteSignature) error {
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
