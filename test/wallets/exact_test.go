package wallets_test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

const holdFee, firstHoldFee = 2, 202

func withReserves() *clienttest.Network {
	network := clienttest.New(nil)
	network.SetPrices(1, 100)
	return network
}

func newHold(ref string) client.Payment {
	pocket := &ledger.Pocket{Home: dev(0), Payee: dev(1), Takers: ledger.SoleKey(dev(1))}
	return client.Payment{Kind: ledger.Hold, Pocket: pocket, Amount: 10, HoldFor: time.Hour, Ref: ref}
}

// behind returns a wallet of the first account, each of whose posts is overtaken by whatever the rival does.
func behind(network *clienttest.Network, rival func()) *client.Wallet {
	return throughTricks(network, func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if request.Method == http.MethodPost {
			rival()
		}
		return false
	}).NewWallet(ledger.DevKey(0), nil)
}

func TestAnUnfreezeWithTheCallersRefUndoesNoLaterFreeze(t *testing.T) {
	for _, ref := range []string{"", "case 8"} {
		synctest.Test(t, func(t *testing.T) {
			network := withAFreezer()
			overtaken(t, network, client.Payment{Kind: ledger.Freeze, To: dev(1), Ref: ref}, client.Payment{Kind: ledger.Unfreeze, To: dev(1), Ref: "case 7"})
			require.True(t, must(throughTricks(network, nil).Account(t.Context(), dev(1))).Frozen)
		})
	}
}

func TestTwoMachinesPayANewPocketsReservesOnce(t *testing.T) {
	for _, refs := range [][]string{{""}, {"first"}, {"first", "second"}} {
		synctest.Test(t, func(t *testing.T) {
			network := withReserves()
			other := throughTricks(network, nil).NewWallet(ledger.DevKey(0), nil)
			wallet := behind(network, sync.OnceFunc(func() {
				require.EqualValues(t, firstHoldFee, must(other.Send(t.Context(), newHold(""), plainly)).Transfer.Fee())
			}))
			var holds []client.Payment
			for _, ref := range refs {
				holds = append(holds, newHold(ref))
			}
			for _, outcome := range must(wallet.SendAll(t.Context(), holds, plainly)) {
				require.True(t, outcome.Paid())
				require.EqualValues(t, holdFee, outcome.Transfer.Fee())
			}
		})
	}
}

func TestAFirstHoldThatWasGivenUpPaysNoReservesForAPocketThatAnotherHasOpened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := withReserves()
		first, _ := overtaken(t, network, newHold(""), newHold(""))
		require.Equal(t, client.Rejected, first.Status)
	})
}

func TestAnAccountThatIsBusyElsewhereStarvesNoFirstHold(t *testing.T) {
	for _, ref := range []string{"", "first"} {
		synctest.Test(t, func(t *testing.T) {
			network := withReserves()
			other := throughTricks(network, nil).NewWallet(ledger.DevKey(0), nil)
			var posts atomic.Int32
			outcome := must(behind(network, func() {
				if posts.Add(1) < 20 {
					must(other.Send(t.Context(), client.Payment{To: dev(2), Amount: 5}, plainly))
				}
			}).Send(t.Context(), newHold(ref), plainly))
			require.True(t, outcome.Paid())
			require.EqualValues(t, firstHoldFee, outcome.Transfer.Fee())
			require.Less(t, posts.Load(), int32(10))
		})
	}
}
