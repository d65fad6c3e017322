package tenure

import (
	"math"

	"github.com/tallyport/quillway/ledger"
)

// Where signers cannot check all that wallets send, gateways complain of every producer, and each hand-off wastes some of
// the signers' time. credit.go does not see that overload, since late blocks accuse nobody. But a signer can see it for
// itself. A hostile producer could overwork it with transfers of its own, so it first tries the whole ring. The signers that hold
// blocks up are then enough to hold hand-offs back. They also give each block twice the slack.
//
// With a window, the slow part may be any stage, and gateways recognise an overload themselves: see heldover.go.

// noteOverwork follows a complaint that the acting producer must answer for. It notes that producer if several gateways
// complain, though this node needs over half of an interval to check its block.
func (pm *pacemaker) noteOverwork() {
	c := &pm.complaints
	var count uint32
	if pm.tip.Turn == pm.mandate.Turn {
		count = pm.tip.Count
	} else if pm.mandate.Turn == pm.watch.began {
		count = pm.rules.proposedCount()
	}
	gateways, since := 0, pm.now.Add(-pauseBeats*pm.timing.Heartbeat)
	for _, r := range c.credit {
		if r.height+pm.tip.Window() > pm.tip.Height && !r.heardAt.Before(since) {
			gateways++
		}
	}
	producer := pm.mandate.Producer().Key
	strains := c.speed > 0 && float64(count) > float64(c.speed)*pm.tip.BlockInterval().Seconds()/2
	if strains && pm.tip.Window() == 1 && gateways > 1 && pm.tip.Settings.Standing.Has(producer) {
		c.overworkedBy[producer] = true
	}
}

// noteCarried is told of a tip that is about to replace the view's. Each block counts for less as it ages.
func (pm *pacemaker) noteCarried(tip *ledger.Tip) {
	pm.complaints.carried = pm.carried() + float64(tip.Count)*float64(min(tip.Height-pm.tip.Height, tip.Window()))
}

// carried is about how many transfers blocks have carried in the last slack.
func (pm *pacemaker) carried() float64 {
	return pm.complaints.carried * math.Exp(-float64(pm.now.Sub(pm.watch.signedAt))/float64(pm.timing.Slack))
}

// isOverworked reports whether that has happened under every standing producer, in one spell of complaints.
func (pm *pacemaker) isOverworked() bool {
	return pm.everyStanding(func(p ledger.Key) bool { return pm.complaints.overworkedBy[p] })
}
