package tenure

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// A pocket's deadline is a height, so heights may run ahead of the clock by ledger.MaxHeadStart at most. The rule of pace.go does
// not ensure that: it lets a hand-off's first block pass, believes old dates, and starts afresh after a block that was not
// proposed to this node. So each node also counts every block, as ledger.LeastInterval, up to countedAt.
//
// Invariant: n blocks after one that has been signed take at least n least intervals, less MaxHeadStart. Some honest signer
// pledged both that block and the last of them, and has counted all those between, unless it has restarted.

// countAt returns the next countedAt, for a tip that is about to replace m.tip. The count begins with the first candidate.
//
// Invariant: the result is at most MaxHeadStart from now, so runsAhead holds no block up for over an interval after its parent.
func (m *Machine) countAt(tip *ledger.Tip, wasCandidate bool) time.Time {
	at := m.countedAt.Add(time.Duration(tip.Height-m.tip.Height) * ledger.LeastInterval(m.tip.BlockInterval()))
	if wasCandidate { // so the time that late blocks have lost cannot be made up for
		at = latest(at, m.now)
	}
	return earliest(at, m.now.Add(ledger.MaxHeadStart))
}

// runsAhead reports whether a block in the window, at this moment, would take heights too far ahead of the clock.
func (m *Machine) runsAhead(height uint64) bool {
	counted := time.Duration(height-m.tip.Height) * ledger.LeastInterval(m.tip.BlockInterval())
	return m.now.Add(ledger.MaxHeadStart).Before(m.countedAt.Add(counted))
}

// owesTime reports whether heights are further ahead than an honest producer hurries. It then lets the clock catch up, so
// that the head start is there again for the next hand-offs.
func (m *Machine) owesTime() bool { return m.countedAt.Sub(m.pacemaker.signedAt()) > m.timing.Drift/2 }
