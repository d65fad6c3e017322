package founding

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFileThatMayLackMoneyFoundsANetworkOnlyWithItsTotal(t *testing.T) {
	nodes := Descriptors{Nodes: smallest(t)}
	for _, c := range []struct {
		text, complaint string
		totals          []string
	}{
		{text: "A,5\nB,120\n"},
		{text: "A,5\nB,120\n# the end"},
		{text: "A,5\nB,120", totals: []string{"125"}},
		{text: "A,5\nB,12", complaint: "line 2: it has no line end"},
		{text: "A,5\nB,12", totals: []string{"125"}, complaint: "add up to 17, but --expect-total is 125"},
		{text: "A,5\n", totals: []string{"125"}, complaint: "add up to 5, but"},
		{text: "A,5\nB,120\n", totals: []string{"125", "0"}, complaint: "once for each"},
		{text: "A,5\nB,120\n", totals: []string{"much"}, complaint: "is not an amount"},
		// Earlier releases wrote the last balances of frozen accounts in this way.
		{text: "A,5\n# Frozen: C,700\nB,120\n", complaint: "line 2: this note has an address"},
		{text: "A,5\n# Frozen: C,700\nB,120\n", totals: []string{"125"}},
	} {
		dir, genesis, balances := t.TempDir(), settings(), rows(t, c.text)
		balances.Totals = c.totals
		err := Found(t.Context(), genesis, nodes, balances, dir)
		if c.complaint == "" {
			require.NoError(t, err, c.text)
			require.EqualValues(t, 125, genesis.Opening.Supply)
			require.NoError(t, Check(t.Context(), genesis, rows(t, c.text), t.TempDir()), "the genesis says what the total is")
			continue
		}
		require.ErrorContains(t, err, c.complaint, c.text)
		left, err := os.ReadDir(dir)
		require.NoError(t, err)
		require.Empty(t, left)
	}
}
