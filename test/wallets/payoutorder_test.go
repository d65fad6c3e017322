package wallets_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

func TestAnOldPayoutThatAStrangerSendsPaysNoRowAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a devnet")
	}
	const window = 16
	r := newRig(t, devnettest.Start(t, devnet.Options{BlockInterval: 200 * time.Millisecond, RefWindow: ledger.RefWindow{Blocks: window}}))
	wages := func(month string, count int) (payments []client.Payment) {
		for i := range count {
			payments = append(payments, client.Payment{Ref: fmt.Sprint(month, i), To: dev(1), Amount: 1})
		}
		return payments
	}
	wallet, last := r.honest.NewWallet(ledger.DevKey(0), nil), client.Payment{Ref: "last", To: dev(2), Amount: 5}
	payout := must(wallet.DraftPayout(r.ctx, append(wages("May ", 1000), last)))
	require.NoError(t, payout.Sign(ledger.DevKey(0)))

	r.pays(wallet, last)
	before := must(r.honest.Account(r.ctx, dev(2)))
	for must(r.honest.Tip(r.ctx)).Height <= before.Height+window {
		r.pays(r.honest.NewWallet(ledger.DevKey(3), nil), client.Payment{To: dev(1), Amount: 1})
	}
	require.Equal(t, client.Rejected, r.submit(r.honest, must(payout.Finish())).Status)
	require.Equal(t, before.Balance, must(r.honest.Account(r.ctx, dev(2))).Balance, "a row was paid twice")
}
