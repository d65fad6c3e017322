package blocks

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// A block that was filled as an outage began is out of date when it ends: deadlines have passed, and payments have been
// cancelled. Whoever sent a close meanwhile expects it to win. So after a stall the builder fills the open block again,
// carries over no payment that is cancelled, and has the rules give up a proposal with one.
//
// At other times a close loses to a payment that a draft has taken. Otherwise anyone could have every block filled twice.

// cancelsLookEvery is how often sealed blocks are searched for cancelled payments, in a stall.
const cancelsLookEvery = 250 * time.Millisecond

// longStall is so long without a block that every signer has given up on the turn.
func longStall(tip *ledger.Tip) time.Duration { return tip.BlockInterval() + 2*tip.Slack() }

// parentAge is that of the open block's parent. Its date shows that to a producer that has just started, and elapsed time
// does while dates stand still.
func (b *Builder) parentAge() time.Duration {
	f := b.open
	return max(time.Since(f.parentAt), b.dating.now().Sub(time.UnixMilli(int64(f.parentMillis))))
}

func (b *Builder) followsStall(tip *ledger.Tip) bool { return b.parentAge() > longStall(tip) }

// isOutdated reports whether the open block must be filled again before it is sealed.
func (b *Builder) isOutdated(seal *tenure.Seal, tip *ledger.Tip) bool {
	f := b.open
	_, datable := f.dateOf(seal)
	return !datable || f.refilledMillis == 0 && b.followsStall(tip) && b.pool.Cancels(f.transfers)
}

// refill empties the open block, gives it the time that a turn's first block has, and has the builder go on at once.
func (b *Builder) refill(mandate *ledger.Mandate, seal *tenure.Seal) {
	if b.open.begunAt.IsZero() {
		b.open.begunAt = b.tipSeenAt
	}
	b.beginOn(mandate, b.open.parent)
	redate(seal)
	b.open.refilledMillis = max(seal.TimeMillis, seal.LeastDeadlineMillis)
	b.order(func() {})
}

// An unsignedBlock is one that this builder has sealed in the present turn.
type unsignedBlock struct {
	*ledger.Block
	deadlineMillis     uint64    // the earliest in it, or 0
	sealedAt, lookedAt time.Time // for cancelled payments
}

// reportCancelled tells the rules of sealed blocks that are stuck, and have a payment that has been cancelled, or may have been
// at a gateway that this producer has lost. A deadline that has passed counts too: signers that come back would refuse the
// block, and wait out the whole turn.
func (b *Builder) reportCancelled(tip *ledger.Tip) {
	b.unsigned = slices.DeleteFunc(b.unsigned, func(u unsignedBlock) bool { return u.Height <= tip.Height })
	for i, u := range b.unsigned {
		stuckFor := time.Since(u.sealedAt)
		if stuckFor < 2*tip.Slack() || time.Since(u.lookedAt) < cancelsLookEvery {
			continue
		}
		b.unsigned[i].lookedAt = time.Now()
		overdue := u.deadlineMillis != 0 && b.dating.now().Sub(time.UnixMilli(int64(u.deadlineMillis))) > ledger.DeadlineGrace
		if overdue || b.mayLackCloses(tip, stuckFor) && canBeCancelled(u.Transfers) || b.pool.Cancels(u.Transfers) {
			b.report(tenure.Cancelled{Hash: u.Hash()})
		}
	}
}
