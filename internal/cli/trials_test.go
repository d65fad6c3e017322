package cli

import (
	"encoding/json"
	"io"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

func TestSettingATrialNetworkAsideHidesNoOther(t *testing.T) {
	for _, variable := range []string{"HOME", "XDG_CACHE_HOME", "QUILLWAY_HOME"} {
		t.Setenv(variable, t.TempDir())
	}
	found := func(number byte) (id string, send func(flags string) error) {
		network, file := clienttest.New(nil, ledger.Key{9, number}), filepath.Join(t.TempDir(), "genesis.json")
		gateway := httptest.NewServer(network)
		t.Cleanup(gateway.Close)
		genesis, err := json.Marshal(network.Genesis)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(file, genesis, 0o600))
		return network.Genesis.ChainID().Short(), func(flags string) error {
			command := newSendCommand()
			command.SetArgs(append(strings.Fields("dev:2 5 --from dev:1 --max-fee 100 "+flags), "--genesis", file, "--gateways", gateway.URL))
			command.SetOut(io.Discard)
			command.SetErr(io.Discard)
			return command.Execute()
		}
	}
	trial, send := found(1)
	require.NoError(t, send("--ref rent"))
	require.NoError(t, send("--ref wage"))
	earlier, send := found(2)
	require.NoError(t, send("--ref rent --separate-network"))

	_, send = found(3)
	require.ErrorContains(t, send("--ref rent --separate-network --record-checked"), "has signed the ref")
	require.ErrorContains(t, send("--ref rent --record-checked --separate-network="+trial), "on the network "+earlier)
	for _, id := range []string{trial, earlier} {
		require.ErrorContains(t, send("--ref new"), "--separate-network="+id)
	}
	require.NoError(t, send("--ref wage --record-checked --separate-network="+trial))
}
