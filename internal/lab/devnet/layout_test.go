package devnet

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/node/service"
)

func TestEachFolderOfALayoutIsAllThatItsMachineNeeds(t *testing.T) {
	dir := t.TempDir()
	manifest, err := Layout(t.Context(), Options{Dir: dir, Signers: 4, Accounts: 10}, Placement{
		FirstPort: 7000,
		Hosts:     map[string][]string{"base": {"a"}, "producer": {"a", "b"}, "signer": {"b", "c"}, "gateway": {"d"}},
	})
	require.NoError(t, err)
	require.Equal(t, []string{"http://d:7000", "http://d:7001"}, manifest.Gateways)

	listensIf := func(needed bool, address string) {
		if needed {
			require.Regexp(t, `^0\.0\.0\.0:70\d\d$`, address)
		} else {
			require.Empty(t, address)
		}
	}
	for _, node := range manifest.Nodes {
		machine := filepath.Join(t.TempDir(), "node")
		require.NoError(t, os.Rename(filepath.Join(dir, node.Dir), machine))
		config, err := service.LoadConfig(filepath.Join(machine, configFile))
		require.NoError(t, err)
		require.Empty(t, config.Balances)
		listensIf(node.Role != "base", config.Listen)
		listensIf(node.Role == "base" || node.Role == "gateway", config.API)
		require.Equal(t, node.Role == "gateway", len(config.Peers) == 1, "gateways can fetch old blocks from each other")
		genesis, err := service.LoadGenesis(config.Genesis)
		require.NoError(t, err)
		require.Equal(t, manifest.ChainID, genesis.ChainID().String())
	}
}

func TestALayoutThatFailsLeavesNothingInTheWayOfTheNext(t *testing.T) {
	dir := t.TempDir()
	_, err := Layout(t.Context(), Options{Dir: dir, Weights: []uint64{70, 10, 10, 10}, Accounts: 10}, Placement{FirstPort: 7000})
	require.ErrorContains(t, err, "more than 30%")
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestWeightsAreSkewedByRankUnlessTheSetIsSmall(t *testing.T) {
	weights := Options{Signers: 200, Regions: true}.weights()
	require.Equal(t, []uint64{1_000_000, 574_349, 62_500, 14_426}, []uint64{weights[0], weights[1], weights[31], weights[199]})
	small := Options{Signers: 7, Regions: true}.weights()
	require.Equal(t, small[0], small[6])
}
