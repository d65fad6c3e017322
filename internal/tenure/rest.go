package tenure

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// A successor waits a round trip for signers' locks, because a signer votes on after its ready. But if heads have stopped, and the
// last has its certificate, there is nothing to vote on. A signer then reports with its ready, and rests: for a moment it pledges
// nothing new in that turn. While a quorum rests, no later block can be locked, so the successor proposes as its turn opens.
//
// Invariant: this bears only on speed. A rest begins only while a head is missing, and ends by itself.

type rest struct {
	until   time.Time                // at a signer
	reports map[ledger.Key]time.Time // at the successor: when each signer last said that it rests
}

// isAtRest reports whether the sender has seen no proposal above the certificates that it knows.
func (s *Status) isAtRest() bool {
	o := s.Offer
	return o == nil || o.Height <= s.Tip.Height || s.Pledged != nil && s.Pledged.Hash == o.Hash && s.Pledged.Turn == o.Turn
}

// reportRest goes just before a ready for a hand-off.
func (m *Machine) reportRest(successor ledger.Key) {
	if s := m.status(); m.pacemaker.lacksHead() && s.isAtRest() {
		s.Refusing, s.Reply, m.rest.until = true, true, m.now.Add(m.timing.Slack/2)
		m.sendTo(successor, s)
	}
}

func (m *Machine) isResting() bool { return m.now.Before(m.rest.until) }

func (m *Machine) noteRest(from ledger.Key, s *Status) {
	if m.role != Producer || m.tip.Window() == 1 || !m.isSigner(from) || !m.inForce() || s.Mandate == nil || s.Mandate.Turn != m.mandate.Turn ||
		!s.Refusing || !s.isAtRest() {
		return
	}
	if m.rest.reports == nil {
		m.rest.reports = map[ledger.Key]time.Time{}
	}
	m.rest.reports[from] = m.now
}

// resting returns the signers that will still be at rest when a mandate reaches them. A third of a rest is left for each trip.
func (m *Machine) resting() ledger.Bitmap {
	resting := ledger.NewBitmap(len(m.signers().Signers))
	for key, at := range m.rest.reports {
		if signer, member := m.signers().Index(key); member && m.now.Sub(at) <= m.timing.Slack/6 {
			resting.Set(signer)
		}
	}
	return resting
}
