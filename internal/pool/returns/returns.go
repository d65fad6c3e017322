// Package returns sends each pocket's money home once its deadline has passed. Every gateway does so, and all make the
// same bytes, so one that withholds a return delays nobody.
//
// It reads only the accounts and keeps nothing on disk. So it works the same after a restart, from a snapshot, and
// with no history.
package returns

import (
	"context"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/pool"
	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// A gateway looks at up to 327,680 pockets a second, so with a million a refund may be sent 3 s after it is due.
const lookEvery, stepsPerLook = 100 * time.Millisecond, 32

// client is whom the outbox charges. Returns so get one client's share, however many pockets fall due at once.
var client = pool.Client{ID: 0x72657475726e73, Weight: 1}

// Ledger is the signed chain.
type Ledger interface {
	Tip() *ledger.Tip
	Returns(*accounts.Round, []ledger.Transfer) (_ []ledger.Transfer, more bool)
}

// Standing returns the gateway's present view of itself.
type Standing func() (_ *standing.View, replaced <-chan struct{})

// A Sender gives returns to a gateway's outbox.
type Sender struct {
	ledger   Ledger
	outbox   *pool.Outbox
	standing Standing

	round   accounts.Round
	begunAt uint64 // the height at which the last round began
	more    bool   // that round has not ended
	found   []ledger.Transfer
}

// New returns a sender that works only while its gateway is current, since an old state's pockets may be refunded already.
func New(l Ledger, outbox *pool.Outbox, standing Standing) *Sender {
	return &Sender{ledger: l, outbox: outbox, standing: standing}
}

// Run works until ctx ends.
func (s *Sender) Run(ctx context.Context) error {
	for wait.For(ctx, lookEvery) {
		if view, _ := s.standing(); view.Current(time.Now()) {
			s.send(ctx)
		}
	}
	return nil
}

// send ignores refusals: a pocket that is still due is found again in the next round.
func (s *Sender) send(ctx context.Context) {
	if height := s.ledger.Tip().Height; !s.more && height != s.begunAt {
		s.begunAt, s.more = height, true
	}
	room := s.outbox.RoomForReturns(client)
	for step := 0; step < stepsPerLook && s.more && len(s.found) < room; step++ {
		s.found, s.more = s.ledger.Returns(&s.round, s.found)
	}
	if count := min(len(s.found), room); count > 0 {
		s.outbox.SubmitFrom(ctx, s.found[:count], slices.Repeat([]pool.Client{client}, count))
		s.found = slices.Delete(s.found, 0, count)
	}
}
