// Package blocks moves a block's transfers ahead of its proposal. The producer's Builder sends them
// in chunks while it fills the block, and every other node's Assembler checks and executes them as
// they come. So little of the work that grows with a block is left between seal and certificate.
//
// The package decides nothing: the rules in package tenure say when to seal and what to obtain.
package blocks

import (
	"errors"

	"github.com/tallyport/quillway/ledger"
)

var errForged = errors.New("a transfer in it lacks its sender's signature")

// roomLike returns an empty list with room for a block like one of so many transfers. Growing to that would copy it five times over.
func roomLike(transfers int) []ledger.Transfer {
	return make([]ledger.Transfer, 0, transfers+transfers/8)
}

// isQuick reports whether a calm network's votes may take as long as an interval.
func isQuick(tip *ledger.Tip) bool { return tip.BlockInterval() <= tip.Slack()/4 }
