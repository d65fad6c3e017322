package client_test

import (
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// inAStall is a gateway that says that the chain has stopped at some height, and holds each post for its whole wait.
func inAStall(height func() uint64) clienttest.Trick {
	return func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		switch query := request.URL.Query(); {
		case request.Method == http.MethodPost:
			select {
			case <-time.After(must(time.ParseDuration(query.Get("timeout")))):
			case <-request.Context().Done():
			}
		case !query.Has(api.AllowStale):
			refusing(api.CodeBehind, "1")(w, request)
			return true
		}
		w.Header().Set(api.StaleHeader, api.Stale{Height: height()}.String())
		if request.Method == http.MethodPost {
			eachResult(api.Result{Status: api.Pending, WaitingFor: "block"})(w, request)
		}
		return request.Method == http.MethodPost
	}
}

func atOne() uint64 { return 1 }

func TestASenderStaysAtItsGatewayWhileTheOthersAgreeThatTheChainHasStopped(t *testing.T) {
	onPaper(t, func(r *rig) {
		a, b, c := r.Gateway(inAStall(atOne)), r.Gateway(inAStall(atOne)), r.Gateway(inAStall(atOne))
		must(r.connect(a, b, c).Submit(r.within(110*time.Second), []ledger.Transfer{r.sign(0, ledger.Payment{Amount: 1})}, client.Options{}))
		require.Empty(r, append(posts(b), posts(c)...))
		require.NotEmpty(r, unsurveyed(c), "each of the others is asked")
		require.Less(r, len(unsurveyed(b))+len(unsurveyed(c)), len(posts(a)), "one question after each wait")
	})
}

func TestAGatewayThatOnlySaysThatTheChainHasStoppedKeepsNoSender(t *testing.T) {
	var height atomic.Uint64
	for waits, other := range map[int]clienttest.Trick{1: nil, 2: inAStall(func() uint64 { return height.Add(1) })} {
		onPaper(t, func(r *rig) {
			liar := r.Gateway(inAStall(atOne))
			r.honest.Play(other)
			within := r.within(time.Duration(waits)*4*time.Second + time.Second)
			must(r.connect(liar, r.honest).Submit(within, []ledger.Transfer{r.sign(0, ledger.Payment{Amount: 1})}, client.Options{}))
			require.NotEmpty(r, posts(r.honest))
		})
	}
}

func TestAReadInAnOutageAsksNoMoreOftenForHavingMoreGateways(t *testing.T) {
	onPaper(t, func(r *rig) {
		var gateways []*clienttest.Gateway
		for range 10 {
			g := r.Gateway(inAStall(atOne))
			gateways = append(gateways, g)
			time.AfterFunc(50*time.Second, func() { g.Play(nil) })
		}
		must(r.connect(gateways...).Status(r.within(53 * time.Second)))
		require.Less(r, len(gateways[0].Heard()), 8)
	})
}

// The gateway is honest, but cut off with signers who tell it that the chain has stopped. Some lie: they helped to confirm
// the rent. Whatever it passes on of that, only a quorum's word may let the wallet sign a second payment.
func TestAStallThatIsAPartitionLetsNoRestoredStorePayTwice(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		rent, height := order("rent", 700), r.Seal()
		before := r.Fork(height)
		r.pays(r.wallet(r.honest), rent)
		r.honest.Play(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			if !inAStall(func() uint64 { return height })(w, request, nil) {
				w.Header().Set(api.StaleHeader, w.Header().Get(api.StaleHeader)+", stalled")
				before.ServeHTTP(w, request)
			}
			return true
		})
		time.AfterFunc(10*time.Second, func() { r.honest.Play(nil) })
		restored := r.device().start(r.honest)
		_, _ = restored.SendAll(r.minute(), []client.Payment{five, rent}, client.Options{}) // it may refuse, or leave them pending
		_, nonce := r.Account(restored.Key())
		require.EqualValues(r, 1, nonce, "the rent was paid again")
	})
}

func TestAGatewayThatAnswersLateIsSentLessUntilItIsPromptAgain(t *testing.T) {
	onPaper(t, func(r *rig) {
		const size, calls = 200, 12
		r.Interval = 2 * time.Second
		r.honest.Play(onPosts(func(w http.ResponseWriter, request *http.Request) {
			time.Sleep(6 * time.Second)
			eachResult(api.Result{Status: api.Pending})(w, request)
		}))
		c, ctx := r.connect(r.honest), r.minute()
		var transfers []ledger.Transfer
		for nonce := range uint64(size * calls) {
			transfers = append(transfers, r.sign(0, ledger.Payment{To: shop, Amount: 1, Nonce: nonce}))
		}
		var sending sync.WaitGroup
		for part := range slices.Chunk(transfers, size) {
			sending.Go(func() { must(c.Submit(ctx, part, client.Options{})) })
			time.Sleep(50 * time.Millisecond)
		}
		sentDuring := func(d time.Duration) int {
			from := time.Now()
			time.Sleep(d)
			return len(noncesAt(r.honest, from))
		}
		require.Equal(r, size*calls/2, sentDuring(9*time.Second), "all the late answers count as one")
		require.LessOrEqual(r, sentDuring(6*time.Second), size*calls/4)
		r.honest.Play(nil)
		require.Less(r, timed(sending.Wait), 3*time.Second+3*r.Interval, "a window that stayed as it was would need four blocks")
	})
}

// A request is answered once all its transfers are confirmed, so the first payment would hear only with the last.
func TestPaymentsThatAnOutageKeptUnsignedAreSentByTheirAge(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		height := r.Seal()
		r.honest.Play(inAStall(func() uint64 { return height }))
		wallet, ctx := r.device().start(r.honest), r.minute()
		var sending sync.WaitGroup
		for range 3 {
			require.NoError(r, wallet.Prepare(r.within(time.Second)), "it need not wait for another call's read")
			sending.Go(func() {
				must(wallet.SendAll(ctx, []client.Payment{{To: shop, Amount: 5}, {To: shop, Amount: 6}}, client.Options{}))
			})
			time.Sleep(6 * time.Second)
		}
		require.Empty(r, posts(r.honest))
		r.honest.Play(nil)
		r.Seal()
		sending.Wait()
		require.Len(r, posts(r.honest), 3)
	})
}

func TestAWalletDoesNotReadItsAccountJustBecauseAStallHasEnded(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		first := r.Gateway(nil)
		wallet := r.wallet(first, r.honest)
		require.NoError(r, wallet.Prepare(r.minute(), shop))
		first.Play(inAStall(atOne))
		r.honest.Play(inAStall(atOne))
		time.AfterFunc(6*time.Second, func() { r.honest.Play(nil) })
		require.True(r, must(wallet.Send(r.minute(), five, client.Options{})).Paid())
		require.Len(r, unsurveyed(r.honest), 3, "two questions about the stall, and the payment")
	})
}
