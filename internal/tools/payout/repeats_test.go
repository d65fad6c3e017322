package payout

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

var fiveToAnn = ledger.Payment{To: ledger.Key{1}, Amount: 5}.Sign(ledger.Hash{1}, ledger.DevKey(1))

// afterPaying judges a file, once 5 has been paid to Ann under a ref.
func afterPaying(t *testing.T, ref, text string) error {
	rows, err := parse("to;amount;ref;memo\n"+text, "pay")
	require.NoError(t, err)
	err = newPayout(true, map[string]ledger.Transfer{ref: fiveToAnn}).Compare(rows, ledger.Currency{})
	stranger := ledger.Payment{To: ledger.Key{99}, Amount: 5}.Sign(ledger.Hash{1}, ledger.DevKey(1))
	withMore := newPayout(true, map[string]ledger.Transfer{ref: fiveToAnn, "a stranger's": stranger})
	require.Equal(t, err, withMore.Compare(rows, ledger.Currency{}), "a payment to someone else changes nothing")
	return err
}

func TestARowOfASortedFileGetsTheRefThatItWasSignedUnder(t *testing.T) {
	rows, err := parse("ANN,6\nANN,5\nANN,7\n", "pay")
	require.NoError(t, err)
	ref := func(number int) string { return NumberedRef("pay", ledger.Key{1}, number) }
	newPayout(true, nil).Learn(map[string]ledger.Transfer{ref(1): fiveToAnn}, nil, rows)
	require.Equal(t, []string{ref(2), ref(1), ref(3)}, []string{rows[0].Ref, rows[1].Ref, rows[2].Ref})
}

func newPayout(isGiven bool, signed map[string]ledger.Transfer) *Past {
	none := func(string) bool { return false }
	return &Past{Name: "pay", IsGiven: isGiven, Signed: signed, MayHaveHad: none, MayBeCut: none, Answers: Answers{IsOther: func(ledger.Hash) bool { return false }}}
}

func mayBeSame(a, b string) bool {
	var one spellings
	one.add(a, 0)
	_, found := one.find(b)
	return found
}

func TestARefThatASpreadsheetMayHaveChangedStopsThePayout(t *testing.T) {
	for typed, saved := range map[string][]string{
		"004471":              {"4471", "4471.00", "4,471", "'004471", "4.471", "4\u00a0471", "4'471", "4.471,00"},
		"+4471":               {"4471"},
		"(12)":                {"-12"},
		"1.10":                {"1.1", "1,1", "01.Oct"},
		"12E3":                {"12000", "1.20E+04"},
		"202701080001":        {"2.02701E+11", "2.03E+11"},
		"4111111111111119":    {"4111111111111110", "4111111111111120", "4.11111E+15"},
		"2027-01":             {"Jan-27", "1/1/2027", "2027-01-01", "46388", "janv.-27", "ene-27"},
		"2027-10":             {"Okt 27", "out/27", "2027年10月", "2027년 10월", "2027. 10. 01."},
		"2027-01-08":          {"08/01/2027", "1/8/27", "08.01.2027", "8-Jan-27", "January 8, 2027", "2027年1月8日", "08.01.2027 г.", "8/ene/27"},
		"01/08/2027":          {"1/8/27"},
		"4471-01":             {"Jan-71"},
		"3-4":                 {"4-Mar", "03-Apr", "04. Mrz", "03-avr", "3月4日"},
		"SEPT2":               {"2-Sep"},
		"10:30":               {"10:30:00 AM"},
		"2027-01-08 10:30:15": {"1/8/2027 10:30"},
		"true":                {"TRUE", "WAHR", "VRAI"},
		"inv - 3":             {"Inv - 3", "inv – 3", "#inv-3"},
		"FALSE":               {"FALSO"},
		"005582":              {"5 582 €", "5.582,00 €", "R$ 5.582,00", "5 582,00 kr"},
		"nómina-1":            {"n?mina-1", "nÃ³mina-1", "no\u0301mina-1"},
	} {
		for _, saved := range saved {
			assert.ErrorContains(t, afterPaying(t, typed, "BOB;1;new\nANN;5;"+saved), fmt.Sprintf("line 3: the ref %q", saved), typed)
			assert.ErrorContains(t, afterPaying(t, saved, "ANN;6;"+typed), fmt.Sprintf("may be %q as a spreadsheet", saved), "the saved copy of %s was paid first", typed)
		}
	}
}

func TestARefThatStandsForManyIsNeverSigned(t *testing.T) {
	for _, ref := range []string{"1.23457E+15", "1,23457E+15", "#NAME?", "#####"} {
		require.ErrorContains(t, afterPaying(t, "other", "BOB;5;"+ref), "what a spreadsheet leaves")
		require.NoError(t, afterPaying(t, ref, "ANN;5;"+ref), "one that was signed can still be followed")
	}
}

func TestTheIDsOfTwoBanksOrdersAreNeverTakenForASpreadsheetsWork(t *testing.T) {
	for earlier, id := range map[string]string{"2027011000000011": "2027011000000010", "INV-12": "2027-01-12", "PO-1": "1.2E+15"} {
		rows, err := parse("to;amount;ref;memo\nANN;6;"+id, "pay")
		require.NoError(t, err)
		past := newPayout(true, map[string]ledger.Transfer{earlier: fiveToAnn})
		require.ErrorContains(t, past.Compare(rows, ledger.Currency{}), "spreadsheet")
		past.Origins = map[string]string{id: "february"}
		require.Equal(t, earlier == "PO-1", past.Compare(rows, ledger.Currency{}) == nil, "the earlier ref may be from a spreadsheet")
		past.NotedOrigins = map[string]string{earlier: "january"}
		require.NoError(t, past.Compare(rows, ledger.Currency{}))
	}
}

func TestRefsThatOnlyLookAlikeAreSeparatePayments(t *testing.T) {
	for _, pair := range [][2]string{
		{"004471", "004472"}, {"inv-01", "inv-1"}, {"2027-01", "2027-02"}, {"2027-01-02", "2027-02-01"}, {"Jan-27", "Feb-27"}, {"2027-01/2", "2027-02/1"},
		{"4111111111111118", "4111111111111119"}, {"100000000000", "100000000001"}, {"46388", "46389"}, {"4471-01", "4571-01"}, {"一月", "二月"},
		{"inv-27", "pay-27"}, {"inv-27", "pay 27"}, {"2027-01", "inv-2027-01"}, {"2027-01", "inv-1"}, {"2027年1月", "2027年2月"},
	} {
		assert.NoError(t, afterPaying(t, pair[0], "ANN;5;"+pair[1]), pair)
	}
	require.NoError(t, afterPaying(t, "004471", "BOB;5;4471"), "a spreadsheet changes no address")
	require.NoError(t, afterPaying(t, "004471", "ANN;5;004471\nANN;5;4471"), "the paid row is still there")
}

func TestRefsThatDifferOnlyInCaseAreNeverTakenForOne(t *testing.T) {
	require.ErrorContains(t, afterPaying(t, "aB", "ANN;5;Ab"), `line 2: the ref "Ab" may be "aB"`, "autocorrect changes case")
	require.NoError(t, afterPaying(t, "aB", "ANN;5;aB\nANN;6;Ab"), "the paid row is still there")
	require.NoError(t, afterPaying(t, "aB", "BOB;5;Ab"))
}

func TestARowThatHasChangedSinceItWasSignedIsNamed(t *testing.T) {
	for _, row := range []string{"BOB;5;r", "ANN;6;r", "ANN;5;r;memo"} {
		err := afterPaying(t, "r", row)
		require.ErrorIs(t, err, client.ErrRefReused)
		require.ErrorContains(t, err, "line 2")
	}
}

func TestARowThatLosesItsRefAndItsMemosZerosIsNotPaidAgain(t *testing.T) {
	rows, err := parse("ANN,5,4471", "pay")
	require.NoError(t, err)
	paid := ledger.Payment{To: ledger.Key{1}, Amount: 5, Memo: []byte("004471")}.Sign(ledger.Hash{1}, ledger.DevKey(1))
	require.ErrorContains(t, newPayout(false, map[string]ledger.Transfer{"r": paid}).Compare(rows, ledger.Currency{}), "may repeat")
}

func FuzzSpelling(f *testing.F) {
	f.Add("004471", "1e999")
	f.Add("2027-01", "Jan-27")
	f.Fuzz(func(t *testing.T, a, b string) {
		require.True(t, mayBeSame(a, a))
		require.Equal(t, mayBeSame(a, b), mayBeSame(b, a))
	})
}

// Every row has the same receiver, which is the worst case.
func BenchmarkCheckingAPayoutAgainstAnEarlierOne(b *testing.B) {
	rows, signed := make([]Row, 100_000), map[string]ledger.Transfer{}
	for i := range rows {
		rows[i].Payment = client.Payment{To: ledger.Key{1}, Amount: 5, Ref: fmt.Sprintf("%08d", len(rows)+i)}
		signed[fmt.Sprintf("%08d", i)] = fiveToAnn
	}
	raised := slices.Clone(rows)
	for i := range raised {
		raised[i].Amount++
	}
	for b.Loop() {
		require.NoError(b, newPayout(true, signed).Compare(rows, ledger.Currency{}))
		require.ErrorContains(b, newPayout(false, signed).Compare(rows, ledger.Currency{}), "may repeat")
		require.NoError(b, newPayout(false, signed).Compare(raised, ledger.Currency{}))
	}
}
