package catchup

import (
	"errors"

	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/ledger"
)

// A node halts if a quorum says that it lacks an anchored block, since those who sign a block keep it. That is untrue of a signer
// that has lost its data, or skipped the head as it came back. So such a signer says nothing either way.

var errMayHaveLost = errors.New("this signer lacks that head, but may have signed it; ask another peer")

// mayHaveLost reports whether this node may have signed a block that it cannot show.
func (s *Syncer) mayHaveLost(height uint64, hash ledger.Hash) bool {
	if s.mayHaveSigned == nil || hash == (ledger.Hash{}) || !s.mayHaveSigned(height) {
		return false
	}
	ours, err := s.chain.HashAt(height)
	return err != nil || ours == hash
}

// reportLacking tells the tracker who has denied a wanted head. The tracker takes this node for one of them.
func (s *Syncer) reportLacking(want finality.Want, peers []ledger.Key) error {
	if s.mayHaveLost(want.Height, want.Hash) {
		return nil
	}
	return s.tracker.Lacking(want.Hash, peers)
}
