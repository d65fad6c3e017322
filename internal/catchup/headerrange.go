package catchup

import (
	"context"

	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/ledger"
)

// A headerRange is the hashes of the heads that lead from a tip towards a snapshot.
type headerRange struct {
	from   uint64 // the tip's height
	hashes []ledger.Hash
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
	for last.Height < height {
		tips, _, err := s.fetchHeads(ctx, last)
		if err != nil {
			return err
		}
		tips = tips[:min(uint64(len(tips)), height-last.Height)]
		if err := s.saveHeads(tips); err != nil {
			return err
		}
		last = tips[len(tips)-1]
	}
	return nil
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
