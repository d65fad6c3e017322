package load

import (
	"math/rand/v2"

	"github.com/tallyport/quillway/ledger"
)

// DefaultRepeatShare is that of a wallet which is opened for each payment, reads four times, and keeps no proof when it closes.
const DefaultRepeatShare = 1 - 1.0/readsPerWrite

// recall returns what a wallet would hold if it had read this account before, and its offer. For a first read it holds nil.
//
// The load reads accounts at random, so it has not really done that. It takes the tenure from the last proof that it checked, and derives the
// keys of the account's leaf from the genesis. Those are dear, so they are left blank unless the proof is to be checked.
func (r *run) recall(account uint64, checked bool) (*ledger.Held, ledger.Offer) {
	held, opening := r.held.Load(), r.Genesis.Opening
	if held == nil || rand.Float64() >= r.Proofs.RepeatShare {
		return nil, ledger.Offer{}
	}
	first := account * (uint64(opening.Dev.Gap) + 1) &^ (ledger.AccountsPerLeaf - 1)
	offer := held.Offer(ledger.Key{})
	if offer.Keys = r.passes == nil && account < opening.Dev.Keyed && first+ledger.AccountsPerLeaf <= opening.Accounts; offer.Keys && checked {
		held = new(*held)
		for i := range held.Keys {
			held.Keys[i] = opening.Dev.Account(first + uint64(i))
		}
	}
	return held, offer
}
