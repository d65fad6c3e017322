package browser_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/ledger"
)

func (v *visitor) client() *client.Client {
	c, err := client.New(client.Config{Gateways: []string{v.network.Manifest().Gateways[0]}, Genesis: v.network.Genesis})
	require.NoError(v.t, err)
	return c
}

func (v *visitor) pays(wallet *client.Wallet, payment client.Payment) client.Outcome {
	v.t.Helper()
	sent, err := wallet.Send(v.t.Context(), payment, client.Options{})
	require.NoError(v.t, err)
	require.True(v.t, sent.Paid())
	return sent
}

func TestARowOfABusyHistoryStaysWhereAReaderAimsAtIt(t *testing.T) {
	t.Parallel()
	v := visit(t)
	wallet, payment := v.client().NewWallet(ledger.DevKey(7), nil), client.Payment{To: ledger.Key{1}, Amount: 500}
	first := v.pays(wallet, payment)
	v.open("account/" + payment.To.Address())
	require.NoError(t, v.element(".newest thead").Hover())
	v.pays(wallet, payment)
	v.see(".held", "Held still")
	require.NoError(t, v.element("tbody tr:first-child td:first-child a").Click(proto.InputMouseButtonLeft, 1))
	v.seeExactly(".heading code", first.ID.String())
}

func TestBulkTransfersNewKeysAndMemosOfTextAreShownAsTheyAre(t *testing.T) {
	t.Parallel()
	v := visit(t)
	c := v.client()
	wallet := c.NewWallet(ledger.DevKey(7), nil)

	const text = "refund: order 1234, of which two items came back broken"
	v.open("transfer/" + v.pays(wallet, client.Payment{To: ledger.Key{1}, Amount: 500, Memo: []byte(text)}).ID.String())
	v.seeExactly(".facts .memo", text)

	rows := make([]client.Payment, 300)
	for i := range rows {
		rows[i] = client.Payment{To: ledger.Key{1}, Amount: uint64(1 + i), Memo: make([]byte, i%3), Ref: strings.Repeat(fmt.Sprint(i), i%2)}
	}
	paid, err := wallet.SendAll(t.Context(), rows, client.Options{})
	require.NoError(t, err)
	bulk := ask[api.BlockTransfers](v, fmt.Sprintf("/v1/blocks/%d/transfers?limit=1", paid[0].Height)).Transfers[0]
	require.Equal(t, len(rows), bulk.Rows)
	v.open("transfer/" + bulk.ID)
	v.seeExactly(".facts div", "Rows300")
	v.seeExactly(".facts div", "Total of its rows45,150")

	owner, spender := ledger.KeyOf(ledger.DevKey(9)), ledger.KeyOf(ledger.DevKey(41))
	own := ledger.SoleKey(owner)
	order, err := c.NewKeyOrder(t.Context(), ledger.KeyChange{Account: owner, Spender: ledger.SoleKey(spender), Master: own}, own)
	require.NoError(t, err)
	require.NoError(t, order.Sign(ledger.DevKey(9)))
	approval, err := order.Finish()
	require.NoError(t, err)
	change := v.pays(wallet, client.Payment{Kind: ledger.Rekey, Approval: approval})
	for page, heading := range map[string]string{"transfer/" + change.ID.String(): "^Transfer", "account/" + owner.Address(): "^Account"} {
		v.open(page)
		v.see("h1", heading)
		v.seeExactly(".facts div", "Spender1 of 1 key"+spender.Address())
		v.seeExactly(".facts div", "Master1 of 1 key"+owner.Address())
	}
}

func TestACancelledPaymentIsCalledSoAndAForgottenOneGivesNoLeaveToPayAgain(t *testing.T) {
	t.Parallel()
	v := visit(t)
	wallet := v.client().NewWallet(ledger.DevKey(7), nil)
	cancelled := v.pays(wallet, client.Payment{To: ledger.Key{1}, Amount: 500}).ID.String() // only the page is told so
	closes, err := wallet.CloseRefs(t.Context(), client.ReasonCancelled, "x")
	require.NoError(t, err)
	edit(v, "/v1/transfers/"+cancelled, func(reply *api.Transfer) {
		reply.Status, reply.Reason, reply.Winner = "rejected", "ref_used", closes[0].Rival.String()
	})
	v.open("transfer/" + cancelled)
	v.see("main .notice", "It was cancelled")

	v.open("transfer/" + ledger.Hash{9}.String())
	v.see(".empty", "^Not known here.*have been rejected.*sign no new payment")
}

func TestASearchFindsAShortIDOfDigitsAlone(t *testing.T) {
	t.Parallel()
	v := visit(t)
	id := "98691262" + strings.Repeat("a", 56)
	v.open("")
	v.see("h1", "Live")
	v.evaluate(`async () => (await import('./explorer/parts.js')).linked.add('transfer/` + id + `')`)
	v.search(id[:8])
	v.see(".empty", "")
	require.Equal(t, "#/transfer/"+id, v.evaluate(`() => location.hash`))
}

func TestAnOutageOfProducersIsNotChargedToTheSignersOrShownAsAMereHandOff(t *testing.T) {
	t.Parallel()
	v := visit(t)
	v.open("")
	v.awaitBlocks(1)
	v.inject(fault.Spec{Kind: "kill", Nodes: []string{"producer-0", "producer-1"}})
	v.see("#alarms", `came \d\d s ago.*the producers may be down`)
	v.inject(fault.Spec{Kind: "heal"})
	v.see(".activity .stopped", "^Outage.*none was made for")
	v.open("turns")
	v.see(".interruptions", "none was made for")
}
