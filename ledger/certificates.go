package ledger

import (
	"crypto/rand"
	"runtime"
	"slices"
	"sync/atomic"

	blst "github.com/supranational/blst/bindings/go"
	"golang.org/x/sync/errgroup"
)

// factorBits of randomness leave a false certificate one chance in 2^64 for each try.
const factorBits = 64

// VerifyAll checks many blocks' certificates as Anchor.Verify would, on every core. It does not say
// which one is false.
//
// Alone, each costs two pairings. Here each signature σ and message H is multiplied by a secret
// random factor r, so that errors cannot cancel, and there is one pairing for each signer:
//
//	e(Σ rσ, generator) = Π e(Σ rH over the certificates that name the signer, its key)
func (s *SignerSet) VerifyAll(chainID Hash, anchors []Anchor) error {
	if len(anchors) <= 1+len(s.Signers)/4 { // too few to pay for those pairings
		return inParallel(len(anchors), func(i int) error { return anchors[i].Verify(chainID, s) })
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

// pairWithKeys returns the right side of VerifyAll's equation, short of its final exponentiation.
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

// inParallel calls work for 0 to n-1 on every core, until one fails.
func inParallel(n int, work func(i int) error) error {
	var next atomic.Int64
	var group errgroup.Group
	for range min(n, runtime.GOMAXPROCS(0)) {
		group.Go(func() error {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				if err := work(i); err != nil {
					next.Store(int64(n))
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
