package tenure

import (
	"crypto/ed25519"

	"github.com/tallyport/quillway/ledger"
)

// Crypto signs and checks statements. Its methods are pure; it is an interface so that the
// simulator can run thousands of seeds with arithmetic cheaper than pairings.
type Crypto interface {
	// Sign signs with the node's key.
	Sign(ledger.Statement) ledger.Signature
	// Verify checks a signature by any node's key.
	Verify(ledger.Key, ledger.Statement, ledger.Signature) bool
	// Vote signs a ready, pledge, lock or mark with the signer's vote key. Signatures of blocks come
	// from the guard alone.
	Vote(ledger.Statement) ledger.VoteSignature
	// Sum adds up votes without checking them. Their hints change nothing but its cost.
	Sum([]ledger.VoteSignature, ...ledger.VoteHint) (ledger.VoteSignature, error)
	// VerifySum checks that a signature is the sum of these signers' votes.
	VerifySum(set *ledger.SignerSet, statement ledger.Statement, signers []int, sum ledger.VoteSignature) bool
}

// Keys is the real Crypto.
type Keys struct {
	ChainID ledger.Hash
	Node    ed25519.PrivateKey
	Secret  *ledger.VoteSecret // nil unless the node is a signer
}

// Sign implements Crypto.
func (k Keys) Sign(s ledger.Statement) ledger.Signature {
	return ledger.Sign(k.Node, s.Message(k.ChainID))
}

// Verify implements Crypto.
func (k Keys) Verify(key ledger.Key, s ledger.Statement, signature ledger.Signature) bool {
	return key.Verify(s.Message(k.ChainID), signature)
}

// Vote implements Crypto.
func (k Keys) Vote(s ledger.Statement) ledger.VoteSignature {
	if s.Kind == ledger.KindSign {
		panic("tenure: only the guard signs blocks")
	}
	return k.Secret.Vote(k.ChainID, s)
}

// Sum implements Crypto.
func (Keys) Sum(votes []ledger.VoteSignature, hints ...ledger.VoteHint) (ledger.VoteSignature, error) {
	return ledger.SumVotes(votes, hints...)
}

// VerifySum implements Crypto.
func (k Keys) VerifySum(set *ledger.SignerSet, s ledger.Statement, signers []int, sum ledger.VoteSignature) bool {
	return set.VerifyVotes(k.ChainID, s, signers, sum) == nil
}
