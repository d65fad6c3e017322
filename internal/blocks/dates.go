package blocks

import (
	"time"

	"github.com/tallyport/quillway/internal/budget"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// No block may be dated after the deadline of one of its transfers, and a block is filled before its date is known. So the
// builder takes only deadlines that the block should meet. If the seal comes a little late, the block is dated back to its
// earliest deadline. If it comes later than that, as after an outage, the block is filled again.

// mostBackdating leaves signers most of ledger.DeadlineGrace to get the block.
const mostBackdating = ledger.DeadlineGrace / 4

// dating is what the builder has learnt from its last seal.
type dating struct {
	clockOffset time.Duration
	// lateness is how long after it was expected the seal came. Where votes are slow every seal is late, and anyone could
	// otherwise have every block filled twice, with one deadline that falls between.
	lateness time.Duration
}

// now is the date that a block would be given.
func (d *dating) now() time.Time { return time.Now().Add(d.clockOffset) }

func (d *dating) sealed(f *filling, parent *ledger.Tip) {
	d.lateness = min(max(time.Since(f.expectedAt), 0), budget.After(parent).SealMargin())
}

// leastDeadline is the earliest that the open block can be expected to meet.
func (d *dating) leastDeadline(f *filling) uint64 {
	date := d.now().Add(max(time.Until(f.expectedAt)+d.lateness, 0))
	return max(uint64(max(date.UnixMilli(), 0)), f.parentMillis+1, f.refilledMillis)
}

// dateOf returns the date that the open block can be given for a seal, and false if there is none.
func (f *filling) dateOf(seal *tenure.Seal) (millis uint64, ok bool) {
	earliest := f.draft.EarliestDeadline()
	if earliest != 0 && earliest < seal.LeastDeadlineMillis {
		return 0, false
	} else if earliest == 0 || earliest >= seal.TimeMillis {
		return seal.TimeMillis, true
	}
	return earliest, earliest > f.parentMillis && seal.TimeMillis-earliest <= uint64(mostBackdating.Milliseconds())
}

// redate moves a seal's date up to now.
func redate(seal *tenure.Seal) {
	seal.TimeMillis = uint64(max(int64(seal.TimeMillis), time.Now().Add(seal.ClockOffset).UnixMilli()))
}
