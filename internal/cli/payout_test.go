package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/ledger"
)

var payees = strings.NewReplacer("ANN", ledger.Key{1}.Address(), "BOB", ledger.Key{2}.Address())

func (c *clerk) pays(count int, ref, text string) {
	c.Helper()
	_, records, err := c.read("pay.csv", ref, payees.Replace(text))
	require.NoError(c, err)
	require.Len(c, records, count)
	require.NoError(c, c.payer.store.Save(records))
}

func (c *clerk) stops(why, ref, text string) {
	c.Helper()
	_, _, err := c.read("pay.csv", ref, payees.Replace(text))
	require.ErrorContains(c, err, why)
}

func TestAPaidRowIsNotPaidAgainHoweverItsRefChanges(t *testing.T) {
	const header = "ref,to,amount\n"
	for _, byEarlierRelease := range []bool{false, true} {
		c := newClerk(t, 0)
		c.pays(1, "friday", header+"inv-1,ANN,5")
		if byEarlierRelease {
			require.NoError(t, os.RemoveAll(string(c.payer.folder)+".payouts"))
		}
		const withNotes = header + "# inv-1,ANN,5\n# DO NOT PAY inv-8,BOB,9\ninv-9,BOB,7"
		c.stops(`line 2: "# " could begin a note`, "friday", withNotes)
		c.total = "7"
		c.pays(1, "friday", withNotes)
		c.total = ""
		for _, ref := range []string{"", "Inv-1", "inv – 1", "#inv-1", "quite another"} {
			c.stops("line 2", "friday", header+ref+",ANN,5")
		}
		c.pays(1, "friday", header+"inv-1,ANN,5\ninv-2,ANN,5")
		c.pays(1, "monday", header+"inv-2,ANN,5\ninv-3,ANN,5")
	}
}

func TestTheEndOfAMemoIsNotTakenForAPaidRef(t *testing.T) {
	for _, separator := range []string{",", ";", "\t"} {
		saved := strings.NewReplacer(",", separator).Replace
		newClerk(t, 0).stops("line 1", "january", saved("ANN,5,Rent, flat 4\nBOB,3,Cleaning"))
		for _, text := range []string{saved("ANN,5,Rent,flat 4"), saved("to,amount,memo,ref\nANN,5,Rent, flat 4")} {
			c := newClerk(t, 0)
			c.pays(1, "january", text)
			c.pays(0, "january", text)
			c.stops("the end of this row's memo", "february", text)
			c.pays(1, "february", saved(`ANN,5,"Rent, flat 4"`))
		}
	}
}

func TestAnEmptyRefCellCastsNoDoubtOnTheOtherRefs(t *testing.T) {
	for _, separator := range []string{",", ";", "\t"} {
		const monday = "to,amount,memo,ref\nANN,5,Goods,inv-1"
		c, saved := newClerk(t, 0), strings.NewReplacer(",", separator).Replace
		c.pays(1, "monday", saved(monday))
		c.stops("the end of this row's memo", "tuesday", saved(monday+"\nBOB,3,Tip"))
		c.pays(1, "tuesday", saved(monday+"\nBOB,3,Tip,"))
	}
}

func TestTwoPayoutsThatAreJoinedPayNeitherAgain(t *testing.T) {
	c := newClerk(t, 0)
	c.pays(1, "north", "ANN,5")
	c.pays(2, "south", "BOB,7,004471\nBOB,8,,inv-1")
	for _, row := range []string{"BOB,7,004471", "BOB,7,4471", `BOB,7,004471,"new-ref"`, "BOB,8"} {
		for range 2 {
			c.stops(`line 2 is new to the payout "north"`, "north", "ANN,5\n"+row)
		}
	}
	c.pays(3, "north", "ANN,5\nBOB,7,bonus\nBOB,9\nBOB,8,,inv-2")

	const next = "ANN,5\nBOB,7,004471"
	_, records, err := c.read("pay.csv", "february", payees.Replace(next))
	require.NoError(t, err)
	require.NoError(t, c.payer.store.Save(records[:1])) // as reconcile does
	c.stops("line 2 is new", "february", next)          // a run that noted the file may have been refused
	_, err = (&sendFlags{csv: "pay.csv", ref: "february", onlyMatches: true}).readPayout(c.payer, []byte(payees.Replace(next+"\n")))
	require.NoError(t, err)
	c.pays(1, "february", next)
}

func TestAPayoutThatGainsARowWhichWasPaidByHandStops(t *testing.T) {
	const begun = "to,amount,memo,ref\nANN,5,inv-1,inv-1\n"
	c := newClerk(t, 0)
	c.pays(1, "jan", begun)
	invented, err := c.payer.folder.InventRef([]byte("a send with no --ref"), nil)
	require.NoError(t, err)
	byHand := ledger.Payment{To: ledger.Key{2}, Amount: 7, Nonce: 2, Memo: []byte("inv-2")}.Sign(ledger.Hash{1}, ledger.DevKey(1))
	require.NoError(t, c.payer.store.Save([]client.Record{{Ref: invented, Transfer: byHand}}))
	c.stops(`line 3 is new to the payout "jan"`, "jan", begun+"BOB,7,inv-2,inv-2")
	c.pays(1, "jan", begun+"BOB,7,inv-3,inv-3")
	c.pays(1, "owed", "to,amount,memo,ref\nBOB,7,inv-2,inv-2")
}

func TestANewExportUnderTheOldNameMustBeNamed(t *testing.T) {
	c := newClerk(t, 0)
	c.pays(2, "", "ANN,5\nBOB,7")
	c.stops("line 1 could belong to the payout", "", "ANN,5")
	c.pays(1, "tuesday", "ANN,5")
}

func TestANewExportMustBeNamedThoughTheRowsThatLeftHadRefs(t *testing.T) {
	const monday, tuesday = "to,amount,ref\nANN,5,\nBOB,7,inv-1", "to,amount,ref\nANN,5,\nBOB,8,inv-2"
	c := newClerk(t, 0)
	c.pays(2, "", monday)
	c.pays(1, "", monday+"\nBOB,9,inv-3")
	c.stops("line 2 could belong to the payout", "", tuesday)
	c.pays(2, "tuesday", tuesday)
}

// paidCut leaves the folder as an earlier release did, when it had paid a file that ended in this ref with no line end.
func (c *clerk) paidCut(ref string) {
	roster := keyring.Roster{Refs: []string{ref}}
	roster.CRC = crc32.ChecksumIEEE(fmt.Appendf(nil, "%x false", roster.Refs))
	data, err := json.Marshal(roster)
	require.NoError(c, err)
	require.NoError(c, os.WriteFile(filepath.Join(string(c.payer.folder)+".payouts", "unended"), data, 0o600))
}

func TestAFileThatMayBeCutShortIsNotPaidWhateverItsTotal(t *testing.T) {
	const header = "to,amount,ref\n"
	c := newClerk(t, 0)
	c.pays(1, "monday", header+"ANN,5,inv-1042")
	c.total, c.isUnended = "8", true
	for _, cut := range []string{"ANN,5,inv-1\nBOB,3", "ANN,5,inv-1\nBOB,3,", "BOB,8,", "BOB,3,inv-1043\nANN,5,inv-10", "BOB,3,inv-2\nANN,5,inv-1042"} {
		c.stops("it has no line end", "tuesday", header+cut)
	}
	c.pays(2, "wages", "to,amount\nANN,4\nBOB,4")
	c.isUnended = false
	c.pays(2, "friday", header+"BOB,3,inv-1044\nANN,5,inv-10")
}

func TestARowThatWasCutInsideItsRefIsNotPaidAgain(t *testing.T) {
	const header = "to,amount,ref\n"
	c := newClerk(t, 0)
	c.pays(2, "monday", header+"ANN,5,inv-1\nBOB,3,inv-10")
	c.paidCut("inv-10")
	c.pays(0, "again", header+"ANN,5,inv-1\nBOB,3,inv-10")
	c.stops(`line 3 may repeat the payment with the ref "inv-10"`, "tuesday", header+"ANN,5,inv-1\nBOB,3,inv-1042")
	c.pays(2, "tuesday", header+"ANN,5,inv-11\nBOB,4,inv-100")
	c.pays(1, "friday", header+"BOB,3,inv-10\nBOB,3,inv-1042")
}

// colleague pays from another account of the same wallet.
func (c *clerk) colleague() *clerk {
	folder := keyring.Keyring(c.dir).Account(ledger.Hash{1}, ledger.Key{2})
	store, err := client.OpenFileStore(c.Context(), folder.StorePath())
	require.NoError(c, err)
	c.Cleanup(func() { require.NoError(c, store.Close()) })
	return &clerk{T: c.T, dir: c.dir, payer: &payer{folder: folder, store: store}}
}

func TestACutRefIsNotPaidAgainAloneOrFromAnotherAccount(t *testing.T) {
	const header, doubt = "to,amount,ref\n", `may repeat the payment with the ref "inv-10"`
	c := newClerk(t, 0)
	c.total = "8"
	c.pays(2, "monday", header+"ANN,5,inv-1\nBOB,3,inv-10")
	c.paidCut("inv-10")
	other := c.colleague()
	for _, p := range []*payer{c.payer, other.payer} {
		check := func(to byte, amount uint64, ref string) error {
			return p.checkOne(client.Payment{To: ledger.Key{to}, Amount: amount, Ref: ref})
		}
		require.ErrorContains(t, check(2, 3, "inv-1042"), doubt)
		hold := client.Payment{Kind: ledger.Hold, Pocket: &ledger.Pocket{Payee: ledger.Key{2}}, Amount: 3, Ref: "inv-1042"}
		require.ErrorContains(t, p.checkOne(hold), doubt)
		require.NoError(t, check(2, 4, "inv-1042"))
		require.NoError(t, check(1, 3, "inv-1042"))
		require.NoError(t, check(2, 3, "inv-2042"))
		require.NoError(t, check(1, 5, "inv-11"))
	}
	require.NoError(t, c.payer.checkOne(client.Payment{To: ledger.Key{2}, Amount: 3, Ref: "inv-10"}), "its fee may be raised")
	other.stops("line 2: this "+doubt, "monday", header+"BOB,3,inv-1042")
	other.payer.separateRefs = true
	other.pays(1, "monday", header+"BOB,3,inv-1042")
}

func TestOfTwoAccountsThatHaveReadCopiesOfAFileOnlyOnePays(t *testing.T) {
	for _, run := range []struct{ first, second, refusal string }{
		{"ANN,5", "ANN,5", "line 1 may repeat"},
		{"ANN,5,,004471", "ANN,5,,4471", "as a spreadsheet changes it"},
		{"ANN,5,,inv-1", "ANN,6,,inv-2", ""},
	} {
		c := newClerk(t, 0)
		other := c.colleague().payer
		read, err := (&sendFlags{csv: "pay (1).csv"}).readPayout(other, []byte(payees.Replace(run.second+"\n")))
		require.NoError(t, err)
		require.NoError(t, other.checkAgain(read))
		c.pays(1, "", run.first)
		if err := other.checkAgain(read); run.refusal == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, run.refusal)
		}
	}
}

func TestASortedPayoutGoesOnThoughOnlyAReceiversSecondRowIsPaid(t *testing.T) {
	c := newClerk(t, 0)
	_, records, err := c.read("pay.csv", "march", payees.Replace("ANN,50,bonus\nANN,700,salary"))
	require.NoError(t, err)
	require.NoError(t, c.payer.store.Save(records[1:])) // as reconcile does
	c.stops("line 1", "march", "ANN,750,salary")
	c.pays(1, "march", "ANN,700,salary\nANN,50,bonus")
	c.pays(0, "march", "ANN,50,bonus\nANN,700,salary")
}

func TestARefIsNotPaidAgainFromAnotherAccountOrOnAnotherNetwork(t *testing.T) {
	for _, place := range [][2]byte{{1, 2}, {2, 1}} {
		c := newClerk(t, 0)
		c.pays(2, "friday", "ANN,5,,inv-1\nBOB,7")
		folder := keyring.Keyring(c.dir).Account(ledger.Hash{place[0]}, ledger.Key{place[1]})
		store, err := client.OpenFileStore(t.Context(), folder.StorePath())
		require.NoError(t, err)
		require.NoError(t, c.payer.store.Close())
		c.payer = &payer{folder: folder, store: store}
		c.stops("line 1: this wallet has signed", "monday", "BOB,6,,inv-1")
		c.stops("line 1: this wallet has signed", "friday", "BOB,7")
		c.stops("line 1 may repeat", "", "BOB,7")
		c.pays(2, "monday", "ANN,5,,inv-2\nBOB,7")
		isOtherNetwork := place[0] == 2
		c.payer.separateRefs, c.payer.separateNetwork = isOtherNetwork, !isOtherNetwork
		c.stops("line 1: this wallet has signed", "tuesday", "BOB,6,,inv-1")
		c.payer.separateRefs, c.payer.separateNetwork = !isOtherNetwork, isOtherNetwork
		c.pays(1, "tuesday", "BOB,6,,inv-1")
	}
}

func TestADryRunInAnOutageTotalsAnUnnamedCurrency(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits until the dry run gives up")
	}
	t.Setenv("QUILLWAY_HOME", t.TempDir())
	t.Setenv("HOME", t.TempDir())
	t.Chdir(t.TempDir())
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer gateway.Close()
	genesis, err := json.Marshal(clienttest.New(nil).Genesis)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile("genesis.json", genesis, 0o600))
	require.NoError(t, os.WriteFile("pay.csv", []byte(payees.Replace("ANN,7341\n")), 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var said strings.Builder
	command := newSendCommand()
	command.SetOut(&said)
	command.SetArgs(strings.Fields("--csv pay.csv --dry-run --from dev:1 --timeout 1h --genesis genesis.json --gateways " + gateway.URL))
	require.NoError(t, command.ExecuteContext(ctx))
	require.Contains(t, said.String(), "a total of 7341 of the smallest unit. How much of that is paid already is NOT known")
}

func TestOnlyAStoresDamageStopsANewRef(t *testing.T) {
	c := newClerk(t, 0)
	damage := func(name string) {
		require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(c.payer.folder.StorePath()), payees.Replace(name)), []byte("\x00\x05\n"), 0o600))
	}
	damage("._BOB.jsonl")
	damage("BOB copy.jsonl")
	c.pays(1, "friday", "ANN,5")
	damage("BOB.jsonl")
	c.stops("is damaged", "monday", "ANN,5")
}

func TestReconcileMatchesNoRowByAGuess(t *testing.T) {
	salary := func(nonce uint64) client.Outcome {
		return client.Outcome{Transfer: ledger.Payment{To: ledger.Key{1}, Amount: 5, Nonce: nonce, Memo: []byte("004471")}.Sign(ledger.Hash{1}, ledger.DevKey(1))}
	}
	match := func(nonces, memo string) ([]string, error) {
		refs, row := make([]string, 2), payout.Row{Line: 3, Payment: client.Payment{Ref: "february", To: ledger.Key{1}, Amount: 5, Memo: []byte(memo)}}
		return refs, matchRows([]payout.Row{row}, nonces, []client.Outcome{salary(7), salary(8)}, refs)
	}
	for nonces, memo := range map[string]string{"": "004471", "7-8": "004471", "8": "4471"} {
		_, err := match(nonces, memo)
		require.ErrorContains(t, err, "line 3", nonces)
	}
	for nonces, want := range map[string][]string{"8": {"", "february"}, "none": {"", ""}} {
		refs, err := match(nonces, "004471")
		require.NoError(t, err)
		require.Equal(t, want, refs)
	}
}

func TestReconcileLeavesNoPaymentOfAPayoutWithoutItsRow(t *testing.T) {
	own := ledger.KeyOf(ledger.DevKey(1))
	var missing []client.Outcome
	for i, to := range []ledger.Key{own, {1}, {2}} {
		missing = append(missing, client.Outcome{Transfer: ledger.Payment{To: to, Amount: 5, Nonce: uint64(7 + i)}.Sign(ledger.Hash{1}, ledger.DevKey(1))})
	}
	const payroll = "ANN,5\nBOB,5"
	c := newClerk(t, 0)
	c.pays(2, "january", payroll)
	for _, run := range []struct{ text, ref, nonces, paidToBob, refusal string }{
		{payroll, "", "7-9", "", "give the --ref"},
		{payroll, "january", "7-9", "", "nonce 8 paid"},
		{"ANN,5", "february", "7-9", "", "nonce 9 paid"},
		{"ANN,5", "january", "", "", "nonce 8 paid"},
		{"ANN,5,,inv-1", "february", "none", "inv-1", "check --paid"},
		{"ANN,5", "february", "7-9", "rent", ""},
		{payroll, "february", "7-9", "", ""},
	} {
		f := reconcileFlags{files: []string{"pay.csv"}, contents: [][]byte{[]byte(payees.Replace(run.text) + "\n")}, payouts: []string{run.ref}, nonces: []string{run.nonces}}
		refs := []string{"", "", run.paidToBob}
		if err := f.nameRows(c.payer, missing, refs, func(ledger.Transfer) (bool, error) { return true, nil }); run.refusal != "" {
			require.ErrorContains(t, err, run.refusal, run)
		} else {
			require.NoError(t, err, run)
			require.NotContains(t, refs[1:], "")
		}
	}
}

func TestAValueThatOnlyLooksLikeAFlagIsTaken(t *testing.T) {
	for _, words := range [][]string{{"--ref=--dry-run", "--json"}, {"--dry-run", "--json"}, {"--memo", "-- thanks"}, {"--memo", "-5"}, {"--memo", ""}, {"--csv", "-"}, {"--", "--ref", "--json"}} {
		require.NoError(t, refuseMissingValues(newSendCommand().Flags(), words), words)
	}
}

func TestNoCommandTakesAnEmptyFlagAsLeftOut(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, line := range []string{"genesis check genesis.json --balances", "audit --dir none --history", "settings show --dir none -o", "status --dir none --signers"} {
		_, err := execute(t.Context(), newRootCommand(), append(strings.Fields(line), ""))
		require.ErrorContains(t, err, " is empty", line)
	}
}

func TestASlipOnTheCommandLineDropsNoGuard(t *testing.T) {
	t.Setenv("QUILLWAY_HOME", t.TempDir())
	t.Chdir(t.TempDir())
	for line, want := range map[string]string{
		"send ana 5 --order=": "--order is empty", "send ana 5 --ref=": "--ref is empty", "send --csv a.csv --expect-total=": "--expect-total is empty",
		"freeze ana --order=": "--order is empty", "keys new nómina": "not a key's name", "keys new payroll.mx": "not a key's name",
		"send --dir none --csv a.csv --ref --dry-run": "--ref has no value", "send ana 5 --dir none --memo --order=a.json": "--memo has no value",
		"send ana 5 --dir none --ref -h": "--ref has no value", "send ana 5 --dir none --ref --dryrun": "--ref has no value",
		"send --csv a.csv --csv b.csv": "--csv is given twice", "send ana 5 --from=a --json --from b": "--from is given twice",
		"cancel --ref a --ref b": "--ref is given twice", "order sign a.json -oa --out b": "--out is given twice",
		"genesis check g.json --balances a --balances b": "--balances is given twice",
		"notify add a.csv --state --create":              "--state has no value", "order sign a.json -o --json": "-o has no value",
	} {
		_, err := execute(t.Context(), newRootCommand(), strings.Fields(line))
		require.ErrorContains(t, err, want, line)
	}
}
