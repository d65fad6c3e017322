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
		require.NoError(t, CheckEpoch(t.Context(), config, ledger.Epoch{}, nil), "the genesis names the first")
		require.ErrorContains(t, CheckEpoch(t.Context(), config, own, nil), "let it catch up")

		require.NoError(t, os.WriteFile(filepath.Join(config.Data, epochFile), []byte(epochLine(own)), 0o600))
		require.NoError(t, CheckEpoch(t.Context(), config, own, nil))
		for _, change := range []func(*ledger.Epoch){
			func(e *ledger.Epoch) { e.Signers[0]++ },
			func(e *ledger.Epoch) { e.Settings[0]++ },
			func(e *ledger.Epoch) { e.Number++ },
			func(e *ledger.Epoch) { e.Number = 0 },
		} {
			claimed := own
			change(&claimed)
			require.Error(t, CheckEpoch(t.Context(), config, claimed, nil))
		}
	})
}

func TestAProposalCanBeApprovedAfterItsOwnNoticeAndNoOther(t *testing.T) {
	config, follows := &Config{Data: t.TempDir()}, ledger.Epoch{Number: 2, Signers: ledger.Hash{1}, Settings: ledger.Hash{2}}
	notice := &ledger.Switch{Epoch: 3, Settings: &ledger.Settings{RuleVersion: 4}}
	noticed := ledger.Epoch{Number: 3, Signers: follows.Signers, Settings: notice.Settings.Hash()}
	for own, passes := range map[ledger.Epoch]bool{
		follows: true,
		noticed: true,
		{Number: 3, Signers: follows.Signers, Settings: ledger.Hash{3}}:   false,
		{Number: 3, Signers: ledger.Hash{3}, Settings: noticed.Settings}:  false,
		{Number: 4, Signers: follows.Signers, Settings: noticed.Settings}: false,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(config.Data, epochFile), []byte(epochLine(own)), 0o600))
		require.Equal(t, passes, CheckEpoch(t.Context(), config, follows, notice) == nil, own)
	}
}
