//go:build cgo

// BLS signatures by blst, which nodes use for its speed. bls_nocgo.go must accept exactly the same.

package ledger

import (
	"crypto/rand"
	"fmt"
	"slices"

	blst "github.com/supranational/blst/bindings/go"
)

// VoteSecret is a signer's BLS private key.
type VoteSecret struct{ scalar *blst.SecretKey }

// NewVoteSecret derives a key from 32 secret bytes.
func NewVoteSecret(seed [32]byte) *VoteSecret { return &VoteSecret{blst.KeyGen(seed[:])} }

// Key returns the public key.
func (s *VoteSecret) Key() VoteKey { return VoteKey(new(blst.P2Affine).From(s.scalar).Compress()) }

func (s *VoteSecret) sign(message, suite []byte) VoteSignature {
	return VoteSignature(new(blst.P1Affine).Sign(s.scalar, message, suite).Compress())
}

// SumVotes adds up signatures of one statement. It does not check them.
func SumVotes(signatures []VoteSignature) (VoteSignature, error) {
	var sum blst.P1Aggregate
	var point blst.P1Affine
	for i := range signatures {
		if point.Uncompress(signatures[i][:]) == nil || !sum.Add(&point, false) {
			return VoteSignature{}, fmt.Errorf("vote %d is not a point on the curve", i)
		}
	}
	return VoteSignature(sum.ToAffine().Compress()), nil
}

type keyPoint = blst.P2Affine

// decodeKey returns nil for a key that is not a point.
func decodeKey(key VoteKey) *keyPoint { return new(keyPoint).Uncompress(key[:]) }

func isPublicKey(key *keyPoint) bool { return key.KeyValidate() }

func sumKeys(keys []*keyPoint) *keyPoint {
	var sum blst.P2Aggregate
	for _, key := range keys {
		sum.Add(key, false)
	}
	return sum.ToAffine()
}

var minusGenerator = new(blst.P2).Sub(blst.P2Generator()).ToAffine()

// verifyVote stays on the calling goroutine, unlike blst's own Verify, and runs both pairings in one Miller loop,
// unlike its CoreVerify.
func verifyVote(key *keyPoint, message, suite []byte, signature VoteSignature) error {
	point := new(blst.P1Affine).Uncompress(signature[:])
	if point == nil || !point.SigValidate(true) || !isPublicKey(key) {
		return errBadVote
	}
	pairs := blst.PairingCtx(false, nil)
	blst.PairingRawAggregate(pairs, minusGenerator, point)
	blst.PairingRawAggregate(pairs, key, blst.HashToG1(message, suite).ToAffine())
	product, one := blst.PairingAsFp12(pairs), blst.Fp12One()
	if product.FinalExp(); !product.Equals(&one) {
		return errBadVote
	}
	return nil
}

// factorBits of randomness leave a false certificate one chance in 2^64 for each try.
const factorBits = 64

// verifyTogether costs one pairing for each signer, where certificates alone cost two each. Each
// signature σ and message H is multiplied by a secret random factor r, so that errors cannot cancel:
//
//	e(Σ rσ, generator) = Π e(Σ rH over the certificates that name the signer, its key)
func (s *SignerSet) verifyTogether(chainID Hash, anchors []Anchor) error {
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
		pairings[signer] = *blst.Fp12MillerLoop(s.point(signer), blst.P1AffinesAdd(signed).ToAffine())
		return nil
	})
	product := blst.Fp12One()
	for i := range pairings {
		product.MulAssign(&pairings[i])
	}
	return &product, err
}
