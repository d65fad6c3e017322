package payout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tools/sheet"
	"github.com/tallyport/quillway/ledger"
)

func TestAnAmountInDoubtIsPaidOnlyWithItsTotal(t *testing.T) {
	dinars := Amounts{Currency: ledger.Currency{Code: "KWD", Decimals: 3}, Unit: sheet.Whole}
	check := func(text, total string) error {
		_, err := settled([]byte(addresses.Replace(text)), "pay", dinars, total)
		return err
	}
	for text, total := range map[string]string{
		"ANN,KWD 1,200.00\n": "1", "ANN,12,5\n": "12", "ANN,12.500,750 KWD\n": "12.500 KWD", "to,amount,ref\nANN,12,50\n": "12",
		"to,amount\nANN,12": "12", "ANN;950\nBOB;1.200\n": "951.200", "ref,to,amount\n#1042,ANN,3\n": "3",
		"ref,to,amount\n# 1042,ANN,3\n1043,BOB,4\n": "4",
	} {
		require.ErrorContains(t, check(text, ""), "line ", text)
		require.NoError(t, check(text, total), text)
	}
	require.ErrorContains(t, check("ANN;1.200\nBOB;2.300\n", "3.500"), "line 1", "the total fits either reading")
	dinars.Unit = ""
	require.NoError(t, check("ANN,1.200,2027-01\n", ""))
	require.NoError(t, check("BOB,KWD 12,004471\nBOB,12 KWD,50\n", ""))
}

func TestAFileThatIsCutAnywhereInItsLastRowIsNotPaid(t *testing.T) {
	for _, text := range []string{
		"ANN,5,Rent for May\n", "ANN,5,,inv-1\n", `ANN,5,"Rent ""May"""` + "\n", "to,amount,memo\nANN,5,Rent\n", "amount,to,ref\n5,ANN,inv-1\n",
	} {
		whole := addresses.Replace(text)
		for end := range len(whole) {
			_, err := settled([]byte(whole[:end]), "pay", Amounts{}, "5")
			require.Error(t, err, whole[:end])
		}
		_, err := settled([]byte(whole), "pay", Amounts{}, "5")
		require.NoError(t, err)
	}
	_, err := settled([]byte(addresses.Replace("memo,to,amount\nRent,ANN,5")), "pay", Amounts{}, "5")
	require.NoError(t, err, "the total vouches for all that could be cut")
	_, err = ParseAccounts([]byte(addresses.Replace("ANN,case 1\nBOB,cas")), nil)
	require.ErrorContains(t, err, "line 2: it has no line end")
}

func TestACellThatMayQualifyTheAmountIsTakenForTextOnlyUnderAHeader(t *testing.T) {
	known := ledger.Currencies{{Code: "USD", Decimals: 2}, {Code: "POINTS"}}
	check := func(text, total string) error {
		_, err := settled([]byte(addresses.Replace(text)), "pay", Amounts{Currency: known[0], Known: known}, total)
		return err
	}
	for _, cell := range []string{"MXN", "eur", `"MXN"`, "Points", "BTC", "USDT", "DR", "Dr.", "D", "debit", "€", "MX$", "zł", "BOB",
		"pesos", "Pesos mexicanos", "New Zealand dollars", "U.S. Dollar", "dólares", "euros", "złoty", "centavos"} {
		for _, row := range []string{"ANN,20.00," + cell + "\n", "ANN\t20.00\t" + cell + "\tID1\n", "ANN,20.00,ID1," + cell + "\n"} {
			require.ErrorContains(t, check(row, "20.00"), "begin the file with the header", row)
		}
		require.NoError(t, check("to,amount,memo\nANN,20.00,"+cell+"\n", ""), cell)
		_, err := ParseAccounts([]byte(addresses.Replace("ANN,"+cell+"\n")), known)
		require.Error(t, err, cell)
	}
	for _, cell := range []string{"USD", "usd", "Rent", "RENT", "May", "ID001", "2027-01", "paid in MXN"} {
		require.NoError(t, check("ANN,20.00,"+cell+"\n", ""), cell)
	}
	for _, cell := range []string{"19.50", "341.00 MXN", "-20.00"} {
		require.ErrorContains(t, check("ANN,20.00,"+cell+"\n", ""), "a second amount")
		require.NoError(t, check("ANN,20.00,"+cell+"\n", "20.00"))
	}
}
