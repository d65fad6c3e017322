package client_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// walletInAnOutage has proven its account an hour ago. Its gateway now takes a second to refuse each read.
func (r *rig) walletInAnOutage() *client.Wallet {
	r.SetPrices(1, 100) // so a small payment needs to know that its receiver's account is open
	wallet := r.wallet(r.honest)
	require.NoError(r, wallet.Prepare(r.minute()))
	time.Sleep(time.Hour)
	r.honest.Play(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
		time.Sleep(time.Second)
		return unvouched(honest)(w, request, honest)
	})
	return wallet
}

func TestAWalletThatKnowsItsNoncePaysWhileReadsAreRefused(t *testing.T) {
	onPaper(t, func(r *rig) {
		wallet := r.walletInAnOutage()
		require.NoError(r, wallet.Prepare(r.minute()))
		var paying sync.WaitGroup
		for range 20 {
			paying.Go(func() { assert.True(r, r.send(wallet, five).Paid()) })
		}
		require.Less(r, timed(paying.Wait), 4*time.Second, "they share one refusal")
	})
}

func TestAWalletSendsItsEarlierPaymentsWhileReadsAreRefused(t *testing.T) {
	onPaper(t, func(r *rig) {
		wallet := r.wallet(r.honest)
		r.honest.Play(losingPosts)
		require.Equal(r, client.Pending, r.send(wallet, five).Status)
		r.honest.Play(unvouched(r.Network))
		r.pays(wallet, five)
	})
}

func TestNoPaymentIsRefusedFromMemoryWhileReadsAreRefused(t *testing.T) {
	onPaper(t, func(r *rig) {
		wallet := r.walletInAnOutage()
		var waiting sync.WaitGroup
		for _, p := range []client.Payment{{To: shop, Amount: 2 * clienttest.Opening}, {To: ledger.Key{1}, Amount: 5}} {
			waiting.Go(func() {
				_, err := wallet.Send(r.minute(), p, client.Options{})
				assert.ErrorIs(r, err, context.DeadlineExceeded)
			})
		}
		time.Sleep(10 * time.Second)
		require.Less(r, timed(func() { r.pays(wallet, five) }), 15*time.Second, "their wait for a proof holds up no other payment for long")
		waiting.Wait()
	})
}

func TestAnUnvouchedGatewayHidesNoReceiver(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.SetPrices(0, 100)
		behind := unvouched(r.Fork(1))
		r.honest.Play(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			return request.URL.Query().Has(api.AllowStale) && behind(w, request, honest)
		})
		_, err := r.wallet(r.honest).Send(r.minute(), client.Payment{To: ledger.Key{1}, Amount: 5}, client.Options{})
		require.ErrorIs(r, err, context.DeadlineExceeded)
	})
}
