package ledger

import (
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// VerifyAll checks many blocks' certificates as Anchor.Verify would, on every core. It does not say
// which one is false.
func (s *SignerSet) VerifyAll(chainID Hash, anchors []Anchor) error {
	if len(anchors) > len(s.Signers) { // enough to pay for a pairing for each signer
		return s.verifyTogether(chainID, anchors)
	}
	const perLoop = 7 // blst has up to eight pairings share a Miller loop
	groups := slices.Collect(slices.Chunk(anchors, perLoop))
	return inParallel(len(groups), func(i int) error {
		var sums []Votes
		for _, a := range groups[i] {
			if err := s.checkQuorum(a.Certificate.Signers); err != nil {
				return err
			}
			sums = append(sums, Votes{Signing(a.Height, a.Hash), a.Certificate.Signers.Indexes(), a.Certificate.Signature})
		}
		return s.verifyFew(chainID, sums...)
	})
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
	return s.verifyFew(chainID, one, other)
}

func (s *SignerSet) verifyFew(chainID Hash, sums ...Votes) error {
	keyed := make([]keyedVote, len(sums))
	for i, sum := range sums {
		key, err := s.keyOf(sum.Signers)
		if err != nil {
			return err
		}
		keyed[i] = keyedVote{key, sum.Statement.Message(chainID), sum.Signature}
	}
	return verifyFewVotes(keyed)
}

// A keyedVote has a key that is known to be in its group.
type keyedVote struct {
	key       *keyPoint
	message   []byte
	signature VoteSignature
}

func verifyApart(votes []keyedVote) error {
	for _, vote := range votes {
		if err := verifyVote(vote.key, vote.message, voteSuite, vote.signature); err != nil {
			return err
		}
	}
	return nil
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
