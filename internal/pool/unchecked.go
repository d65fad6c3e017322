package pool

import (
	"bytes"
	"sync"

	"github.com/tallyport/quillway/ledger"
)

// Unchecked returns the transfers that the outbox does not hold. It checked the others when they came.
func (o *Outbox) Unchecked(transfers []ledger.Transfer) []ledger.Transfer {
	return unchecked(&o.mu, o.pending, transfers)
}

// Unchecked returns the transfers that the pool does not hold. It checked the others when they came.
func (p *Pool) Unchecked(transfers []ledger.Transfer) []ledger.Transfer {
	return unchecked(&p.mu, p.pending, transfers)
}

// unchecked compares whole bytes, since a forged copy has the same id.
func unchecked(mu *sync.Mutex, held *pendingSet, transfers []ledger.Transfer) []ledger.Transfer {
	rest := make([]ledger.Transfer, 0, len(transfers))
	mu.Lock()
	defer mu.Unlock()
	for _, t := range transfers {
		e := held.find(t)
		if e == nil || !bytes.Equal(e.transfer(), t) {
			rest = append(rest, t)
		}
	}
	return rest
}
