package ledger_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// BenchmarkCertificate sets a sum of BLS votes beside the alternative, a list of ed25519
// signatures, for 140 of 200 equal signers.
func BenchmarkCertificate(b *testing.B) {
	signers := ledgertest.NewSigners(0, slices.Repeat([]uint64{1}, 200)...)
	chainID, statement := ledger.Hash{1}, ledger.Signing(1, ledger.Hash{2})
	message := statement.Message(chainID)
	var voters []int
	var votes []ledger.VoteSignature
	var list [][]byte
	for i := range 140 {
		voters = append(voters, i)
		votes = append(votes, signers.Secrets[i].Vote(chainID, statement))
		list = append(list, ed25519.Sign(signers.Keys[i], message))
	}
	certificate := signers.Certify(chainID, statement, voters...)

	b.Run("bls/vote", func(b *testing.B) {
		for b.Loop() {
			signers.Secrets[0].Vote(chainID, statement)
		}
	})
	b.Run("bls/add", func(b *testing.B) {
		for b.Loop() {
			_, err := ledger.SumVotes(votes)
			require.NoError(b, err)
		}
	})
	b.Run("bls/check-vote", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, signers.Set.VerifyVotes(chainID, statement, voters[:1], votes[0]))
		}
	})
	b.Run("bls/check", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, signers.Set.Verify(chainID, statement, certificate))
		}
	})
	b.Run("ed25519/vote", func(b *testing.B) {
		for b.Loop() {
			ed25519.Sign(signers.Keys[0], message)
		}
	})
	b.Run("ed25519/check", func(b *testing.B) {
		for b.Loop() {
			for i, signature := range list {
				require.True(b, ed25519.Verify(signers.Set.Signers[i].Key[:], message, signature))
			}
		}
	})
}
