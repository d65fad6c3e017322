package service

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestOnlyTheEpochOfASignersOwnChainPasses(t *testing.T) {
	config := &Config{Data: t.TempDir()}
	synctest.Test(t, func(t *testing.T) {
		own := ledger.Epoch{Number: 2, Signers: ledger.Hash{1}, Settings: ledger.Hash{2}}
		require.NoError(t, CheckEpoch(t.Context(), config, ledger.Epoch{}), "the genesis names the first")
		require.ErrorContains(t, CheckEpoch(t.Context(), config, own), "let it catch up")

		require.NoError(t, os.WriteFile(filepath.Join(config.Data, epochFile), []byte(epochLine(own)), 0o600))
		require.NoError(t, CheckEpoch(t.Context(), config, own))
		for _, change := range []func(*ledger.Epoch){
			func(e *ledger.Epoch) { e.Signers[0]++ },
			func(e *ledger.Epoch) { e.Settings[0]++ },
			func(e *ledger.Epoch) { e.Number++ },
			func(e *ledger.Epoch) { e.Number = 0 },
		} {
			claimed := own
			change(&claimed)
			require.Error(t, CheckEpoch(t.Context(), config, claimed))
		}
	})
}
