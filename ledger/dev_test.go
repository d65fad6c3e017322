package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAGapDealsTheDevAccountsAmongIdleOnes(t *testing.T) {
	dev := DevOpening{Keyed: 2, Gap: 2}
	for i, want := range []Key{KeyOf(DevKey(0)), IdleAccount(1), IdleAccount(2), KeyOf(DevKey(1)), IdleAccount(4), IdleAccount(5), IdleAccount(6)} {
		require.Equal(t, want, dev.Account(uint64(i)), i)
	}
}
