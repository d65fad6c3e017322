package tenure

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// healthy is the cause when there is none: only a new base block will end the turn.
const healthy = ledger.CauseElected

const (
	maxFailedProducers = 64 // remembered; far more than any ranking holds
	maxPatience        = 32 // failed turns after which the timeouts grow no further
)

// watch holds the clocks by which every node judges the acting producer. They run on the node's
// own time alone, so skew between clocks cannot end a turn.
type watch struct {
	heardAt    time.Time     // the producer's last message
	parentAt   time.Time     // when the tip was proposed; the next is due an interval later
	notBefore  time.Time     // when the producer could first have proposed
	proposedAt time.Time     // zero until the next height has a proposal
	recent     time.Duration // that blocks have lately taken from proposal to certificate
	baseAt     time.Time     // when the base tip last moved
	askedAt    time.Time     // when the ladders were last climbed

	awaitsFirst bool         // the turn has had no proposal yet
	fault       ledger.Cause // what the producer has done in this turn that cannot be undone
	cause       ledger.Cause
	causeAt     time.Time
	failures    int                        // hand-offs since the last block
	failed      map[ledger.Key]ledger.Work // producers given up on, and the base tip at that time
}

func newWatch(now time.Time) watch {
	w := watch{failed: map[ledger.Key]ledger.Work{}}
	w.restart(now)
	return w
}

// restart is for a node that has been away, and so has seen nothing to hold against anyone.
func (w *watch) restart(now time.Time) {
	w.heardAt, w.parentAt, w.notBefore, w.baseAt, w.causeAt = now, now, now, now, now
	w.proposedAt = time.Time{}
}

func (w *watch) blockProposed(now time.Time) {
	w.awaitsFirst = false
	if w.proposedAt.IsZero() {
		w.proposedAt = now
	}
}

func (w *watch) blockSigned(now time.Time, producer ledger.Key) {
	w.parentAt = now
	if !w.proposedAt.IsZero() {
		w.parentAt = w.proposedAt
		w.recent = max(min(now.Sub(w.proposedAt), maxRecent), w.recent*3/4)
	}
	w.notBefore, w.proposedAt, w.failures = now, time.Time{}, 0
	delete(w.failed, producer)
}

// maxRecent keeps one block that sat out a partition from excusing slow ones for long after.
const maxRecent = 4 * time.Second

// turnEntered gives a new producer fresh clocks after a failure. A planned change leaves them
// running, or a producer could hide its silence behind mandates.
func (w *watch) turnEntered(now time.Time, gather time.Duration) {
	if w.cause != healthy {
		w.failures = min(w.failures+1, maxPatience)
		w.notBefore, w.proposedAt = now.Add(w.patient(gather)), time.Time{}
	}
	w.heardAt, w.awaitsFirst, w.fault, w.cause = now, true, healthy, healthy
}

// linkLost leaves the producer one heartbeat to be heard from again. A process that has died
// closes its links, and there is no need to wait out its silence.
func (w *watch) linkLost(now time.Time, timing Timing) {
	if asIfHeard := now.Add(timing.Heartbeat - timing.Silent); asIfHeard.Before(w.heardAt) {
		w.heardAt = asIfHeard
	}
}

func (w *watch) gaveUpOn(producer ledger.Key, base ledger.Work) {
	if len(w.failed) >= maxFailedProducers {
		clear(w.failed)
	}
	w.failed[producer] = base
}

// patient stretches a wait while turns keep failing, until it outlasts whatever slows the network.
func (w *watch) patient(wait time.Duration) time.Duration {
	return wait + wait*time.Duration(max(w.failures-1, 0))/2
}

func (m *Machine) blame(turn ledger.Turn, cause ledger.Cause) {
	if m.inForce() && turn == m.mandate.Turn && m.watch.fault == healthy {
		m.watch.fault = cause
	}
}

// updateCause reports whether the cause changed.
func (m *Machine) updateCause() bool {
	before := m.watch.cause
	m.watch.cause = m.findCause()
	if before == healthy {
		m.watch.causeAt = m.now
	}
	return m.watch.cause != before
}

// blameless reports whether a producer is within reach, and has nothing held against it.
func (m *Machine) blameless(p ledger.Producer) bool {
	_, connected := m.findPeer(p.Key)
	_, failed := m.watch.failed[p.Key]
	return connected && !failed && !m.court.convicted[p.Key]
}

// findCause says why the current turn should end.
func (m *Machine) findCause() ledger.Cause {
	w := &m.watch
	due := latest(w.parentAt.Add(m.tip.Genesis.BlockInterval()), w.notBefore)
	switch {
	case !m.inForce():
		return ledger.CauseSwitched
	case w.fault != healthy:
		return w.fault
	case m.court.convicted[m.mandate.Producer().Key] && slices.ContainsFunc(m.mandate.Ranking, m.blameless):
		// It can open a turn with readies from before it was caught, or by winning a base block.
		return ledger.CauseEquivocated
	case m.lead == nil && m.now.Sub(w.heardAt) > w.patient(m.timing.Silent):
		return ledger.CauseSilent
	case m.next.decided != nil || m.next.certified != nil:
		return healthy // what is left to do is not up to the producer
	case w.proposedAt.IsZero() && m.now.Sub(due) > w.patient(m.timing.Late):
		return ledger.CauseLate
	case !w.proposedAt.IsZero() && m.now.Sub(w.proposedAt) > w.patient(max(m.timing.Stuck, 2*w.recent)):
		return ledger.CauseStuck
	}
	return healthy
}
