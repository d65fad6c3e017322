package founding

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/tools/closing"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

type entry struct {
	key ledger.Key
	ledger.Account
}

type entries []entry

func (e entries) Len() uint64                              { return uint64(len(e)) }
func (e entries) At(i uint64) (ledger.Key, ledger.Account) { return e[i].key, e[i].Account }

func (e entries) lastBalances(t *testing.T, settings *ledger.Settings, supply uint64) string {
	var file strings.Builder
	books := closing.Books{Genesis: &ledger.Genesis{Opening: ledger.Opening{Supply: supply}, Signers: ledgertest.NewSigners(0, 1).Set}, Settings: settings, Accounts: e[1:]}
	if settings.RuleVersion == ledger.FirstRuleVersion { // later ones have pockets, which go by positions
		require.ErrorContains(t, books.Write(&file), "but the supply is")
	}
	books.Accounts = e
	require.NoError(t, books.Write(&file))
	return file.String()
}

// refound returns the accounts of a network that is founded from a file.
func refound(t *testing.T, file string, currencies []string, totals ...string) (opened entries, err error) {
	_, opened, err = refoundUnder(t, ledger.NewestRuleVersion, file, currencies, totals...)
	return opened, err
}

func refoundUnder(t *testing.T, ruleVersion uint32, file string, currencies []string, totals ...string) (_ *ledger.Genesis, opened entries, _ error) {
	dir, genesis := t.TempDir(), settings()
	genesis.Settings.RuleVersion = ruleVersion
	byAddress := func(text string, _ uint8) (ledger.Key, error) { return ledger.ParseAddress(text) }
	nodes := Descriptors{Nodes: smallest(t), Currencies: succession.CurrencyEdits{Texts: currencies, Account: byAddress}}
	if err := Found(t.Context(), genesis, nodes, Balances{CSV: write(t, file), Totals: totals}, dir); err != nil {
		return nil, nil, err
	}
	state, err := accounts.Load(strings.NewReader(read(t, dir, BalancesFile)), 0, genesis.Opening.Root)
	require.NoError(t, err)
	defer state.Close()
	require.NoError(t, state.CheckOpening(genesis))
	for position := range state.Len() {
		key, account := state.At(position)
		opened = append(opened, entry{key, account})
	}
	return genesis, opened, nil
}

func TestANewNetworkHasEveryUnitOfTheLastBalancesAndEveryFreeze(t *testing.T) {
	thief, newcomer, shop := ledger.IdleAccount(0), ledger.IdleAccount(1), ledger.DevPesos(0).Address()
	pocket := func(currency, number uint8) ledger.Key { return ledgertest.NewPurse(currency, number).Address() }
	thiefs, shops, held := pocket(ledger.DevUSD, 0), pocket(ledger.DevMXN, 0), pocket(ledger.DevMXN, 1)
	old := &ledger.Settings{RuleVersion: ledger.NewestRuleVersion}
	old.SetCurrencies(ledger.Currencies{{Code: "USD", Decimals: 2, Supply: 5731}, {Code: "MXN", Decimals: 2, Supply: 948}})
	file := entries{
		{thief, ledger.Account{Balance: 5000, Nonce: 3, Frozen: true}},
		{shop, ledger.Account{Balance: 900, Nonce: 2}},
		{newcomer, ledger.Account{Balance: 700, Frozen: true, Unadmitted: true}},
		{thiefs, ledger.Account{Balance: 30, Deadline: 9}},
		{ledger.HomeRecordOf(thiefs), ledger.Account{Nonce: 1}},
		{shops, ledger.Account{Balance: 40, Deadline: 9}},
		{ledger.HomeRecordOf(shops), ledger.Account{Nonce: 2}},
		{held, ledger.Account{Balance: 8, Deadline: 9, Frozen: true}},
		{ledger.HomeRecordOf(held), ledger.Account{Nonce: 2}},
		{ledger.NetworkAccount, ledger.Account{Balance: 1}},
	}.lastBalances(t, old, 0)
	const dollars, pesos = "USD,decimals=2,min-fee=0,reserve=0", "MXN,decimals=2,min-fee=0,reserve=0"
	terms := []string{dollars + ",freezer=" + ledger.IdleAccount(2).Address(), pesos}
	refused := func(why, file string, currencies ...string) {
		t.Helper()
		_, err := refound(t, file, currencies)
		require.ErrorContains(t, err, why)
	}

	t.Log("The founders must say who is to hold a frozen pocket's money.")
	pocketRow := fmt.Sprintf("%s,0.08 MXN,frozen pocket of %s\n", held.Address(), shop.Address())
	require.Contains(t, file, pocketRow)
	require.Contains(t, closing.Notes([]byte(file)), "Frozen pockets hold 0.08 MXN")
	refused("this pocket was frozen", file, terms...)
	file = strings.Replace(file, pocketRow, "", 1)
	refused("add up to 9.40 MXN, but the total at the top of the file is 9.48 MXN", file, terms...)
	refused("add up to 9.40 MXN", regexp.MustCompile(`(?m)^#.*$`).ReplaceAllString(file, "$0,,\r"), terms...) // as a spreadsheet saves it
	_, err := refound(t, file, terms, "57.31", "9.40")
	require.NoError(t, err)

	file = strings.Replace(file, ",9.40 MXN", ",9.48 MXN", 1)
	opened, err := refound(t, file, terms)
	require.NoError(t, err)
	require.Equal(t, entries{
		{thief, ledger.Account{Balance: 5030, Nonce: 3, Frozen: true}},
		{newcomer, ledger.Account{Balance: 700, Frozen: true, Unadmitted: true}},
		{shop, ledger.Account{Balance: 948, Nonce: 2}},
		{ledger.NetworkAccount, ledger.Account{Balance: 1}},
	}, opened)

	refused("add up to 57.30 USD", file[:strings.Index(file, ledger.NetworkAccount.Address())], terms...)
	refused("with 2 currencies", strings.Replace(file, shop.Address()+",9.48 MXN,nonce 2\n", "", 1), terms[0])
	refused("nobody could release", file, dollars, pesos)
	refused("nobody could release", file, dollars+",freezer="+thief.Address(), pesos)
}

func TestWhatTheFirstRulesLetBePaidToNobodyJoinsTheFees(t *testing.T) {
	owner := entry{ledger.IdleAccount(0), ledger.Account{Balance: 90}}
	file := entries{
		owner,
		{ledger.DevPesos(0).Address(), ledger.Account{Balance: 7}},
		{ledgertest.NewPurse(ledger.DevUSD, 0).Address(), ledger.Account{Balance: 3}},
	}.lastBalances(t, ledgertest.SettingsUnder(ledger.FirstRuleVersion), 100)
	opened, err := refound(t, file, nil)
	require.NoError(t, err)
	require.Equal(t, entries{owner, {ledger.NetworkAccount, ledger.Account{Balance: 10}}}, opened)
}

func TestNoCutOfTheLastBalancesReleasesAFrozenAccount(t *testing.T) {
	owner := entry{ledger.IdleAccount(0), ledger.Account{Balance: 9}}
	thief, emptied := entry{ledger.IdleAccount(1), ledger.Account{Balance: 9, Frozen: true}}, entry{ledger.IdleAccount(2), ledger.Account{Frozen: true}}
	old, terms := &ledger.Settings{RuleVersion: ledger.NewestRuleVersion}, []string{"USD,decimals=0,min-fee=0,reserve=0,freezer=" + ledger.IdleAccount(3).Address()}
	old.SetCurrencies(ledger.Currencies{{Code: "USD", Supply: 9}})
	for _, accounts := range []entries{{thief}, {owner, emptied}} {
		file := accounts.lastBalances(t, old, 0)
		for end := 1; end <= len(file); end++ {
			if end < len(file) && file[end] != ',' && file[end-1] != '\n' {
				continue
			}
			if opened, err := refound(t, file[:end], terms, "9"); err == nil || end == len(file) {
				require.Contains(t, opened, accounts[len(accounts)-1], file[:end])
			}
		}
	}
}

func TestNoCutOfAHandWrittenFileReleasesItsOnlyFrozenAccount(t *testing.T) {
	terms := []string{"USD,decimals=0,min-fee=0,reserve=0,freezer=" + ledger.IdleAccount(3).Address()}
	file := ledger.IdleAccount(0).Address() + ",4\n" + ledger.IdleAccount(1).Address() + ",5,frozen\n"
	for cut := 1; cut <= len(",frozen\n"); cut++ {
		_, err := refound(t, file[:len(file)-cut], terms, "9")
		require.Error(t, err, file[:len(file)-cut])
	}
	opened, err := refound(t, file, terms, "9")
	require.NoError(t, err)
	require.Contains(t, opened, entry{ledger.IdleAccount(1), ledger.Account{Balance: 5, Frozen: true}})
}

func TestAHandWrittenFileThatHasLostAnEmptyFrozenRowIsRefused(t *testing.T) {
	if knownbug.Expect(t, "the frozen account is gone") {
		return
	}
	terms := []string{"USD,decimals=0,min-fee=0,reserve=0,freezer=" + ledger.IdleAccount(3).Address()}
	kept, lost := ledger.IdleAccount(0).Address()+",9\n", ledger.IdleAccount(1).Address()+",0,frozen\n"
	opened, err := refound(t, kept+lost, terms, "9")
	require.NoError(t, err)
	require.Contains(t, opened, entry{ledger.IdleAccount(1), ledger.Account{Frozen: true}})
	_, err = refound(t, kept, terms, "9")
	require.Error(t, err, "the frozen account is gone")
}

func TestANewNetworkKeepsEveryNonceAndFenceAndNamesTheEarlierChain(t *testing.T) {
	spent, saver, thief := ledger.IdleAccount(0), ledger.IdleAccount(1), ledger.IdleAccount(2)
	old := entries{
		{thief, ledger.Account{Balance: 5, Nonce: 3, Frozen: true, Fenced: true}},
		{saver, ledger.Account{Balance: 95}},
		{spent, ledger.Account{Nonce: 17, Fenced: true}},
		{ledger.IdleAccount(3), ledger.Account{Nonce: 4}},
	}
	earlier := &ledger.Genesis{Opening: ledger.Opening{Supply: 100}, Signers: ledgertest.NewSigners(0, 1).Set}
	fileUnder := func(version uint32) string {
		var file strings.Builder
		require.NoError(t, closing.Books{Genesis: earlier, Settings: &ledger.Settings{RuleVersion: version}, Height: 9, Accounts: old}.Write(&file))
		return file.String()
	}
	file, terms := fileUnder(ledger.RefTransfers.Since()), []string{"USD,decimals=0,min-fee=0,reserve=0,freezer=" + saver.Address()}
	for _, whole := range []string{file, fileUnder(ledger.FirstRuleVersion), fileUnder(ledger.RefTransfers.Since() - 1), regexp.MustCompile(`(?m)^#.*$`).ReplaceAllString(file, "$0,,\r")} {
		genesis, opened, err := refoundUnder(t, ledger.RefTransfers.Since(), whole, terms)
		require.NoError(t, err)
		require.Equal(t, old, opened)
		require.Equal(t, ledger.EarlierChain{ChainID: earlier.ChainID(), Height: 9}, genesis.Settings.Additions().Earlier)
		require.NoError(t, Check(t.Context(), genesis, Balances{CSV: write(t, whole)}, t.TempDir()))
		genesis.Settings.SetEarlierChain(ledger.EarlierChain{ChainID: earlier.ChainID(), Height: 8})
		require.ErrorContains(t, Check(t.Context(), genesis, Balances{CSV: write(t, whole)}, t.TempDir()), "another earlier chain")
	}

	for damaged, why := range map[string]string{
		strings.Replace(file, spent.Address()+",0,nonce 17 fenced\n", "", 1):           "keep the row",
		strings.Replace(file, "nonce 17 fenced", "nonce 17", 1):                        "keep the row",
		strings.Replace(file, ",nonce 4", "", 1):                                       "keep the row",
		strings.Replace(file, "nonce 17", "nonce 1152921504606846976", 1):              "goes on with",
		regexp.MustCompile(`(?m)^# Up to.*\n`).ReplaceAllString(file, ""):              "lost the note",
		regexp.MustCompile(`(?m)^# Up to.*\n|,? ?nonce .*`).ReplaceAllString(file, ""): "write the file again",
	} {
		_, _, err := refoundUnder(t, ledger.RefTransfers.Since(), damaged, terms, "100")
		require.ErrorContains(t, err, why)
	}
	_, _, err := refoundUnder(t, ledger.RefTransfers.Since()-1, file, terms)
	require.ErrorContains(t, err, "--rule-version 4")
}

func TestOnlyANetworkThatNamesAnEarlierChainOpensWithNonces(t *testing.T) {
	earlier := ledger.EarlierChain{ChainID: ledger.Hash{1}}
	for _, c := range []struct {
		account ledger.Account
		earlier ledger.EarlierChain
		opens   bool
	}{
		{ledger.Account{Nonce: 1, Fenced: true}, earlier, true},
		{ledger.Account{Nonce: 1}, ledger.EarlierChain{}, false},
		{ledger.Account{Fenced: true}, earlier, false},
		{ledger.Account{Nonce: ledger.MaxOpeningNonce + 1}, earlier, false},
	} {
		builder, err := accounts.NewBuilder(1)
		require.NoError(t, err)
		defer builder.Close()
		require.NoError(t, builder.Open(ledger.IdleAccount(0), c.account))
		var file strings.Builder
		genesis := ledgertest.NewSigners(0, 1).Genesis()
		genesis.Settings.SetEarlierChain(c.earlier)
		genesis.Opening, err = builder.Finish(&file)
		require.NoError(t, err)
		state, err := accounts.Load(strings.NewReader(file.String()), 0, genesis.Opening.Root)
		require.NoError(t, err)
		defer state.Close()
		require.Equal(t, c.opens, state.CheckOpening(genesis) == nil, "%+v", c)
	}
}

func TestTheLastBalancesListEveryPocketThatOnlyAnOpenerCanOpenAgain(t *testing.T) {
	home := ledger.IdleAccount(0)
	pocket := func(currency, number uint8) ledger.Key { return ledgertest.NewPurse(currency, number).Address() }
	admitted, used := pocket(ledger.DevUSD, 0), pocket(ledger.DevUSD, 1)
	old := &ledger.Settings{RuleVersion: ledger.NewestRuleVersion}
	old.SetCurrencies(ledger.Currencies{{Code: "USD", Decimals: 2, Supply: 530}, {Code: "MXN", Decimals: 2}})
	old.SetOpeners(ledger.DevUSD, []ledger.Key{home})
	file := entries{
		{home, ledger.Account{Balance: 500, Nonce: 3}},
		{admitted, ledger.Account{Opened: true}},
		{used, ledger.Account{Balance: 30, Deadline: 9}},
		{ledger.HomeRecordOf(used), ledger.Account{Nonce: 1}},
		{pocket(ledger.DevMXN, 0), ledger.Account{Nonce: 1, Deadline: 9}},
	}.lastBalances(t, old, 0)
	require.Contains(t, closing.Notes([]byte(file)), "must admit 2 again")
	require.Equal(t, []string{"# pocket " + admitted.Address(), "# pocket " + used.Address()}, regexp.MustCompile(`(?m)^# pocket .*$`).FindAllString(file, -1))
	opened, err := refound(t, file, []string{"USD,decimals=2,min-fee=0,reserve=0", "MXN,decimals=2,min-fee=0,reserve=0"})
	require.NoError(t, err)
	require.Equal(t, entries{{home, ledger.Account{Balance: 530, Nonce: 3}}}, opened)
}
