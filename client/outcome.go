package client

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// Status is what has been proven about a transfer.
type Status string

const (
	// Pending means that nothing has been proven. The transfer may be confirmed already, or later, so
	// it must not be paid again in another.
	Pending Status = api.Pending
	// Confirmed means that signers with 70% of the weight signed its block.
	Confirmed Status = api.Confirmed
	// Anchored means confirmed, and covered by an anchor 1 to 5 base blocks deep.
	Anchored Status = api.Anchored
	// Final means confirmed, and covered by an anchor at least 6 base blocks deep.
	Final Status = api.Final
	// Rejected means that it can never be confirmed. Only now is it safe to pay again.
	Rejected Status = api.Rejected
)

var ladder = []Status{Confirmed, Anchored, Final}

// Reached reports whether a transfer with this status is paid, and at least as settled as goal.
func (s Status) Reached(goal Status) bool {
	return slices.Index(ladder, s) >= max(slices.Index(ladder, goal), 0)
}

// An Outcome is what has become of a transfer. If it was signed again with the same ref or tag,
// the two are one payment, and Transfer and ID are those of whichever was confirmed.
type Outcome struct {
	Transfer ledger.Transfer
	ID       ledger.Hash
	Status   Status
	// Reason says why it was rejected: expired, nonce_used, or one of the constants whose names begin with Reason.
	// While it is pending, this is the last thing heard about it, for people, and unproven.
	Reason string
	// Rival is the id of the confirmed transfer that has used the ref of a rejected payment. Its receipt proves "never".
	Rival     ledger.Hash
	Height    uint64      // of its block, once confirmed
	BlockHash ledger.Hash // of its block, once confirmed
	Time      time.Time   // of its block, once confirmed
	// Receipt proves the Status of a confirmed transfer. It may be nil for one of several, which are
	// proven a block at a time; Client.Receipt fetches it. If a final payment is sent again while the base
	// node is down, this receipt may lack its anchor; that of Client.Receipt has it.
	Receipt *Receipt

	mayBeAnchored bool // during a call: a gateway says so, or an earlier call signed it
	isUnprovable  bool // during a call: a gateway says that it is rejected, and the client may not read the proof
	mayHideRef    bool // during a call: the question is about its payment, for which an earlier release's store may have a ref
}

// Paid reports whether the transfer is confirmed, anchored or final.
func (o Outcome) Paid() bool { return o.Status.Reached(Confirmed) }

// raise is confirm, if the receipt shows more than is known.
func (o *Outcome) raise(r *Receipt) {
	if !o.Status.Reached(Status(r.Status())) {
		o.confirm(r)
	}
}

// confirm marks the transfer as paid, given its own receipt or that of another transfer proven to be in
// the same block.
func (o *Outcome) confirm(r *Receipt) {
	o.Status, o.Reason, o.Height, o.BlockHash, o.Receipt = Status(r.Status()), "", r.Height, r.BlockHash, nil
	o.Time = r.Time
	if r.ID == o.ID {
		if o.Receipt = r; r.Transfer.IsBulk() {
			o.Transfer = r.Transfer // which says what became of its rows
		}
	}
}

func (o *Outcome) reject(reason string) { o.Status, o.Reason = Rejected, reason }

// Options say which status to wait for. The context bounds the wait.
type Options struct {
	Wait Status // Confirmed if empty
	// Progress, if set, is told now and then how many transfers are no longer pending.
	Progress func(decided, total int)
	// Signed, if set, is told by a wallet under rule version 4 once it has checked and signed all the payments, and begins to send.
	Signed func()
	// Singly gives each payment a signature of its own. Otherwise a wallet puts a call of over 100 into bulk transfers, in which a
	// row that another machine pays first still costs its fee. Set it where machines race for refs that only partly overlap.
	Singly bool
	// Claims are payments that the wallet has yet to be given, and that have the first claim on the funds. Under rule
	// version 4 it refuses, with ErrFundsInUse, a call that would leave too little for them.
	Claims []Payment
	// Repeats says that the caller will order again whatever this call leaves pending. Such a payment keeps its funds
	// meanwhile, even if its transfer has lost its nonce and must be signed anew.
	Repeats bool
}

// isOpen reports whether a transfer is pending, and could still be decided by itself.
func (o *Outcome) isOpen() bool { return o.Status == Pending && o.Reason != ReasonFenced }

func pendingOf(outcomes []*Outcome) (pending []*Outcome) {
	for _, o := range outcomes {
		if o.isOpen() {
			pending = append(pending, o)
		}
	}
	return pending
}
