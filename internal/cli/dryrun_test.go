package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
)

func TestADryRunFailsIfTheBalanceDoesNotCoverTheRowsThatAreLeft(t *testing.T) {
	o := newOffice(t)
	o.SetPrices(2, 100)
	const half = (clienttest.Opening-100)/2 - 2
	rows := func(second uint64) string { return fmt.Sprintf("ANN,%d,inv-1\nANN,%d,inv-2\n", uint64(half), second) }
	require.ErrorIs(t, o.pay(rows(half+1), "--dry-run"), client.ErrInsufficientFunds)
	require.Contains(t, o.said.String(), "has 2 rows")
	require.NoError(t, o.pay(rows(half), "--dry-run"))

	require.NoError(t, o.pay(fmt.Sprintf("ANN,%d,inv-1\n", uint64(half)), ""))
	require.NoError(t, o.pay(rows(half), "--dry-run"), "a row that is paid needs no funds")
	require.NoError(t, o.pay(rows(half), ""))
}
