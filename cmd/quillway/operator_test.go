package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/tools/founding"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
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

	*entry = own
	_, err = d.run("genesis", "check", d.writeGenesis())
	require.NoError(t, err)
}
