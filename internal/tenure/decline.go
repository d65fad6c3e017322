package tenure

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// A producer that is short of time still wins its share of elections, and each would cost wallets a slow spell and a hand-off. With a
// window, signers wait for a winner's word that it could lead. So a producer withholds that word while its host starves it,
// and for a while after it has lagged the chain or lost a tenure. Only its own judgement counts.
//
// Invariant: liars cannot make a producer refuse a turn that the ring gives it, since it may be the only honest one. They can
// make it lag, by keeping blocks from it, but they cannot pause it.

// maxRestDoublings bounds how long a producer that keeps losing its tenures declines the next.
const maxRestDoublings = 4

// setbacks are the tenures that this producer has lost in a row.
type setbacks struct {
	count int
	at    time.Time
}

// lag is how well this node keeps up with the blocks that are signed.
type lag struct {
	since  time.Time // when it last lacked none of them
	seenAt time.Time // when that was last long ago

	fetched uint64 // the last tip that catching up brought

	resignedAt time.Time // when it last gave a turn up for that
}

func (pm *pacemaker) noteLag() {
	if !pm.rules.lacksSigned() {
		pm.lag.since = pm.now
	} else if pm.lags() {
		pm.lag.seenAt = pm.now
	}
}

func (pm *pacemaker) lags() bool {
	return !pm.lag.since.IsZero() && pm.now.Sub(pm.lag.since) > pm.timing.Slack/2
}

// resignsAtOnce reports whether this producer would let its first proposal's deadline pass, so that it does better to resign. If
// the ring soon comes back to it, the others have done no better. They may all be hostile, so it then leads as well as it can.
// So it does where the job would go straight back to a producer that gateways complain of.
func (pm *pacemaker) resignsAtOnce() bool {
	starved := pm.tip.Window() > 1 && pm.lags() && pm.latelyPaused() > pm.timing.Slack/8
	if !starved || !pm.hasStandby() || pm.watch.isLastHope || pm.lapFailed() || pm.now.Sub(pm.lag.resignedAt) < pm.timing.Memory {
		return false
	}
	pm.lag.resignedAt = pm.now
	return true
}

func (pm *pacemaker) latelyPaused() time.Duration { return pm.pausedSince(pm.now.Add(-pm.maxSlack())) }

// noteSetback follows a mandate that is about to be entered. One gateway's word is no sign of a fault, since it may lie.
func (pm *pacemaker) noteSetback(next *ledger.Mandate) {
	lately := pm.now.Add(-pm.timing.Slack)
	switch s := &pm.setbacks; {
	case !pm.isActing(pm.self) || !pm.mandate.Turn.Elected():
	case next.Turn.Elected():
		*s = setbacks{}
	case pm.complainersSince(lately) > 1 || pm.pausedSince(lately) > pm.timing.Slack/4:
		*s = setbacks{min(s.count+1, maxRestDoublings), pm.now}
	}
}

// declines reports whether this producer would do better to leave an election's turn to the acting one.
func (pm *pacemaker) declines() bool {
	s := pm.setbacks
	return pm.role == Producer && pm.tip.Window() > 1 && !pm.isActing(pm.self) &&
		(pm.now.Sub(s.at) < pm.timing.Memory<<s.count || pm.isShortOfTime() || pm.now.Sub(pm.lag.seenAt) < pm.maxSlack() || pm.mayBeDraining())
}

// isShortOfTime lets short spells count only under load. A producer on standby keeps up in spite of them, and then leads slowly.
func (pm *pacemaker) isShortOfTime() bool {
	return pm.latelyPaused() > pm.timing.Slack/2 || pm.latelyStarved() > pm.maxSlack()/4 && pm.tipIsBusy()
}

// trails reports whether this node has yet to follow a window of blocks by itself. Until then the chain may be far ahead, since
// the rules take in no certificate above the window.
func (pm *pacemaker) trails() bool {
	return pm.lag.fetched > 0 && pm.tip.Height < pm.lag.fetched+pm.tip.Window()
}
