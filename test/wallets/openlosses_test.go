package wallets_test

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
)

// overtaken has the first account sign payments that its gateway keeps, pay another from a second machine, and then deliver the first.
func overtaken(t *testing.T, network *clienttest.Network, later client.Payment, earlier ...client.Payment) (first, second client.Outcome) {
	lossy := throughTricks(network, func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if request.Method == http.MethodPost {
			w.WriteHeader(http.StatusBadGateway)
		}
		return request.Method == http.MethodPost
	})
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	slow, honest := must(lossy.NewWallet(ledger.DevKey(0), nil).SendAll(brief, earlier, plainly))[0], throughTricks(network, nil)
	require.Equal(t, client.Pending, slow.Status)
	second = must(honest.NewWallet(ledger.DevKey(0), nil).Send(t.Context(), later, plainly))
	require.True(t, second.Paid())
	minute, cancel := context.WithTimeout(t.Context(), time.Minute) // a transfer that has lapsed does not decide a named ref
	defer cancel()
	return must(honest.Submit(minute, []ledger.Transfer{slow.Transfer}, plainly))[0], second
}

func withAFreezer() *clienttest.Network {
	network := clienttest.New(nil)
	network.SetCurrencies(func(list ledger.Currencies) ledger.Currencies {
		list[0].Freezer = dev(0)
		return list
	})
	return network
}

func TestAListOfUnfreezesWithTheCallersRefsUndoesNoLaterFreeze(t *testing.T) {
	const symptom = "the earlier unfreeze has undone the later freeze"
	if knownbug.Expect(t, symptom) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		network := withAFreezer()
		overtaken(t, network, client.Payment{Kind: ledger.Freeze, To: dev(1)},
			client.Payment{Kind: ledger.Unfreeze, To: dev(1), Ref: "case 7"}, client.Payment{Kind: ledger.Unfreeze, To: dev(2), Ref: "case 8"})
		require.True(t, must(throughTricks(network, nil).Account(t.Context(), dev(1))).Frozen, symptom)
	})
}

func TestTwoMachinesPayANewPocketsReservesOnceThoughOneSendsAList(t *testing.T) {
	const symptom = "each has paid the reserves"
	if knownbug.Expect(t, symptom) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		network := withReserves()
		first, second := overtaken(t, network, newHold(""), newHold(""), client.Payment{To: dev(2), Amount: 5})
		require.False(t, first.Paid() && first.Transfer.Fee() == second.Transfer.Fee(), symptom)
	})
}
