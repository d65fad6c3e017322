package wallets_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

func TestAnOldPayoutThatAStrangerSendsPaysNoRowAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a devnet")
	}
	const window = 16
	r := newRig(t, devnettest.Start(t, priced(devnet.Options{BlockInterval: 200 * time.Millisecond, RefWindow: ledger.RefWindow{Blocks: window}})))
	wages := func(month string, count int) (payments []client.Payment) {
		for i := range count {
			payments = append(payments, client.Payment{Ref: fmt.Sprint(month, i), To: dev(1), Amount: 1})
		}
		return payments
	}
	wallet, last := r.honest.NewWallet(ledger.DevKey(0), nil), client.Payment{Ref: "last", To: dev(2), Amount: 5}
	approved := func(payments []client.Payment) []ledger.Transfer {
		payout := must(wallet.DraftPayout(r.ctx, payments))
		require.NoError(t, payout.Sign(ledger.DevKey(0)))
		return must(payout.Finish())
	}
	may := append(wages("May ", ledger.MaxBulkRows), last)
	r.pays(wallet, client.Payment{To: dev(1), Amount: 1})
	overtaken, begun := approved(may), approved(may)
	require.True(t, r.submit(r.honest, begun[0]).Paid())

	r.pays(wallet, last)
	before := must(r.honest.Account(r.ctx, dev(2)))
	for must(r.honest.Tip(r.ctx)).Height <= before.Height+window {
		r.pays(r.honest.NewWallet(ledger.DevKey(3), nil), client.Payment{To: dev(1), Amount: 1})
	}
	require.Equal(t, client.Rejected, r.submit(r.honest, overtaken[0]).Status)
	require.True(t, r.submit(r.honest, approved(wages("June ", 1))[0]).Paid(), "a lead, but another payout's")
	for _, part := range []ledger.Transfer{overtaken[1], begun[1]} {
		var outcome client.Outcome
		for wait := time.Second; !strings.Contains(outcome.Reason, api.CodeLapsed); wait *= 2 {
			brief, cancel := context.WithTimeout(r.ctx, wait)
			outcome = must(r.honest.Submit(brief, []ledger.Transfer{part}, client.Options{}))[0]
			cancel()
			require.Equal(t, client.Pending, outcome.Status)
			require.NoError(t, r.ctx.Err())
		}
	}
	require.Equal(t, before.Balance, must(r.honest.Account(r.ctx, dev(2))).Balance, "a row was paid twice")
}
