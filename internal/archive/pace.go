package archive

import (
	"context"
	"time"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/ledger"
)

// The bucket shares the gateway's link with new blocks. Left alone it fills the link, which then drops their packets, and
// wallets wait for TCP to send those again. So the work that never ends, which is sealing, merging and scrubbing, keeps to a
// pace. Repairs, and reads that somebody waits for, do not. See journal/pacing-the-bucket.md.
const (
	// paceFactor is how many times as fast as the chain each task may write, and read.
	paceFactor = 4
	// The pace rises by as much again for each hurryAfter of blocks that wait their turn. One block of Bitcoin
	// makes about that many final at once.
	hurryAfter = 10 * time.Minute
)

// paced returns the context for work on a segment, behind which so many others wait.
func (a *Archive) paced(ctx context.Context, segment, waiting uint64) context.Context {
	heads, _ := a.headsOnDisk(segment) // without them the tip's size will do
	return bucket.WithPace(ctx, paceFor(heads, a.chain.Tip(), waiting))
}

// paceFor returns bytes a second. It goes by the segment's blocks or by the tip, whichever are larger, so that neither a
// busy past nor a busy present leaves the work behind.
func paceFor(heads []ledger.Signed, tip *ledger.Tip, waiting uint64) float64 {
	var transfers float64
	for i := range heads {
		transfers += float64(heads[i].Count) / SegmentBlocks
	}
	interval := tip.BlockInterval().Seconds()
	hurry := 1 + float64(waiting*SegmentBlocks)*interval/hurryAfter.Seconds()
	return paceFactor * hurry * max(transfers, float64(tip.Count)) * float64(ledger.MinTransferBytes) / interval
}

// Sealing shares the gateway's cores with payments too. Done at once, it takes two or three of them for a moment, and on a busy gateway
// the payments of that moment are the slowest of all. So it goes a few blocks at a time, and rests in between, unless another
// segment waits. See journal/a-gateways-bursts.md.
const (
	spreadBlocks = 2
	// spreadPerTransfer is about four times what sealing one takes.
	spreadPerTransfer = 16 * time.Microsecond
	longestSpread     = 4 * time.Second
)

// spreadFor returns over how long to seal a segment. That is at most half of the time until the next is due, and 0 for a quiet one.
func spreadFor(heads []ledger.Signed, tip *ledger.Tip) time.Duration {
	var spread time.Duration
	for i := range heads {
		spread += time.Duration(heads[i].Count) * spreadPerTransfer
	}
	if spread < tip.BlockInterval() {
		return 0
	}
	return min(spread, SegmentBlocks*tip.BlockInterval()/2, longestSpread)
}
