//go:build cgo

// BLS signatures by blst, which nodes use for its speed. Where it cannot run, each function hands over to bls_plain.go,
// which must accept exactly the same.

package ledger

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	blst "github.com/supranational/blst/bindings/go"

	"github.com/tallyport/quillway/ledger/blstcpu"
)

// HasFastVotes says that BLS signatures are blst's. Without it they take several times as long.
var HasFastVotes = blstcpu.CanRun

// VoteSecret is a signer's BLS private key.
type VoteSecret struct {
	scalar *blst.SecretKey
	plain  *plainSecret
}

// NewVoteSecret derives a key from 32 secret bytes.
func NewVoteSecret(seed [32]byte) *VoteSecret {
	if !blstcpu.CanRun {
		return &VoteSecret{plain: newPlainSecret(seed)}
	}
	return &VoteSecret{scalar: blst.KeyGen(seed[:])}
}

// Key returns the public key.
func (s *VoteSecret) Key() VoteKey {
	if !blstcpu.CanRun {
		return s.plain.key()
	}
	return VoteKey(new(blst.P2Affine).From(s.scalar).Compress())
}

func (s *VoteSecret) sign(message, suite []byte) VoteSignature {
	if !blstcpu.CanRun {
		return s.plain.sign(message, suite)
	}
	point := hashToCurve(message, suite)
	return VoteSignature(point.MultAssign(s.scalar).Compress()) // in constant time, like blst's Sign
}

// hashed has the points of the latest messages, since a signer checks a certificate for each statement that it votes on.
var hashed, _ = lru.New[string, blst.P1](256) // it fails only for a size below 1

func hashToCurve(message, suite []byte) blst.P1 {
	key := string(suite) + string(message) // suites are of one length
	point, kept := hashed.Get(key)
	if !kept {
		point = *blst.HashToG1(message, suite)
		hashed.Add(key, point)
	}
	return point
}

// Hint returns zeros if the signature is not a point.
func (s VoteSignature) Hint() (hint VoteHint) {
	if !blstcpu.CanRun {
		return hint
	}
	if point := new(blst.P1Affine).Uncompress(s[:]); point != nil {
		hint = VoteHint(point.Serialize()[len(s):])
	}
	return hint
}

// SumVotes adds up signatures of one statement. It does not check them. Hints, in the same order, only make it quicker.
func SumVotes(signatures []VoteSignature, hints ...VoteHint) (VoteSignature, error) {
	if !blstcpu.CanRun || len(signatures) == 0 {
		return plainSumVotes(signatures)
	}
	points := make(blst.P1Affines, len(signatures))
	for i := range signatures {
		if (i >= len(hints) || !takeHint(&points[i], signatures[i], hints[i])) && points[i].Uncompress(signatures[i][:]) == nil {
			return VoteSignature{}, fmt.Errorf("vote %d is not a point on the curve", i)
		}
	}
	return VoteSignature(points.Add().Compress()), nil
}

// takeHint sets point to the signature's, and reports false if the hint is wrong.
func takeHint(point *blst.P1Affine, signature VoteSignature, hint VoteHint) bool {
	const flagBits = 0xe0
	uncompressed := slices.Concat(signature[:], hint[:])
	uncompressed[0] &^= flagBits
	return point.Deserialize(uncompressed) != nil && VoteSignature(point.Compress()) == signature
}

// A keyPoint has one of its two fields.
type keyPoint struct {
	fast  *blst.P2Affine
	plain *plainKey
}

// decodeKey returns nil for a key that is not a point.
func decodeKey(key VoteKey) *keyPoint {
	var point keyPoint
	if blstcpu.CanRun {
		point.fast = new(blst.P2Affine).Uncompress(key[:])
	} else {
		point.plain = decodePlainKey(key)
	}
	if point == (keyPoint{}) {
		return nil
	}
	return &point
}

func isPublicKey(key *keyPoint) bool {
	if !blstcpu.CanRun {
		return !key.plain.IsIdentity()
	}
	return key.fast.KeyValidate()
}

// sumKeys needs at least one.
func sumKeys(keys []*keyPoint) *keyPoint {
	if !blstcpu.CanRun {
		plain := make([]*plainKey, len(keys))
		for i, key := range keys {
			plain[i] = key.plain
		}
		return &keyPoint{plain: sumPlainKeys(plain)}
	}
	points := make(blst.P2Affines, len(keys))
	for i, key := range keys {
		points[i] = *key.fast
	}
	return &keyPoint{fast: points.Add().ToAffine()}
}

var minusGenerator = sync.OnceValue(func() *blst.P2Affine { return new(blst.P2).Sub(blst.P2Generator()).ToAffine() })

// verifyVote stays on the calling goroutine, unlike blst's own Verify, and runs both pairings in one Miller loop,
// unlike its CoreVerify. The caller has made sure that the key is in its group.
func verifyVote(key *keyPoint, message, suite []byte, signature VoteSignature) error {
	if !blstcpu.CanRun {
		return plainVerifyVote(key.plain, message, suite, signature)
	}
	point := decodeVote(key, signature)
	if point == nil {
		return errBadVote
	}
	pairs, messagePoint := blst.PairingCtx(false, nil), hashToCurve(message, suite)
	blst.PairingRawAggregate(pairs, minusGenerator(), point)
	blst.PairingRawAggregate(pairs, key.fast, messagePoint.ToAffine())
	return checkProduct(pairs)
}

// decodeVote returns nil for a signature that is not in its group, and if it or the key is the identity.
func decodeVote(key *keyPoint, signature VoteSignature) *blst.P1Affine {
	point := new(blst.P1Affine).Uncompress(signature[:])
	if point == nil || !point.SigValidate(true) || key.fast.Equals(new(blst.P2Affine)) {
		return nil
	}
	return point
}

func checkProduct(pairs blst.Pairing) error {
	product, one := blst.PairingAsFp12(pairs), blst.Fp12One()
	if product.FinalExp(); !product.Equals(&one) {
		return errBadVote
	}
	return nil
}

// verifyFewVotes has one pairing for each vote and one more, and one final exponentiation, where each alone has two and one.
// Every signature σ′ but the first, and its message H′, is multiplied by a secret random factor r, so that errors cannot cancel:
//
//	e(σ + Σ rσ′, generator) = e(H, key) · Π e(rH′, key′)
func verifyFewVotes(votes []keyedVote) error {
	if !blstcpu.CanRun {
		return verifyApart(votes)
	}
	var sum blst.P1
	pairs := blst.PairingCtx(false, nil)
	for i, vote := range votes {
		decoded := decodeVote(vote.key, vote.signature)
		if decoded == nil {
			return errBadVote
		}
		var signature blst.P1
		signature.FromAffine(decoded)
		message := hashToCurve(vote.message, voteSuite)
		if i > 0 {
			var factor [factorBits / 8]byte
			rand.Read(factor[:])
			signature.MultAssign(factor[:], factorBits)
			message.MultAssign(factor[:], factorBits)
		}
		sum.AddAssign(&signature)
		blst.PairingRawAggregate(pairs, vote.key.fast, message.ToAffine())
	}
	blst.PairingRawAggregate(pairs, minusGenerator(), sum.ToAffine())
	return checkProduct(pairs)
}

// factorBits of randomness leave a false certificate one chance in 2^64 for each try.
const factorBits = 64

// verifyTogether costs one pairing for each signer, where certificates alone cost two each. Each
// signature σ and message H is multiplied by a secret random factor r, so that errors cannot cancel:
//
//	e(Σ rσ, generator) = Π e(Σ rH over the certificates that name the signer, its key)
func (s *SignerSet) verifyTogether(chainID Hash, anchors []Anchor) error {
	if !blstcpu.CanRun {
		return s.verifyEach(chainID, anchors)
	}
	factors := make([]byte, len(anchors)*factorBits/8)
	rand.Read(factors)
	signatures, messages := make(blst.P1Affines, len(anchors)), make(blst.P1s, len(anchors))
	err := inParallel(len(anchors), func(i int) error {
		a := &anchors[i]
		if err := s.checkQuorum(a.Certificate.Signers); err != nil {
			return err
		}
		if signatures[i].Uncompress(a.Certificate.Signature[:]) == nil || !signatures[i].SigValidate(true) {
			return errBadVote
		}
		message := blst.HashToG1(Signing(a.Height, a.Hash).Message(chainID), voteSuite)
		messages[i] = *message.MultAssign(factors[i*factorBits/8:], factorBits)
		return nil
	})
	if err != nil {
		return err
	}
	product, err := s.pairWithKeys(anchors, messages.ToAffine())
	if err != nil {
		return err
	}
	sum := signatures.Mult(factors, factorBits).ToAffine()
	if !blst.Fp12FinalVerify(product, blst.Fp12MillerLoop(blst.P2Generator().ToAffine(), sum)) {
		return errBadVote
	}
	return nil
}

// pairWithKeys returns the right side of verifyTogether's equation, short of its final exponentiation.
func (s *SignerSet) pairWithKeys(anchors []Anchor, messages blst.P1Affines) (*blst.Fp12, error) {
	pairings := slices.Repeat([]blst.Fp12{blst.Fp12One()}, len(s.Signers))
	err := inParallel(len(s.Signers), func(signer int) error {
		signed := make([]*blst.P1Affine, 0, len(anchors))
		for i := range anchors {
			if anchors[i].Certificate.Signers.Has(signer) {
				signed = append(signed, &messages[i])
			}
		}
		if len(signed) == 0 {
			return nil
		} else if s.point(signer) == nil {
			return errBadVote
		}
		pairings[signer] = *blst.Fp12MillerLoop(s.point(signer).fast, blst.P1AffinesAdd(signed).ToAffine())
		return nil
	})
	product := blst.Fp12One()
	for i := range pairings {
		product.MulAssign(&pairings[i])
	}
	return &product, err
}
