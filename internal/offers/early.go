package offers

import (
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// holdEarly keeps an approved change whose own notice is not in a block yet, and reports whether it is one. Whoever
// submits the two may be gone by then. The change is tied to that notice, so it can follow no other.
func (b *Book) holdEarly(tip *ledger.Tip, change *ledger.Switch) bool {
	if !tip.AwaitsOwnNotice(change) {
		return false
	}
	b.holdUntilDue(change)
	return true
}

// holdUntilDue keeps a change of a later epoch for offerEarly.
func (b *Book) holdUntilDue(change *ledger.Switch) {
	o := &offer{change: change, hash: change.Statement().Hash}
	b.mu.Lock()
	defer b.mu.Unlock()
	if !slices.ContainsFunc(b.early, func(held *offer) bool { return held.hash == o.hash }) {
		b.early = append(b.early[max(0, len(b.early)+1-MaxHeld):], o)
	}
}

// offerEarly offers the early changes whose time has come, and returns the rest.
func (b *Book) offerEarly() (rest []*offer) {
	next := b.Chain.Tip().NextEpochNumber() + 1
	isDue := func(o *offer) bool { return o.change.Epoch <= next }
	b.mu.Lock()
	held := slices.Clone(b.early)
	b.early = slices.DeleteFunc(b.early, isDue)
	b.mu.Unlock()
	for _, o := range held {
		if isDue(o) {
			_ = b.Offer(o.change) // it is void if another switch has come in place of its notice
		}
	}
	return slices.DeleteFunc(held, isDue)
}
