package tenure

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// A producer that is short of time still wins its share of elections, and each would cost wallets a slow spell and a hand-off. With a
// window, signers wait for a winner's word that it could lead. So a producer withholds that word while its host keeps pausing it,
// and for a while after it has lost a tenure. Only its own judgement counts, so no liar can have it passed over.
//
// Invariant: this delays no hand-off. The producer takes every turn that the ring gives it, since it may be the only honest one.

// maxRestDoublings bounds how long a producer that keeps losing its tenures declines the next.
const maxRestDoublings = 4

// setbacks are the tenures that this producer has lost in a row.
type setbacks struct {
	count int
	at    time.Time
}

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
		(pm.now.Sub(s.at) < pm.timing.Memory<<s.count || pm.pausedSince(pm.now.Add(-pm.maxSlack())) > pm.timing.Slack/2)
}
