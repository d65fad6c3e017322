package ledger

import (
	"cmp"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// VerifyAll checks many blocks' certificates as Anchor.Verify would, on every core. It does not say
// which one is false.
func (s *SignerSet) VerifyAll(chainID Hash, anchors []Anchor) error {
	if len(anchors) <= 1+len(s.Signers)/4 { // too few to pay for a pairing for each signer
		return s.verifyEach(chainID, anchors)
	}
	return s.verifyTogether(chainID, anchors)
}

func (s *SignerSet) verifyEach(chainID Hash, anchors []Anchor) error {
	return inParallel(len(anchors), func(i int) error { return anchors[i].Verify(chainID, s) })
}

// Votes is a signature that is said to be the sum of some signers' votes for a statement.
type Votes struct {
	Statement Statement
	Signers   []int
	Signature VoteSignature
}

// VerifyBoth is VerifyVotes for two sums, at about three quarters of the cost. It does not say which one is false.
func (s *SignerSet) VerifyBoth(chainID Hash, one, other Votes) error {
	key, err := s.keyOf(one.Signers)
	otherKey, otherErr := s.keyOf(other.Signers)
	if err = cmp.Or(err, otherErr); err != nil {
		return err
	}
	return verifyTwoVotes(keyedVote{key, one.Statement.Message(chainID), one.Signature},
		keyedVote{otherKey, other.Statement.Message(chainID), other.Signature})
}

// A keyedVote has a key that is known to be in its group.
type keyedVote struct {
	key       *keyPoint
	message   []byte
	signature VoteSignature
}

func verifyApart(one, other keyedVote) error {
	return cmp.Or(verifyVote(one.key, one.message, voteSuite, one.signature), verifyVote(other.key, other.message, voteSuite, other.signature))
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
