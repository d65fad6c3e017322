package payout

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tools/sheet"
	"github.com/tallyport/quillway/ledger"
)

var addresses = strings.NewReplacer("ANN", ledger.Key{1}.Address(), "ann", ledger.Key{1}.String(), "BOB", ledger.Key{2}.Address())

func parse(text, name string) ([]Row, error) {
	return settled([]byte(addresses.Replace(text)+"\n"), name, Amounts{}, "")
}

func settled(data []byte, name string, amounts Amounts, total string) ([]Row, error) {
	file, err := Parse(data, name, amounts)
	if err != nil {
		return nil, err
	}
	return file.Rows, file.Settle(total)
}

func refs(t *testing.T, text, name string) (refs []string) {
	rows, err := parse(text, name)
	require.NoError(t, err)
	for _, row := range rows {
		refs = append(refs, row.Ref)
	}
	return refs
}

func TestARowKeepsItsRefWhenTheFileIsEdited(t *testing.T) {
	first := refs(t, "ANN,5\nANN,5\n", "pay")
	require.NotEqual(t, first[0], first[1], "two equal rows are two payments")
	require.Equal(t, first, refs(t, "\ufeffAmount, Address\r\n1,BOB\r\n\r\n5,ann\r\n7,ANN\r\n", "pay")[1:])
	require.NotEqual(t, first, refs(t, "ANN,5\nANN,5\n", "another"))
	require.Equal(t, first[:1], refs(t, "to,amount,memo\nANN,5,\"123\"", "pay"), "in quotes, three digits are a memo")
	require.Equal(t, []string{"r1"}, refs(t, "to,amount,ref\nANN,5,r1", "any"))
}

func TestAnErrorNamesItsLine(t *testing.T) {
	for text, want := range map[string]string{
		"ANN,5\nBOBx,5":                       "line 2",
		"ANN,5\n\nBOB,0":                      "line 3",
		"ANN,1.50":                            "line 1",
		"to,amount\nANN,1,000":                "line 2",
		"BOB,5\nANN,1,000":                    "line 2: write the amount with no comma",
		"ANN,12,500.00":                       "line 1: write the amount with no comma",
		"to,amount,fee\nANN,1,1":              "line 1",
		"ANN,5,,r1\nBOB,5,,r1":                "line 2: line 1",
		"ANN,5," + strings.Repeat("memo", 17): "line 1",
		"to,amount\n":                         "no payments",
	} {
		_, err := parse(text, "pay")
		require.ErrorContains(t, err, want, text)
	}
}

func TestAnAmountThatMayHaveACommaInItIsRefusedUntilTheUserSettlesIt(t *testing.T) {
	for _, text := range []string{
		"to,amount,memo\nANN,4,120", "to,amount,memo\nANN,4,120,", "to,amount,memo\nANN, 4, 120.00", "to,amount,ref\nANN,4,120",
		"to,amount,memo,ref\nANN,4,120,rent", "ANN,4,120 USD", "ANN,4,120 kr", "ANN,4,120 usd", "ANN,4,120 euros", "ANN,4,120 руб.", "ANN,4,120 US$",
		"ANN,4,120/-", "ANN,4,120円", "ANN,4,50", "ANN,4,50 €", "to,amount,ref,memo\nANN,4,20,000", "ref,to,amount,memo\nr,ANN,4,120",
	} {
		_, err := parse(text, "pay")
		require.ErrorContains(t, err, "could be one amount, or 4 with the", text)
		_, err = settled([]byte(addresses.Replace(text)+"\n"), "pay", Amounts{}, "4120")
		require.ErrorContains(t, err, "could be one amount", "a total that does not fit settles nothing: %s", text)
		rows, err := settled([]byte(addresses.Replace(text)+"\n"), "pay", Amounts{}, "4")
		require.NoError(t, err, text)
		require.EqualValues(t, 4, rows[0].Amount)
	}
	for _, text := range []string{`ANN,4,"120"`, `ANN,"4",120`, "ANN;4;120", "ANN\t4\t120", "to,memo,amount\nANN,120,4"} {
		rows, err := parse(text, "pay")
		require.NoError(t, err, text)
		require.Equal(t, []any{uint64(4), "120"}, []any{rows[0].Amount, string(rows[0].Memo)}, text)
	}
	require.Equal(t, []string{"12", "120"}, refs(t, "to,amount,ref\nANN,4,12\nBOB,4000,120", "pay"))
}

func TestAPayoutMustAddUpToTheTotalThatIsExpected(t *testing.T) {
	_, err := settled([]byte(addresses.Replace("ANN,4\nBOB,5\n")), "pay", Amounts{}, "10")
	require.ErrorContains(t, err, "its 2 rows add up to 9, and --expect-total is 10")
	_, err = settled([]byte(addresses.Replace("ANN,9223372036854775807\nBOB,9223372036854775807\nBOB,12\n")), "pay", Amounts{}, "10")
	require.ErrorContains(t, err, "line 2: the amounts add up to more")
}

func FuzzParse(f *testing.F) {
	f.Add("to,amount,memo,ref\nANN,5,\"a,b\",r1\nBOB,6")
	f.Fuzz(func(t *testing.T, text string) {
		rows, _ := parse(text, "pay")
		seen := map[string]bool{"": true}
		for _, row := range rows {
			require.NotZero(t, row.Amount)
			require.False(t, seen[row.Ref])
			seen[row.Ref] = true
		}
	})
}

func TestAPayoutIsInOneCurrencyAndItsAmountsCannotBeMisread(t *testing.T) {
	pesos := ledger.DevPesos(0).Address().Address()
	amounts := Amounts{Number: ledger.DevMXN, Currency: ledger.Currency{Code: "MXN", Decimals: 2}, Unit: sheet.Whole}
	for text, want := range map[string]string{
		pesos + ",1.00\n" + ledger.Key{1}.Address() + ",1.00": "line 2: this address holds currency 0",
		pesos + ",1,200.00": "could be one amount",
		pesos + ",12,50":    "could be one amount",
	} {
		require.EqualValues(t, ledger.DevMXN, CurrencyOf([]byte(text)))
		_, err := settled([]byte(text+"\n"), "pay", amounts, "")
		require.ErrorContains(t, err, want)
	}
}

func TestAListOfAccountsIsReadWholeOrNotAtAll(t *testing.T) {
	for _, text := range []string{"ANN\nBOB,case 2\nANN", "\ufeffMemo;Address\r\n;ANN\r\ncase 2;BOB\r\n", "address\tmemo\nANN\t\nBOB\tcase 2\n"} {
		rows, err := ParseAccounts([]byte(addresses.Replace(text)), nil)
		require.NoError(t, err, text)
		require.Equal(t, []any{2, "case 2"}, []any{len(rows), string(rows[1].Memo)}, text)
	}
	for text, want := range map[string]string{
		"address": "no accounts", "ANN\nBOBq": "line 2", "ANN,BOB": "two addresses", "qw1typo,memo\nANN": "line 1",
		"memo,address\ncourt order 12,ANN\n# 4471,BOB\n": "line 3",
	} {
		_, err := ParseAccounts([]byte(addresses.Replace(text)), nil)
		require.ErrorContains(t, err, want)
	}
}
