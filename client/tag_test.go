package client_test

import (
	"encoding/hex"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// showingOnce returns a gateway that will answer one question about the first account with today's proof.
func (r *rig) showingOnce() *clienttest.Gateway {
	old := api.Account{Proof: hex.EncodeToString(must(r.connect(r.honest).Account(r.minute(), dev(0))).Proof.Bytes())}
	g, say := r.Gateway(nil), clienttest.Saying(map[string]any{dev(0).String(): old})
	g.Play(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
		lied := say(w, request, honest)
		if lied {
			g.Play(nil)
		}
		return lied
	})
	return g
}

// Two stores of one key are shown the same proof, ten seconds apart, so both sign nonce 0.
func TestAnEqualEarlierPaymentNeverPassesForThisOne(t *testing.T) {
	for _, fee := range []uint64{0, 2} {
		onOldPaper(t, func(r *rig) {
			first, second := r.showingOnce(), r.showingOnce()
			rent := client.Payment{Ref: "rent", To: shop, Amount: 500}
			r.pays(r.connect(first).NewWallet(ledger.DevKey(0), r.store()), rent)
			time.Sleep(10 * time.Second)

			wallet := r.connect(second).NewWallet(ledger.DevKey(0), r.store())
			wallet.ShareKey()
			rent.Fee = fee
			outcome := r.send(wallet, rent)
			require.Equal(r, []any{client.Rejected, api.CodeNonceUsed, uint64(500)}, []any{outcome.Status, outcome.Reason, r.received()})
			rent.Ref = "rent again"
			r.pays(wallet, rent)
			require.EqualValues(r, 1000, r.received())
		})
	}
}

func TestARememberedNonceNeverTakesAnEqualEarlierPayment(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		first, second, rent := r.wallet(r.honest), r.wallet(r.honest), client.Payment{To: shop, Amount: 500}
		require.NoError(r, second.Prepare(r.minute()))
		r.pays(first, rent)
		r.pays(first, rent)
		time.Sleep(10 * time.Second)
		r.failNextOwnRead() // so the rejection alone must end its trust
		require.Equal(r, []any{client.Rejected, uint64(1000)}, []any{r.send(second, rent).Status, r.received()})
		r.pays(second, rent)
		require.EqualValues(r, 1500, r.received())
	})
}

func TestAWalletPaysWithAClockTenMinutesWrong(t *testing.T) {
	for _, ahead := range []time.Duration{-10 * time.Minute, 10 * time.Minute} {
		onBothPapers(t, func(r *rig) {
			r.Skew = ahead
			r.Seal() // so that the first proof has such a date too
			stored, storeless := r.device().start(r.honest), r.wallet(r.honest)
			require.WithinDuration(r, time.Now().Add(ahead), r.pays(r.connect(r.honest).NewWallet(ledger.DevKey(1), nil), five).Time, time.Second)

			r.honest.Play(clienttest.Saying(map[string]any{"/present": api.NewProblem(api.CodeNotFound, "so only its clock says what is recent")}))
			for _, wallet := range []*client.Wallet{stored, stored, storeless, storeless} {
				wallet.LimitFee(leastFee) // since nothing shows it that the fee has not been lowered
				require.WithinDuration(r, time.Now().Add(ahead), r.pays(wallet, five).Time, time.Second)
			}
		})
	}
}

func TestAWalletPaysOnceThroughAnOutage(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		g := r.Gateway(nil)
		wallet := r.wallet(g)
		require.NoError(r, wallet.Prepare(r.minute()))
		g.Play(always(hanging))
		time.AfterFunc(time.Hour, func() { g.Play(nil) })
		require.True(r, must(wallet.Send(r.within(2*time.Hour), five, client.Options{})).Paid())
		require.EqualValues(r, 5, r.received())
	})
}

func TestAnEqualEarlierPayoutNeverPassesForThisOne(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		liar, rows := r.showingOnce(), []client.Payment{{Ref: "a", To: shop, Amount: 5}, {Ref: "b", To: shop, Amount: 5}}
		must(r.wallet(r.honest).SendAll(r.minute(), rows, client.Options{}))
		for _, outcome := range must(r.wallet(liar).SendAll(r.minute(), rows, client.Options{})) {
			require.Equal(r, client.Rejected, outcome.Status)
		}
	})
}

func TestCancellingAPaymentThatLooksLikeACancellationRejectsIt(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		unsent := r.sign(0, ledger.Payment{To: dev(0), Amount: 1})
		require.Equal(r, client.Rejected, must(r.wallet(r.honest).Cancel(r.minute(), unsent)).Status)
	})
}

func TestOnlyATagShowsThatTwoFeesAreOnePayment(t *testing.T) {
	tag := ledger.NewTag()
	for _, c := range []struct {
		winner, loser []byte
		want          client.Status
	}{{tag, tag, client.Confirmed}, {tag, ledger.NewTag(), client.Rejected}, {nil, tag, client.Rejected}, {nil, nil, client.Pending}} {
		onPaper(t, func(r *rig) {
			r.Seal(r.sign(0, ledger.Payment{To: shop, Amount: 5, Fee: 1, Tag: c.winner}))
			require.Equal(r, c.want, r.submit(r.connect(r.honest), r.sign(0, ledger.Payment{To: shop, Amount: 5, Fee: 2, Tag: c.loser})).Status)
		})
	}
}

func TestAPaymentKeepsItsTagAtAHigherFee(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		store, order := r.store(), client.Payment{Ref: "order", To: shop, Amount: 5}
		first := r.send(r.connect(r.Gateway(losingPosts)).NewWallet(ledger.DevKey(0), store), order)
		r.SetPrices(3, 0)
		wallet := r.connect(r.honest).NewWallet(ledger.DevKey(0), store)
		wallet.LimitFee(3)
		second := r.pays(wallet, order)
		require.Equal(r, []any{uint64(3), first.Transfer.Tag()}, []any{second.Transfer.Fee(), second.Transfer.Tag()})
		require.Equal(r, second.ID, must(r.connect(r.honest).Check(r.minute(), first.Transfer)).ID)
	})
}
