package catchup

import (
	"context"
	"sync"

	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/ledger"
)

// A headerRange is the hashes of the heads that lead from a tip towards a snapshot.
type headerRange struct {
	from    uint64 // the tip's height
	hashes  []ledger.Hash
	signers *ledger.SignerSet // after the first, if the chain skipped to it
}

// admitted reports whether the tracker admits every head. Checking the last is not enough: a new anchor may
// contradict a low one and say nothing of the last.
func (r *headerRange) admitted(tracker *finality.Tracker) bool {
	for i, hash := range r.hashes {
		if !tracker.Admits(r.from+1+uint64(i), hash) {
			return false
		}
	}
	return true
}

// addHeads gives the chain every head up to a height.
func (s *Syncer) addHeads(ctx context.Context, height uint64) error {
	last := s.chain.LastHead()
	if n := len(s.ahead.hashes); n == 0 || s.ahead.hashes[n-1] != last.Hash || !s.ahead.admitted(s.tracker) {
		last = s.chain.Tip() // those of an earlier try are of no use
		s.ahead = headerRange{from: last.Height}
	}
	if view := s.tracker.View(); view.Skipped > 0 && (s.ahead.from != view.Skipped || last.Height > height) {
		if err := s.skipHeads(ctx, view, height); err != nil {
			return err
		}
		last = s.chain.LastHead()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for coming := s.prefetch(ctx, last, height); last.Height < height; {
		tips, giver := coming()
		if len(tips) > 0 {
			coming = s.prefetch(ctx, tips[len(tips)-1], height)
			if checkSignatures(last, tips) != nil {
				s.count("false", 0)
				s.peers.rest(giver, restAfterLying)
				tips = nil
			}
		}
		if len(tips) == 0 { // fetch again with full checks, which moves on from a lying peer or returns the reason
			var err error
			if tips, _, err = s.fetchHeads(ctx, last, s.checkHeads); err != nil {
				return err
			}
			coming = s.prefetch(ctx, tips[len(tips)-1], height)
		}
		tips = tips[:min(uint64(len(tips)), height-last.Height)]
		if err := s.saveHeads(tips); err != nil {
			return err
		}
		last = tips[len(tips)-1]
	}
	return nil
}

// prefetch asks for the heads after a tip, if that is below a height, while earlier ones are being
// checked. The function that it returns waits for them. Their signatures are unchecked.
func (s *Syncer) prefetch(ctx context.Context, after *ledger.Tip, below uint64) func() ([]*ledger.Tip, ledger.Key) {
	var tips []*ledger.Tip
	var giver ledger.Key
	var fetching sync.WaitGroup
	// The certificate of after may be unchecked, so prefetch only below a valid anchor, which vouches for its
	// hash. If after were forged, every honest peer's heads would look false.
	if after.Height < min(below, s.tracker.View().Goal) {
		fetching.Go(func() { tips, giver, _ = s.fetchHeads(ctx, after, s.linkHeads) })
	}
	return func() ([]*ledger.Tip, ledger.Key) {
		fetching.Wait()
		return tips, giver
	}
}

func (s *Syncer) saveHeads(tips []*ledger.Tip) error {
	heads := make([]*ledger.Signed, len(tips))
	for i, tip := range tips {
		heads[i] = &tip.Signed
	}
	if err := s.chain.AddHeads(heads); err != nil {
		return fromChain(err)
	}
	for _, tip := range tips {
		s.ahead.hashes = append(s.ahead.hashes, tip.Hash)
	}
	return nil
}

// runAhead gives a chain that is far behind the heads that anchors have fixed so far, while later
// anchors are being judged. It stays below any snapshot that peers may still offer.
func (s *Syncer) runAhead(ctx context.Context, view *finality.View) error {
	if s.keepBodies || view.Skipped > 0 || view.Goal < s.chain.LastHead().Height+snapshotLagBlocks+maxHeads {
		return nil
	}
	return s.addHeads(ctx, view.Goal-snapshotLagBlocks)
}
