package tenure

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// Dates follow the signers' clocks, and not the producer's. While clocks agree, nothing is said of them. A signer that is
// offered a date far from its own clock reports that clock, and the other signers reply with theirs.
//
// An honest producer's date is one that over 60% of the weight has reached, or has not objected to. A signer whose own clock
// refuses it gives way to 40%, which is more than may lie. Every quorum has that much beside slow signers with up to 30%.

// A reading is the last that a signer has reported of its clock.
type reading struct {
	said    time.Time
	heardAt time.Time
}

// reportClock follows a new block's proposal. A date that only waits for real time says nothing of any clock.
// A signer reports once more when dates suit it again. Otherwise clocks that were fast in turn would add up.
func (m *Machine) reportClock(head *ledger.Head, parent *ledger.Tip) {
	ahead := head.Time().Sub(m.now)
	suits := ahead.Abs() <= m.timing.Drift || ahead > 0 && head.TimeMillis == parent.TimeMillis+1
	if !m.votes() || suits && !m.objected {
		return
	}
	m.objected = !suits
	toAll := suits || m.now.Sub(m.clockSentAt).Abs() >= m.timing.Drift
	if toAll && !suits {
		m.clockSentAt = m.now
	}
	m.tellClock(m.peersWhere(func(peer ledger.Key) bool {
		return m.isActing(peer) || m.tip.Settings.Standing.Has(peer) || toAll && m.isSigner(peer)
	}), suits)
}

// correctClock follows a step of this signer's clock. Dates may suit it both before and after, if producers' clocks differ too.
func (m *Machine) correctClock() {
	if m.toldClock {
		m.tellClock(m.peers, true)
	}
}

func (m *Machine) tellClock(to []ledger.Key, isReply bool) {
	m.toldClock = true
	m.send(to, &Clock{Millis: uint64(m.now.UnixMilli()), Reply: isReply})
}

func (m *Machine) onClock(from ledger.Key, c *Clock) {
	if !m.isSigner(from) {
		return
	}
	m.clocks[from] = reading{time.UnixMilli(int64(c.Millis)), m.now}
	if !c.Reply && m.votes() {
		m.tellClock([]ledger.Key{from}, true)
	}
}

// noteDate keeps the most by which signed dates have been ahead of this node's clock, since they last suited it. A producer that
// starts has no reading of the signers that are down, and takes them to have reached those dates. That can keep dates as far
// ahead as they were, and never takes them further.
func (m *Machine) noteDate() {
	if lead := m.tip.Time().Sub(m.parentAt); lead > m.timing.Drift {
		m.datesLead = max(m.datesLead, lead)
	} else {
		m.datesLead = 0
	}
}

func overSixtyPercent(weight, total uint64) bool { return 10*weight > 6*total }
func moreThanMayLie(weight, total uint64) bool   { return 10*weight >= 4*total }

// clockOffset returns the latest time that enough of the weight has reached, as an offset from this node's
// clock. A signer that has reported nothing is taken to have the offset unheard. One that is out of reach, if it counts,
// has still reached what it reported, or else the signed dates, but holds no date back.
//
// A signer forgets old readings, or one from a clock that was once ahead could help liars for good. A producer keeps them,
// since signers say no more once its dates suit them.
func (m *Machine) clockOffset(enough func(weight, total uint64) bool, absentCount bool, unheard time.Duration) time.Duration {
	if len(m.clocks) == 0 {
		return 0
	}
	type clock struct {
		offset time.Duration
		weight uint64
	}
	set := m.signers()
	clocks := make([]clock, len(set.Signers))
	for i, s := range set.Signers {
		present := m.reaches(s.Key)
		if present || absentCount {
			clocks[i].weight = s.Weight
		}
		clocks[i].offset = unheard
		if !present {
			clocks[i].offset = m.datesLead
		}
		if r, heard := m.clocks[s.Key]; heard && (m.role == Producer || m.now.Sub(r.heardAt) <= m.timing.Memory) {
			clocks[i].offset = r.said.Add(m.now.Sub(r.heardAt)).Sub(m.now)
		}
		if !present {
			clocks[i].offset = max(0, clocks[i].offset)
		}
	}
	slices.SortFunc(clocks, func(a, b clock) int { return cmp.Compare(b.offset, a.offset) })
	reached, total := uint64(0), set.Total()
	for _, c := range clocks {
		if reached += c.weight; enough(reached, total) {
			return c.offset
		}
	}
	return 0
}

// datingOffset is what a producer adds to its clock to date a block. It is 0 in other roles.
func (m *Machine) datingOffset() time.Duration {
	if m.role != Producer {
		return 0
	}
	var unheard time.Duration
	if m.doubtsSilence() {
		unheard = min(0, m.clockOffset(func(weight, _ uint64) bool { return m.signers().IsQuorum(weight) }, true, 0))
	}
	return min(m.clockOffset(overSixtyPercent, true, 0), m.clockOffset(moreThanMayLie, false, unheard)) // the absent cannot convince slow signers
}

// doubtsSilence reports whether signers that have reported nothing may be mute, and so convince no slow signer. That is after a
// lap with no block, and then for as long as a quorum has reported without them. If they are only content, an old date has them report.
func (m *Machine) doubtsSilence() bool {
	set := m.signers()
	var heard uint64
	for key := range m.clocks {
		if i, member := set.Index(key); member && m.reaches(key) {
			heard += set.Signers[i].Weight
		}
	}
	return set.IsQuorum(heard) || m.inForce() && m.lapFailed()
}

// latestHonestTime is a time that this node's clock, or some honest signer's, has reached.
func (m *Machine) latestHonestTime() time.Time {
	return m.now.Add(max(0, m.clockOffset(moreThanMayLie, false, 0)))
}
