package cli

import (
	"encoding/json"
	"encoding/xml"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/ledger"
)

func TestTheGuideToBillingWorks(t *testing.T) {
	t.Parallel()
	s := withMoney(t, func(*devnet.Options) {})
	s.follows("billing.md")
	balance, elsewhere := s.account("shop").Balance, newShell(t, s.network)
	request := func(line string) string { return strings.TrimSpace(s.quillway(0, "request "+line)) }

	link := request("2USD --to shop --memo b --expires 9000h")
	require.Contains(t, s.quillway(0, "send --from dev:20 --dry-run "+link), "asks for 2.00 USD")
	require.Contains(t, s.quillway(1, "send --from dev:20 --expect-total 1USD "+link), "nothing was sent")
	require.Contains(t, s.quillway(1, "send --from dev:20 --ref mine "+link), "its own memo, ref")
	require.Contains(t, s.quillway(1, "send --from dev:20 "+strings.Replace(link, "expires=1", "expires=", 1)), "has expired")
	require.Equal(t, balance, s.account("shop").Balance)
	s.quillway(0, "send --from dev:20 "+link)
	s.quillway(0, "send --from dev:20 "+strings.Replace(link, "expires=1", "expires=", 1)) // this machine signed it in time
	elsewhere.quillway(0, "send --from dev:20 "+request("2USD --to shop --memo b"))
	require.Contains(t, elsewhere.quillway(1, "send --from dev:20 "+request("3USD --to shop --memo b")), "ref")
	elsewhere.quillway(0, "send --from dev:21 --resent --pain001 "+s.dir+"/order.xml")
	require.Contains(t, s.quillway(1, "send --from dev:22 --pain001 order.xml"), "is to be paid from")
	require.Equal(t, balance+200, s.account("shop").Balance)

	pesos := request("7MXN --to dev:4@MXN")
	require.Contains(t, s.quillway(1, "send --dry-run --from dev:3@USD "+pesos), "asks for 7.00 MXN")
	require.Contains(t, s.quillway(0, "send --dry-run --json --from dev:3 "+pesos), `"MXN"`)
	var paid struct{ ID string }
	require.NoError(t, json.NewDecoder(strings.NewReader(after("{", s.quillway(0, "send --json --from dev:3 "+pesos)))).Decode(&paid))
	require.Contains(t, s.quillway(1, "refund --from dev:4 "+paid.ID), "only that account can refund it")
	for range 2 {
		require.Contains(t, s.quillway(0, "refund --from dev:4@MXN "+paid.ID), "7.00 MXN")
	}
	require.Contains(t, s.quillway(1, "refund --from dev:4@MXN --ref more "+paid.ID), "which is 0.00 MXN")
}

func after(mark, text string) string { return text[max(strings.Index(text, mark), 0):] }

func TestAnEndToEndIDThatComesInAnotherOrderDoesNotPassForPaid(t *testing.T) {
	t.Parallel()
	s := withMoney(t, func(*devnet.Options) {})
	landlord, before := s.address("dev:40"), s.account("dev:40").Balance
	order := func(on *shell, name string, made time.Time, ids ...string) string {
		payments := ""
		for i, id := range ids {
			payments += fmt.Sprintf(`<CdtTrfTxInf><PmtId><EndToEndId>%s</EndToEndId></PmtId><Amt><InstdAmt Ccy="USD">%d</InstdAmt></Amt><CdtrAcct><Prxy><Id>%s</Id></Prxy></CdtrAcct></CdtTrfTxInf>`, id, i+1, landlord)
		}
		on.write("order.xml", fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
			<GrpHdr><MsgId>%s</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>%d</NbOfTxs></GrpHdr>
			<PmtInf><PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>1999-01-01</Dt></ReqdExctnDt><DbtrAcct><Prxy><Id>%s</Id></Prxy></DbtrAcct>%s</PmtInf></CstmrCdtTrfInitn></Document>`,
			name, made.Format(time.RFC3339), len(ids), s.address("dev:21"), payments))
		return "send --pain001 order.xml --from dev:21"
	}
	earlier, later := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	s.quillway(1, order(s, "draft", earlier, "RENT")+" --fee 9000000000USD")
	for range 2 {
		require.Contains(t, s.quillway(0, order(s, "january", earlier, "RENT")), "1 paid")
	}

	for _, flag := range []string{" --dry-run", "", " --ref february"} {
		require.Contains(t, s.quillway(1, order(s, "february", earlier, "RENT", "gas")+flag), `"RENT" was in the order "january"`)
	}
	restored := newShell(t, s.network)
	for _, made := range []time.Time{earlier, later} {
		require.Contains(t, restored.quillway(1, order(restored, "february", made, "RENT", "gas")), "no record of the order")
	}
	require.Contains(t, restored.quillway(0, order(restored, "january", earlier, "RENT")+" --resent"), "1 paid")
	require.Equal(t, before+100, s.account("dev:40").Balance)

	require.Contains(t, s.quillway(0, order(s, "january, mended", earlier, "RENT", "gas")+" --resent"), "2 paid")
	s.quillway(0, order(s, "january", earlier, "RENT"))
	require.Equal(t, before+300, s.account("dev:40").Balance)
}

func TestAPain001ComesBackAsACamt053WithEveryID(t *testing.T) {
	t.Parallel()
	s := withMoney(t, func(o *devnet.Options) { o.Private = true })
	const count = 120 // which go in a bulk transfer
	var payments strings.Builder
	want := map[string]string{}
	for i := range count {
		id, amount := fmt.Sprint("E2E/", i), fmt.Sprintf("%d.20", i+1)
		want[id] = amount
		fmt.Fprintf(&payments, `<CdtTrfTxInf><PmtId><EndToEndId>%s</EndToEndId></PmtId><Amt><InstdAmt Ccy="USD">%s0</InstdAmt></Amt><CdtrAcct><Prxy><Id>%s</Id></Prxy></CdtrAcct></CdtTrfTxInf>`,
			id, amount, ledger.KeyOf(ledger.DevKey(uint64(100+i%50))).Address())
	}
	s.write("order.xml", fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn><GrpHdr><NbOfTxs>%d</NbOfTxs></GrpHdr>
		<PmtInf><PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>2025-01-31</Dt></ReqdExctnDt><DbtrAcct><Prxy><Id>%s</Id></Prxy></DbtrAcct>%s</PmtInf></CstmrCdtTrfInitn></Document>`,
		count, s.address("dev:21"), &payments))
	s.quillway(0, "send --pain001 order.xml --from dev:21")

	var books struct {
		Balances []string `xml:"BkToCstmrStmt>Stmt>Bal>Amt"`
		Entries  []struct {
			Amount string `xml:"Amt"`
			Side   string `xml:"CdtDbtInd"`
			ID     string `xml:"NtryDtls>TxDtls>Refs>EndToEndId"`
		} `xml:"BkToCstmrStmt>Stmt>Ntry"`
	}
	require.NoError(t, xml.Unmarshal([]byte(after("<?xml", newShell(t, s.network).quillway(0, "statement dev:21 --camt053"))), &books))
	cents := func(text string) uint64 {
		amount, err := ledger.Currency{Decimals: 2}.Parse(text)
		require.NoError(t, err)
		return amount
	}
	got, left := map[string]string{}, cents(books.Balances[0])
	for _, e := range books.Entries {
		require.Equal(t, "DBIT", e.Side)
		if left -= cents(e.Amount); e.ID != "NOTPROVIDED" {
			got[e.ID] = e.Amount
		}
	}
	require.Equal(t, want, got)
	require.Equal(t, cents(books.Balances[1]), left)
}

func TestRefundsFromManyMachinesNeverPassTheirPayment(t *testing.T) {
	t.Parallel()
	s := withMoney(t, func(*devnet.Options) {})
	ctx, shop, customer := t.Context(), ledger.DevKey(31), ledger.KeyOf(ledger.DevKey(30))
	paid, err := s.connect().NewWallet(ledger.DevKey(30), nil).Send(ctx, client.Payment{To: ledger.KeyOf(shop), Amount: 700}, client.Options{})
	require.NoError(t, err)
	before := s.account("dev:30").Balance

	first := s.connect().NewWallet(shop, nil)
	closed, err := first.NewRefund(ctx, paid.ID, 0, "")
	require.NoError(t, err)
	require.Equal(t, customer, closed.To)
	_, err = first.CloseRefs(ctx, "expired", closed.Ref) // which uses a number up, and none of the money
	require.NoError(t, err)

	var machines sync.WaitGroup
	for i := range 4 {
		machines.Go(func() {
			w := s.connect().NewWallet(shop, nil)
			for ; ; time.Sleep(10 * time.Millisecond) {
				refund, err := w.NewRefund(ctx, paid.ID, 300, fmt.Sprint("machine ", i))
				if err != nil {
					assert.ErrorIs(t, err, client.ErrRefundTooLarge)
					return
				}
				id, _ := client.RefundedID(refund.Memo)
				assert.Equal(t, paid.ID, id)
				if outcome, err := w.Send(ctx, refund, client.Options{}); outcome.Paid() {
					assert.Equal(t, refund.Memo, outcome.Transfer.Memo())
					return
				} else if err != nil && !assert.ErrorIs(t, err, client.ErrRefReused) {
					return
				}
			}
		})
	}
	machines.Wait()
	require.Equal(t, before+600, s.account("dev:30").Balance)
}
