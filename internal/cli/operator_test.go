package cli

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/tools/founding"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// A desk is an operator's folder, which holds the genesis of a network that does not run.
type desk struct {
	t        *testing.T
	dir      string
	founders *ledgertest.Signers
	genesis  *ledger.Genesis
}

func newDesk(t *testing.T) *desk {
	d := &desk{t: t, dir: t.TempDir(), founders: ledgertest.NewSigners(0, 10, 10, 10, 10)}
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Setenv("HOME", t.TempDir())
	d.genesis = d.founders.Genesis()
	d.genesis.Opening = ledger.Opening{Accounts: 10, Supply: 1e12}
	d.writeGenesis()
	return d
}

func (d *desk) path(name string) string { return filepath.Join(d.dir, name) }

func (d *desk) write(name string, data []byte) string {
	require.NoError(d.t, os.WriteFile(d.path(name), data, 0o600))
	return d.path(name)
}

func (d *desk) writeGenesis() string {
	data, err := json.Marshal(d.genesis)
	require.NoError(d.t, err)
	return d.write(founding.GenesisFile, data)
}

// initSigner makes the folder a signer's, and returns its descriptor.
func (d *desk) initSigner() ledger.Signer {
	made, err := founding.Init(founding.Node{
		Role: service.Signer, Dir: d.dir, Name: "own", Weight: 10, Address: "own:1", Base: service.BaseConfig{URL: "http://base:1"},
	})
	require.NoError(d.t, err)
	own, err := founding.ReadDescriptor(made.Descriptor)
	require.NoError(d.t, err)
	return own
}

// switchBlock is block 1, in which the founders pass to a set, or to none, and to settings.
func (d *desk) switchBlock(next *ledger.SignerSet, settings *ledger.Settings) ledger.Signed {
	head := d.founders.Next(d.genesis.Tip()).Head
	head.SetSwitch(d.founders.Approve(d.genesis.ChainID(), 1, next, settings))
	return d.founders.Sign(d.genesis.ChainID(), head)
}

func (d *desk) run(args ...string) (string, error) {
	var out strings.Builder
	root := newRootCommand()
	root.SetOut(&out)
	root.SetErr(&out)
	root.SetIn(strings.NewReader("yes\n"))
	root.SetArgs(args)
	err := root.ExecuteContext(d.t.Context())
	return out.String(), err
}

// ask runs a command that needs gateways.
func (d *desk) ask(gateways []string, args ...string) (string, error) {
	return d.run(append(args, "--genesis", d.path(founding.GenesisFile), "--gateways", strings.Join(gateways, ","))...)
}

// The founders have retired, and a thief has their keys. He shows a past in which his own key is in the set already.
func TestRetiredKeysCannotHideAChangeFromAnApprover(t *testing.T) {
	d := newDesk(t)
	heirs := append(ledgertest.NewSigners(1, 10, 10, 10).Set.Signers, d.initSigner())
	thief := ledgertest.NewSigners(2, 10).Set.Signers
	truth := d.switchBlock(&ledger.SignerSet{Generation: 1, Signers: heirs}, &d.genesis.Settings)
	forgery := d.switchBlock(&ledger.SignerSet{Generation: 1, Signers: slices.Concat(heirs, thief)}, &d.genesis.Settings)
	require.NoError(t, os.Mkdir(d.path("data"), 0o700))
	d.write("data/epoch", fmt.Appendf(nil, "1 %s %s\n", truth.NextSigners, truth.NextSettings))
	propose := func(past ledger.Signed) string {
		p, err := succession.Propose(d.genesis, []ledger.Signed{past}, succession.Edits{Weights: map[string]uint64{"own": 11}})
		require.NoError(t, err)
		return d.write("proposal.json", p.Bytes())
	}
	approve := func(proposal string) (string, error) {
		return d.run("signers", "approve", proposal, "--config", d.path(founding.ConfigFile), "--out", d.path("approval"))
	}

	_, err := approve(propose(forgery))
	require.ErrorContains(t, err, "its switch blocks are forged")
	require.NoFileExists(t, d.path("approval"))
	forged, _, err := readPaperwork(d.genesis, propose(forgery), nil)
	require.NoError(t, err)
	_, err = isAmong(forged, []ledger.Signed{truth})
	require.ErrorContains(t, err, "forged switch blocks", "show and submit must not pass it either")

	_, err = approve(propose(truth))
	require.NoError(t, err)
}

func TestAFounderCannotKeepASignersWeightUnseen(t *testing.T) {
	d := newDesk(t)
	own, entry := d.initSigner(), &d.genesis.Signers.Signers[0]
	entry.Key, entry.Address = own.Key, "a:1\x1b[8m"
	d.genesis.Ranking[0].Address = entry.Address
	shown, err := d.run("genesis", "check", d.writeGenesis())
	require.ErrorContains(t, err, "somebody else may hold its weight")
	require.Contains(t, shown, fmt.Sprintf("%x", entry.VoteKey[:]))
	require.NotContains(t, shown, "\x1b")

	entry.Key, entry.Name, entry.Address = ledger.Key{1}, own.Name, own.Address
	_, err = d.run("genesis", "check", d.writeGenesis())
	require.ErrorContains(t, err, "no signer has the keys", "the founder has replaced both keys")

	*entry = own
	_, err = d.run("genesis", "check", d.writeGenesis())
	require.NoError(t, err)
}

// serve starts a gateway that answers every call with what reply returns, and returns its URL.
func (d *desk) serve(reply func() any) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(reply()) // a client that has gone needs no answer
	}))
	d.t.Cleanup(server.Close)
	return server.URL
}

func (d *desk) serveStatus(status api.Status) string {
	status.ChainID = d.genesis.ChainID().String()
	return d.serve(func() any { return status })
}

func TestASlipOfAFlagCostsNoKey(t *testing.T) {
	d := newDesk(t)
	d.initSigner()
	key, gateways := d.path("node.key"), []string{gatewayShowing(t, d.genesis)}
	before, err := os.ReadFile(key)
	require.NoError(t, err)
	_, err = d.ask(gateways, "signers", "export", "--allow-stale", "--out", key)
	require.ErrorContains(t, err, "perhaps a key")
	require.ErrorContains(t, writeOverItsKind(key, []byte("QWr1, a receipt")), "perhaps a key")
	if hasLab {
		for _, line := range []string{"load --dir . --rate 1 --duration 1s --history", "load --dir . --rate 1 --duration 1s --series", "drill calm --history", "simulate attack bidder --out"} {
			_, err := d.run(append(strings.Fields(line), key)...)
			require.ErrorContains(t, err, "perhaps a key", line)
		}
	}
	after, err := os.ReadFile(key)
	require.NoError(t, err)
	require.Equal(t, before, after)

	for range 2 {
		_, err = d.ask(gateways, "signers", "export", "--allow-stale", "--out", d.path("list"))
		require.NoError(t, err, "a list may be made again")
	}
}

func TestStatusReportsAnOutageInWordsAndInItsExitStatus(t *testing.T) {
	d := newDesk(t)
	now, old := uint64(time.Now().Add(time.Hour).UnixMilli()), uint64(time.Now().Add(-time.Minute).UnixMilli())
	for want, status := range map[string]api.Status{
		"":                       {TimeMs: now},
		"has had no block for":   {TimeMs: old},
		"cannot reach the chain": {TimeMs: now, CutOff: true},
		"halted":                 {TimeMs: now, Halted: true},
	} {
		out, err := d.ask([]string{d.serveStatus(status)}, "status")
		require.Contains(t, out, d.genesis.ChainID().String())
		if want == "" {
			require.NoError(t, err)
			continue
		}
		require.ErrorContains(t, err, want)
		exit, _ := errors.AsType[exitError](err)
		require.Equal(t, exitUndecided, exit.status)
	}
}

func TestAGatewayThatShowsASwitchOnlyOnceCannotCrashSubmit(t *testing.T) {
	d := newDesk(t)
	proposal, err := succession.Propose(d.genesis, nil, succession.Edits{Settings: succession.SettingsEdits{MinFee: new(uint64(5))}})
	require.NoError(t, err)
	args := []string{"settings", "submit", d.write("proposal.json", proposal.Bytes())}
	for i, signer := range d.founders.Set.Signers {
		approval, err := proposal.Approve(signer.Key, d.founders.Secrets[i])
		require.NoError(t, err)
		args = append(args, d.write(signer.Name, approval.Bytes()))
	}
	block := d.switchBlock(nil, proposal.Settings)
	var shown atomic.Bool
	out, err := d.ask([]string{d.serve(func() any {
		if shown.Swap(true) {
			return api.Signers{}
		}
		return api.Signers{Switches: []api.Switch{{Signed: hex.EncodeToString(codec.Encode(&block))}}}
	})}, args...)
	require.NoError(t, err)
	require.Equal(t, "Epoch 1 began after block 1.\n", out)
}

func TestOneGatewayCannotLowerTheHeightThatNewSignersMustHaveReached(t *testing.T) {
	d := newDesk(t)
	low, high := d.serveStatus(api.Status{}), d.serveStatus(api.Status{Height: 12})
	for _, gateways := range [][]string{{low, high}, {high, low}} {
		c, err := client.New(client.Config{Genesis: d.genesis, Gateways: gateways, Patience: time.Minute})
		require.NoError(t, err)
		_, err = callRoll(t.Context(), c, func(_ context.Context, height uint64) (*succession.Roll, error) {
			require.EqualValues(t, 12, height)
			return new(succession.Roll), nil
		}, time.Minute)
		require.NoError(t, err)
	}
}

// watchSyncs notes which files are synced until the test ends.
func watchSyncs(t *testing.T) map[string]bool {
	disk, synced := vfs.Default, map[string]bool{}
	vfs.Default = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		synced[op.Path] = synced[op.Path] || op.Kind == errorfs.OpFileSync
		return nil
	}))
	t.Cleanup(func() { vfs.Default = disk })
	return synced
}

func TestWhatACommandHasWrittenSurvivesAPowerLoss(t *testing.T) {
	d, synced := newDesk(t), watchSyncs(t)
	d.initSigner()
	require.NoError(t, writeDocument(d.path("approval"), []byte("{}")))
	require.NoError(t, writeOverItsKind(d.path("receipt"), []byte("QWr1")))
	for _, name := range []string{"config.toml", "signer.json", "approval", "receipt"} {
		require.True(t, synced[d.path(name)], name)
	}
	require.NoError(t, writeOverItsKind(os.DevNull, []byte("QWr1")), "a device cannot be synced")
}

// A thief's gateway once showed this machine a forged change of signers. The list is how wallets get past such a forgery.
func TestTheExportedSignersRestOnlyOnTheGatewaysThatAreNamed(t *testing.T) {
	d := newDesk(t)
	truth := d.switchBlock(ledgertest.NewSigners(1, 10, 10, 10, 10).Set, &d.genesis.Settings)
	forgery := d.switchBlock(ledgertest.NewSigners(1, 10).Set, &d.genesis.Settings)
	_, err := d.ask([]string{gatewayShowing(t, d.genesis, forgery)}, "signers", "show", "--allow-stale")
	require.NoError(t, err)

	own := []string{gatewayShowing(t, d.genesis, truth)}
	export := func() {
		out, err := d.ask(own, "signers", "export", "--allow-stale", "--out", d.path("list"))
		require.NoError(t, err)
		require.Contains(t, out, truth.NextSigners.String())
	}
	export()
	_, err = d.ask(own, "signers", "show", "--allow-stale")
	require.ErrorIs(t, err, ledger.ErrConflict)
	export()
	_, err = d.ask(own, "signers", "show", "--allow-stale", "--signers", d.path("list"))
	require.NoError(t, err)
}

func TestAnEarlierReleasesProposalAddsNoMemberUnderRulesThatGiveNoNotice(t *testing.T) {
	d := newDesk(t)
	d.genesis.Settings = d.founders.Founding(ledger.FirstRuleVersion).Settings
	d.genesis.Signers = &ledger.SignerSet{Signers: append(slices.Clone(d.founders.Set.Signers), d.initSigner())}
	d.writeGenesis()
	require.NoError(t, os.Mkdir(d.path("data"), 0o700))
	d.write("data/epoch", fmt.Appendf(nil, "0 %s %s\n", d.genesis.Signers.Hash(), d.genesis.Settings.Hash()))
	next := ledger.SignerSet{Generation: 1, Signers: slices.Concat(d.genesis.Signers.Signers, ledgertest.NewSigners(1, 10).Set.Signers)}
	data, err := json.Marshal(map[string]any{"chain_id": d.genesis.ChainID(), "signer_set": &next, "settings": &d.genesis.Settings, "switches": []string{}})
	require.NoError(t, err)
	proposal := d.write("proposal.json", data)

	_, err = d.run("signers", "approve", proposal, "--config", d.path(founding.ConfigFile), "--out", d.path("approval"))
	require.ErrorContains(t, err, "--rule-version 3")
	require.NoFileExists(t, d.path("approval"))
	_, err = d.ask([]string{d.serve(func() any { return api.Signers{} })}, "signers", "submit", proposal, "--force")
	require.ErrorContains(t, err, "--rule-version 3")
}
