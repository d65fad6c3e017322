package tenure

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// While a slow signer holds blocks up, the others find cause against the producer, and only its patience keeps the turn open. If
// their causes lasted, the turn would end at that signer's next hiccup, long after the delay. So with a window, a delay is
// forgiven once blocks have flowed for a while with no complaint.
//
// Invariant: a producer that fails the signers by halves gains nothing by this. Whenever wallets wait, gateways complain to all.

// isDelay reports whether a cause may have been the quorum's doing.
func isDelay(cause ledger.Cause) bool {
	return cause == ledger.CauseLate || cause == ledger.CauseStuck || cause == ledger.CauseSilent || cause == ledger.CauseBacklog
}

// forgivenAfter is longer than a complaint's wait, and than the readies of a quorum need to make a mandate.
func (pm *pacemaker) forgivenAfter() time.Duration { return 2 * pm.timing.Slack }

// forgive is part of each judgement.
func (pm *pacemaker) forgive() {
	w := &pm.watch
	flows := pm.inForce() && pm.tip.Turn == pm.mandate.Turn && pm.now.Sub(w.signedAt) < pm.waitLimit()
	if pm.tip.Window() == 1 || !isDelay(w.cause) || !flows || w.fault != ledger.CauseNone && w.fault != ledger.CauseBacklog {
		w.ailsAt = pm.now
	} else if pm.now.Sub(w.ailsAt) > pm.forgivenAfter() {
		w.cause, w.fault, w.blamed, pm.complaints.gateways = ledger.CauseNone, ledger.CauseNone, nil, nil
	}
}
