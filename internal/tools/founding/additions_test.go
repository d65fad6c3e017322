package founding

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
)

func TestGatewaysWithBucketsBecomeTheKeepersIfThereAreTwo(t *testing.T) {
	gateway := func(name, history string) string {
		n := newNode(t, service.Gateway, name)
		n.History = history
		return name + "=" + descriptorOf(t, n)
	}
	one := append(smallest(t), gateway("none", NoHistory), gateway("east", t.TempDir()))
	three := append(slices.Clone(one), gateway("west", t.TempDir()), gateway("north", t.TempDir()))
	for _, c := range []struct {
		descriptors Descriptors
		keepers     []string
	}{
		{Descriptors{Nodes: one}, nil},
		{Descriptors{Nodes: three}, []string{"east", "west", "north"}},
		{Descriptors{Nodes: three, Keepers: []string{"north", "east"}}, []string{"east", "north"}},
	} {
		genesis := settings()
		require.NoError(t, Found(t.Context(), genesis, c.descriptors, rows(t, "A,5\n"), t.TempDir()))
		require.EqualValues(t, ledger.DefaultRuleVersion, genesis.Settings.RuleVersion)
		var names []string
		for _, m := range genesis.Settings.Keepers() {
			names = append(names, m.Name)
		}
		require.Equal(t, c.keepers, names)
	}
}

func TestAGenesisNamesTheSimulatorsKeyUnlessItIsOfTheFirstRules(t *testing.T) {
	made, err := Init(Node{Role: service.Base, Dir: t.TempDir(), API: ":7000"})
	require.NoError(t, err)
	without := Descriptors{Nodes: smallest(t), NeedsSimulator: true}
	with := Descriptors{Nodes: append(smallest(t), made.Descriptor), NeedsSimulator: true}
	require.ErrorContains(t, Found(t.Context(), settings(), without, rows(t, "A,5\n"), t.TempDir()), "give the base.json")

	genesis := settings()
	require.NoError(t, Found(t.Context(), genesis, with, rows(t, "A,5\n"), t.TempDir()))
	require.Equal(t, made.Key, genesis.Settings.Additions().Simulator)

	genesis = settings()
	genesis.Settings.RuleVersion = ledger.FirstRuleVersion
	require.NoError(t, Found(t.Context(), genesis, with, rows(t, "A,5\n"), t.TempDir()))
	require.Empty(t, genesis.Settings.More)
}

func TestASimulatorThatHasNoKeyIsGivenOneOnceAndKeepsItsConfig(t *testing.T) {
	n, old := Node{Role: service.Base, Dir: t.TempDir(), API: ":7000"}, "# mine\nrole = 'base'\ngenesis = 'g.json'\ndata = 'd'\napi = ':1'\n"
	require.NoError(t, os.WriteFile(filepath.Join(n.Dir, ConfigFile), []byte(old), 0o600))
	made, err := Init(n)
	require.NoError(t, err)
	require.Contains(t, read(t, n.Dir, ConfigFile), old)
	_, err = Init(n)
	require.ErrorContains(t, err, "already holds a node")

	config, err := service.LoadConfig(filepath.Join(n.Dir, ConfigFile))
	require.NoError(t, err)
	keys, err := service.LoadKeys(service.Base, config.Key)
	require.NoError(t, err)
	described, err := ReadSimulator(made.Descriptor)
	require.NoError(t, err)
	require.Equal(t, keys.Key(), described)
	_, err = ReadSimulator(config.Key)
	require.ErrorContains(t, err, "is not the base.json")
}

func TestAProducerOnBitcoinMustSayWhereItsCoinsBegin(t *testing.T) {
	n := newNode(t, service.Producer, "p")
	n.Base.Source = service.Bitcoin
	_, err := Init(n)
	require.ErrorContains(t, err, "--funded-height")
	n.Base.FundedHeight = 900_000
	made, err := Init(n)
	require.NoError(t, err)
	require.NotNil(t, made.Wallet)
}
