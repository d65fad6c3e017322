package wallets_test

import (
	"encoding/json"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

// Replicas reject an order for good at a refusal, and a private network proves nothing of a receiver to its payer.
func TestNoPaymentIsRefusedForAFreezeThatAnotherGatewayDenies(t *testing.T) {
	t.Parallel()
	r := newRig(t, devnettest.Start(t, devnet.Options{Private: true, Money: true}))
	newLiar := func() string {
		return r.watched(func(w http.ResponseWriter, request *http.Request) bool {
			if !strings.HasSuffix(request.URL.Path, "/payable") {
				return false
			}
			_ = json.NewEncoder(w).Encode(api.Payable{Open: true, Frozen: true, Height: math.MaxUint32}) // the client reports a failure
			return true
		})
	}
	send := func(gateways ...string) (client.Outcome, error) {
		return r.connect(gateways...).NewWallet(ledger.DevKey(20), nil).Send(r.ctx, client.Payment{To: dev(21), Amount: 5}, client.Options{})
	}
	_, err := send(newLiar(), newLiar())
	require.ErrorIs(t, err, client.ErrReceiverFrozen)

	if outcome, err := send(newLiar(), r.gateways[0]); err == nil { // it has asked the honest one first
		require.True(t, outcome.Paid())
	} else {
		require.ErrorContains(t, err, "denies what another gateway says")
		require.False(t, client.IsRefusal(err))
	}
}

// The first refusal waits the whole patience for the gateway that hangs.
func TestAGatewayThatHangsIsWaitedForOnlyOnceBeforeARefusalForAFreeze(t *testing.T) {
	t.Parallel()
	const patience = 8 * time.Second
	r := newRig(t, devnettest.Start(t, devnet.Options{Private: true, Money: true}))
	var wholeWaits atomic.Int32
	newGateway := func(hangs bool) string {
		return r.watched(func(w http.ResponseWriter, request *http.Request) bool {
			if !strings.HasSuffix(request.URL.Path, "/payable") {
				return false
			} else if !hangs {
				_ = json.NewEncoder(w).Encode(api.Payable{Open: true, Frozen: true, Height: math.MaxUint32}) // the client reports a failure
				return true
			}
			select {
			case <-request.Context().Done():
			case <-time.After(patience * 3 / 4):
				wholeWaits.Add(1)
				<-request.Context().Done()
			}
			return true
		})
	}
	wallet := r.connectWith(patience, newGateway(false), newGateway(true)).NewWallet(ledger.DevKey(20), nil)
	for range 3 {
		_, err := wallet.Send(r.ctx, client.Payment{To: dev(21), Amount: 5}, client.Options{})
		require.ErrorIs(t, err, client.ErrReceiverFrozen)
	}
	require.LessOrEqual(t, wholeWaits.Load(), int32(2))
}
