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
func (pm *pacemaker) beginTrial() {
	c := &pm.complaints
	c.nextTrial = trial{turn: pm.mandate.Turn, producer: pm.mandate.Producer().Key}
	if pm.mandate.Turn.Elected() {
		return
	}
	for _, gateway := range pm.tip.Settings.Gateways {
		if r := c.credit[gateway.Key]; r != nil && pm.now.Sub(r.heardAt) < pm.timing.Drain {
			c.nextTrial.gateways = append(c.nextTrial.gateways, gateway.Key)
		}
	}
}

// extendTrial follows a block of the acting turn.
func (pm *pacemaker) extendTrial() {
	c := &pm.complaints
	c.trial = c.nextTrial
	c.trial.first, c.trial.last, c.trial.signedAt = pm.watch.firstBlock, pm.tip.Height, pm.now
}

func (pm *pacemaker) noteComplaint(from ledger.Key, height uint64) {
	c := &pm.complaints
	r := c.credit[from]
	if r == nil || pm.now.Sub(r.heardAt) > pm.timing.Memory {
		r = &credit{grumbled: accusations{}, accused: accusations{}}
		c.credit[from] = r
	}
	if pm.now.Sub(r.heardAt) > pm.timing.Drain {
		r.spellAt = pm.now
	}
	if pm.now.Sub(r.heardAt) > pauseBeats*pm.timing.Heartbeat {
		r.runAt = pm.now
	}
	r.heardAt, r.height = pm.now, height
	pm.secondOusting()
	pm.rules.secondLoss()
}

// noteAccusation follows a complaint for which the producer has no excuse.
func (pm *pacemaker) noteAccusation(from ledger.Key, height uint64) {
	c, r := &pm.complaints, pm.complaints.credit[from]
	flowing := pm.overdue() <= pm.timing.Slack/4 && height > c.resumed // or the wait may be that of an outage, which no producer could have spared it
	if flowing && (!pm.inWakeOfFailure() || pm.complainers() == 1) && c.trial.isBlamedBy(height, pm.mandate.Turn, pm.now, pm.timing.Slack/2) && slices.Contains(c.trial.gateways, from) {
		r.grumbled[c.trial.producer] = pm.now
		if pm.hasLasted(r) {
			r.accused[c.trial.producer] = pm.now
		}
	}
}

func (pm *pacemaker) hasLasted(r *credit) bool { return pm.now.Sub(r.runAt) >= pm.timing.Slack/4 }

// heeds reports whether the complaint that a gateway has just made is reason to end the rung.
//
// One that has accused every standing producer is not heeded alone: its wallets move to another gateway, which complains if
// they wait there too. That lasts only for Timing.Memory, since its trouble may have passed, and a hostile producer may now be
// starving it. A liar gains nothing by that: it is heeded anyway after so long a silence.
//
// If several have, in one unbroken spell, the network is overloaded, and each hand-off would void a block. The job then moves
// only as often as the longest slack, so that no producer can keep it for good.
func (pm *pacemaker) heeds(from ledger.Key) bool {
	r, long := pm.complaints.credit[from], accusationMemories*pm.timing.Memory
	// A producer that is passed over cannot be accused, and one that keeps failing never makes a block to complain of.
	exhausts := func(made accusations, within time.Duration) bool {
		lately := pm.now.Add(-within)
		return pm.everyStanding(func(p ledger.Key) bool { return made[p].After(lately) || pm.failedLately(p) && len(made) > 0 })
	}
	switch {
	case pm.isOverworked() && pm.tipIsBusy():
		return pm.rungHasHad(pm.maxSlack())
	case exhausts(r.grumbled, long) && !pm.hasLasted(r):
		return false
	case !exhausts(r.accused, long):
		return true
	case pm.complainers() < min(2, len(pm.tip.Settings.Gateways)):
		return !exhausts(r.accused, pm.timing.Memory)
	}
	overloaded := pm.everyStanding(func(p ledger.Key) bool { return !r.accused[p].Before(r.spellAt) })
	working := pm.tipIsBusy()
	return !overloaded || !working || pm.rungHasHad(pm.maxSlack())
}

// tipIsBusy reports whether the last block was far from empty, as an overloaded producer's are. A window's blocks are too
// uneven to be judged alone, so together they must be carrying half of what one gateway is promised.
func (pm *pacemaker) tipIsBusy() bool {
	if pm.tip.Window() > 1 {
		return pm.carried() >= float64(pm.tip.Settings.PromisedRate)*pm.timing.Slack.Seconds()/2
	}
	return 8*pm.tip.Count >= pm.complaints.largest
}

// everyStanding reports whether something holds for each standing producer that could take a turn.
func (pm *pacemaker) everyStanding(holds func(ledger.Key) bool) bool {
	return !slices.ContainsFunc(pm.tip.Settings.Standing, func(p ledger.Member) bool { return pm.eligible(p.Key) && !holds(p.Key) })
}

// complainers counts the gateways that are complaining now.
func (pm *pacemaker) complainers() int {
	return pm.complainersSince(pm.now.Add(-pauseBeats * pm.timing.Heartbeat))
}

// complainersSince counts the gateways that have complained since some time.
func (pm *pacemaker) complainersSince(since time.Time) (count int) {
	for _, r := range pm.complaints.credit {
		if !r.heardAt.Before(since) {
			count++
		}
	}
	return count
}

// forgetFormerMembers bounds the records by the members that the settings now name.
func (pm *pacemaker) forgetFormerMembers() {
	settings := pm.tip.Settings
	former := func(producer ledger.Key, _ time.Time) bool { return !settings.Standing.Has(producer) }
	maps.DeleteFunc(pm.failures.at, former)
	maps.DeleteFunc(pm.complaints.credit, func(gateway ledger.Key, r *credit) bool {
		maps.DeleteFunc(r.grumbled, former)
		maps.DeleteFunc(r.accused, former)
		return !settings.Gateways.Has(gateway)
	})
}
