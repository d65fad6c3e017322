package api

import (
	"encoding/hex"
	"strings"

	"github.com/tallyport/quillway/ledger"
)

// A wallet that pays in one request takes its fee from prices that it remembers, and those may have been lowered since. So its
// post names the settings that it remembers, and a gateway that has others keeps nothing of that post. The mark goes in Accept,
// for the same reasons as an offer does.

const pricesParam = ";prices="

// ErrOtherPrices is the refusal of such a post.
var ErrOtherPrices = NewProblem(CodeFeeTooHigh, "the settings are not those from which the fee was taken, so it may be too high; prove them again")

// PricesMark is what to add to the end of a post's Accept header, given the hash of the settings.
func PricesMark(settings ledger.Hash) string { return pricesParam + hex.EncodeToString(settings[:8]) }

// NamesOtherPrices reports whether an Accept header has the mark of other settings than those with this hash.
func NamesOtherPrices(accept string, settings ledger.Hash) bool {
	return strings.Contains(accept, pricesParam) && !strings.HasSuffix(accept, PricesMark(settings))
}
