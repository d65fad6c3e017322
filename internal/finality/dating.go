package finality

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// maxArrivals is how many base blocks may come before the election of the first of them makes a block.
const maxArrivals = 8

// dating finds when blocks were made, by this node's clock. A date alone will not do, since to a fast clock every block looks old.
// Nor will the time at which a block comes, since a liar can hold old ones back.
//
// But a block that names a base block was made after the last reading that lacked that base block. That bounds from below how far
// this clock is ahead of the dates, however late anything is delivered.
type dating struct {
	tip      ledger.Hash // of the base chain
	readAt   time.Time   // when the source had no later block, or zero if it may not have known
	arrivals []arrival   // the newest last

	// A hostile producer can hold dates back for a few blocks after an outage. So the bound is set
	// against the date of a block that comes a base interval later.
	trialHeight uint64
	trialAfter  time.Time

	date, madeAfter time.Time // a block of this date was made no sooner than that
}

type arrival struct {
	hash  ledger.Hash
	after time.Time
}

// read follows a look at the base chain. readAt must have been taken before the tip.
func (d *dating) read(tip ledger.Hash, readAt time.Time, isSure bool) {
	if tip != d.tip && !d.readAt.IsZero() {
		d.arrivals = append(d.arrivals[max(0, len(d.arrivals)+1-maxArrivals):], arrival{tip, d.readAt})
	}
	if d.tip, d.readAt = tip, (time.Time{}); isSure {
		d.readAt = wait.Pin(readAt)
	}
}

// grow follows a new tip, and returns the earliest time at which it may have been made.
func (d *dating) grow(tip *ledger.Tip, now time.Time) time.Time {
	date, now := tip.Time(), now.Round(0)
	if d.trialHeight > 0 && tip.Height >= d.trialHeight {
		if d.trialHeight = 0; wait.Aged(d.trialAfter).After(d.madeAt(date)) {
			d.date, d.madeAfter = date, d.trialAfter
		}
	}
	if i := slices.IndexFunc(d.arrivals, func(a arrival) bool { return a.hash == tip.Turn.Base }); i >= 0 && d.trialHeight == 0 {
		d.trialHeight, d.trialAfter = tip.Height+tip.BlocksIn(tip.Genesis.BaseInterval(), 2), d.arrivals[i].after
		d.arrivals = d.arrivals[i+1:]
	}
	if made := d.madeAt(date); made.Before(now) {
		return made
	}
	d.date, d.madeAfter = date, wait.Pin(now) // the dates have gained on this clock
	return now
}

func (d *dating) madeAt(date time.Time) time.Time {
	if d.madeAfter.IsZero() {
		return date
	}
	return date.Add(max(0, wait.Aged(d.madeAfter).Sub(d.date)))
}
