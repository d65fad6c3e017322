package ledger

import (
	"encoding/binary"
	"time"
)

const (
	deadlineBytes = 8

	// MaxDeadlineMillis is the latest deadline, in the year 10889. Every language's numbers hold it exactly.
	MaxDeadlineMillis = 1<<48 - 1

	// DeadlineGrace is how far past a transfer's deadline a signer's clock may be when it is offered a new block that has
	// the transfer, unless the network's slack is longer. It leaves time for the block to reach the signers.
	DeadlineGrace = 2 * time.Second

	// hurryAllowance keeps blocks that come a little early, as after a hand-off, from ending a transfer before its deadline.
	hurryAllowance = time.Second
)

// DeadlineMillis is the latest date of a block that may include the transfer, in Unix milliseconds, or 0 for none.
func (t Transfer) DeadlineMillis() uint64 {
	if t[0]&datedBit == 0 {
		return 0
	}
	return binary.BigEndian.Uint64(t[t.generationAt()-deadlineBytes:])
}

// EarliestDeadline is the latest date of a block with these transfers, or 0 if none has a deadline.
func EarliestDeadline(transfers []Transfer) (millis uint64) {
	for _, t := range transfers {
		if deadline := t.DeadlineMillis(); deadline != 0 && (millis == 0 || deadline < millis) {
			millis = deadline
		}
	}
	return millis
}

// ValidUntil is the last height that may include the transfer, or 0 for none.
func (t Transfer) ValidUntil() uint64 { return binary.BigEndian.Uint64(t[validUntilAt:]) }

// ExpiredAt reports whether a block at this height is too late for the transfer, whatever its date.
func (t Transfer) ExpiredAt(height uint64) bool {
	return t.ValidUntil() != 0 && height > t.ValidUntil()
}

// ExpiredOn reports whether a block of this date is too late for the transfer, whatever its height.
func (t Transfer) ExpiredOn(dateMillis uint64) bool {
	deadline := t.DeadlineMillis()
	return deadline != 0 && dateMillis > deadline
}

// ExpiredAfter reports whether no block after this one can include the transfer. Each has a later date than its parent.
func (t Transfer) ExpiredAfter(h *Header) bool {
	return t.ExpiredAt(h.Height+1) || t.ExpiredOn(h.TimeMillis+1)
}

// ExpiryAfter returns the ValidUntil and DeadlineMillis of a payment that has a span of time from now. The header is of a
// recent block, and the interval is the one in force after it. Sign both, since each covers a case that the other misses.
//
// The deadline counts from the block's date if that is ahead of now, or fast dates would end every short payment at once.
// Dates that are far ahead then stand nearly still until real time reaches them, and it is the height that ends the payment.
// In an outage the height stands still, and the deadline ends it.
func ExpiryAfter(recent *Header, interval time.Duration, now time.Time, span time.Duration) (validUntil, deadlineMillis uint64) {
	from := max(uint64(max(now.UnixMilli(), 0)), recent.TimeMillis)
	deadlineMillis = min(from+uint64(max(span.Milliseconds(), 1)), MaxDeadlineMillis)
	lastsMillis := deadlineMillis - min(recent.TimeMillis, deadlineMillis) + uint64(hurryAllowance.Milliseconds())
	intervalMillis := uint64(max(interval.Milliseconds(), 1))
	return recent.Height + (lastsMillis+intervalMillis-1)/intervalMillis, deadlineMillis
}
