package client_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
)

func TestAnAcceptBeforeTheSwitchLiftsOthersStopsOnlyIfItNamedEveryPayment(t *testing.T) {
	for _, isPlain := range []bool{false, true} {
		for named := range 3 {
			onOldPaper(t, func(r *rig) {
				paid, laptop := r.paysAll(r.device().start(r.honest), invoices(1, 2)), r.device()
				laptop.plain = isPlain
				var names []client.Record
				for i, o := range paid[:named] {
					names = append(names, client.Record{Ref: invoice(i + 1).Ref, Transfer: o.Transfer})
				}
				wallet := laptop.start(r.honest)
				require.NoError(r, wallet.Reconcile(r.minute(), r.stops(wallet, invoice(3)), names))
				r.pays(wallet, invoice(3))
				r.shrinkWindow()

				laptop.plain = false // or it could not list its refs
				if _, err := laptop.start(r.honest).Publish(r.minute()); named < len(paid) {
					require.ErrorContains(r, err, paid[named].ID.String())
					require.NotNil(r, r.stops(r.empty(), invoice(2)))
				} else {
					require.NoError(r, err)
					r.paysAll(r.empty(), invoices(1, 2, 3))
				}
				r.requirePaidOnce(1, 2, 3)
			})
		}
	}
}

func TestAGatewayThatHidesAnAcceptedPaymentDoesNotGetItSettled(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		r.pays(r.device().start(r.honest), invoice(1))
		laptop := r.device()
		wallet := laptop.start(r.honest)
		require.NoError(r, wallet.Reconcile(r.minute(), r.stops(wallet, invoice(2)), nil))
		r.shrinkWindow()
		hiding := r.Gateway(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			isHistory := request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, "/transfers")
			if isHistory {
				clienttest.Reply(w, api.History{})
			}
			return isHistory
		})
		_, err := laptop.start(hiding).Publish(r.minute())
		require.ErrorContains(r, err, "may lack payments")
		require.NotNil(r, r.stops(r.empty(), invoice(1)))
	})
}

func TestTwoStoresThatEachMadeSomePaymentsPublishThemAll(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		first, second := r.device(), r.device()
		r.pays(first.start(r.honest), invoice(1))
		wallet := second.start(r.honest)
		require.NoError(r, wallet.Reconcile(r.minute(), r.stops(wallet, invoice(2)), nil))
		r.pays(wallet, invoice(2))
		r.shrinkWindow()
		_, err := second.start(r.honest).Publish(r.minute())
		require.ErrorContains(r, err, "other wallets still stop")

		wallet = first.start(r.honest)
		require.NoError(r, wallet.Reconcile(r.minute(), r.stops(wallet, invoice(3)), nil))
		must(wallet.Publish(r.minute()))
		must(second.start(r.honest).Publish(r.minute()))
		r.paysAll(r.empty(), invoices(1, 2, 3))
		r.requirePaidOnce(1, 2, 3)
	})
}
