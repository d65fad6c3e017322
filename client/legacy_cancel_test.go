package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

func TestCancellingOnePaymentPaysNoOther(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		d := r.device()
		var rows []ledger.Transfer
		for _, o := range must(d.start(r.Gateway(losingPosts)).SendAll(r.minute(), []client.Payment{order("a", 1), order("b", 2), order("c", 4)}, client.Options{})) {
			rows = append(rows, o.Transfer)
		}
		forgetful := r.Gateway(onPosts(eachResult(api.Result{Status: api.Pending}))) // so that the wallet finds itself stuck
		wallet := d.start(forgetful, r.honest)
		_, err := wallet.Cancel(r.minute(), rows[1])
		earlier, ok := errors.AsType[*client.EarlierOpenError](err)
		require.True(r, ok, "%v", err)
		require.Equal(r, rows[:1], earlier.Transfers)

		require.Equal(r, client.Rejected, must(wallet.Cancel(r.minute(), rows[0])).Status)
		for _, o := range must(wallet.CancelAll(r.minute(), rows)) {
			require.Equal(r, client.Rejected, o.Status)
		}
		r.pays(wallet, order("d", 8))
		require.EqualValues(r, 8, r.received())
	})
}

func TestCancelCallsNoOrderRejectedThatAMissingTransferMayHavePaid(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		d := r.device()
		again := r.send(d.start(r.Gateway(losingPosts)), order("rent", 250))
		r.pays(r.wallet(r.honest), order("rent", 250))
		outcome := must(d.start(r.honest).Cancel(r.minute(), again.Transfer))
		require.Equal(r, client.Pending, outcome.Status)
		require.Contains(r, outcome.Reason, "reconcile")
	})
}

func TestACancellationPaysNoFeeThatOnlyAnOldProofAsksFor(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		r.Skew, r.Stalled = -time.Minute, true
		r.SetPrices(500, 0)
		wallet, store := r.left(ledger.Payment{Amount: 7, Fee: 500})
		_, err := wallet.Cancel(r.minute(), must(store.Find("a")))
		require.ErrorContains(r, err, "may have been lowered")
		r.Skew, r.Stalled = 0, false
		r.SetPrices(1, 0)
		require.Equal(r, client.Rejected, must(wallet.Cancel(r.minute(), must(store.Find("a")))).Status)
	})
}
