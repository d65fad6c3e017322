package ledger

import (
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
