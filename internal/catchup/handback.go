package catchup

import (
	"context"
	"time"

	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// A replay that has caught up hands back to the rules. If the node lacks the time that they take, each such attempt only puts it
// behind again. So after a few it stays with the replay for a while, and follows one certificate after another. It is then at
// the tip when its vote is needed, which it knows since certificates stop.
const (
	// An attempt has failed if the node is behind again within attemptSpan, though it was sent every block.
	attemptSpan = 2 * time.Second
	// freeAttempts may fail in a row, since one pause says nothing of the next.
	freeAttempts = 1
	// The stay doubles with each further failure.
	firstStay   = time.Second
	longestStay = 8 * time.Second
)

// attempts is how the rules have lately fared after replays.
type attempts struct {
	beganAt  time.Time // the last
	failures int
	stay     time.Duration
}

// failed notes that the node is behind, and returns how long this replay should stay once it has caught up.
func (a *attempts) failed() time.Duration {
	if time.Since(a.beganAt) >= attemptSpan {
		*a = attempts{}
	} else if a.failures++; a.failures > freeAttempts {
		a.stay = min(max(2*a.stay, firstStay), longestStay)
	}
	return a.stay
}

// awaitAnnounced returns the checked heads that the replay goes on with, after the last that it has. If there are none it has
// caught up, and the rules can work on the next blocks while its own are being saved.
//
// Invariant: only a new block's certificate, once it is checked, prolongs a stay. So no producer's word keeps a signer from voting.
func (r *replayer) awaitAnnounced(ctx context.Context, last *ledger.Tip) []*ledger.Tip {
	overdueAt := time.Now().Add(min(2*last.BlockInterval(), last.Slack()/4))
	for ctx.Err() == nil {
		fewest, patience := uint64(fewestLacked), firstTurn
		if r.executed.Load() >= last.Height {
			left := r.stayLeft()
			if patience = min(left, time.Until(overdueAt)); left > 0 {
				fewest = 1
			}
		}
		if tips := r.announcedAfter(last, fewest); tips != nil {
			return tips
		} else if patience <= 0 {
			break
		}
		wait.Unless(ctx, patience, r.heard)
	}
	r.charge.set(Charge{UpTo: last.Height})
	return nil
}

// stayLeft is how much longer a replay that has caught up may follow certificates.
func (r *replayer) stayLeft() time.Duration {
	if r.hasFetched.Load() {
		return 0
	} else if r.caughtUpAt.IsZero() {
		r.caughtUpAt = time.Now()
	}
	return r.staysFor - time.Since(r.caughtUpAt)
}
