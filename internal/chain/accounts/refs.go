package accounts

import (
	"errors"

	"github.com/tallyport/quillway/ledger"
)

// Invariant: the chain has at most one transfer for each account and ref, if every claim that the key signed is true.
// Suppose that A and then B have one ref. B's claim says that A came after B's since, so the account's nonce has passed
// B's, and CheckClaim needs B's since to be at least the floor. A's block is then above the floor, so its stub is in
// the window, and B gets ErrRefUsed.
//
// If B is, or is a row of, a part that follows a payout's lead, CheckFollower needs the lead's stub to be in the window. The lead
// had B's nonce as its exact one, so A is the lead or came after it. Blocks are dropped oldest first, so again A's stub is there.

// Why Apply refuses a transfer of an account that uses refs. Each is for good.
var (
	ErrRefUsed = errors.New("the sender has already paid or closed this ref")
	ErrLapsed  = errors.New("the ledger no longer remembers all the refs that the sender has used since this was signed")
	ErrFenced  = errors.New("the sender uses refs, so it can send no transfer with a tag")
)

// ErrPastDeadline means that a block is dated after the deadline of one of its transfers.
var ErrPastDeadline = errors.New("the block is dated after a transfer's deadline")

// CheckClaim takes the place of the nonce's rule for a ref transfer whose stub is unused, in the block at a height. The
// floor is the window's after the block before.
func CheckClaim(t ledger.Transfer, sender Account, height, floor uint64) error {
	switch nonce, since := t.SignedNonce(), t.Since(); {
	case t.ExpiredAt(height):
		return ErrExpired
	case nonce > sender.Nonce || since >= height:
		return ErrNonceAhead
	case nonce < sender.Nonce && (since == 0 || since < floor):
		return ErrLapsed
	}
	return nil
}

// CheckFollower takes the place of CheckClaim for a part that follows a payout's lead. The lead's stub may be in the window, or
// earlier in the block. Once the nonce has passed, a stub that is missing can never come.
func CheckFollower(t ledger.Transfer, sender Account, height uint64, hasLead bool) error {
	switch {
	case t.ExpiredAt(height):
		return ErrExpired
	case t.SignedNonce() >= sender.Nonce || t.Since() >= height:
		return ErrNonceAhead
	case !hasLead:
		return ErrLapsed
	}
	return nil
}

// CheckFence refuses a transfer with a tag from the owner of an account that uses refs. Only the store of the wallet that
// signed such a transfer knows its ref, so a newer wallet may have paid that ref again.
func CheckFence(t ledger.Transfer, sender Account) error {
	if sender.Fenced && len(t.Tag()) > 0 && t.Kind().MayHaveRef() {
		return ErrFenced
	}
	return nil
}

// checkPlace checks that this block, at this point, is a place for the transfer among its sender's.
func (d *Draft) checkPlace(t ledger.Transfer, sender Account, stub *soughtStub) error {
	switch {
	case t.HasRef() && (stub.isUsed || d.stubs.has(stub)):
		return ErrRefUsed
	case !t.HasRef() && t.SignedNonce() < sender.Nonce:
		return ErrNonceUsed
	case t.ExpiredAt(d.Height()) || t.ExpiredOn(d.leastDateMillis):
		return ErrExpired
	case t.Follows():
		lead := d.seekLead(t)
		return CheckFollower(t, sender, d.Height(), lead.isUsed || d.stubs.has(lead))
	case t.HasRef():
		return CheckClaim(t, sender, d.Height(), d.window.floor)
	}
	err := CheckFence(t, sender)
	if err == nil && t.SignedNonce() > sender.Nonce {
		return ErrNonceAhead
	}
	return err
}

// DateAtLeast says that the block will be dated no earlier than this, so that Apply refuses any transfer whose deadline is.
// Only a producer needs it. Other nodes execute a block before they know its date, and FinishAs checks that.
func (d *Draft) DateAtLeast(millis uint64) { d.leastDateMillis = millis }

// EarliestDeadline is the latest date that the block may have, in Unix milliseconds, or 0 if no transfer has a deadline.
func (d *Draft) EarliestDeadline() uint64 { return d.earliestDeadline }

func (d *Draft) noteDeadline(t ledger.Transfer) {
	if deadline := t.DeadlineMillis(); deadline != 0 && (d.earliestDeadline == 0 || deadline < d.earliestDeadline) {
		d.earliestDeadline = deadline
	}
}

// Window sets used[i] to whether stubs[i] is in the window. It returns the window's floor, and the height that all of
// that reflects. A commit waits for it, so give it a few thousand at most.
func (s *State) Window(stubs []ledger.Stub, used []bool) (floor, height uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var room [stubBatch]soughtStub
	for first := 0; first < len(stubs); first += stubBatch {
		sought := room[:min(stubBatch, len(stubs)-first)]
		for i := range sought {
			sought[i].seek(stubs[first+i])
		}
		s.ring.find(sought, &s.window)
		for i := range sought {
			used[first+i] = sought[i].isUsed
		}
	}
	return s.window.floor, s.version.height
}

// Stubs returns how many refs the window has.
func (s *State) Stubs() uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.window.end - s.window.first
}

// Floor returns the window's floor: it has the stub of every ref transfer above that height.
func (s *State) Floor() uint64 {
	floor, _ := s.Window(nil, nil)
	return floor
}

// seekStubs looks for the stubs of up to stubBatch transfers in earlier blocks. Its result is good until the next call.
func (d *Draft) seekStubs(transfers []ledger.Transfer) []soughtStub {
	sought := d.seeking[:len(transfers)]
	if d.seekInWindow(transfers, sought) {
		d.stubs.warm(sought)
	}
	return sought
}

// seekInWindow is the part of seekStubs that may run on any goroutine. It reports whether any transfer has a ref.
func (d *Draft) seekInWindow(transfers []ledger.Transfer, sought []soughtStub) (hasAny bool) {
	sought = sought[:len(transfers)]
	for i, t := range transfers {
		if sought[i].isSought = false; t.HasRef() {
			sought[i].seek(t.Stub())
			hasAny = true
		}
	}
	if hasAny {
		d.findInWindow(sought)
	}
	return hasAny
}

// seekLead looks in earlier blocks for the stub of a part's lead.
func (d *Draft) seekLead(part ledger.Transfer) *soughtStub {
	sought := make([]soughtStub, 1)
	sought[0].seek(part.LeadStub())
	d.findInWindow(sought)
	return &sought[0]
}

func (d *Draft) findInWindow(sought []soughtStub) {
	d.state.ring.find(sought, &d.window)
	findIn(d.layersAbove(d.window.floor), sought)
}
