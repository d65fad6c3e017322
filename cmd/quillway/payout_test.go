package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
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
		c.pays(1, "friday", header+"# inv-1,ANN,5\n# DO NOT PAY inv-8,BOB,9\ninv-9,BOB,7")
		for _, ref := range []string{"", "Inv-1", "inv – 1", "#inv-1", "quite another"} {
			c.stops("line 2", "friday", header+ref+",ANN,5")
		}
		c.pays(1, "friday", header+"inv-1,ANN,5\ninv-2,ANN,5")
		c.pays(1, "monday", header+"inv-2,ANN,5\ninv-3,ANN,5")
	}
}

func TestTheEndOfAMemoIsNotTakenForAPaidRef(t *testing.T) {
	newClerk(t, 0).stops("line 1", "january", "ANN,5,Rent, flat 4\nBOB,3,Cleaning")
	for _, text := range []string{"ANN,5,Rent,flat 4", "to,amount,memo,ref\nANN,5,Rent, flat 4"} {
		c := newClerk(t, 0)
		c.pays(1, "january", text)
		c.pays(0, "january", text)
		c.stops("the end of this row's memo", "february", text)
		c.pays(1, "february", `ANN,5,"Rent, flat 4"`)
	}
}

func TestANewExportUnderTheOldNameMustBeNamed(t *testing.T) {
	c := newClerk(t, 0)
	c.pays(2, "", "ANN,5\nBOB,7")
	c.stops("line 1 could belong to the payout", "", "ANN,5")
	c.pays(1, "tuesday", "ANN,5")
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
		c.payer.separateRefs = true
		c.pays(1, "tuesday", "BOB,6,,inv-1")
	}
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

func TestASlipOnTheCommandLineDropsNoGuard(t *testing.T) {
	t.Setenv("QUILLWAY_HOME", t.TempDir())
	t.Chdir(t.TempDir())
	for line, want := range map[string]string{
		"send ana 5 --order=": "--order is empty", "send ana 5 --ref=": "--ref is empty", "send --csv a.csv --expect-total=": "--expect-total is empty",
		"freeze ana --order=": "--order is empty", "keys new nómina": "not a key's name", "keys new payroll.mx": "not a key's name",
	} {
		root := newRootCommand()
		root.SetArgs(strings.Fields(line))
		require.ErrorContains(t, root.ExecuteContext(t.Context()), want, line)
	}
}
