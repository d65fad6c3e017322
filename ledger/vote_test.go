package ledger_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func hintsOf(votes []ledger.VoteSignature) (hints []ledger.VoteHint) {
	for _, vote := range votes {
		hints = append(hints, vote.Hint())
	}
	return hints
}

func TestNoHintChangesASum(t *testing.T) {
	secrets := ledgertest.NewSigners(0, slices.Repeat([]uint64{1}, 40)...).Secrets
	var votes, negated []ledger.VoteSignature
	for _, secret := range secrets {
		vote := secret.Vote(ledger.Hash{1}, ledger.Signing(1, ledger.Hash{2}))
		votes = append(votes, vote, vote) // a sum in bulk must cope with doubling
		vote[0] ^= 0x20
		negated = append(negated, vote, vote)
	}
	want := ledger.VoteSignature{0xc0} // the identity
	for _, vote := range votes {
		var err error
		want, err = ledger.SumVotes([]ledger.VoteSignature{want, vote})
		require.NoError(t, err)
	}
	right := hintsOf(votes)
	for name, hints := range map[string][]ledger.VoteHint{
		"none": nil, "right": right, "too few": right[:3], "zeros": make([]ledger.VoteHint, len(votes)),
		"of other votes": right[2:], "of the opposite points": hintsOf(negated),
	} {
		sum, err := ledger.SumVotes(votes, hints...)
		require.NoError(t, err, name)
		require.Equal(t, want, sum, name)
	}
	votes[0][0] &^= 0x80 // no longer marked as compressed
	_, err := ledger.SumVotes(votes, right...)
	require.Error(t, err)
}

func TestTwoSumsPassTogetherOnlyIfEachWouldAlone(t *testing.T) {
	signers, chainID := ledgertest.NewSigners(0, 1, 1, 1, 1), ledger.Hash{1}
	votes := func(height uint64, voters ...int) ledger.Votes {
		statement := ledger.Signing(height, ledger.Hash{2})
		return ledger.Votes{Statement: statement, Signers: voters, Signature: signers.Certify(chainID, statement, voters...).Signature}
	}
	one, other := votes(1, 0, 1, 2), votes(2, 1, 2, 3)
	require.NoError(t, signers.Set.VerifyBoth(chainID, one, other))
	require.NoError(t, signers.Set.VerifyBoth(chainID, one, one))
	for name, spoil := range map[string]func(*ledger.Votes){
		"another statement": func(v *ledger.Votes) { v.Statement.Height++ },
		"other signers":     func(v *ledger.Votes) { v.Signers = []int{0, 1, 3} },
		"no such signer":    func(v *ledger.Votes) { v.Signers = []int{0, 1, 2, 4} },
		"no signers":        func(v *ledger.Votes) { v.Signers = nil },
		"the identity":      func(v *ledger.Votes) { v.Signature = ledger.VoteSignature{0xc0} },
		"no point":          func(v *ledger.Votes) { v.Signature = ledger.VoteSignature{} },
	} {
		spoilt := one
		spoil(&spoilt)
		require.Error(t, signers.Set.VerifyBoth(chainID, spoilt, other), name)
		require.Error(t, signers.Set.VerifyBoth(chainID, other, spoilt), name)
	}
	one.Signature, other.Signature = other.Signature, one.Signature
	require.Error(t, signers.Set.VerifyBoth(chainID, one, other), "their sum is still right")
}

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
		for fresh := statement; b.Loop(); fresh.Height++ {
			signers.Secrets[0].Vote(chainID, fresh)
		}
	})
	b.Run("bls/add", func(b *testing.B) {
		for b.Loop() {
			_, err := ledger.SumVotes(votes)
			require.NoError(b, err)
		}
	})
	b.Run("bls/add-with-hints", func(b *testing.B) {
		hints := hintsOf(votes)
		for b.Loop() {
			_, err := ledger.SumVotes(votes, hints...)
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
	b.Run("bls/check-two", func(b *testing.B) {
		sum := ledger.Votes{Statement: statement, Signers: voters, Signature: certificate.Signature}
		for b.Loop() {
			require.NoError(b, signers.Set.VerifyBoth(chainID, sum, sum))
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
