package ledger

import (
	"crypto/sha256"
	"slices"
)

// A Held is what a reader keeps of a balance proof, so that the next one's short form can leave that out: a quarter of its
// bytes. It is not trusted. The whole proof is put together again, and is then checked like any other.
type Held struct {
	Keys   [AccountsPerLeaf]Key // of the accounts in the leaf, which never move; zero where it has room
	tenure tenure
}

// A tenure is the parts of a header that seldom change: its turn and producer, and its epoch.
type tenure [turnBytes + epochBytes]byte

func tenureOf(proof []byte) (t tenure) {
	copy(t[:turnBytes], proof[turnAt:])
	copy(t[turnBytes:], proof[epochAt:])
	return t
}

// name is so long that no producer can find a second tenure with the same one, which would spoil a reader's next proof.
func (t tenure) name() [8]byte {
	hash := sha256.Sum256(t[:])
	return [8]byte(hash[:])
}

// Held returns what is worth keeping of the proof.
func (p *BalanceProof) Held() *Held {
	held := &Held{tenure: tenureOf((&BalanceProof{Header: p.Header}).Bytes())}
	if p.Account.IsHidden() {
		return held
	}
	for i := range held.Keys {
		held.Keys[i] = Key(p.Account.Leaf[i*AccountBytes:])
	}
	return held
}

// An Offer says what a reader holds. The zero Offer is that of one who holds nothing.
type Offer struct {
	Keys   bool    // all those of the account's leaf, which is full
	Tenure [8]byte // the name of one
}

// Offer returns what a proof for this account may leave out. The Held may be nil.
func (h *Held) Offer(account Key) Offer {
	if h == nil {
		return Offer{}
	}
	return Offer{Keys: h.Keys[AccountsPerLeaf-1] != Key{} && slices.Contains(h.Keys[:], account), Tenure: h.tenure.name()}
}

// The bits of a short form's first byte, which says what it leaves out.
const lacksKeys, lacksTenure = 1, 2

// put writes those parts into a proof's binary form.
func (h *Held) put(proof []byte, parts byte) {
	if parts&lacksKeys != 0 {
		for i := range h.Keys {
			copy(proof[leafAt+i*AccountBytes:], h.Keys[i][:])
		}
	}
	if parts&lacksTenure != 0 {
		copy(proof[turnAt:], h.tenure[:turnBytes])
		copy(proof[epochAt:], h.tenure[turnBytes:])
	}
}
