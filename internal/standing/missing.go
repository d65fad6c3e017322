package standing

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

const (
	// missingAfter is eight rounds of questions.
	missingAfter = 4 * time.Second
	// A node counts as missing if it is behind by more than laggingBlocks, and by more than the blocks of laggingTime. The
	// time that a question takes explains less.
	laggingBlocks = 10
	laggingTime   = 2500 * time.Millisecond
)

// Lags reports whether a node at one height is too far behind another to count as following the chain.
func Lags(height, behind uint64, interval time.Duration) bool {
	return height < behind-min(behind, max(laggingBlocks, uint64(laggingTime/max(interval, time.Millisecond))))
}

// Signers is some of a set's signers: a byte for each, which is 1 if it is among them. A string keeps a View comparable.
type Signers string

// Indexes lists them.
func (s Signers) Indexes() (indexes []int) {
	for i := range len(s) {
		if s[i] == 1 {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

func (m *Machine) notePresence(now time.Time, signer ledger.Key, r Report) {
	if !r.CatchingUp && !r.Unfit && !Lags(r.Height, m.facts.Tip.Height, m.facts.Tip.BlockInterval()) {
		m.survey.fitAt[signer] = now
	}
}

// missing finds the signers that have not lately said that they can vote. Certificates cannot show those once blocks have stopped.
func (m *Machine) missing(now time.Time) Signers {
	flags := make([]byte, len(m.facts.Tip.Signers.Signers))
	for i, signer := range m.facts.Tip.Signers.Signers {
		if m.facts.CaughtUp && now.Sub(m.survey.fitAt[signer.Key]) > missingAfter { // until it has caught up, a gateway asks nobody
			flags[i] = 1
		}
	}
	return Signers(flags)
}
