package client_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// readingFrom passes an earlier state of the chain off as the present, and takes transfers honestly.
func readingFrom(past http.Handler) clienttest.Trick {
	return func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if request.Method == http.MethodGet {
			past.ServeHTTP(w, request)
		}
		return request.Method == http.MethodGet
	}
}

func TestNoFeeIsPaidThatOnlyAnOldProofAsksFor(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		r.SetPrices(500, 0)
		r.honest.Play(readingFrom(r.Fork(r.Seal())))
		r.SetPrices(1, 0)
		time.Sleep(35 * time.Second)
		wallet := r.wallet(r.honest)
		_, err := wallet.Send(r.minute(), five, client.Options{})
		require.ErrorContains(r, err, "the least fee may have been lowered")

		r.honest.Play(nil)
		paid := r.pays(wallet, five).Transfer
		require.Equal(r, []uint64{0, 1}, []uint64{paid.SignedNonce(), paid.Fee()})
	})
}

func TestAReceiptUnderOtherSettingsEndsARememberedFee(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		r.SetPrices(500, 0)
		wallet := r.wallet(r.honest)
		require.NoError(r, wallet.Prepare(r.minute()))
		r.SetPrices(1, 0)
		r.pays(wallet, five)
		require.EqualValues(r, 1, r.pays(wallet, five).Transfer.Fee())
	})
}

func TestNoOrderIsDraftedFromAnOldBalance(t *testing.T) {
	withPesos(t, func(r *rig) {
		r.set(ledger.Freeze, ana)
		past := r.Fork(r.Seal())
		r.pays(r.walletOf(bo), client.Payment{To: ana.Address(), Amount: 900, EvenIfFrozen: true})
		time.Sleep(35 * time.Second)
		r.honest.Play(readingFrom(past))
		_, err := r.connect(r.honest).NewOrder(r.minute(), client.Draft{
			Policy: seizer.Policy, From: ana.Address(), Payment: client.Payment{Kind: ledger.Seize, To: bo.Address(), EvenIfFrozen: true},
		})
		require.ErrorContains(r, err, "out of date")

		r.honest.Play(nil)
		require.EqualValues(r, 1900-pesoReserve-pesoFee, r.seizure(ana, 0).Amount())
	})
}

func TestNoGatewayHidesTheNewestChangeFromCurrentSwitches(t *testing.T) {
	for _, later := range []int{0, 1} {
		onPaper(t, func(r *rig) {
			past := r.Fork(r.Seal())
			r.SetPrices(7, 0)
			for range later {
				r.Seal()
			}
			require.Len(r, must(r.connect(r.honest).CurrentSwitches(r.minute())), 1)
			_, err := r.connect(r.saying(map[string]any{"/signers": api.Signers{}})).CurrentSwitches(r.minute())
			require.ErrorContains(r, err, "show only 0")

			time.Sleep(35 * time.Second)
			_, err = r.connect(r.showing(past)).CurrentSwitches(r.minute())
			require.ErrorContains(r, err, "out of date")
		})
	}
}
