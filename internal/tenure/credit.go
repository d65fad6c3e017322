package tenure

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// Nobody can check a complaint, but the ring can test one. Some standing producer is honest. So if a gateway has complained
// of a block from each of them, it lies, or it is in trouble itself, or the whole network is overloaded. More hand-offs
// cure none of those. A gateway that hostile producers starve never gets that far, since the honest one serves it.

// accusationMemories is how many times Timing.Memory an accusation lasts, if its gateway goes on complaining.
const accusationMemories = 10

// pauseBeats is how many heartbeats a gateway lets pass before it counts as having stopped complaining.
const pauseBeats = 3

// credit is the record of one listed gateway's complaints.
type credit struct {
	spellAt time.Time // the first complaint since a pause of Timing.Drain
	runAt   time.Time // and since a pause of pauseBeats
	heardAt time.Time // the last
	height  uint64    // that the gateway had seen then

	// When it last complained of each standing producer's trial. A gateway far from an honest producer may do that for a
	// moment, just before a block comes. So only a complaint that has lasted accuses.
	grumbled, accused accusations
}

type accusations map[ledger.Key]time.Time

// trial is a hand-off that opened while these gateways were complaining. Its blocks were sealed after that, so they
// should have cleared the backlog.
type trial struct {
	turn        ledger.Turn
	producer    ledger.Key
	gateways    []ledger.Key
	first, last uint64    // the heights of its blocks
	signedAt    time.Time // of the last
}

// isBlamedBy reports whether a complaint from this height is of the trial's blocks. For the time of a trip after a block,
// complaints may cross it on their way, or be overtaken by the next hand-off. Later ones are of whoever is acting.
func (t *trial) isBlamedBy(height uint64, acting ledger.Turn, now time.Time, trip time.Duration) bool {
	if now.Sub(t.signedAt) > trip {
		return acting == t.turn
	}
	return t.first <= height && height <= t.last
}

// beginTrial follows the entry to a turn.
func (m *Machine) beginTrial() {
	c := &m.complaints
	c.nextTrial = trial{turn: m.mandate.Turn, producer: m.mandate.Producer().Key}
	if m.mandate.Turn.Elected() {
		return
	}
	for _, gateway := range m.tip.Settings.Gateways {
		if r := c.credit[gateway.Key]; r != nil && m.now.Sub(r.heardAt) < m.timing.Drain {
			c.nextTrial.gateways = append(c.nextTrial.gateways, gateway.Key)
		}
	}
}

// extendTrial follows a block of the acting turn.
func (m *Machine) extendTrial() {
	c := &m.complaints
	c.trial = c.nextTrial
	c.trial.first, c.trial.last, c.trial.signedAt = m.watch.firstBlock, m.tip.Height, m.now
}

func (m *Machine) noteComplaint(from ledger.Key, height uint64) {
	c := &m.complaints
	r := c.credit[from]
	if r == nil || m.now.Sub(r.heardAt) > m.timing.Memory {
		r = &credit{grumbled: accusations{}, accused: accusations{}}
		c.credit[from] = r
	}
	if m.now.Sub(r.heardAt) > m.timing.Drain {
		r.spellAt = m.now
	}
	if m.now.Sub(r.heardAt) > pauseBeats*m.timing.Heartbeat {
		r.runAt = m.now
	}
	r.heardAt, r.height = m.now, height
	m.secondOusting()
	m.secondLoss()
}

// noteAccusation follows a complaint for which the producer has no excuse.
func (m *Machine) noteAccusation(from ledger.Key, height uint64) {
	c, r := &m.complaints, m.complaints.credit[from]
	flowing := m.overdue() <= m.timing.Slack/4 && height > c.resumed // or the wait may be that of an outage, which no producer could have spared it
	if flowing && (!m.inWakeOfFailure() || m.complainers() == 1) && c.trial.isBlamedBy(height, m.mandate.Turn, m.now, m.timing.Slack/2) && slices.Contains(c.trial.gateways, from) {
		r.grumbled[c.trial.producer] = m.now
		if m.hasLasted(r) {
			r.accused[c.trial.producer] = m.now
		}
	}
}

func (m *Machine) hasLasted(r *credit) bool { return m.now.Sub(r.runAt) >= m.timing.Slack/4 }

// heeds reports whether the complaint that a gateway has just made is reason to end the rung.
//
// One that has accused every standing producer is not heeded alone: its wallets move to another gateway, which complains if
// they wait there too. That lasts only for Timing.Memory, since its trouble may have passed, and a hostile producer may now be
// starving it. A liar gains nothing by that: it is heeded anyway after so long a silence.
//
// If several have, in one unbroken spell, the network is overloaded, and each hand-off would void a block. The job then moves
// only as often as the longest slack, so that no producer can keep it for good.
func (m *Machine) heeds(from ledger.Key) bool {
	r, long := m.complaints.credit[from], accusationMemories*m.timing.Memory
	// A producer that is passed over cannot be accused, and one that keeps failing never makes a block to complain of.
	exhausts := func(made accusations, within time.Duration) bool {
		lately := m.now.Add(-within)
		return m.everyStanding(func(p ledger.Key) bool { return made[p].After(lately) || m.failedLately(p) && len(made) > 0 })
	}
	switch {
	case m.isOverworked() && m.tipIsBusy():
		return m.rungHasHad(m.maxSlack())
	case exhausts(r.grumbled, long) && !m.hasLasted(r):
		return false
	case !exhausts(r.accused, long):
		return true
	case m.complainers() < min(2, len(m.tip.Settings.Gateways)):
		return !exhausts(r.accused, m.timing.Memory)
	}
	overloaded := m.everyStanding(func(p ledger.Key) bool { return !r.accused[p].Before(r.spellAt) })
	working := m.tipIsBusy()
	return !overloaded || !working || m.rungHasHad(m.maxSlack())
}

// tipIsBusy reports whether the last block was far from empty, as an overloaded producer's are.
func (m *Machine) tipIsBusy() bool { return 8*m.tip.Count >= m.complaints.largest }

// everyStanding reports whether something holds for each standing producer that could take a turn.
func (m *Machine) everyStanding(holds func(ledger.Key) bool) bool {
	return !slices.ContainsFunc(m.tip.Settings.Standing, func(p ledger.Member) bool { return m.eligible(p.Key) && !holds(p.Key) })
}

// complainers counts the gateways that are complaining now.
func (m *Machine) complainers() int {
	return m.complainersSince(m.now.Add(-pauseBeats * m.timing.Heartbeat))
}

// complainersSince counts the gateways that have complained since some time.
func (m *Machine) complainersSince(since time.Time) (count int) {
	for _, r := range m.complaints.credit {
		if !r.heardAt.Before(since) {
			count++
		}
	}
	return count
}

// forgetFormerMembers bounds the records by the members that the settings now name.
func (m *Machine) forgetFormerMembers() {
	settings := m.tip.Settings
	former := func(producer ledger.Key, _ time.Time) bool { return !settings.Standing.Has(producer) }
	maps.DeleteFunc(m.failures.at, former)
	maps.DeleteFunc(m.complaints.credit, func(gateway ledger.Key, r *credit) bool {
		maps.DeleteFunc(r.grumbled, former)
		maps.DeleteFunc(r.accused, former)
		return !settings.Gateways.Has(gateway)
	})
}
