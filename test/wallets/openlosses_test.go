package wallets_test

import (
	"context"
	"net/http"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
)

// givenUp has the first account sign payments that its gateway keeps, and returns the first of them.
func givenUp(t *testing.T, network *clienttest.Network, store client.Store, payments ...client.Payment) ledger.Transfer {
	lossy := throughTricks(network, func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if request.Method == http.MethodPost {
			w.WriteHeader(http.StatusBadGateway)
		}
		return request.Method == http.MethodPost
	})
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	outcome := must(lossy.NewWallet(ledger.DevKey(0), store).SendAll(brief, payments, plainly))[0]
	require.Equal(t, client.Pending, outcome.Status)
	return outcome.Transfer
}

// overtaken gives some payments up, pays another from a second machine, and then delivers the first.
func overtaken(t *testing.T, network *clienttest.Network, later client.Payment, earlier ...client.Payment) (first, second client.Outcome) {
	slow, honest := givenUp(t, network, nil, earlier...), throughTricks(network, nil)
	second = must(honest.NewWallet(ledger.DevKey(0), nil).Send(t.Context(), later, plainly))
	require.True(t, second.Paid())
	minute, cancel := context.WithTimeout(t.Context(), time.Minute) // a transfer that has lapsed does not decide a named ref
	defer cancel()
	return must(honest.Submit(minute, []ledger.Transfer{slow}, plainly))[0], second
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

func TestAnOutageStretchesNoDeadlineWhileDatesStandAhead(t *testing.T) {
	const symptom = "a payment of 7 s was made after ten minutes"
	if knownbug.Expect(t, symptom) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		network := clienttest.New(nil)
		network.Dated, network.Stalled = time.Now().Add(time.Hour), true
		network.Seal()
		payment := givenUp(t, network, nil, client.Payment{To: dev(1), Amount: 5, Expires: 7 * time.Second})
		time.Sleep(10 * time.Minute)
		network.Seal(payment)
		require.Empty(t, network.Sent(dev(0)), symptom)
	})
}

func bill(ref string) client.Payment { return client.Payment{Ref: ref, To: dev(1), Amount: 5} }

// paysFrom sends a payment from a new wallet of the first account, on a store.
func paysFrom(t *testing.T, network *clienttest.Network, store client.Store, payment client.Payment) (client.Outcome, error) {
	minute, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	return throughTricks(network, nil).NewWallet(ledger.DevKey(0), store).Send(minute, payment, plainly)
}

func emptyStore(t *testing.T) *client.FileStore {
	store := must(client.OpenFileStore(t.Context(), filepath.Join(t.TempDir(), "store")))
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

// The new network's genesis names no currency, as when its file of balances was made by hand.
func TestARefThatASeizureDisplacedIsNotCalledPaidAfterARefounding(t *testing.T) {
	const symptom = "it is called paid, and never was"
	if knownbug.Expect(t, symptom) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		network, store, judge := clienttest.NewUnder(ledger.FirstRuleVersion, nil), emptyStore(t), ledger.DevSeizer(0)
		chainID := network.Genesis.ChainID()
		network.SetCurrencies(func(list ledger.Currencies) ledger.Currencies {
			list[0].Code, list[0].Freezer, list[0].Seizer = "USD", dev(5), judge.Address()
			return list
		})
		givenUp(t, network, store, bill("displaced"))
		network.Seal(ledger.Payment{Kind: ledger.Freeze, To: dev(0)}.Sign(chainID, ledger.DevKey(5)))
		network.Seal(must(ledger.Payment{Kind: ledger.Seize, To: dev(6), Amount: 9}.SignAs(chainID, dev(0), judge.Policy, judge.Signers...)))
		network.Seal(ledger.Payment{Kind: ledger.Unfreeze, To: dev(0), Nonce: 1}.Sign(chainID, ledger.DevKey(5)))
		require.True(t, must(paysFrom(t, network, store, bill("later"))).Paid())
		network = network.Refound(network.Seal())
		network.Seal()
		outcome := must(paysFrom(t, network, store, bill("displaced")))
		balance, _ := network.Account(dev(1))
		require.False(t, outcome.Paid() && balance == clienttest.Opening+5, symptom)
	})
}

func TestAWalletThatTheLastReleaseReconciledOnASwitchedNetworkGoesOn(t *testing.T) {
	const symptom = "it must be reconciled again"
	if knownbug.Expect(t, symptom) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		network, store := clienttest.NewUnder(ledger.FirstRuleVersion, nil), emptyStore(t)
		network.SetSettings(func(s *ledger.Settings) { s.RuleVersion = ledger.NewestRuleVersion })
		paid := must(paysFrom(t, network, emptyStore(t), bill("first")))
		accepted := client.Checkpoint{ChainID: network.Genesis.ChainID(), Account: dev(0), Height: paid.Height, Nonce: 1, Fenced: true, Unread: 1, Settled: 1}
		require.NoError(t, store.Book().Advance(t.Context(), 0, accepted, nil))
		_, err := paysFrom(t, network, store, bill("second"))
		require.NotErrorAs(t, err, new(*client.StoreBehindError), symptom)
	})
}
