package tenure

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// A lying gateway could complain of each honest producer in turn, to bring its accomplice back in every lap. So one
// gateway's word does not pass the job to a producer that has lately failed for all to see. If that producer is in truth the
// only honest one, the gateway's wallets move to another, and two gateways' word passes nobody over.

// Under load a failure also leaves a backlog that takes several blocks to clear, and gateways complain of each producer that
// inherits it. So for Timing.Drain that backlog is put down to the failure, and does not bring the failed producer back.

// fewestToPassOver is how many gateways must be listed. With fewer, the only other one may be the liar.
const fewestToPassOver = 3

// failures is which standing producers have lately failed on more than one gateway's word.
type failures struct {
	at   map[ledger.Key]time.Time
	last ledger.Key

	// The last producer that lost its turn to a complaint. The first complaint can end a turn before the others arrive.
	ousted     ledger.Key
	oustedAt   time.Time
	first, tip uint64 // the heights between which complaints are of that turn
}

// noteCause follows the first cause on a rung.
func (pm *pacemaker) noteCause() {
	w := &pm.watch
	w.blamed = pm.mandate
	// Liars can open an election just before a deadline, or in a backlog, that its winner inherits.
	w.unfair = pm.mandate.Turn != w.began && w.firstBlock == 0 && (w.cause == ledger.CauseBacklog || pm.now.Sub(w.enteredAt) < pm.timing.Slack)
}

// noteFailure follows the end of a rung.
func (pm *pacemaker) noteFailure() {
	w, f := &pm.watch, &pm.failures
	if pm.inForce() && pm.lapFailed() { // that is an outage, in which only a hostile producer can keep its record clean
		clear(f.at)
		return
	}
	if !pm.inForce() || w.blamed == nil || w.unfair || !pm.tip.Settings.Standing.Has(w.blamed.Producer().Key) {
		return
	}
	switch cause := w.cause; {
	case cause == ledger.CausePassedOver, cause == ledger.CauseCensored:
	case cause == ledger.CauseResigned && w.awaitsFirst: // as every producer does once when it starts
	case cause == ledger.CauseBacklog:
		if !w.inherits && !pm.inWakeOfFailure() {
			f.ousted, f.oustedAt, f.first, f.tip = w.blamed.Producer().Key, pm.now, w.firstBlock, pm.tip.Height
			pm.secondOusting()
		}
	default:
		f.last = w.blamed.Producer().Key
		f.at[f.last] = pm.now
	}
}

// secondOusting counts the last ousting as a failure if a second gateway complained at about that time.
func (pm *pacemaker) secondOusting() {
	f := &pm.failures
	if pm.tip.Producer == f.ousted { // its last block may be signed after its turn has ended
		f.tip = pm.tip.Height
	}
	var gateways int
	for _, r := range pm.complaints.credit {
		if f.first <= r.height && r.height <= f.tip && f.oustedAt.Sub(r.heardAt) <= 2*pm.timing.Heartbeat {
			gateways++
		}
	}
	if pm.now.Sub(f.oustedAt) <= 2*pm.timing.Heartbeat && gateways > 1 {
		f.last, f.at[f.ousted] = f.ousted, pm.now
	}
}

func (pm *pacemaker) inWakeOfFailure() bool {
	return pm.now.Sub(pm.failures.at[pm.failures.last]) < pm.timing.Drain
}

func (pm *pacemaker) failedLately(producer ledger.Key) bool {
	return len(pm.tip.Settings.Gateways) >= fewestToPassOver && pm.now.Sub(pm.failures.at[producer]) < pm.timing.Memory
}

// passesOver reports whether to end a hand-off as it opens. It is called while the watch is still that of the rung before.
func (pm *pacemaker) passesOver(next *ledger.Mandate) bool {
	cause, producer := pm.watch.cause, next.Producer().Key
	if pm.tip.Window() > 1 {
		// A hostile turn is short here, but liars can make an honest producer seem to fail. So only a winner is passed over, and
		// only in the turn straight after its own.
		return pm.isActing(producer) && pm.mandate.Turn.Elected() && !next.Turn.Elected() && pm.hasStandby()
	}
	onWord := cause == ledger.CauseBacklog || cause == ledger.CausePassedOver || cause == ledger.CauseNone && pm.complainers() > 0
	// With two in the ring, the job would go straight back to the producer that gateways complain of.
	returnsTooSoon := pm.inWakeOfFailure() && producer == pm.failures.last && pm.lap() > 2
	unwanted := pm.complainers() <= 1 && pm.failedLately(producer) || returnsTooSoon
	sound := func(p ledger.Member) bool { return pm.eligible(p.Key) && p.Key != producer && !pm.failedLately(p.Key) }
	// A winner that signers saw fail has used up its place in the ring, if that comes next.
	succeedsItself := pm.isActing(producer) && pm.mandate.Turn.Elected() && pm.failures.at[producer].Equal(pm.now)
	return (onWord && unwanted || succeedsItself) && !next.Turn.Elected() && slices.ContainsFunc(pm.tip.Settings.Standing, sound)
}
