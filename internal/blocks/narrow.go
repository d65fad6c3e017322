package blocks

import "time"

// On links of a few Mbit/s, even the least window is more than signers can pass on in a turn. Behind a backlog, every producer
// would then lose its turn to its first block, for ever. So one that has lost a turn in that way, with much of the block still
// unreported, holds its next blocks to a size of its own. That size grows again with each block that is signed.
const (
	narrowest    = progressStep / 2 // a smaller block than progressStep draws no report, and so cannot be found too large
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

func (n *narrowing) widen(now time.Time) {
	if n.transfers, n.at = n.transfers+n.transfers/widenParts, now; n.transfers >= minWindow {
		n.transfers = 0
	}
}
