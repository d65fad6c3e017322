//go:build !cgo

package ledger

// HasFastVotes says that BLS signatures are blst's. Without it they take several times as long.
const HasFastVotes = false

// VoteSecret is a signer's BLS private key.
type VoteSecret struct{ *plainSecret }

// NewVoteSecret derives a key from 32 secret bytes.
func NewVoteSecret(seed [32]byte) *VoteSecret { return &VoteSecret{newPlainSecret(seed)} }

// Key returns the public key.
func (s *VoteSecret) Key() VoteKey { return s.key() }

// Hint returns zeros in this build, which is a hint that does no harm.
func (VoteSignature) Hint() VoteHint { return VoteHint{} }

// SumVotes adds up signatures of one statement. It does not check them. This build has no use for hints.
func SumVotes(signatures []VoteSignature, _ ...VoteHint) (VoteSignature, error) {
	return plainSumVotes(signatures)
}

type keyPoint = plainKey

var decodeKey, sumKeys, verifyVote = decodePlainKey, sumPlainKeys, plainVerifyVote

func verifyFewVotes(votes []keyedVote) error { return verifyApart(votes) }

func isPublicKey(key *keyPoint) bool { return !key.IsIdentity() }

func (s *SignerSet) verifyTogether(chainID Hash, anchors []Anchor) error {
	return s.verifyEach(chainID, anchors)
}
