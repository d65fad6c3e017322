package chain

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

const (
	// A snapshot is due after so many blocks, once they have as many transfers as
	// the state has accounts, or as many as can be replayed in a few seconds.
	minBlocksPerSnapshot    = 64
	maxTransfersPerSnapshot = 2_000_000
	transfersLikeABlock     = 1000 // what fetching and committing an empty block costs

	// Quick blocks must not keep the disk busy with snapshots. So one also waits timePerAccount for each account, but no
	// longer than minBlocksPerSnapshot take at the usual interval.
	timePerAccount      = time.Millisecond
	mostTimePerSnapshot = minBlocksPerSnapshot * 2 * time.Second

	// Each snapshot writes the whole window of refs, so it also waits until the blocks since the last take as much of the
	// disk as that does. A longer wait would fill the disk with blocks, and a shorter one keep it busy.
	stubsLikeATransfer = 12 // in bytes

	// MaxBlocksPerSnapshot is how far apart snapshots are when blocks are empty.
	MaxBlocksPerSnapshot = maxTransfersPerSnapshot / transfersLikeABlock
)

// A schedule counts what has happened since a snapshot was last due. It depends
// only on the chain, so all nodes take their snapshots at the same heights, and
// a new node can fetch pieces of one from all of them.
type schedule struct {
	blocks, transfers uint64
	time              time.Duration // by the interval, since dates can stand still
}

// due counts a block. It is given the size of the state after that block.
func (s *schedule) due(next *ledger.Tip, accounts, stubs uint64) bool {
	s.blocks++
	s.transfers += uint64(next.Count)
	s.time += next.BlockInterval()
	if next.Settings.Has(ledger.HeightWindow) { // its checkpoint has so many nodes of the history tree: a million after a year at 50 ms
		accounts += next.Height >> (tileDepth - 1)
	}
	work := s.transfers + s.blocks*transfersLikeABlock
	isWorthIt := s.blocks >= minBlocksPerSnapshot &&
		work >= min(accounts, maxTransfersPerSnapshot) &&
		s.time >= min(time.Duration(accounts)*timePerAccount, mostTimePerSnapshot) &&
		s.transfers >= stubs/stubsLikeATransfer
	if !isWorthIt && s.blocks < MaxBlocksPerSnapshot {
		return false
	}
	*s = schedule{}
	return true
}
