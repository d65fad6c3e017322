package iso20022

import (
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

var (
	firm, shop = ledger.KeyOf(ledger.DevKey(1)), ledger.KeyOf(ledger.DevKey(2))
	today      = time.Date(2027, 1, 31, 9, 0, 0, 0, time.UTC)
	payment    = `<CdtTrfTxInf><PmtId><EndToEndId>%s</EndToEndId></PmtId><Amt><InstdAmt Ccy="USD">%s</InstdAmt></Amt><CdtrAcct><Prxy><Id>` + shop.Address() + `</Id></Prxy></CdtrAcct></CdtTrfTxInf>`
	order      = `<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn><GrpHdr><NbOfTxs>2</NbOfTxs><CtrlSum>8.2</CtrlSum></GrpHdr>
<PmtInf><PmtMtd>TRF</PmtMtd><NbOfTxs>02</NbOfTxs><ReqdExctnDt><Dt>2027-01-31</Dt></ReqdExctnDt><DbtrAcct><Prxy><Id>` + firm.Address() + `</Id></Prxy></DbtrAcct>
` + fmt.Sprintf(payment, "a,1", "1.200") + "\n\n" + fmt.Sprintf(payment, "b", "7.00") + "</PmtInf></CstmrCdtTrfInitn></Document>\n"
)

func TestAnOrderIsReadHoweverItWasSaved(t *testing.T) {
	want := fmt.Sprintf("to,amount,memo,ref\n\n\n%s,1.2 USD,\"a,1\",\"a,1\"\n\n%[1]s,7 USD,b,b\n", shop.Address())
	for _, text := range []string{order, "\ufeff" + strings.ReplaceAll(order, "\n", "\r\n"), order + "<!-- end -->", strings.Replace(order, "7.00", "+7.", 1)} {
		read, err := ReadPain001([]byte(text), today)
		require.NoError(t, err)
		require.Equal(t, firm, read.Debtor)
		require.Equal(t, want, string(read.CSV))
	}
	read, err := ReadPain001([]byte(strings.NewReplacer("7.00", ".70", "8.2", "1.9").Replace(order)), today)
	require.NoError(t, err)
	require.Contains(t, string(read.CSV), ",0.7 USD,")
}

func TestAnOrderWithAnyFaultIsRefusedWhole(t *testing.T) {
	for _, c := range [][3]string{
		{"<NbOfTxs>2", "<NbOfTxs>3", "GrpHdr: NbOfTxs is 3"},
		{"<NbOfTxs>02", "<NbOfTxs>1", "NbOfTxs is 1"},
		{"<NbOfTxs>2</NbOfTxs>", "", "with NbOfTxs"},
		{"8.2", "8.21", "add up to 8.2"},
		{"8.2", "41/5", "no amount"},
		{"2027-01-31", "2027-02-01", "send it then"},
		{"<Dt>2027-01-31</Dt>", "<DtTm>2027-01-31T09:00:00-06:00</DtTm>", "send it then"},
		{"<Dt>2027-01-31</Dt>", "", "no date"},
		{"TRF", "CHK", "only TRF"},
		{"001.09", "001.03", "only pain.001.001.09"},
		{"UTF-8", "ISO-8859-1", "UTF-8"},
		{">b<", ">NOTPROVIDED<", "line 6: a payment needs an EndToEndId"},
		{">b<", "> b<", "EndToEndId"},
		{"7.00", "7,00", "InstdAmt"},
		{`"USD"`, `" "`, "with its Ccy"},
		{"7.00", "-7", "InstdAmt"},
		{"7.00</InstdAmt>", `1</InstdAmt><InstdAmt Ccy="USD">7</InstdAmt>`, "one InstdAmt"},
		{"<CdtrAcct><Prxy><Id>qw1", "<CdtrAcct><Prxy><Id>qw1q", "line 4: CdtrAcct"},
		{"</Document>", "", "not a whole"},
		{"</Document>", "</Document><Document/>", "something follows"},
		{"</PmtInf>", "</PmtInf><PmtInf><PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>2027-01-31</Dt></ReqdExctnDt><DbtrAcct><Prxy><Id>" + shop.Address() + "</Id></Prxy></DbtrAcct></PmtInf>", "another account"},
	} {
		_, err := ReadPain001([]byte(strings.Replace(order, c[0], c[1], 1)), today)
		require.ErrorContains(t, err, c[2], c[1])
	}
}

// The file has passed the standard's schema. Check it again if it changes: xmllint --schema camt.053.001.08.xsd.
func TestAStatementIsWrittenAsTheFileThatPassedTheSchema(t *testing.T) {
	s := &client.Statement{
		Account: firm, Currency: ledger.Currency{Code: "BTC", Decimals: 8}, Period: client.Period{Until: today}, Opening: 0, Closing: 4000, Complete: true,
		Latest: client.Account{Proof: &ledger.BalanceProof{Header: ledger.Header{TimeMillis: uint64(today.UnixMilli())}}},
		Movements: []client.Movement{
			{Kind: client.Received, Time: today.Add(-time.Hour), In: 9000, ID: ledger.Hash{1}, Counterparty: shop, Memo: []byte("not-a-ref")},
			{Kind: client.Sent, Time: today.Add(-time.Minute), Out: 5000, Fee: 1000, ID: ledger.Hash{2}, Counterparty: shop, Memo: []byte("PO-1"), Ref: ledger.NamedRef(firm, "PO-1")},
			{Kind: client.FeesEarned, Time: today.Add(-time.Second), Height: 7, In: 1000},
		},
	}
	write := func() ([]byte, error) { return WriteCamt053(s, today.AddDate(0, -1, 0), hex.EncodeToString) }
	got, err := write()
	require.NoError(t, err)
	want, err := os.ReadFile("testdata/statement.xml")
	require.NoError(t, err)
	require.Equal(t, string(want), string(got))

	s.Until = today.In(time.FixedZone("", -10*3600))
	got, err = write()
	require.NoError(t, err)
	require.Contains(t, string(got), "<DtTm>2027-01-30T22:00:00.000-10:00</DtTm>", "an entry has the day of the period's zone")

	s.Closing++
	_, err = write()
	require.ErrorContains(t, err, "cannot carry 0.00004001 BTC")
	s.Complete = false
	_, err = write()
	require.ErrorContains(t, err, "proven complete")
}
