package recent

import (
	"math"

	"github.com/tallyport/quillway/ledger"
)

const (
	// While the keepers lack blocks, the log grows until only one part in roomShare of its disk is free, or mostFreeBytes. That is
	// more than a signer needs in order to vote, so on a disk that the log shares with the chain, the log gives way first.
	roomShare     = 4
	mostFreeBytes = 16 << 30
	// However full others have made the disk, the log may keep usualBytes, if that is within one part in roomShare of the room.
	usualBytes = 256 << 20
	// Once it must drop blocks it drops one part in dropShare more, since each time it has to look at every file.
	dropShare = 16
	// mostBlocks bounds the number of files. It is 29 hours of the quickest blocks, or 48 days of 2 s blocks.
	mostBlocks = 1 << 21
	// leastFileBytes bounds their number in a log that no keeper will ever relieve.
	leastFileBytes = 256 << 10
)

// SetAwaitsKeepers says whether Released may rise, which the log assumes until it is told. If not, it keeps only usualBytes.
func (l *Log) SetAwaitsKeepers(awaits bool) { l.hasNoKeepers.Store(!awaits) }

// makeRoom gives ErrNoRoom unless so many more bytes fit in one part of the free room. If they do not, it first drops what it
// may. It needs mu.
func (l *Log) makeRoom(bytes, parts uint64) error {
	fits := func() bool {
		free, _ := l.space()
		return parts*(bytes+leastFileBytes) <= free
	}
	if fits() {
		return nil
	} else if err := l.Trim(); err != nil || fits() {
		return err
	}
	return ErrNoRoom
}

// space returns the disk's free bytes, and how many of them the log leaves to others. A disk that does not say is taken to have room.
func (l *Log) space() (free, reserve uint64) {
	usage, err := l.disk.GetDiskUsage(l.dir)
	if err != nil || usage.TotalBytes == 0 {
		return math.MaxInt64, 0
	}
	return usage.AvailBytes, min(usage.TotalBytes/roomShare, mostFreeBytes)
}

// beyond returns the height below which the blocks do not fit in one of so many parts of the log's room.
func (l *Log) beyond(parts uint64) (below uint64, _ error) {
	free, reserve := l.space()
	limit, leastBytes := min(usualBytes, free/(roomShare-1)), uint64(leastFileBytes)
	if !l.hasNoKeepers.Load() {
		room := l.usedBytes() + free
		room -= min(room, reserve)
		limit, leastBytes = max(limit, room-room/dropShare), 0
	}
	files, err := l.records.Beyond(limit/parts, leastBytes)
	if len(files) > 0 {
		below = files[len(files)-1] + blocksPerFile
	}
	return below, err
}

// usedBytes leaves out what cannot be read, which only makes the log drop blocks sooner.
func (l *Log) usedBytes() (bytes uint64) {
	names, _ := l.disk.List(l.dir)
	for _, name := range names {
		if info, err := l.disk.Stat(l.disk.PathJoin(l.dir, name)); err == nil {
			bytes += uint64(info.Size())
		}
	}
	return bytes
}

// Trim drops what the keepers have, and the oldest blocks for which there is no room. An error is the disk's.
func (l *Log) Trim() error {
	const blocksAtOnce = mostBlocks / dropShare
	tip := l.chain.Tip()
	below := max(l.chain.Released(), (tip.Height-min(tip.Height, mostBlocks))/blocksAtOnce*blocksAtOnce)
	if free, reserve := l.space(); free < reserve || l.hasNoKeepers.Load() {
		unfit, err := l.beyond(1)
		if err != nil {
			return err
		}
		below = max(below, unfit)
	}
	if below = min(below, lookBackFrom(tip)); below/blocksPerFile <= l.Oldest()/blocksPerFile {
		return nil
	}
	defer l.oldest.Store(0)
	return l.records.DropBelow(below)
}

func lookBackFrom(tip *ledger.Tip) uint64 { return tip.Height - min(tip.Height, lookBack*tip.Window()) }

// Oldest returns a height below which the log has no block, or 0 if it has none.
func (l *Log) Oldest() uint64 {
	if l.oldest.Load() == 0 {
		if first, found, err := l.records.FirstUsed(); found || err != nil {
			l.oldest.Store(max(first, 1))
		}
	}
	return l.oldest.Load()
}

// IsShortOfRoom reports whether the blocks from a height on take over half of the log's room. It looks at every file.
func (l *Log) IsShortOfRoom(from uint64) bool {
	from = max(from, l.Oldest())
	below, err := l.beyond(2)
	return err == nil && below > from || l.Top() > from+mostBlocks/2
}
