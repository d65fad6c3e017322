package client

import (
	"time"

	"github.com/tallyport/quillway/client/internal/once"
)

// timeBetween goes by whichever clock has run further, since the monotonic one stands still while a device sleeps.
func timeBetween(from, to time.Time) time.Duration {
	monotonic, wall := to.Sub(from), to.Round(0).Sub(from)
	if monotonic < 0 {
		return min(monotonic, wall)
	}
	return max(monotonic, wall)
}

// millisAt is the wallet's own clock, which nobody can set back. It is never 0.
func (w *Wallet) millisAt(t time.Time) uint64 {
	return uint64(max(timeBetween(w.madeAt, t), 0).Milliseconds()) + 1
}

// A dating says that the chain had reached a date by some time.
type dating struct {
	date, at time.Time
	// isSure says that a block has been shown to be the newest, so that the date cannot be far behind the chain's.
	isSure bool
}

// readingAt sets the device's clock at a time beside the least date that the chain can have reached by then.
func (w *Wallet) readingAt(t time.Time) once.Reading {
	return once.Reading{
		ChainMillis: w.dated.date.Add(timeBetween(w.dated.at, t)).UnixMilli(), DeviceMillis: t.UnixMilli(),
		IsSure: w.dated.isSure, SlackMillis: w.client.currentWithin().Milliseconds(),
	}
}

// hasLeapt reports whether the device has slept since the dating, or has had its clock set forward. Those look alike, and both
// move the chain's date on too, so that the two clocks' agreement shows nothing.
func (w *Wallet) hasLeapt(now time.Time) bool {
	return timeBetween(w.dated.at, now)-now.Sub(w.dated.at) > w.client.currentWithin()
}

// noteDate takes the date of a block that has just been proven. The caller holds w.mu.
func (w *Wallet) noteDate(date time.Time, isNewest bool) {
	if now := time.Now(); w.dated.at.IsZero() || isNewest && w.hasLeapt(now) || w.readingAt(now).YieldsTo(date.UnixMilli(), isNewest) {
		w.dated.date, w.dated.at = date, now
	}
	w.dated.isSure = w.dated.isSure || isNewest
}

// noteProof takes a proof of the account. An old block may be a stalled chain's, or have an old date, so the gateway's clock
// may speak for the device's. It cannot speak for more. The caller holds w.mu.
func (w *Wallet) noteProof(read accountRead, isNewest bool) {
	date := read.Proof.Header.Time()
	if now := time.Now(); !read.repliedAt.IsZero() { // it replaces the earlier dating, which a step of the device's clock has moved too
		w.dated = dating{time.UnixMilli(max(date.UnixMilli(), min(read.repliedAt.UnixMilli(), now.UnixMilli()))), now, true}
	} else {
		w.noteDate(date, isNewest)
	}
}

// chainTimeAt is the date from which a payment that was ordered at a time counts. The caller holds w.mu.
func (w *Wallet) chainTimeAt(t time.Time) time.Time {
	if w.dated.at.IsZero() {
		return t
	}
	return time.UnixMilli(w.readingAt(t).Millis())
}
