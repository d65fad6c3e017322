package founding

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
)

func newNode(t testing.TB, role service.Role, name string) Node {
	n := Node{Role: role, Dir: t.TempDir(), Name: name, Weight: 10, Address: name + ":7100", Burn: 1, Base: service.BaseConfig{URL: "http://base:7000"}}
	if role == service.Gateway {
		n.API, n.History = ":8080", HistoryInData
	}
	return n
}

func descriptorOf(t testing.TB, n Node) string {
	made, err := Init(n)
	require.NoError(t, err)
	return made.Descriptor
}

func write(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func read(t testing.TB, path ...string) string {
	data, err := os.ReadFile(filepath.Join(path...))
	require.NoError(t, err)
	return string(data)
}

// rows fills in A, B and C with addresses.
func rows(t *testing.T, text string) Balances {
	a, b, c := ledger.IdleAccount(0), ledger.IdleAccount(1), ledger.IdleAccount(2)
	return Balances{CSV: write(t, strings.NewReplacer("A,", a.Address()+",", "B,", b.String()+",", "C,", `"`+c.Address()+`",`).Replace(text))}
}

func settings() *ledger.Genesis {
	return &ledger.Genesis{Name: "test", BlockIntervalMillis: 100, Settings: ledger.Settings{MaxBlockBytes: 1 << 20, PromisedRate: 100}, Base: simchain.NewGenesis(time.Second)}
}

func smallest(t *testing.T) []string {
	return []string{descriptorOf(t, newNode(t, service.Signer, "s")), descriptorOf(t, newNode(t, service.Producer, "p")),
		descriptorOf(t, newNode(t, service.Gateway, "h"))}
}

func TestAGenesisOpensWithExactlyTheRowsOfTheFile(t *testing.T) {
	dir, descriptors := t.TempDir(), smallest(t)
	balances := rows(t, "\ufeffAddress,Amount\r\nA,5\r\n\r\n# a note\r\nB, 7\r\nC,0")
	balances.Totals = []string{"12"}
	require.NoError(t, Found(t.Context(), settings(), Descriptors{Nodes: descriptors}, balances, dir))
	genesis, err := service.LoadGenesis(filepath.Join(dir, GenesisFile))
	require.NoError(t, err)
	require.Equal(t, ledger.Opening{Accounts: 3, Supply: 12, Root: genesis.Opening.Root}, genesis.Opening)

	state, err := accounts.Load(strings.NewReader(read(t, dir, BalancesFile)), 0, genesis.Opening.Root)
	require.NoError(t, err)
	defer state.Close()
	account, _ := state.Account(ledger.IdleAccount(1))
	require.EqualValues(t, 7, account.Balance)

	elsewhere := t.TempDir()
	require.ErrorContains(t, Check(t.Context(), genesis, rows(t, "A,7\nB,5\nC,0"), elsewhere), "not made from these rows")
	require.NoFileExists(t, filepath.Join(elsewhere, BalancesFile))
	require.NoError(t, Check(t.Context(), genesis, balances, elsewhere))
	require.Equal(t, read(t, dir, BalancesFile), read(t, elsewhere, BalancesFile))
	require.ErrorContains(t, Found(t.Context(), settings(), Descriptors{Nodes: descriptors}, balances, dir), "a new genesis is a new network")
}

func TestABadRowIsNamedByItsLineAndNothingIsWritten(t *testing.T) {
	descriptors := smallest(t)
	for text, complaints := range map[string][]string{
		"address,amount\nA,1\n\n#\nB,1\nC,x\nC,1\nB,2\nC,3": {`line 6: "x" is not an amount`, "line 8: the account already has an opening balance, on line 5", "line 9: the account already has an opening balance, on line 7"},
		"qw1typo,5\nA,1":                 {`line 1: "qw1typo" is not an address`},
		"A,1.5\nB,-1\nC,1,000":           {"line 1:", "line 2:", "line 3: a row is address,amount"},
		"A,9223372036854775807\nB,1":     {"line 2: the balances add up"},
		"A,1\n\"open":                    {"line 2"},
		"address,amount\n":               {"at least one opening balance"},
		strings.Repeat("nonsense\n", 99): {"line 20:", "the rest was not read"},
	} {
		dir := t.TempDir()
		err := Found(t.Context(), settings(), Descriptors{Nodes: descriptors}, rows(t, text), dir)
		for _, complaint := range complaints {
			require.ErrorContains(t, err, complaint)
		}
		left, err := os.ReadDir(dir)
		require.NoError(t, err)
		require.Empty(t, left)
	}
}

func TestRowsKeepTheirOrderAndLinesAcrossBatches(t *testing.T) {
	const count = 3*batchRows + 1
	var text strings.Builder
	for i := range uint64(count) {
		fmt.Fprintf(&text, "%s,7\n", ledger.IdleAccount(i))
	}
	want, err := accounts.DevOpening(count, ledger.DevOpening{Balance: 7}, nil)
	require.NoError(t, err)
	want.Dev = nil
	var shares []float64
	balances := Balances{CSV: write(t, text.String()), Progress: func(_ Stage, share float64) { shares = append(shares, share) }}
	require.NoError(t, Check(t.Context(), &ledger.Genesis{Opening: want}, balances, t.TempDir()))
	require.InDeltaSlice(t, []float64{0.33, 0.67, 1, 1, 1}, shares, 0.01)

	fmt.Fprintf(&text, "%s,7\n", ledger.IdleAccount(batchRows))
	require.ErrorContains(t, Check(t.Context(), &ledger.Genesis{Opening: want}, Balances{CSV: write(t, text.String())}, t.TempDir()),
		fmt.Sprintf("line %d: the account already has an opening balance, on line %d", count+1, batchRows+1))
}

func TestABadDescriptorIsNamedByItsFile(t *testing.T) {
	good := smallest(t)
	signer, heavy := read(t, good[0]), newNode(t, service.Signer, "heavy")
	heavy.Weight = 100
	other := func(name string) string { return descriptorOf(t, newNode(t, service.Signer, name)) }
	secret, forged := filepath.Join(filepath.Dir(good[0]), keyFile), write(t, strings.Replace(signer, `"weight": 10`, `"weight": 0`, 1))
	for complaint, descriptors := range map[string][]string{
		secret + ": this is a secret key":        {secret, good[1]},
		forged + ": its weight must be":          {forged, good[1]},
		good[0] + " both have the key":           {good[0], good[0], good[1]},
		"both have the address s:7100":           {good[0], other("s"), good[1]},
		"of 1 to 8 producers, not 0":             {good[0]},
		"no gateway is listed":                   {good[0], good[1]},
		"1 to 1024 signers, not 0":               {good[1]},
		"(heavy): it holds more than 30% of the": {good[0], other("b"), other("c"), descriptorOf(t, heavy), good[1]},
	} {
		require.ErrorContains(t, Found(t.Context(), settings(), Descriptors{Nodes: descriptors}, rows(t, "A,1\n"), t.TempDir()), complaint)
	}
}

func TestTheFounderChoosesWhoStandsAndWhichGatewaysAreListed(t *testing.T) {
	first, gateway := smallest(t), descriptorOf(t, newNode(t, service.Gateway, "g"))
	chosen := descriptorOf(t, newNode(t, service.Producer, "q"))
	genesis := settings()
	require.NoError(t, Found(t.Context(), genesis, Descriptors{Nodes: append(first[:2:2], "east="+gateway), Standing: []string{"bolt=" + chosen}}, rows(t, "A,1\n"), t.TempDir()))
	require.Len(t, genesis.Ranking, 2)
	require.Equal(t, ledger.Members{{Name: "bolt", Key: genesis.Ranking[1].Key, Address: "q:7100"}}, genesis.Settings.Standing)
	require.Len(t, genesis.Settings.Gateways, 1)
	require.Equal(t, []string{"east", "g:7100"}, []string{genesis.Settings.Gateways[0].Name, genesis.Settings.Gateways[0].Address})

	err := Found(t.Context(), settings(), Descriptors{Nodes: first, Standing: first[:1]}, rows(t, "A,1\n"), t.TempDir())
	require.ErrorContains(t, err, "not the producer.json")
	_, err = ReadMembers(service.Gateway, []string{filepath.Join(filepath.Dir(gateway), ConfigFile)})
	require.ErrorContains(t, err, "not the gateway.toml")
}

func TestInitRefusesBeforeItMakesAKeyAndNeverReplacesOne(t *testing.T) {
	for complaint, spoil := range map[string]func(*Node){
		"--name":             func(n *Node) { n.Name = "" },
		"its weight must be": func(n *Node) { n.Weight = 0 },
		"can dial":           func(n *Node) { n.Address = "0.0.0.0:7100" },
		"base.url":           func(n *Node) { n.Base.URL = "" },
	} {
		n := newNode(t, service.Signer, "s")
		spoil(&n)
		_, err := Init(n)
		require.ErrorContains(t, err, complaint)
		require.NoFileExists(t, filepath.Join(n.Dir, keyFile))
	}
	n := newNode(t, service.Signer, "s")
	descriptorOf(t, n)
	key := read(t, n.Dir, keyFile)
	_, err := Init(n)
	require.ErrorContains(t, err, "already holds a node")
	require.NoError(t, os.Remove(filepath.Join(n.Dir, ConfigFile)))
	_, err = Init(n)
	require.ErrorContains(t, err, "already holds a key")
	require.Equal(t, key, read(t, n.Dir, keyFile))
}

func TestGatewaysBecomePeersByAppendingDescriptors(t *testing.T) {
	n := newNode(t, service.Gateway, "g0")
	descriptorOf(t, n)
	text := read(t, n.Dir, ConfigFile)
	for i := range 2 {
		text += read(t, descriptorOf(t, newNode(t, service.Gateway, fmt.Sprint("g", i+1))))
	}
	config, err := service.LoadConfig(write(t, text))
	require.NoError(t, err)
	require.Len(t, config.Peers, 2)
	require.Equal(t, "g2:7100", config.Peers[1].Address)
}

func FuzzDescriptor(f *testing.F) {
	f.Add([]byte(read(f, descriptorOf(f, newNode(f, service.Signer, "s")))))
	f.Fuzz(func(_ *testing.T, data []byte) { _, _ = parseDescriptor(data) })
}

func FuzzBalances(f *testing.F) {
	f.Add(fmt.Sprintf("address,amount\n%s,1\n\n%[1]s,2\n", ledger.IdleAccount(0)))
	f.Fuzz(func(t *testing.T, text string) {
		builder, err := accounts.NewBuilder(0)
		require.NoError(t, err)
		defer builder.Close()
		_ = (&table{open: builder.Open, account: Balances{}.accountsUnder(new(ledger.Settings))}).read(t.Context(), strings.NewReader(text), func(int64) {})
	})
}

// A stack is a base chain's blocks, from height 0.
type stack struct {
	base.Source
	headers []ledger.BaseHeader
}

func (s stack) Tip(context.Context, ledger.Hash) (uint64, ledger.Hash, error) {
	return uint64(len(s.headers) - 1), s.headers[len(s.headers)-1].Hash(), nil
}

func (s stack) HashAt(_ context.Context, height uint64) (ledger.Hash, error) {
	return s.headers[height].Hash(), nil
}

func (s stack) Block(_ context.Context, hash ledger.Hash) ([]byte, error) {
	return s.headers[slices.IndexFunc(s.headers, func(h ledger.BaseHeader) bool { return h.Hash() == hash })][:], nil
}

func TestANetworkStartsOnABaseBlockThatNoReorgCanTake(t *testing.T) {
	var chain stack
	for range 9 {
		chain.headers = append(chain.headers, simchain.NewGenesis(time.Second).Header)
	}
	section := ledger.BaseGenesis{EasiestBits: simchain.EasyBits}
	require.NoError(t, StartOn(t.Context(), chain, &section))
	require.Equal(t, ledger.BaseGenesis{Header: chain.headers[2], Height: 2, EasiestBits: simchain.EasyBits}, section)
	require.ErrorContains(t, StartOn(t.Context(), chain, &ledger.BaseGenesis{EasiestBits: 0x1d00ffff}), "--easiest-bits")
}

func TestAGatewaysOperatorMustChooseWhereHistoryLives(t *testing.T) {
	t.Chdir(t.TempDir())
	folder, err := filepath.Abs("history")
	require.NoError(t, err)
	for choice, want := range map[string]struct{ bucket, retention, survives string }{
		"s3://acme/main": {"s3://acme/main", "", "survives the loss of this machine"},
		"history":        {folder, "", "not of the disk that holds"},
		HistoryInData:    {"data/archive", "", "not the loss or restoring of that folder"},
		NoHistory:        {"", "recent", "keeps no history"},
	} {
		n := newNode(t, service.Gateway, "g")
		n.History = ""
		_, err := Init(n)
		require.ErrorContains(t, err, "--history")
		n.History = choice
		_, err = Init(n)
		require.NoError(t, err)
		config, err := service.LoadConfig(filepath.Join(n.Dir, ConfigFile))
		require.NoError(t, err)
		require.Equal(t, []string{want.bucket, want.retention}, []string{strings.TrimPrefix(config.Archive.Bucket, n.Dir+"/"), config.Retention})
		require.Contains(t, n.HistorySurvives(), want.survives)
	}
}

func TestAMistypedBucketIsNotTakenForAFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, slip := range []string{"s3:/acme/main", "s3:acme/main", "gs://acme"} {
		n := newNode(t, service.Gateway, "g")
		n.History = slip
		_, err := Init(n)
		require.ErrorContains(t, err, "s3://BUCKET/PREFIX", slip)
		require.NoFileExists(t, filepath.Join(n.Dir, ConfigFile))
	}
}

func TestInitMakesTheFolderForHistoryOrSaysHowTo(t *testing.T) {
	n := newNode(t, service.Gateway, "g")
	n.History = filepath.Join(t.TempDir(), "mount", "history")
	made, err := Init(n)
	require.NoError(t, errors.Join(err, made.Unmarked))
	require.NoError(t, bucket.Folder{FS: vfs.Default, Dir: n.History, MustExist: true}.Put(t.Context(), "name", nil))

	blocked := newNode(t, service.Gateway, "h")
	blocked.History = filepath.Join(n.History, "name", "history")
	made, err = Init(blocked)
	require.NoError(t, err)
	require.ErrorContains(t, made.Unmarked, "mkdir -p "+blocked.History)
}

func TestAFolderInsideDataIsNotSaidToSurviveIt(t *testing.T) {
	n := newNode(t, service.Gateway, "g")
	n.History = filepath.Join(n.Dir, "data", "history")
	require.Contains(t, n.HistorySurvives(), "not the loss or restoring of that folder")
}

func TestNobodyElseCanReadTheBaseNodesPassword(t *testing.T) {
	n := newNode(t, service.Signer, "s")
	require.NoError(t, os.Chmod(n.Dir, 0o755)) // as a mount point is
	descriptorOf(t, n)
	config, err := os.Stat(filepath.Join(n.Dir, ConfigFile))
	require.NoError(t, err)
	require.Zero(t, config.Mode()&0o077)
}
