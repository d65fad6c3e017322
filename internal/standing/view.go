package standing

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// MaxStaleness is how long ago a block may have been confirmed that a current gateway lacks.
const MaxStaleness = 2500 * time.Millisecond

// A View is where a gateway stands. Each of its times is when a question was asked, by the gateway's own clock, so a late
// answer never looks newer than it is. The times only rise.
type View struct {
	// VouchedAt is when a quorum had signed no block that the gateway lacks. So it has every block confirmed before then.
	VouchedAt time.Time
	// LevelAt is when signers that every quorum needs had no block that the gateway lacks. They may have signed one more.
	LevelAt time.Time
	// OthersHeight is the highest block that more signers than may lie say that they have.
	OthersHeight uint64

	Readings // zero under ledger.SignedStatus

	Lapsed   bool       // it is not current, and has asked the signers in vain, so a read need not wait for them
	PassedBy bool       // blocks come though it is not current, so other gateways probably are
	CutOff   bool       // the chain may well be going on without the gateway, so its wallets should pay elsewhere
	Lagging  bool       // it is CutOff because it takes blocks in more slowly than they come
	BaseLags bool       // signers have long had more of the base chain, as when the gateway's base node is down
	Missing  Signers    // of the tip's set, those that do not answer or cannot vote
	Detour   ledger.Key // another gateway that is to get this one's transfers, if any
}

// Current reports whether the gateway has every block that was confirmed more than MaxStaleness ago.
func (v *View) Current(now time.Time) bool { return isWithin(now, v.VouchedAt, MaxStaleness) }

// Unvouched reports whether the gateway is not current while another may be. In a stall no gateway is current, and all must
// stay in service, to hold payments and to serve what is confirmed.
func (v *View) Unvouched(now time.Time) bool {
	return !v.Current(now) && (v.PassedBy || !v.isLevel(now))
}

// isLevel reports whether the chain waits for signers that have no more than the gateway.
func (v *View) isLevel(now time.Time) bool { return isWithin(now, v.LevelAt, MaxStaleness) }

func isWithin(now, then time.Time, span time.Duration) bool { return since(now, then) < span }

// since goes by both clocks. The monotonic one stands still while a machine is suspended, and the wall clock can be set back.
func since(now, then time.Time) time.Duration { return max(now.Sub(then), now.Round(0).Sub(then)) }
