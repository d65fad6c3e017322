package blocks

import "time"

// On links of a few Mbit/s, even the least window is more than signers can pass on in a turn. Behind a backlog, every producer
// would then lose its turn to its first block, for ever. So one that has lost a turn in that way, with much of the block still
// unreported, holds its next blocks to a size of its own. That size grows again with each block that is signed.
//
// To learn that by losing turns takes each producer two of them. So after an outage, a chain that was carrying less than the least
// window in a turn begins narrow. On all but the thinnest links the first report ends that within a round trip.
const (
	narrowest    = progressStep / 2 // a smaller block draws no report
	narrowMemory = time.Minute
	widenParts   = 8 // a signed block adds one part in so many
)

// A narrowing bounds a producer's blocks. The zero value does not.
type narrowing struct {
	transfers int
	at        time.Time // of the last change
}

func (n *narrowing) halve(now time.Time) {
	if n.transfers == 0 {
		n.transfers = minWindow
	}
	n.transfers, n.at = max(n.transfers/2, narrowest), now
}

// followOutage narrows the first block of a turn, unless the pace before the outage shows that the links carry the least window.
func (w *window) followOutage(slack time.Duration, now time.Time) {
	if carried := int(w.pace * slack.Seconds()); carried > 0 && carried < minWindow && w.narrow.transfers == 0 {
		w.narrow = narrowing{max(carried/2, narrowest), now}
	}
}

func (n *narrowing) widen(now time.Time) {
	if n.transfers, n.at = n.transfers+n.transfers/widenParts, now; n.transfers >= minWindow {
		n.transfers = 0
	}
}
