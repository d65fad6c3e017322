package simchain

import "time"

// leastLeap is more than dates get ahead of a right clock in one block.
const leastLeap = 10 * time.Second

// nextDate dates a block's child. Dates do not fall, since wallets believe retired signers about a block that was final before
// they retired. But one leap of the clock must not hold all later dates ahead, or wallets would believe no such block.
func (b *block) nextDate(now time.Time) time.Time {
	if b.followsLeap(now) {
		return now
	}
	// Bitcoin wants a time above the median of the last 11, which is the sixth last if none go back.
	floor, lineage := b.Header.Time(), b.lineage(6)
	if lineage[len(lineage)-1].Header.Time().Equal(floor) {
		floor = floor.Add(time.Second)
	}
	if now.Before(floor) {
		return floor
	}
	return now
}

// followsLeap tells a clock that was ahead from one that is now behind. If it was ahead, the blocks that are dated after
// now all fit in the time since the block before them.
func (b *block) followsLeap(now time.Time) bool {
	first := b
	for first.parent != nil && first.parent.Header.Time().After(now) {
		first = first.parent
	}
	return first.parent != nil && first.Header.Time().Sub(now) > leastLeap &&
		b.Header.Time().Sub(first.Header.Time()) <= now.Sub(first.parent.Header.Time())
}
