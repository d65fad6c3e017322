package payout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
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
		"ANN,12": "12", "ANN;950\nBOB;1.200\n": "951.200", "ref,to,amount\n#1042,ANN,3\n": "3",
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

func TestAFileThatIsCutInsideItsLastMemoIsNotPaid(t *testing.T) {
	if knownbug.Expect(t, "the total settled a cut memo") {
		return
	}
	whole := addresses.Replace("ANN,5,Rent for May\n")
	_, err := settled([]byte(whole[:len(whole)-5]), "pay", Amounts{}, "5")
	require.Error(t, err, "the total settled a cut memo")
}
