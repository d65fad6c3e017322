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
func (r *replayer) awaitAnnounced(ctx context.Context, last *ledger.Tip) []*ledger.Tip {
	for ctx.Err() == nil {
		fewest, patience := uint64(fewestLacked), firstTurn
		if r.executed.Load() >= last.Height {
			if patience = r.patience(last); patience > 0 {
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

// patience is how much longer a replay that has caught up waits for the next certificate.
func (r *replayer) patience(last *ledger.Tip) time.Duration {
	if r.hasFetched.Load() {
		return 0
	} else if r.caughtUpAt.IsZero() {
		r.caughtUpAt = time.Now()
	}
	overdue := min(2*last.BlockInterval(), last.Slack()/4)
	return min(r.staysFor-time.Since(r.caughtUpAt), overdue-time.Since(r.announced.lastAt()))
}
