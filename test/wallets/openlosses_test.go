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

// overtaken has the first account sign a payment that its gateway keeps, pay another from a second machine, and then deliver the first.
func overtaken(t *testing.T, network *clienttest.Network, earlier, later client.Payment) (first, second client.Outcome) {
	lossy := throughTricks(network, func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if request.Method == http.MethodPost {
			w.WriteHeader(http.StatusBadGateway)
		}
		return request.Method == http.MethodPost
	})
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	slow, honest := must(lossy.NewWallet(ledger.DevKey(0), nil).Send(brief, earlier, plainly)), throughTricks(network, nil)
	require.Equal(t, client.Pending, slow.Status)
	second = must(honest.NewWallet(ledger.DevKey(0), nil).Send(t.Context(), later, plainly))
	require.True(t, second.Paid())
	return must(honest.Submit(t.Context(), []ledger.Transfer{slow.Transfer}, plainly))[0], second
}

func TestAnUnfreezeWithTheCallersRefUndoesNoLaterFreeze(t *testing.T) {
	const symptom = "the earlier unfreeze has undone the later freeze"
	if knownbug.Expect(t, symptom) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		network := clienttest.New(nil)
		network.SetCurrencies(func(list ledger.Currencies) ledger.Currencies {
			list[0].Freezer = dev(0)
			return list
		})
		overtaken(t, network, client.Payment{Kind: ledger.Unfreeze, To: dev(1), Ref: "case 7"}, client.Payment{Kind: ledger.Freeze, To: dev(1)})
		require.True(t, must(throughTricks(network, nil).Account(t.Context(), dev(1))).Frozen, symptom)
	})
}

func TestTwoMachinesPayANewPocketsReservesOnce(t *testing.T) {
	const symptom = "each has paid the reserves"
	if knownbug.Expect(t, symptom) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const fee, reserve = 1, 100
		network := clienttest.New(nil)
		network.SetPrices(fee, reserve)
		pocket := &ledger.Pocket{Home: dev(0), Payee: dev(1), Takers: ledger.SoleKey(dev(1))}
		hold := client.Payment{Kind: ledger.Hold, Pocket: pocket, Amount: 10, HoldFor: time.Hour}
		first, second := overtaken(t, network, hold, hold)
		require.True(t, first.Paid())
		require.EqualValues(t, 4*fee+2*reserve, first.Transfer.Fee()+second.Transfer.Fee(), symptom)
	})
}

func TestACursorIsRefusedIfAnotherDepositOfItsAmountHasTakenItsPlace(t *testing.T) {
	const symptom = "the new deposit was passed over in silence"
	if knownbug.Expect(t, symptom) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		network, stall := clienttest.New(nil), ledger.Key{7}
		replaced := network.Fork(network.Seal())
		deposit := ledger.Payment{To: stall, Amount: 200}
		network.Seal(deposit.Sign(network.Genesis.ChainID(), ledger.DevKey(0)))
		replaced.Seal(deposit.Sign(network.Genesis.ChainID(), ledger.DevKey(1)))
		replaced.Stalled = false
		var cursor client.Cursor
		for receipt, err := range throughTricks(network, nil).Incoming(t.Context(), stall, cursor, client.Confirmed) {
			require.NoError(t, err)
			cursor = receipt.Next()
			break
		}
		require.NotErrorIs(t, endOfIncoming(t, time.Minute, throughTricks(replaced, nil), stall, cursor), context.DeadlineExceeded, symptom)
	})
}
