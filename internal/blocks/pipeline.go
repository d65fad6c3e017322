package blocks

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// With a window of heights, a backlog goes out as many moderate blocks, so that spreading, checking, executing and voting overlap,
// and the oldest transfers wait for no others. Reports then come only after the seal, so the pace can rise only by the ratio of
// the window to a report's round trip. The lead therefore comes on top of that trip. See journal/draining-quick-blocks.md.
const (
	// moderateBlock adds about an interval to the votes, on a signer of three cores.
	moderateBlock = 2 * minWindow
	// mostGain is how many times the pace a larger block may carry.
	mostGain = 2
)

// follow takes in the settings that are in force.
func (w *window) follow(tip *ledger.Tip) {
	if w.slack, w.onItsWay = tip.Slack(), 0; tip.Window() > 1 {
		w.onItsWay = min(w.roundTrip*3/2, w.slack/2) // a chunk takes two trips to reach a signer, and the report a third
	}
}

// fillingFor is how long ago the block's parent was sealed here, or 0 if it was not.
func (f *filling) fillingFor(now time.Time) time.Duration {
	if !f.begunAt.IsZero() {
		return 0
	}
	return now.Sub(f.parentAt)
}

// mostInBlock bounds a block that has been filling for some time. That is longer than an interval while blocks are spaced out.
func (w *window) mostInBlock(filling time.Duration, tip *ledger.Tip) int {
	filling = tip.BlockInterval() + min(max(filling-tip.BlockInterval(), 0), w.slack/2)
	return max(int(mostGain*w.pace*filling.Seconds()), moderateBlock)
}

// pipelinedSpareLimit is spareLimit for a window of heights. It leaves the owed half of the lead. A cautious producer goes by
// votes, which take one more trip than reports and cannot be false.
func (w *window) pipelinedSpareLimit(untilSeal time.Duration, tipHeight uint64) int {
	if !w.cautious {
		return w.within(min(untilSeal*3/5+longestLead/2, longestLead)) - w.tail()
	}
	limit := w.within(longestLead) - w.checked + int(w.pace*(w.onItsWay/3+untilSeal).Seconds())
	for _, s := range append(slices.Clip(w.earlier), w.last) {
		if s.height > tipHeight {
			limit -= s.transfers
		}
	}
	return limit
}
