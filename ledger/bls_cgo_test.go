//go:build cgo

package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// No pairing tells a sum from one with a part outside the group, so the test of sums is looked at directly.
func TestASumOfKeysOutsideTheGroupIsRefusedHoweverOftenItIsShown(t *testing.T) {
	if !HasFastVotes {
		t.Skip("without blst, such a key is no point at all")
	}
	outside := VoteKey{0x80}
	for decodeKey(outside) == nil {
		outside[len(outside)-1]++
	}
	set := &SignerSet{Signers: []Signer{{VoteKey: NewVoteSecret([32]byte{1}).Key()}, {VoteKey: outside}}}
	for range 2 * len(set.Signers) {
		require.True(t, set.isInGroup(set.point(0)))
		require.False(t, set.isInGroup(sumKeys(set.points)))
	}
}
