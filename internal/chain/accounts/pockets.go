package accounts

import (
	"cmp"
	"errors"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// Why Apply refuses a transfer of a pocket's kind.
var (
	ErrNotOpen     = errors.New("the pocket is not open: its deadline has passed, or it has never been given one")
	ErrDue         = errors.New("the pocket's deadline has passed, and what is left in it must go home before it can hold more")
	ErrNotDue      = errors.New("a return pays all of a pocket to its home, at its next nonce, once its deadline has passed")
	ErrFeeNotLeast = errors.New("a take, or a close, pays exactly the least fee")
	ErrWornOut     = errors.New("the pocket has used up its nonces; use one with another number")
)

// CheckPocket checks what the state of its pocket asks of a transfer of a pocket's kind, in the block at a height.
func (r *Rules) CheckPocket(t ledger.Transfer, pocket Account, height uint64, isHome func(pocket, account ledger.Key) bool) error {
	open, kind := height <= pocket.Deadline, t.Kind()
	switch {
	case kind == ledger.Return:
		if open || t.Amount() != pocket.Balance || t.SignedNonce() != pocket.Nonce || !isHome(t.From(), t.To()) {
			return ErrNotDue
		}
	case pocket.Nonce >= ledger.MaxPocketUses || kind != ledger.Hold && t.SignedNonce() >= ledger.MaxPocketUses:
		return ErrWornOut
	case kind == ledger.Hold && !open && pocket.Balance > 0:
		return ErrDue // or a cent would spoil a waiting return
	case kind == ledger.Hold && t.Fee() < r.Of(t).HoldFee(pocket.Deadline == 0):
		return ErrFeeTooLow
	case kind != ledger.Hold && !open:
		return ErrNotOpen
	}
	return nil
}

// checkPocketTerms is the rest of CheckTerms for a transfer from a pocket. If takers could choose the fee, whoever stole
// their keys could give the pocket to a friendly producer, or burn it at once.
func checkPocketTerms(t ledger.Transfer, currency *ledger.Currency) error {
	switch kind := t.Kind(); {
	case t.SignedNonce() >= ledger.LastPocketNonce:
		return ErrWornOut
	case kind != ledger.Return && t.Fee() < currency.MinFee:
		return ErrFeeTooLow
	case kind != ledger.Seize && t.Fee() > currency.MinFee:
		return ErrFeeNotLeast
	}
	return nil
}

// A homing is a pocket's home record, and its home. The home's position may not be known until the end of the block.
type homing struct{ record, home ledger.Key }

// hold follows the payment in a hold. The later deadline stands, so that home cannot take back time that it has given.
func (d *Draft) hold(t ledger.Transfer, receiver *change) {
	pocket := d.touch(receiver)
	first := pocket.Deadline == 0
	pocket.Deadline = max(pocket.Deadline, ledger.HoldDeadline(d.Height(), time.Duration(t.HoldSeconds())*time.Second, d.rules.Interval))
	if first {
		record := d.before(ledger.HomeRecordOf(t.To()))
		d.touch(&record)
		d.homings = append(d.homings, homing{record.key, t.From()})
	}
}

// noteHomes fills in the home records of new pockets, once every account has its position.
func (d *Draft) noteHomes() {
	for _, h := range d.homings {
		d.changed(h.record).Nonce = uint64(d.changed(h.home).position) + 1
	}
}

// isHome reads the state before the draft, since no pocket is due in the block of its first hold.
func (d *Draft) isHome(pocket, account ledger.Key) bool {
	return pointsTo(d.before(ledger.HomeRecordOf(pocket)), d.before(account))
}

// IsHome reports whether an account is a pocket's home.
func (s *State) IsHome(pocket, account ledger.Key) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return pointsTo(s.find(ledger.HomeRecordOf(pocket)), s.find(account))
}

func pointsTo(record, home change) bool { return record.Nonce == uint64(home.position)+1 }

// applyLeg keeps the first leg of an exchange until the second comes. It then judges both by the accounts as they are
// before either, and applies both or neither. On error it forgets the first.
func (d *Draft) applyLeg(t ledger.Transfer, sender, receiver *change) error {
	first := d.firstLeg
	if d.firstLeg = nil; first == nil {
		if t.IsSecondLeg() {
			return ledger.ErrLoneLeg
		}
		d.firstLeg = t
		return nil
	}
	firstSender, firstReceiver := d.before(first.From()), d.before(first.To())
	if err := cmp.Or(ledger.CheckPair(first, t), d.check(first, &firstSender, &firstReceiver, nil), d.check(t, sender, receiver, nil)); err != nil {
		return err
	}
	d.execute(first, &firstSender, &firstReceiver, nil)
	d.execute(t, sender, receiver, nil)
	return nil
}

// repace moves the deadline of every open pocket at a switch to another interval, so that the blocks left take as long
// as they would have, rounded up. It reads every account's address, and needs the state's treeMu.
func (d *Draft) repace(from, to time.Duration) {
	for pocket := range d.touchMarked(func(c *change) bool { return c.Deadline > d.Height() }) {
		pocket.Deadline = ledger.DeadlineAfter(d.Height(), time.Duration(pocket.Deadline-d.Height())*from, to)
	}
}
