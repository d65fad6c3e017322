package ledger

import "crypto/sha256"

// On a private network a leaf of the state is itself a tree, over eight records that each have a secret salt:
//
//	SHA-256(record:48 | salt:16)
//
// So a proof can show one record, and nobody can test a guess at another. It has the same size as on an open network: the
// record lies in its own slot of AccountProof.Leaf, and its three siblings take the place of other slots' addresses.

// SaltBytes is the size of a record's salt.
const SaltBytes = 16

// HiddenDepth is the number of levels inside a private network's leaf.
const HiddenDepth = 3

// hiddenMark stands where a neighbour's balance and nonce would. No balance has its top bit.
const hiddenMark = "\xffquillway/hidden"

// slot returns the record of the leaf whose number differs from the account's in these bits.
func (p *AccountProof) slot(differs uint64) []byte {
	return p.Leaf[(p.Position^differs)%AccountsPerLeaf*AccountBytes:][:AccountBytes]
}

// Hide takes the neighbours out of a proof's leaf. The siblings are those of the account's record, lowest first.
func (p *AccountProof) Hide(salt [SaltBytes]byte, siblings [HiddenDepth]Hash) {
	record := [AccountBytes]byte(p.account())
	clear(p.Leaf[:])
	copy(p.account(), record[:])
	for level := range siblings {
		copy(p.slot(1<<level), siblings[level][:])
	}
	copy(p.slot(1)[len(Key{}):], salt[:])
	copy(p.slot(2)[len(Key{}):], hiddenMark)
}

// IsHidden reports whether the proof has the form that Hide gives it.
func (p *AccountProof) IsHidden() bool { return string(p.slot(2)[len(Key{}):]) == hiddenMark }

// leafHash works for both forms. Neither can pose as the other, since they hash 384 and 64 bytes.
func (p *AccountProof) leafHash() Hash {
	if !p.IsHidden() {
		return sha256.Sum256(p.Leaf[:])
	}
	salt := [SaltBytes]byte(p.slot(1)[len(Key{}):])
	siblings := [HiddenDepth]Hash{Hash(p.slot(1)), Hash(p.slot(2)), Hash(p.slot(4))}
	again := AccountProof{Position: p.Position, Leaf: p.Leaf}
	if again.Hide(salt, siblings); again.Leaf != p.Leaf { // so that no byte of a proof goes unchecked
		return sha256.Sum256(p.Leaf[:])
	}
	var salted [AccountBytes + SaltBytes]byte
	copy(salted[copy(salted[:], p.account()):], salt[:])
	return ClimbState(sha256.Sum256(salted[:]), p.Position, siblings[:])
}
