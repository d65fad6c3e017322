package service

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/node"
	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/internal/votes"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

const signerConfig = `role = "signer"
genesis = "genesis.json"
data = "data"
key = "node.key"
votes = "votes"
listen = "127.0.0.1:0"
log_level = "error"
[base]
url = "http://127.0.0.1:1"
`

const (
	anyNode  = "genesis = 'genesis.json'\ndata = 'data'\nkey = 'node.key'\nbase.url = 'http://base'\n"
	aGateway = "role = 'gateway'\napi = ':1'\n"
)

func TestAConfigThatWasWrittenReadsBackTheSame(t *testing.T) {
	dir := t.TempDir()
	config, err := parseConfig([]byte(signerConfig), dir)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(dir, "votes"), config.Votes)
	config.Peers = []Peer{{Key: ledger.Key{7}, Address: "a:1"}}

	path := filepath.Join(dir, "config.toml")
	require.NoError(t, config.Write(path))
	read, err := LoadConfig(path)
	require.NoError(t, err)
	require.Equal(t, config, read)
}

func TestABadConfigIsRefusedWithAdvice(t *testing.T) {
	for _, c := range []struct{ old, new, advice string }{
		{`"signer"`, `"miner"`, "set role to"},
		{`listen =`, `listne =`, `line 6: there is no setting "listne"`},
		{`votes = "votes"`, ``, "a signer needs the setting votes"},
		{`votes = "votes"`, `votes = "data/votes"`, "apart from the data folder"},
		{`[base]`, "burn = 5\n[base]", "no use for the setting burn"},
		{`127.0.0.1:0`, `127.0.0.1`, "set listen to host:port"},
		{`http://`, ``, "set base.url"},
		{`[base]`, "[base]\nsource = 'litecoin'", "set base.source to simchain or bitcoin"},
		{`[base]`, "[base]\nsource = 'bitcoin'\nkey = 'coins.key'", "only a producer"},
		{`http://`, `ftp://`, "set base.url"},
		{`//127.0.0.1:1`, `path`, "set base.url"},
		{`http://`, `http://127.0.0.1:2 http://`, "set base.url to one URL"},
		{`"data"`, `"votes/data"`, "apart from the data folder"},
		{`"node.key"`, `"data/node.key"`, "apart from the data folder"},
		{`[base]`, "[[peers]]\naddress = 'nowhere'\n[base]", "set the address of peer"},
		{`"error"`, `"loud"`, "set log_level"},
		{`"data"`, `"data`, "line 3"},
	} {
		_, err := parseConfig([]byte(strings.Replace(signerConfig, c.old, c.new, 1)), "/srv")
		require.ErrorContains(t, err, c.advice)
	}
}

func TestEachRolesOwnSettingsAreChecked(t *testing.T) {
	const producer = "role = 'producer'\nvotes = 'votes'\nlisten = ':1'\n"
	const onBitcoin = producer + "advertise = 'a:1'\nbase.source = 'bitcoin'\n"
	for settings, advice := range map[string]string{
		producer + "advertise = ':1'":                                 "other machines can dial",
		producer + "advertise = '0.0.0.0:1'":                          "other machines can dial",
		producer + "advertise = '" + strings.Repeat("a", 300) + ":1'": "other machines can dial",
		onBitcoin:                             "needs the setting base.key",
		onBitcoin + "base.key = 'data/coins'": "apart from the data folder",
		aGateway + "retention = 'recent'\narchive.bucket = 'history'": "has no archive",
		aGateway + "stop_waiting_after = '10m'":                       "no use for the setting stop_waiting_after",
		aGateway + "advertise = 'a:1'":                                "set listen, or remove advertise",
		aGateway + "archive.window = '0'":                             "set archive.window",
		aGateway + "archive.lost = ['0-255, 512-767']":                "first and last height",
		aGateway + "archive.lost = ['511-256']":                       "first and last height",
		aGateway + "clients.tls_key = 'key'":                          "or neither",
	} {
		_, err := parseConfig([]byte(anyNode+settings), "/srv")
		require.ErrorContains(t, err, advice, settings)
	}
}

func TestNoRoleTakesASettingThatItWouldIgnore(t *testing.T) {
	const base = "role = 'base'\ngenesis = 'genesis.json'\ndata = 'data'\napi = ':1'\n"
	const signer = anyNode + "role = 'signer'\nvotes = 'votes'\nlisten = ':1'\n"
	key := "'" + ledger.Key{7}.String() + "'"
	_, err := parseConfig([]byte(base+"base.source = 'simchain'\nbase.simulator_key = "+key), "/srv")
	require.NoError(t, err, "the role compares that with its own key when it starts")
	for settings, advice := range map[string]string{
		base + "trace_blocks = 5":             "no use for the setting trace_blocks",
		base + "signature_check = 'auto'":     "no use for the setting signature_check",
		base + "base.cookie = 'cookie'":       "no use for the setting base",
		base + "[[peers]]\nkey = " + key:      "no use for the setting peers",
		signer + "archive.create = true":      "no use for the setting archive",
		signer + "[[peers]]\naddress = 'a:1'": "needs a key",
	} {
		_, err := parseConfig([]byte(settings), "/srv")
		require.ErrorContains(t, err, advice, settings)
	}
}

func TestAGatewayKeepsHistoryWhereItsConfigSays(t *testing.T) {
	disk := vfs.NewMem()
	optionsOf := func(text string) *archive.Options {
		config, err := parseConfig([]byte(text), "/srv")
		require.NoError(t, err)
		options, err := config.archiveOptions(disk)
		require.NoError(t, err)
		if options != nil {
			require.Equal(t, config.bucketIsOutside(), options.IsOutside())
			options.IsOutside = nil // functions cannot be compared
		}
		return options
	}
	require.Equal(t, &archive.Options{
		Bucket: bucket.Folder{FS: disk, Dir: "/srv/history", Note: "/srv/data/bucket", MustExist: true}, WindowBytes: archive.DefaultWindowBytes,
		Trust: []ledger.Key{{7}}, Lost: []chain.Span{{First: 256, Last: 511}},
	}, optionsOf(anyNode+aGateway+"archive = {bucket = 'history', lost = ['256-511'], trust = ['"+ledger.Key{7}.String()+"']}"))
	data := t.TempDir()
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(data, link))
	for folder, inData := range map[string]bool{"": true, data + "/archive": true, link + "/archive": true, data + "-history": false} {
		options, err := (&Config{Role: Gateway, Data: data, Archive: ArchiveConfig{Bucket: folder}}).archiveOptions(disk)
		require.NoError(t, err)
		require.Equal(t, inData, options.InData, folder)
		require.Equal(t, inData, options.Bucket.Put(t.Context(), "name", nil) == nil, "only a folder inside data is made unasked")
	}
	require.IsNotType(t, bucket.Folder{}, optionsOf(anyNode+aGateway+"archive.bucket = 's3://history'").Bucket)
	require.Nil(t, optionsOf("retention = 'all'\n"+signerConfig))
}

func TestANetworkOnBitcoinHasNoBaseRole(t *testing.T) {
	s := &service{config: &Config{Role: Base, Base: BaseConfig{Source: Bitcoin}}, genesis: ledgertest.NewSigners(0, 1).Genesis()}
	_, err := s.openBase(t.Context())
	require.ErrorContains(t, err, "has no base role")
}

func TestNoRoleMakesAKeyThatIsMissing(t *testing.T) {
	for _, role := range []Role{Signer, Producer, Gateway} {
		_, err := LoadKeys(role, filepath.Join(t.TempDir(), "node.key"))
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
}

func TestAProducerNeedNotBid(t *testing.T) {
	text := strings.Replace(signerConfig, `"signer"`, "'producer'\nadvertise = 'producer:1'\nburn = 0", 1)
	_, err := parseConfig([]byte(text), "/srv")
	require.NoError(t, err)
}

func TestAKeyIsPrivateAndComesWithItsJournal(t *testing.T) {
	dir := t.TempDir()
	path, votesDir := filepath.Join(dir, "node.key"), filepath.Join(dir, "votes")
	made, err := CreateKeys(Signer, path, votesDir)
	require.NoError(t, err)
	j, _, err := votes.Open(vfs.Default, votesDir, made.Key())
	require.NoError(t, err)
	require.NoError(t, j.Close())

	_, err = CreateKeys(Signer, path, filepath.Join(dir, "new-votes"))
	require.ErrorIs(t, err, fs.ErrExist)
	require.NoDirExists(t, filepath.Join(dir, "new-votes"), "an old key must not get an empty journal")
	_, err = CreateKeys(Signer, filepath.Join(dir, "new.key"), votesDir)
	require.ErrorIs(t, err, fs.ErrExist)

	other := newKeyFile(Signer)
	require.NotEqual(t, made.Key(), other.Key)
	require.NotEqual(t, made.Vote.Key(), other.VoteKey)

	loaded, err := LoadKeys(Signer, path)
	require.NoError(t, err)
	require.Equal(t, made.Signer("", "", 1), loaded.Signer("", "", 1))
	_, err = LoadKeys(Producer, path)
	require.ErrorContains(t, err, "a key of its own")
	require.NoError(t, os.Chmod(path, 0o644))
	_, err = LoadKeys(Signer, path)
	require.ErrorContains(t, err, "chmod 600")
}

func TestADamagedKeyIsRefused(t *testing.T) {
	for _, damage := range []func(*keyFile){
		func(f *keyFile) { f.NodeSeed[0]++ },
		func(f *keyFile) { f.VoteSeed[0]++ },
	} {
		file := newKeyFile(Signer)
		damage(&file)
		data, err := json.Marshal(file)
		require.NoError(t, err)
		_, err = parseKeys(Signer, data)
		require.ErrorContains(t, err, "damaged")
	}
}

func openFolder(disk vfs.FS, role Role, genesis *ledger.Genesis, migrations ...Migration) error {
	s := &service{
		config: &Config{Role: role, Data: "/srv/data"}, env: Env{FS: disk, Release: Release{Migrations: migrations}},
		genesis: genesis, log: slog.New(slog.DiscardHandler),
	}
	lock, err := s.openData()
	if err != nil {
		return err
	}
	return lock.Close()
}

func TestADataFolderServesOneChainAndRole(t *testing.T) {
	disk, genesis := vfs.NewCrashableMem(), ledgertest.NewSigners(0, 1).Genesis()
	require.NoError(t, disk.MkdirAll("/srv/data", 0o700))
	require.NoError(t, durable.SyncDir(disk, "/"))
	require.NoError(t, durable.WriteFile(disk, "/srv/data/quillway.log", nil))
	require.NoError(t, openFolder(disk, Signer, genesis))
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	require.ErrorContains(t, openFolder(disk, Signer, ledgertest.NewSigners(0, 2).Genesis()), "check the setting genesis")
	require.ErrorContains(t, openFolder(disk, Gateway, genesis), "a data folder of its own")
	require.NoError(t, openFolder(disk, Signer, genesis))

	require.NoError(t, disk.Rename("/srv/data/"+label(1, Signer, genesis.ChainID()), "/srv/data/"+label(0, Signer, genesis.ChainID())))
	require.ErrorContains(t, openFolder(disk, Signer, genesis), "has data in format 0")
}

func TestAFolderOfLaterRulesIsRefusedBeforeAnythingIsOpened(t *testing.T) {
	disk, genesis := vfs.NewMem(), ledgertest.NewSigners(0, 1).Genesis()
	labelled := func(version int) error {
		require.NoError(t, openFolder(disk, Signer, genesis))
		require.NoError(t, durable.WriteFile(disk, fmt.Sprintf("/srv/data/quillway.rules-%d.signer.%s", version, genesis.ChainID()), nil))
		return openFolder(disk, Signer, genesis)
	}
	require.NoError(t, labelled(ledger.NewestRuleVersion))
	var outdated *chain.UnknownRulesError
	require.ErrorAs(t, labelled(ledger.NewestRuleVersion+1), &outdated)
}

func TestTheBaseRoleIsNeverAdvisedToStartOnAnEmptyFolder(t *testing.T) {
	genesis := ledgertest.NewSigners(0, 1).Genesis()
	for role, advice := range map[Role]string{Signer: "set data to an empty folder", Base: "keep the base role's data"} {
		disk := vfs.NewMem()
		require.NoError(t, openFolder(disk, role, genesis, func(vfs.FS, *Config) error { return nil }))
		require.ErrorContains(t, openFolder(disk, role, genesis), advice, "after a later release")
		disk = vfs.NewMem()
		require.NoError(t, openFolder(disk, role, genesis))
		require.ErrorContains(t, openFolder(disk, role, ledgertest.NewSigners(0, 2).Genesis()), advice, "with another genesis")
	}
}

func TestADataFolderInNewFoldersSurvivesAPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	require.NoError(t, openFolder(disk, Gateway, ledgertest.NewSigners(0, 1).Genesis()))
	_, err := disk.CrashClone(vfs.CrashCloneCfg{}).Stat("/srv/data")
	require.NoError(t, err)
}

func TestAMigrationThatIsCutShortIsTakenUpAgainAndNeverUndone(t *testing.T) {
	disk, genesis := vfs.NewCrashableMem(), ledgertest.NewSigners(0, 1).Genesis()
	require.NoError(t, disk.MkdirAll("/srv", 0o700))
	require.NoError(t, durable.SyncDir(disk, "/"))
	var ran []string
	step := func(name string, err error) Migration {
		return func(vfs.FS, *Config) error {
			ran = append(ran, name)
			return err
		}
	}
	require.NoError(t, openFolder(disk, Signer, genesis))
	require.ErrorIs(t, openFolder(disk, Signer, genesis, step("first", nil), step("second", io.ErrShortWrite)), io.ErrShortWrite)
	for range 2 {
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, openFolder(disk, Signer, genesis, step("first", nil), step("second", nil)))
	}
	require.NoError(t, openFolder(vfs.NewMem(), Signer, genesis, step("of a new folder", nil)))
	require.Equal(t, []string{"first", "second", "second"}, ran)
	require.ErrorContains(t, openFolder(disk, Signer, genesis), "has data in format 3, and this program reads up to format 1")
}

// Those releases would take masked records for damage, and carry on without their blocks.
func TestReleasesFromBeforeMaskedLogsRefuseAFolderThatThisOneHasOpened(t *testing.T) {
	genesis, upgraded := ledgertest.NewSigners(0, 1).Genesis(), vfs.NewMem()
	require.NoError(t, openFolder(upgraded, Gateway, genesis))
	for _, disk := range []vfs.FS{upgraded, vfs.NewMem()} {
		require.NoError(t, openFolder(disk, Gateway, genesis, ThisRelease("test").Migrations...))
		require.ErrorContains(t, openFolder(disk, Gateway, genesis), "this program reads up to format 1")
	}
}

func TestASignerOfFormat2StillKnowsWhichBlocksItDropped(t *testing.T) {
	genesis, migrations, disk := ledgertest.NewSigners(0, 1).Genesis(), ThisRelease("test").Migrations, vfs.NewMem()
	require.NoError(t, openFolder(disk, Signer, genesis, migrations[:1]...))
	require.NoError(t, disk.MkdirAll("/srv/data/chain/bodies", 0o700))
	require.NoError(t, durable.WriteFile(disk, "/srv/data/chain/bodies/000000000096.log", nil))
	require.NoError(t, openFolder(disk, Signer, genesis, migrations...))
	_, err := disk.Stat("/srv/data/chain/released.000000000096")
	require.NoError(t, err)
}

// An old copy of the folder that is put back over the present one brings its label with it.
func TestAFolderWithTwoLabelsIsLeftWithOnlyTheNewer(t *testing.T) {
	genesis, migrations := ledgertest.NewSigners(0, 1).Genesis(), ThisRelease("test").Migrations
	for range 30 { // a folder is listed in any order
		disk := vfs.NewMem()
		require.NoError(t, openFolder(disk, Gateway, genesis, migrations...))
		require.NoError(t, durable.WriteFile(disk, "/srv/data/"+label(1, Gateway, genesis.ChainID()), nil))
		require.ErrorContains(t, openFolder(disk, Gateway, genesis), "this program reads up to format 1")
		require.NoError(t, openFolder(disk, Gateway, genesis, migrations...))
		_, err := disk.Stat("/srv/data/" + label(1, Gateway, genesis.ChainID()))
		require.ErrorIs(t, err, os.ErrNotExist, "releases that read only the first label would take the folder")
	}
}

func TestARunningSignerKeepsOthersOffItsDataAndItsVotes(t *testing.T) {
	config, err := parseConfig([]byte(signerConfig), t.TempDir())
	require.NoError(t, err)
	_, err = CreateKeys(Signer, config.Key, config.Votes)
	require.NoError(t, err)
	genesis := ledgertest.NewSigners(0, 1).Genesis()
	genesis.Opening, err = accounts.DevOpening(1, ledger.DevOpening{Keyed: 1, Balance: 1}, nil)
	require.NoError(t, err)
	data, err := json.Marshal(genesis)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(config.Genesis, data, 0o644))

	ctx, stop := context.WithCancel(t.Context())
	require.NoError(t, Run(ctx, config, Env{OnNode: func(n *node.Node) {
		stop() // so that a twin which did start would end at once
		admin := (&service{metrics: prometheus.NewRegistry()}).admin(n, ledger.Key{})
		require.HTTPStatusCode(t, admin.ServeHTTP, http.MethodGet, "/readyz", nil, http.StatusServiceUnavailable)
		require.Equal(t, standing.Ready, onceCaughtUp(n))
		n.Alarms().Raise(alarm.HistoryGap, "")
		require.Equal(t, standing.HistoryGap, onceCaughtUp(n))
		_, err := AcknowledgeAlarms(config)
		require.ErrorContains(t, err, "stop that one first")
		require.ErrorContains(t, Run(ctx, config, Env{}), "stop that one first")
		twin := *config
		twin.Data += "-twin"
		require.ErrorContains(t, Run(ctx, &twin, Env{}), "cannot lock "+config.Votes)
		require.ErrorContains(t, AcceptLostVotes(config), "stop that one first")
	}}))

	require.ErrorIs(t, AcceptLostVotes(config), node.ErrVotesIntact)
	require.NoError(t, os.RemoveAll(config.Votes))
	require.NoError(t, AcceptLostVotes(config))
}

// Under a new key it would pass for the listed gateway that it replaces, while the network still waited for that one.
func TestAGatewayWhoseKeyIsMissingDoesNotStartUnderANewOne(t *testing.T) {
	config, err := parseConfig([]byte(anyNode+"role = 'gateway'\napi = '127.0.0.1:0'\n"), t.TempDir())
	require.NoError(t, err)
	config.Base.URL = "http://127.0.0.1:1"
	genesis := ledgertest.NewSigners(0, 1).Genesis()
	genesis.Opening, err = accounts.DevOpening(1, ledger.DevOpening{Keyed: 1, Balance: 1}, nil)
	require.NoError(t, err)
	data, err := json.Marshal(genesis)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(config.Genesis, data, 0o644))
	ctx, stop := context.WithCancel(t.Context())
	stop()
	require.ErrorContains(t, Run(ctx, config, Env{}), "bring that back from its backup")
	require.NoFileExists(t, config.Key)
}

func onceCaughtUp(n *node.Node) standing.Reason {
	own := new(service).own(n)
	own.Phase = tenure.Active
	return own.Unready(time.Now())
}

func TestTheCollectorsHeadroomStaysWithinItsBounds(t *testing.T) {
	for _, live := range []uint64{8 << 20, 200 << 20, 3 << 30} {
		for _, stacks := range []uint64{0, 1 << 30} {
			headroom := live * uint64(collectorPercent(live, stacks, 10_000)) / 100
			require.GreaterOrEqual(t, headroom, uint64(minHeadroomBytes))
			require.LessOrEqual(t, headroom, uint64(maxHeadroomBytes))
		}
	}
}

func TestTheCollectorsHeadroomGrowsWithTheBlocks(t *testing.T) {
	require.Equal(t, 200, collectorPercent(1<<30, 0, 600_000))
	require.Greater(t, gatewayMemoryLimit(1<<30, 600_000), int64(3<<30))
}

func TestAGatewayHasItsHeadroomOnlyWhileBlocksAreLarge(t *testing.T) {
	const live = 650 << 20
	require.Less(t, gatewayMemoryLimit(live, 10_000), int64(900<<20))
	require.Greater(t, gatewayMemoryLimit(live, 200_000), int64(live+maxHeadroomBytes))
}

func FuzzConfig(f *testing.F) {
	f.Add([]byte(signerConfig))
	f.Fuzz(func(_ *testing.T, data []byte) { _, _ = parseConfig(data, "/srv") })
}

func FuzzKeys(f *testing.F) {
	data, err := json.Marshal(newKeyFile(Signer))
	require.NoError(f, err)
	f.Add(data)
	f.Fuzz(func(_ *testing.T, data []byte) { _, _ = parseKeys(Signer, data) })
}

func TestABucketsMountThatHangsHoldsUpNoStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.False(t, leadsInto("/mnt/history", "/srv/data", func(path string) string {
			if path == "/mnt/history" {
				<-t.Context().Done()
			}
			return path
		}))
	})
}
