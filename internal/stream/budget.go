package stream

import "time"

const (
	// restingBudget is about half a second of signature checks on one core.
	restingBudget = 1 << 15
	minBudget     = 1 << 10

	// signingGoal is the time from seal to certificate at which blocks stop growing. It is under the
	// time that signers allow a proposal.
	signingGoal = 1500 * time.Millisecond
	maxGrowth   = 3
)

// budget is the most transfers that the next block may hold. After a stall the backlog may be more
// than signers can check in time, and a block that ends its turn helps nobody. No producer knows
// what the signers can do, so it feels its way, as TCP does, from how long blocks take to be signed.
type budget int

// signed learns from a block, whoever made it.
func (b *budget) signed(transfers int, took time.Duration) {
	if took > 4*signingGoal {
		return // it sat out a fault, or this node is catching up
	}
	fits := int(float64(transfers) * min(float64(signingGoal)/float64(max(took, 1)), maxGrowth))
	switch {
	case took <= signingGoal/2:
		*b = budget(max(fits, min(2*int(*b), restingBudget), int(*b)*7/8, restingBudget/8))
	case took <= signingGoal:
		*b = budget(max(fits, int(*b)))
	default:
		*b = budget(max(fits, int(*b)/2, minBudget))
	}
}

// stuck learns from a proposal that was not signed in time.
func (b *budget) stuck() { *b = max(*b/2, minBudget) }
