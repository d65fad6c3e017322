package pool

import (
	"bytes"

	"github.com/tallyport/quillway/ledger"
)

// Unchecked returns the transfers that the outbox does not hold. It checked the others when they came.
func (o *Outbox) Unchecked(transfers []ledger.Transfer) []ledger.Transfer {
	return o.pending.unchecked(transfers)
}

// Unchecked returns the transfers that the pool does not hold. It checked the others when they came.
func (p *Pool) Unchecked(transfers []ledger.Transfer) []ledger.Transfer {
	return p.pending.unchecked(transfers)
}

// unchecked compares whole bytes, since a forged copy has the same id.
func (set *pendingSet) unchecked(transfers []ledger.Transfer) []ledger.Transfer {
	rest := make([]ledger.Transfer, 0, len(transfers))
	set.mu.Lock()
	defer set.mu.Unlock()
	for _, t := range set.warmed(transfers) {
		set.yield()
		e := set.find(t)
		if e == nil || !bytes.Equal(e.transfer(), t) {
			rest = append(rest, t)
		}
	}
	return rest
}
