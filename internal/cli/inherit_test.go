package cli

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/audit"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/tools/closing"
	"github.com/tallyport/quillway/ledger"
)

// A founder runs the commands in this process.
type founder struct {
	*testing.T
	descriptors string
}

func runLine(t *testing.T, command *cobra.Command, line string) (string, error) {
	var out bytes.Buffer
	command.SetArgs(strings.Fields(line))
	command.SetOut(&out)
	command.SetErr(&out)
	err := command.ExecuteContext(t.Context())
	return out.String(), err
}

func newFounder(t *testing.T) founder {
	f, dir := founder{T: t}, t.TempDir()
	for i, node := range []struct{ role, flags, file string }{
		{"signer", "--name ana", "signer.json"},
		{"producer", "", "producer.json"},
		{"gateway", "--history none", "gateway.toml"},
	} {
		folder := filepath.Join(dir, node.role)
		_, err := runLine(t, newInitCommand(), fmt.Sprintf("%s --dir %s --address 127.0.0.1:%d --base-url http://127.0.0.1:1 %s", node.role, folder, 7100+i, node.flags))
		require.NoError(t, err)
		f.descriptors += " " + filepath.Join(folder, node.file)
	}
	return f
}

func (f founder) found(rows, flags string) (_ *ledger.Genesis, printed string, _ error) {
	dir := f.TempDir()
	require.NoError(f, os.WriteFile(filepath.Join(dir, "rows.csv"), []byte(rows), 0o600))
	printed, err := runLine(f.T, newGenesisCommand(), fmt.Sprintf("--name n --any-simulator --balances %s/rows.csv --out %[1]s %s%s", dir, flags, f.descriptors))
	if err != nil {
		return nil, printed, err
	}
	genesis, err := service.LoadGenesis(filepath.Join(dir, "genesis.json"))
	return genesis, printed, err
}

type oneAccount struct {
	key     ledger.Key
	balance uint64
}

func (oneAccount) Len() uint64 { return 1 }
func (a oneAccount) At(uint64) (ledger.Key, ledger.Account) {
	return a.key, ledger.Account{Balance: a.balance}
}

func TestARefoundedNetworkKeepsEachSettingUnlessAFlagChangesIt(t *testing.T) {
	f, owner, opener := newFounder(t), ledger.KeyOf(ledger.DevKey(1)), ledger.KeyOf(ledger.DevKey(2)).Address()
	first, _, err := f.found(owner.Address()+",900.00\n", "--private --follower "+opener+" --quick --promised-rate 77 --max-block-bytes 9000000 --self-upgrade 336h "+
		"--currency USD,decimals=2,min-fee=0.03,reserve=0,closed=yes,freezer=dev:3,openers="+opener+" --currency MXN,decimals=1,min-fee=0,reserve=0")
	require.NoError(t, err)
	currencies := first.Settings.Currencies()
	currencies[1].MinFee = 5 // as a later switch would set it
	first.Settings.SetCurrencies(currencies)
	path := filepath.Join(t.TempDir(), "last.csv")
	require.NoError(t, saveBalances(io.Discard, first, path, closing.Books{Genesis: first, Signers: first.Signers, Settings: &first.Settings, Height: 9, Accounts: oneAccount{owner, 90000}}.Write))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Zero(t, info.Mode()&0o007, "strangers cannot read a private network's balances")
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	last := string(data)

	second, _, err := f.found(last, "")
	require.NoError(t, err)
	first.Settings.SetEarlierChain(ledger.EarlierChain{ChainID: first.ChainID(), Height: 9})
	require.Equal(t, first.Settings, second.Settings)
	require.Equal(t, ledger.QuickInterval, second.BlockInterval())

	changed, _, err := f.found(last, "--private=false --block-interval 1s --currency USD,min-fee=0.07")
	require.NoError(t, err)
	require.Equal(t, []any{false, time.Second, uint64(7), true},
		[]any{changed.Settings.Private(), changed.BlockInterval(), changed.Settings.MinFee, changed.Settings.Currencies()[0].Closed})
	_, _, err = f.found(last, "--currency USD,decimals=3")
	require.ErrorContains(t, err, "had 2 decimals")

	t.Log("A file from the last release has no settings.")
	old, terms := regexp.MustCompile(`(?m)^# (Settings|The network).*\n`).ReplaceAllString(last, ""), "--currency USD,decimals=2,min-fee=0,reserve=0 --currency MXN,decimals=1,min-fee=0,reserve=0"
	_, _, err = f.found(old, terms)
	require.ErrorContains(t, err, "--private or --private=false")
	for flag, isPrivate := range map[string]bool{" --private": true, " --private=false": false} {
		genesis, _, err := f.found(old, terms+flag)
		require.NoError(t, err)
		require.Equal(t, isPrivate, genesis.Settings.Private())
	}
}

func TestWithOpenersNoOpeningRowIsLeftUnopenedAndTheSummaryIsTrue(t *testing.T) {
	f, rows := newFounder(t), ledger.IdleAccount(0).Address()+",900.00\n"+ledger.IdleAccount(1).Address()+",0.00"
	for _, terms := range []string{"openers=dev:2", "closed=yes,freezer=dev:2"} {
		flags := "--currency USD,decimals=2,min-fee=0.01,reserve=0," + terms
		_, _, err := f.found(rows+"\n", flags)
		require.ErrorContains(t, err, "line 2: a row with no money opens no account")
		_, printed, err := f.found(rows+",opened\n", flags)
		require.NoError(t, err)
		require.Equal(t, terms != "openers=dev:2", strings.Contains(printed, "anybody can open accounts"), printed)
	}
	_, _, err := f.found(rows+"\n", "--min-fee 1")
	require.ErrorContains(t, err, "choose the prices")
}

func TestTheAuditSendsNoPassOverPlainHTTP(t *testing.T) {
	genesis, _, err := newFounder(t).found(ledger.IdleAccount(0).Address()+",900\n", "--private --min-fee 1 --reserve 1")
	require.NoError(t, err)
	check := func(gateway string) error {
		return new(privateAuditFlags).apply(&audit.Config{Genesis: genesis, Gateways: []string{gateway}})
	}
	require.ErrorContains(t, check("http://gateway.example"), "use https://")
	require.NoError(t, check("https://gateway.example"))
	require.NoError(t, check("http://127.0.0.1:1"))
}

type listedAccounts map[uint64]oneAccount

func (l listedAccounts) Len() uint64 { return uint64(len(l)) }

func (l listedAccounts) At(position uint64) (ledger.Key, ledger.Account) { return l[position].At(0) }

// lastBalances founds a private network, and returns its last balances once it has taken some fees.
func (f founder) lastBalances(fees uint64) string {
	owner := ledger.KeyOf(ledger.DevKey(1))
	first, _, err := f.found(owner.Address()+",900\n", "--private --min-fee 1 --reserve 0")
	require.NoError(f, err)
	accounts := listedAccounts{0: {owner, 900 - fees}}
	if fees > 0 {
		accounts[1] = oneAccount{ledger.NetworkAccount, fees}
	}
	var last strings.Builder
	require.NoError(f, closing.Books{Genesis: first, Signers: first.Signers, Settings: &first.Settings, Height: 9, Accounts: accounts}.Write(&last))
	return last.String()
}

var notesAndStates = regexp.MustCompile(`(?m)^#.*\n|,(state|nonce.*)$`)

func TestLastBalancesThatHaveLostTheirNotesAreKnownByTheirFees(t *testing.T) {
	f := newFounder(t)
	bare := notesAndStates.ReplaceAllString(f.lastBalances(7), "")
	_, _, err := f.found(bare, "--min-fee 1 --reserve 0")
	require.ErrorContains(t, err, "may be a chain's last balances")
	genesis, _, err := f.found(bare, "--min-fee 1 --reserve 0 --private")
	require.NoError(t, err)
	require.True(t, genesis.Settings.Private())
}

func TestLastBalancesWithNoNotesAndNoFeesFoundNoOpenNetwork(t *testing.T) {
	f := newFounder(t)
	_, _, err := f.found(notesAndStates.ReplaceAllString(f.lastBalances(0), ""), "--min-fee 1 --reserve 0")
	require.ErrorContains(t, err, "may be a chain's last balances")
}

func TestACheckShowsWhatTheFounderHasChangedAndStopsAPrivateNetworkFromOpening(t *testing.T) {
	f := newFounder(t)
	last := f.lastBalances(7)
	check := func(founders, own string) (string, error) {
		dir := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(dir, "last.csv"), []byte(last), 0o600))
		_, err := runLine(t, newGenesisCommand(), fmt.Sprintf("--name n --any-simulator --balances %s/last.csv --out %[1]s %s%s", dir, founders, f.descriptors))
		require.NoError(t, err)
		return runLine(t, newGenesisCommand(), fmt.Sprintf("check %s/genesis.json --balances %[1]s/last.csv %s", dir, own))
	}
	printed, err := check("", "")
	require.NoError(t, err)
	require.Contains(t, printed, "The settings are those of the earlier network.")

	spy := ledger.KeyOf(ledger.DevKey(2))
	printed, err = check("--min-fee 5 --follower "+spy.Address(), "")
	require.NoError(t, err)
	require.Regexp(t, "(?s)has changed these settings.*least fee.*the follower "+spy.String(), printed)

	_, err = check("--private=false", "")
	require.ErrorContains(t, err, "is of a private network")
	_, err = check("--private=false", "--now-open")
	require.NoError(t, err)
}

func TestACheckRefusesLastBalancesFromAPipe(t *testing.T) {
	f, dir := newFounder(t), t.TempDir()
	last := f.lastBalances(7)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "last.csv"), []byte(last), 0o600))
	_, err := runLine(t, newGenesisCommand(), fmt.Sprintf("--name n --any-simulator --balances %s/last.csv --out %[1]s --private=false%s", dir, f.descriptors))
	require.NoError(t, err)

	piped, writer, err := os.Pipe()
	require.NoError(t, err)
	defer piped.Close()
	go func() {
		_, _ = writer.WriteString(last)
		_ = writer.Close()
	}()
	_, err = runLine(t, newGenesisCommand(), fmt.Sprintf("check %s/genesis.json --balances /dev/fd/%d", dir, piped.Fd()))
	require.ErrorContains(t, err, "give a file, and not a pipe")
}
