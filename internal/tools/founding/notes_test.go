package founding

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestAnyNoteIsSkippedInTheFileThatANetworkWasFoundedFrom(t *testing.T) {
	dir, genesis := t.TempDir(), ledgertest.NewSigners(0, 1).Genesis()
	balances, row := Balances{CSV: filepath.Join(dir, "balances.csv")}, ledger.KeyOf(ledger.DevKey(0)).Address()+",5\n"
	found := func() error {
		return balances.convert(t.Context(), genesis, filepath.Join(dir, BalancesFile), func(_ *table, got ledger.Opening, _ ledger.Currencies) error {
			genesis.Opening = got
			return nil
		})
	}
	require.NoError(t, os.WriteFile(balances.CSV, []byte(row), 0o600))
	require.NoError(t, found())
	require.NoError(t, os.WriteFile(balances.CSV, []byte("#address,amount\n"+row), 0o600))
	require.NoError(t, Check(t.Context(), genesis, balances, dir))
	require.ErrorContains(t, found(), "line 1")
}
