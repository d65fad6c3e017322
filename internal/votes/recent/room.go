package recent

import "github.com/tallyport/quillway/ledger"

const (
	// While a bucket is dead the log grows to limitBytes, which is five minutes at 5,000 transfers a second, and then drops its
	// oldest blocks. But for a lock's own blocks, it never takes over one part in roomShare of the room on its disk.
	limitBytes = 256 << 20
	roomShare  = 4
	// leastFileBytes bounds the number of files when blocks are empty.
	leastFileBytes = 256 << 10
)

// makeRoom gives ErrNoRoom unless so many more bytes fit in one part of the free room. If they do not, it first drops what it
// may. It needs mu.
func (l *Log) makeRoom(tip *ledger.Tip, bytes, parts uint64) error {
	fits := func() bool {
		free, isKnown := l.freeBytes()
		return !isKnown || parts*(bytes+leastFileBytes) <= free
	}
	if fits() {
		return nil
	} else if err := l.trim(tip); err != nil || fits() {
		return err
	}
	return ErrNoRoom
}

// freeBytes reports false of a disk that does not say, which is taken to have room.
func (l *Log) freeBytes() (_ uint64, isKnown bool) {
	usage, err := l.disk.GetDiskUsage(l.dir)
	return usage.AvailBytes, err == nil && usage.TotalBytes > 0
}

// trim drops what the keepers have, and the oldest blocks beyond the limit.
func (l *Log) trim(tip *ledger.Tip) error {
	limit := uint64(limitBytes)
	if free, isKnown := l.freeBytes(); isKnown {
		limit = min(limit, free/(roomShare-1))
	}
	beyond, err := l.records.Beyond(limit, leastFileBytes)
	if err != nil {
		return err
	}
	below := l.chain.Released()
	if len(beyond) > 0 {
		below = max(below, beyond[len(beyond)-1]+blocksPerFile)
	}
	return l.records.DropBelow(min(below, tip.Height-min(tip.Height, lookBack*tip.Window())))
}
