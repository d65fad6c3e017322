package client_test

import (
	"net/http"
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
	"github.com/tallyport/quillway/ledger/ledgertest"
)

var five = client.Payment{To: shop, Amount: 5}

// cost returns how many requests the honest gateway got during some work, and their bytes.
func (r *rig) cost(work func()) (requests, bytes int) {
	before := len(r.honest.Heard())
	work()
	for _, exchange := range r.honest.Heard()[before:] {
		requests, bytes = requests+1, bytes+exchange.Bytes
	}
	return requests, bytes
}

func (r *rig) requestsToPay(w *client.Wallet, p client.Payment) int {
	requests, _ := r.cost(func() { r.pays(w, p) })
	return requests
}

func TestANewWalletPaysInTwoRequestsAndThenInOne(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		wallet := r.wallet(r.honest)
		require.Equal(r, 2, r.requestsToPay(wallet, five))
		time.Sleep(59 * time.Second)
		requests, bytes := r.cost(func() { require.NotNil(r, r.pays(wallet, five).Receipt) })
		require.Equal(r, 1, requests)
		require.Less(r, bytes, 2500)
		time.Sleep(time.Second)
		require.Equal(r, 2, r.requestsToPay(wallet, five), "its proof is a minute old")
	})
}

func TestAPaymentCostsTheSameAfterManyChanges(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		costs := func() (requests [2]int, bytes int) {
			wallet := r.wallet(r.honest)
			requests[0] = r.requestsToPay(wallet, five)
			requests[1], bytes = r.cost(func() { r.pays(wallet, five) })
			return requests, bytes
		}
		_, firstDay := costs()
		for i := range uint64(100) {
			r.SetPrices(i+1, 0)
			if i < 12 {
				r.SetSigners(ledgertest.NewSigners(i+1, 1))
			}
		}
		requests, bytes := costs()
		require.Equal(r, [2]int{2, 1}, requests)
		require.InEpsilon(r, firstDay, bytes, 0.1)
	})
}

func TestFalseSettingsBesideABalanceAreFetchedInstead(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		dear := r.Genesis.Settings
		dear.MinFee = 1000
		r.SetPrices(5, 0)
		for _, lie := range []string{"", toHex(&dear)} {
			liar := r.Gateway(clienttest.Editing(dev(0).String(), func(reply *api.Account) { reply.Settings = lie }))
			require.EqualValues(r, 5, r.pays(r.wallet(liar), five).Transfer.Fee())
		}
	})
}

func TestAPreparedWalletPaysInOneRequest(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		r.SetPrices(1, 100) // so a small payment needs to know that its receiver's account is open
		wallet := r.wallet(r.honest)
		for range 2 {
			require.NoError(r, wallet.Prepare(r.minute(), shop, ledger.Key{1}))
			again, _ := r.cost(func() { require.NoError(r, wallet.Prepare(r.minute(), shop)) })
			time.Sleep(29 * time.Second)
			require.Equal(r, []int{0, 1}, []int{again, r.requestsToPay(wallet, five)})
			time.Sleep(29 * time.Second)
		}
	})
}

func TestAPayoutTakesTwoRequests(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		var decided []int
		requests, _ := r.cost(func() {
			options := client.Options{Progress: func(done, _ int) { decided = append(decided, done) }}
			for _, o := range must(r.wallet(r.honest).SendAll(r.minute(), payout(101), options)) {
				require.True(r, o.Paid())
				require.Nil(r, o.Receipt, "a million of them would fill the memory")
			}
		})
		require.Equal(r, []any{2, []int{101}}, []any{requests, decided})
	})
}

func TestConcurrentPaymentsShareOneProofOfTheAccount(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		slow := r.Gateway(func(http.ResponseWriter, *http.Request, http.Handler) bool {
			time.Sleep(100 * time.Millisecond)
			return false
		})
		wallet := r.wallet(slow)
		var paying sync.WaitGroup
		for range 50 {
			paying.Go(func() { assert.True(r, r.send(wallet, five).Paid()) })
		}
		paying.Wait()
		require.Len(r, slow.Heard(), 3, "the account, the first payment, and the others")
		require.EqualValues(r, 250, r.received())
	})
}

func TestOnlyANewProofMayRefuseAPayment(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		r.SetPrices(9, 100)
		wallet := r.wallet(r.honest)
		require.NoError(r, wallet.Prepare(r.minute()))
		r.Seal(r.sign(1, ledger.Payment{To: dev(0), Amount: 500_000, Fee: 9}))
		r.pays(wallet, client.Payment{To: shop, Amount: clienttest.Opening})
		r.SetPrices(1, 100)
		r.pays(wallet, client.Payment{To: shop, Amount: 5, Fee: 1})
		r.SetPrices(1, 0)
		r.pays(wallet, client.Payment{To: ledger.Key{1}, Amount: 5})
	})
}

func TestARememberedFeeIsCorrectedOnce(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		g := r.Gateway(nil)
		wallet := r.wallet(g)
		require.NoError(r, wallet.Prepare(r.minute()))
		r.SetPrices(3, 0)
		require.EqualValues(r, 3, r.pays(wallet, five).Transfer.Fee())

		require.NoError(r, wallet.Prepare(r.minute()))
		g.Play(onPosts(func(w http.ResponseWriter, request *http.Request) {
			time.Sleep(time.Second)
			eachResult(api.Result{Status: api.Pending})(w, request)
		}))
		time.AfterFunc(10*time.Second, func() { r.SetPrices(4, 0); g.Play(nil) })
		outcome := r.send(wallet, five)
		require.Equal(r, []any{client.Pending, uint64(3)}, []any{outcome.Status, outcome.Transfer.Fee()}, "it had seen 3 proven since")
	})
}

func TestAFeeThatWasAskedForIsNeverCorrected(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		wallet := r.wallet(r.honest)
		require.NoError(r, wallet.Prepare(r.minute()))
		r.SetPrices(3, 0)
		require.Equal(r, client.Pending, r.send(wallet, client.Payment{To: shop, Amount: 5, Fee: 2}).Status)
	})
}

func TestAMissingOrBadProofInTheReplyIsFetchedInstead(t *testing.T) {
	for _, edit := range []func(*api.BatchReply){
		func(reply *api.BatchReply) { reply.Bundle = "" },
		func(reply *api.BatchReply) { reply.Bundle = "00" },
	} {
		onBothPapers(t, func(r *rig) {
			g := r.Gateway(clienttest.Editing("/batch", edit))
			r.pays(r.wallet(g), five)
			require.True(r, strings.HasSuffix(g.Heard()[2].URL.Path, "/receipt"))
		})
	}
}

// bundleOf returns the proof that a gateway attaches to some transfers.
func (r *rig) bundleOf(transfers ...ledger.Transfer) (bundle string) {
	g := r.Gateway(clienttest.Editing("/batch", func(reply *api.BatchReply) { bundle = reply.Bundle }))
	must(r.connect(g).Submit(r.minute(), transfers, client.Options{}))
	return bundle
}

func TestTheProofInAReplyMustBeOfThisTransferOnThisChain(t *testing.T) {
	onPaper(t, func(r *rig) {
		mine, other := r.sign(0, ledger.Payment{To: shop, Amount: 5}), r.sign(1, ledger.Payment{To: shop, Amount: 5})
		genuine := must(fromHex(r.bundleOf(other), ledger.ParseBundle))
		forged := *genuine
		forged.Blocks = []ledger.BundledBlock{genuine.Blocks[0]}
		forged.Blocks[0].Transfers = []ledger.Placed{{Transfer: mine}}
		forged.Blocks[0].Header.TransferRoot = ledger.LeafHash(mine)
		for _, bundle := range []*ledger.Bundle{genuine, &forged} {
			lie := api.BatchReply{Results: []api.Result{{Status: api.Confirmed, Height: 1}}, Bundle: toHex(bundle)}
			require.Equal(r, client.Pending, r.submit(r.connect(r.Gateway(clienttest.Saying(map[string]any{"/batch": lie}))), mine).Status)
		}
	})
}

func TestAGatewayCannotMakeAClientCheckMoreThanItSent(t *testing.T) {
	onPaper(t, func(r *rig) {
		mine := r.sign(0, ledger.Payment{To: shop, Amount: 5})
		bundle := r.bundleOf(mine, r.sign(1, ledger.Payment{To: shop, Amount: 5}))
		c, failures := r.watching(r.Gateway(clienttest.Editing("/batch", func(reply *api.BatchReply) { reply.Bundle = bundle })))
		require.True(r, r.submit(c, mine).Paid())
		require.ErrorContains(r, (<-failures).error, "more transfers than were sent")
	})
}
