package client_test

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// withQuickBlocks has a prepared wallet that knows five gateways, on a network that has switched to blocks of 50 ms.
func withQuickBlocks(t *testing.T, test func(*rig, *client.Wallet, []*clienttest.Gateway)) {
	t.Helper()
	onPaper(t, func(r *rig) {
		r.SetSettings(func(s *ledger.Settings) { s.SetPace(ledger.Pace{IntervalMillis: 50}) })
		gateways := r.worldwide()
		wallet := r.empty(gateways...)
		require.NoError(r, wallet.Prepare(r.minute()))
		test(r, wallet, gateways)
	})
}

func postsTo(gateways []*clienttest.Gateway) (counts []int) {
	for _, g := range gateways {
		counts = append(counts, len(posts(g)))
	}
	return counts
}

func TestALatePaymentGoesToTheNextNearestGatewayToo(t *testing.T) {
	withQuickBlocks(t, func(r *rig, wallet *client.Wallet, gateways []*clienttest.Gateway) {
		gateways[2].Play(always(hanging))
		require.Less(r, timed(func() { r.pays(wallet, five) }), 1300*time.Millisecond)
		require.Equal(r, votes+60*time.Millisecond, timed(func() { r.pays(wallet, five) }), "the sender has moved")
		require.Equal(r, []int{0, 0, 1, 0, 2}, postsTo(gateways))
		require.EqualValues(r, 10, r.received())
	})
}

func TestALateBatchGoesToASecondGatewayOnlyIfTheFirstIsSilent(t *testing.T) {
	withQuickBlocks(t, func(r *rig, _ *client.Wallet, gateways []*clienttest.Gateway) {
		c := r.connect(gateways...)
		require.NoError(r, c.NewWallet(ledger.DevKey(0), nil).Prepare(r.minute()))
		submit := func(from uint64) {
			var batch []ledger.Transfer
			for nonce := range uint64(100) {
				batch = append(batch, r.sign(from, ledger.Payment{To: dev(60), Amount: 1, Nonce: nonce}))
			}
			must(c.Submit(r.minute(), batch, client.Options{}))
		}
		gateways[2].Play(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			return request.Method == http.MethodPost && delayed(time.Second)(w, request, honest)
		})
		submit(1)
		require.Equal(r, []int{0, 0, 1, 0, 0}, postsTo(gateways), "a gateway that is only busy keeps its batch")

		gateways[2].Play(always(hanging))
		require.Less(r, timed(func() { submit(2) }), 2100*time.Millisecond)
		require.Equal(r, []int{0, 0, 2, 0, 1}, postsTo(gateways))
	})
}

func TestNoPaymentIsHedgedToAGatewayWhileItsOwnAreLate(t *testing.T) {
	withQuickBlocks(t, func(r *rig, wallet *client.Wallet, gateways []*clienttest.Gateway) {
		gateways[2].Play(always(hanging))
		gateways[4].Play(clienttest.Saying(map[string]any{"status": api.Status{BacklogMs: 2000}}))
		time.AfterFunc(2*time.Second, func() { gateways[4].Play(nil) })
		require.InDelta(r, 2250, timed(func() { r.pays(wallet, five) }).Milliseconds(), 250, "at its first question after 2 s")
		require.Equal(r, []int{0, 0, 1, 0, 1}, postsTo(gateways))
	})
}

func TestALateReadGoesToTheNextNearestGatewayToo(t *testing.T) {
	withQuickBlocks(t, func(r *rig, wallet *client.Wallet, gateways []*clienttest.Gateway) {
		time.Sleep(time.Minute)
		gateways[2].Play(always(hanging))
		require.Less(r, timed(func() { r.pays(wallet, five) }), time.Second)
		require.Equal(r, []int{0, 0, 0, 0, 1}, postsTo(gateways))
	})
	onPaper(t, func(r *rig) {
		slow, liar := r.Gateway(nil), r.Gateway(nil)
		c := r.surveyed(slow, liar)
		slow.Play(delayed(time.Second))
		liar.Play(clienttest.Saying(map[string]any{shop.String(): api.Account{Proof: "00"}}))
		require.Less(r, timed(func() { must(c.Account(r.minute(), shop)) }), 2*time.Second, "a liar cuts the first gateway short only once")
	})
}

func TestASecondGatewayThatLiesEndsNoWaitAtTheFirst(t *testing.T) {
	withQuickBlocks(t, func(r *rig, wallet *client.Wallet, gateways []*clienttest.Gateway) {
		gateways[2].Play(delayed(2 * time.Second))
		gateways[4].Play(onPosts(eachResult(api.Result{Status: api.Confirmed, Height: 1})))
		require.Equal(r, 2*time.Second, timed(func() { r.pays(wallet, five) }))
		require.Equal(r, []int{0, 0, 1, 0, 1}, postsTo(gateways))
	})
}

func TestHedgesAreFewWhenEveryPaymentIsLate(t *testing.T) {
	withQuickBlocks(t, func(r *rig, _ *client.Wallet, gateways []*clienttest.Gateway) {
		const payments = 200
		c := r.connect(gateways...)
		require.NoError(r, c.NewWallet(ledger.DevKey(0), nil).Prepare(r.minute()))
		for _, g := range gateways {
			g.Play(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
				return request.Method == http.MethodPost && delayed(3*time.Second)(w, request, honest)
			})
		}
		var paying sync.WaitGroup
		for i := range uint64(payments) {
			paying.Go(func() { r.submit(c, r.sign(i%50, ledger.Payment{To: dev(60), Amount: 1, Nonce: i / 50})) })
			time.Sleep(100 * time.Millisecond)
		}
		paying.Wait()
		require.LessOrEqual(r, len(posts(gateways[4])), 8+payments/10)
	})
}

func TestAPaymentLeavesAtOnceAGatewayThatCannotServeIt(t *testing.T) {
	for name, answer := range map[string]func(http.ResponseWriter, *http.Request){
		"stopping":           eachResult(api.Result{Status: api.Pending, WaitingFor: "block"}),
		"stopped":            refusing(api.CodeUnavailable, ""),
		"cut off":            eachResult(api.Result{Status: api.Pending, Reason: api.ReasonCutOff}),
		"catching up":        refusing(api.CodeCatchingUp, "1"),
		"behind the signers": eachResult(api.Result{Code: api.CodeBehind}),
	} {
		withQuickBlocks(t, func(r *rig, wallet *client.Wallet, gateways []*clienttest.Gateway) {
			gateways[2].Play(onPosts(answer))
			require.Equal(r, votes+60*time.Millisecond, timed(func() { r.pays(wallet, five) }), name)
		})
	}
}

func TestPausesFollowTheInterval(t *testing.T) {
	withQuickBlocks(t, func(r *rig, _ *client.Wallet, _ []*clienttest.Gateway) {
		only := r.Gateway(nil)
		wallet := r.empty(only)
		require.NoError(r, wallet.Prepare(r.minute()))
		only.Play(losingPosts)
		time.AfterFunc(time.Millisecond, func() { only.Play(nil) })
		require.LessOrEqual(r, timed(func() { r.pays(wallet, five) }), 25*time.Millisecond)

		only.Play(losingPosts)
		r.send(wallet, five)
		require.Less(r, len(posts(only)), 64, "in a long outage they grow as they do with slow blocks")
	})
}

// The gateway confirms a sender's first transfer after the second has been sent, and sits on all others.
func TestOnlyABusySenderWaitsForAGatewayThatHasJustServedIt(t *testing.T) {
	for _, isBusy := range []bool{false, true} {
		withQuickBlocks(t, func(r *rig, _ *client.Wallet, gateways []*clienttest.Gateway) {
			c := r.connect(gateways...)
			require.NoError(r, c.NewWallet(ledger.DevKey(0), nil).Prepare(r.minute()))
			var transfers []ledger.Transfer
			for nonce := range uint64(30) {
				transfers = append(transfers, r.sign(1, ledger.Payment{To: dev(60), Amount: 1, Nonce: nonce}))
			}
			var calls sync.WaitGroup
			defer calls.Wait()
			gateways[2].Play(delayed(600 * time.Millisecond))
			calls.Go(func() { r.submit(c, transfers[0]) })
			time.Sleep(300 * time.Millisecond)
			gateways[2].Play(onPosts(hanging))
			if isBusy {
				calls.Go(func() {
					time.Sleep(600 * time.Millisecond) // so that the second is the first to be late
					must(c.Submit(r.minute(), transfers[2:], client.Options{}))
				})
			}
			took := timed(func() { r.submit(c, transfers[1]) })
			require.Equal(r, isBusy, took > 1500*time.Millisecond, took)
		})
	}
}
