package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestNoPolicyOrChangeIsDraftedWithAKeyThatCannotSign(t *testing.T) {
	good := ledger.KeyOf(ledger.DevKey(1))
	for _, dead := range []ledger.Key{{}, {1}, {2}, ledger.NetworkAccount} { // two of small order, and two that are no points
		_, err := ledger.NewPolicy(1, good, dead)
		require.ErrorContains(t, err, "nobody could sign")
		for _, change := range []ledger.KeyChange{{Spender: ledger.SoleKey(dead)}, {Spender: ledger.SoleKey(good), Master: ledger.SoleKey(dead)}} {
			change.Account, change.Generation = good, 1
			_, err = change.Order(ledger.Hash{}, ledger.SoleKey(good))
			require.ErrorContains(t, err, "nobody could sign")
		}
	}
}
