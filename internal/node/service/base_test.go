package service

import (
	"context"
	"encoding/json"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/node"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// followSimulator runs a signer until it has read a simulator with the key in this file, or has failed to.
func followSimulator(t *testing.T, keyFile string, inSettings ledger.Key, inConfig *ledger.Key) (failure error) {
	config, err := parseConfig([]byte(signerConfig), t.TempDir())
	require.NoError(t, err)
	_, err = CreateKeys(Signer, config.Key, config.Votes)
	require.NoError(t, err)
	genesis := ledgertest.NewSigners(0, 1).Genesis()
	genesis.Base, genesis.Settings.RuleVersion = simchain.NewGenesis(time.Hour), 2
	genesis.Settings.SetSimulator(inSettings)
	genesis.Opening, err = accounts.DevOpening(1, ledger.DevOpening{Keyed: 1, Balance: 1}, nil)
	require.NoError(t, err)
	data, err := json.Marshal(genesis)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(config.Genesis, data, 0o644))

	simulator, err := (&Config{Key: keyFile}).OpenSimulator(genesis, nil)
	require.NoError(t, err)
	require.NoError(t, simulator.Mine(t.Context()))
	server := httptest.NewServer(simulator.Handler())
	defer server.Close()
	config.Base.URL, config.Base.SimulatorKey = server.URL, inConfig

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	require.NoError(t, Run(ctx, config, Env{OnNode: func(n *node.Node) {
		go func() {
			defer stop()
			for failure == nil && n.Base().Fork().Tip().Height == 0 && wait.For(ctx, time.Millisecond) {
				failure = n.Base().Failing()
			}
		}()
	}}))
	return failure
}

func TestANodeReadsOnlyTheSimulatorThatItsSettingsOrConfigName(t *testing.T) {
	file := filepath.Join(t.TempDir(), "node.key")
	keys, err := CreateKeys(Base, file, "")
	require.NoError(t, err)
	own, other, none := keys.Key(), ledger.KeyOf(ledgertest.Key("other")), ledger.Key{}
	require.NoError(t, followSimulator(t, file, none, nil))
	require.NoError(t, followSimulator(t, file, own, nil))
	require.NoError(t, followSimulator(t, file, other, &own))
	require.ErrorContains(t, followSimulator(t, "", own, nil), "does not sign")
	require.ErrorContains(t, followSimulator(t, file, other, nil), "does not sign")
	require.ErrorContains(t, followSimulator(t, file, none, &other), "does not sign")
}
