package pool

import (
	"github.com/tallyport/quillway/internal/budget"
	"github.com/tallyport/quillway/ledger"
)

// A producer fills a block before it knows the block's date, so it leaves out each transfer whose deadline comes before
// the date that it expects. If the block is then dated a little sooner, such a transfer outlives it, and no later block
// takes it. Anyone can choose a deadline like that. So a transfer's clock stops for good once a block's date is within
// budget.DeadlineLead of its deadline. It is still held and sent, and a producer that has time takes it.

// fileEnds adds an entry to the timetables of its last height and its deadline, or removes it.
func (set *pendingSet) fileEnds(e *entry, file func(*timetable, uint64, *entry)) {
	if height := e.transfer().ValidUntil(); height != 0 {
		file(&set.byLastHeight, height, e)
	}
	if millis := e.transfer().DeadlineMillis(); e.lastMinute {
		file(&set.lastMinute, millis, e)
	} else if millis != 0 {
		file(&set.byDeadline, millis, e)
	}
}

// expire removes the entries that no block after this one can have. It may let go of the lock.
func (set *pendingSet) expire(block *ledger.Header, touch func(*sender)) {
	remove := func(e *entry) { set.remove(e, fateExpired) }
	set.eachUpTo(&set.byLastHeight, block.Height, touch, remove)
	lead := budget.Of(set.tipSettings, set.rules.Interval).DeadlineLead()
	set.eachUpTo(&set.byDeadline, block.TimeMillis+uint64(lead.Milliseconds()), touch, set.stopClock)
	set.eachUpTo(&set.lastMinute, block.TimeMillis, touch, remove)
}

// stopClock must be followed by reconcile.
func (set *pendingSet) stopClock(e *entry) {
	set.byDeadline.remove(e.transfer().DeadlineMillis(), e)
	set.lastMinute.add(e.transfer().DeadlineMillis(), e)
	e.lastMinute = true
	set.uncount(e)
}
