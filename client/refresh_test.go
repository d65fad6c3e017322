package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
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
	onBothPapers(t, func(r *rig) {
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
	onBothPapers(t, func(r *rig) {
		wallet := r.wallet(r.honest)
		r.honest.Play(losingPosts)
		require.Equal(r, client.Pending, r.send(wallet, five).Status)
		r.honest.Play(unvouched(r.Network))
		r.pays(wallet, five)
	})
}

func TestNoPaymentIsRefusedFromMemoryWhileReadsAreRefused(t *testing.T) {
	onBothPapers(t, func(r *rig) {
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
	fromGenesisOfBoth(t, func(r *rig) {
		r.SetPrices(0, 100)
		behind := unvouched(r.Fork(1))
		r.honest.Play(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			return request.URL.Query().Has(api.AllowStale) && behind(w, request, honest)
		})
		_, err := r.wallet(r.honest).Send(r.minute(), client.Payment{To: ledger.Key{1}, Amount: 5}, client.Options{})
		require.ErrorIs(r, err, context.DeadlineExceeded)
	})
}

func TestANewWalletHandsOverItsPaymentWhileReadsAreRefused(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		r.honest.Play(unvouched(r.Network))
		wallet := r.device().start(r.honest)
		require.NoError(r, wallet.Prepare(r.minute()))
		r.pays(wallet, five)
		wallet.ShareKey()
		for _, o := range must(wallet.SendAll(r.minute(), []client.Payment{five, five}, client.Options{})) {
			require.True(r, o.Paid())
		}
	})
}

// The store is from before the rent was paid, and so is the only proof to be had.
func TestAnOldProofLetsNoRestoredStorePayTwice(t *testing.T) {
	rent := client.Payment{To: shop, Amount: 700, Ref: "rent"}
	for _, orders := range [][][]client.Payment{{{five, rent}}, {{five}, {rent}}} {
		onOldPaper(t, func(r *rig) {
			before := unvouched(r.Fork(r.Seal()))
			r.pays(r.wallet(r.honest), rent)
			r.honest.Play(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
				return request.Method == http.MethodGet && before(w, request, honest)
			})
			restored := r.device().start(r.honest)
			for _, order := range orders {
				_, _ = restored.SendAll(r.minute(), order, client.Options{}) // it may time out, or leave them pending
			}
			_, nonce := r.Account(restored.Key())
			require.EqualValues(r, 1, nonce, "the rent was paid again")
		})
	}
}

func TestAnOldDenialOfItsAccountRefusesNoPayment(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		r.honest.Play(unvouched(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { clienttest.Reply(w, api.Account{}) })))
		_, err := r.wallet(r.honest).Send(r.minute(), five, client.Options{})
		require.ErrorIs(r, err, context.DeadlineExceeded)
	})
}

// Signers vouch again as soon as an outage ends, and the first block comes a moment later.
func TestANewWalletsBatchWaitsForTheFirstBlockAfterAnOutage(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		r.Stalled = true
		r.Seal()
		time.Sleep(time.Minute)
		time.AfterFunc(3*time.Second, func() { r.Seal() })
		outcomes, err := r.device().start(r.honest).SendAll(r.minute(), []client.Payment{five, five}, client.Options{})
		require.NoError(r, err)
		require.True(r, outcomes[0].Paid() && outcomes[1].Paid())
	})
}

// On the old proof the wallet may sign the first order, but not the second.
func TestABatchThatWaitedForAnOutageToEndIsStoredWholeAndPaidOnce(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		r.honest.Play(unvouched(r.Network))
		time.AfterFunc(5*time.Second, func() { r.honest.Play(nil) })
		d := r.device()
		for range 2 {
			must(d.start(r.honest).SendAll(r.minute(), []client.Payment{order("rent", 250), order("bread", 4)}, client.Options{}))
		}
		require.EqualValues(r, 254, r.received())
	})
}

func TestABatchThatWaitedWithNoRefsIsSentOnlyOnceItIsStoredWhole(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		r.honest.Play(unvouched(r.Network))
		d, end := r.device(), time.Now().Add(5*time.Second)
		time.AfterFunc(time.Until(end), func() { r.honest.Play(nil) })
		must(d.start(r.honest).SendAll(r.minute(), payout(2), client.Options{}))
		require.Len(r, must(d.store.Since(0)), 2)
		require.False(r, posts(r.honest)[0].At.Before(end))
	})
}

// The store passes its check on an old proof. While the order then waits to hear of its receiver, another call gets a new proof.
func TestAProofThatComesAfterTheStoresCheckLetsNoRefBePaidTwice(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		rent := client.Payment{To: dev(1), Amount: 70, Ref: "rent"}
		r.SetPrices(1, 100)
		before := unvouched(r.Fork(r.Seal()))
		r.pays(r.wallet(r.honest), rent)
		r.honest.Play(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			if strings.HasSuffix(request.URL.Path, rent.To.String()) {
				time.Sleep(500 * time.Millisecond)
			}
			return before(w, request, honest)
		})
		restored := r.device().start(r.honest)
		time.AfterFunc(250*time.Millisecond, func() {
			r.honest.Play(nil)
			assert.ErrorAs(r, restored.Prepare(r.minute()), new(*client.StoreBehindError))
		})
		_, err := restored.Send(r.minute(), rent, client.Options{})
		_, nonce := r.Account(restored.Key())
		require.EqualValues(r, 1, nonce, "the rent was paid again")
		require.ErrorAs(r, err, new(*client.StoreBehindError))
	})
}

// The first order takes the old proof's nonce, and still waits when a new proof shows the second that this nonce is used.
func TestAnOrderThatWaitsOnAnOldProofHidesNoLostTransfer(t *testing.T) {
	for _, isRestored := range []bool{true, false} {
		onOldPaper(t, func(r *rig) {
			rent := client.Payment{To: shop, Amount: 700, Ref: "rent"}
			before, ends := unvouched(r.Fork(r.Seal())), time.Now().Add(10*time.Second)
			if isRestored {
				r.pays(r.wallet(r.honest), rent)
			}
			r.honest.Play(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
				if request.Method == http.MethodGet {
					return time.Now().Before(ends) && before(w, request, honest)
				}
				honest.ServeHTTP(httptest.NewRecorder(), request)
				hanging(w, request)
				return true
			})
			wallet := r.device().start(r.honest)
			var first sync.WaitGroup
			first.Go(func() { r.send(wallet, five) })
			time.Sleep(time.Second)
			_, err := wallet.Send(r.minute(), rent, client.Options{})
			first.Wait()
			if isRestored {
				require.Equal(r, rent.Amount, r.received(), "the rent was paid again")
				require.ErrorAs(r, err, new(*client.StoreBehindError))
			} else {
				require.Equal(r, five.Amount+rent.Amount, r.received(), err)
			}
		})
	}
}
