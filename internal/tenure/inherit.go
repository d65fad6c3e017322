package tenure

import (
	"maps"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// Under load, the backlog that a failure leaves is more than one block can take. Each hand-off costs time, so
// to depose the successor for the rest would only leave the next one more. A successor may therefore keep the job while it
// works the backlog off.
//
// Invariant: that makes no wallet wait longer than the successor could have by idling through its grace. So hostile
// producers in a row still add one grace each to the longest wait. But new transfers queue behind the backlog, and after a
// long outage a hostile successor could keep them waiting for nearly as long. So the excuse ends after Timing.Drain.

// drainParts is how fast an inherited wait must fall: by one part in so many of the time that passes.
const drainParts = 8

// An inheritance is one gateway's backlog, as the rung's own producer found it.
type inheritance struct {
	oldest  time.Time     // since when the oldest transfer had been waiting
	allowed time.Duration // its wait at the end of the grace
}

// noteInheritance follows a complaint. Only those from before the hand-off's first block say what it inherits.
func (m *Machine) noteInheritance(from ledger.Key, c *Complaint) {
	if w := &m.watch; m.mandate.Turn == w.began && !w.began.Elected() && w.firstBlock == 0 && m.now.Before(w.graceUntil) {
		oldest := m.now.Add(-c.Waited())
		m.complaints.inherited[from] = inheritance{oldest, w.graceUntil.Sub(oldest)}
	}
}

// isDraining reports whether a complaint is of an inherited backlog that the acting producer is working off.
func (m *Machine) isDraining(from ledger.Key, c *Complaint) bool {
	w := &m.watch
	found, inherited := m.complaints.inherited[from]
	if !inherited || w.firstBlock == 0 || !m.backlogIsShared() || m.rungHasHad(m.timing.Drain) {
		return false
	}
	// A busy block may not have reached this gateway's oldest transfer yet. An idle one ends the grace at once.
	served := c.Height < w.firstBlock || m.tip.Count > 0 && m.tipIsBusy() || m.now.Add(-c.Waited()).Sub(found.oldest) > m.timing.Heartbeat
	return served && c.Waited() < found.allowed-max(m.now.Sub(w.graceUntil), 0)/drainParts
}

// rungHasHad reports whether a time that the rung was given is up. It ends early with the last block that fits in it, since a
// hand-off just after a block voids no proposal, and leaves the successor a stream to carry over.
func (m *Machine) rungHasHad(given time.Duration) bool {
	return latest(m.now, m.watch.signedAt.Add(m.tip.BlockInterval())).Sub(m.watch.climbedAt) > given
}

// backlogIsShared reports whether several gateways have lately complained. One alone could invent a backlog, to keep winners out.
func (m *Machine) backlogIsShared() bool { return m.complainersSince(m.now.Add(-m.timing.Drain)) > 1 }

// forgetDrained follows a block. A gateway that was not complaining just before one has no backlog left.
func (m *Machine) forgetDrained() {
	c, shared := &m.complaints, m.backlogIsShared()
	maps.DeleteFunc(c.inherited, func(gateway ledger.Key, _ inheritance) bool {
		r := c.credit[gateway]
		return !shared || r == nil || m.now.Sub(r.heardAt) > pauseBeats*m.timing.Heartbeat
	})
	if !shared {
		clear(c.overworkedBy)
	}
	if len(c.inherited) == 0 && m.complainers() < 2 {
		m.watch.inherits = false
	}
}

// hurriedAt is when a producer seals its next block, if the last has left some of an inherited backlog. That is at once, while
// blocks have used under half of the Drift by which signers let them run ahead.
func (m *Machine) hurriedAt() time.Time {
	return earliest(m.dueAt(), m.pacedAt.Add(m.tip.BlockInterval()-m.timing.Drift/2))
}
