package chain

import (
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// The last blocks stay in memory for those who follow the tip. That may leap by a window, so two windows of blocks stay, within
// the bytes that may be in flight. A follower that had to read the disk as soon as it was late would become later still.
const leastRecentBlocks = 4

type recentBlock struct {
	block  *ledger.Block
	signed *ledger.Signed
	bytes  int
}

// recentWith returns the recent blocks of the next view.
func (v *tipView) recentWith(next recentBlock) []recentBlock {
	first, bytes := len(v.recent), next.bytes
	for kept := uint64(1); first > 0; kept, first = kept+1, first-1 {
		if bytes += v.recent[first-1].bytes; kept >= leastRecentBlocks && (kept >= 2*v.tip.Window() || bytes > MostBytesInFlight(v.tip.Settings)) {
			break
		}
	}
	return slices.Concat(v.recent[first:], []recentBlock{next})
}

func (v *tipView) recentAt(height uint64) *recentBlock {
	if back := v.tip.Height - height; back < uint64(len(v.recent)) {
		return &v.recent[len(v.recent)-1-int(back)]
	}
	return nil
}
