package wallets_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// twoPasts returns two chains in which different customers have paid a stall the same amount at the same place.
func twoPasts(stall ledger.Key) (lost, present *clienttest.Network) {
	lost = clienttest.New(nil)
	present = lost.Fork(lost.Seal())
	deposit := ledger.Payment{To: stall, Amount: 200}
	lost.Seal(deposit.Sign(lost.Genesis.ChainID(), ledger.DevKey(0)))
	present.Seal(deposit.Sign(lost.Genesis.ChainID(), ledger.DevKey(1)))
	present.Stalled = false
	return lost, present
}

func TestACursorIsRefusedIfAnotherDepositOfItsAmountHasTakenItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stall := ledger.Key{7}
		lost, present := twoPasts(stall)
		var cursor client.Cursor
		for receipt, err := range throughTricks(lost, nil).Incoming(t.Context(), stall, cursor, client.Confirmed) {
			require.NoError(t, err)
			cursor = receipt.Next()
			break
		}
		require.ErrorIs(t, endOfIncoming(t, time.Minute, throughTricks(lost, nil), stall, cursor), context.DeadlineExceeded)
		err := endOfIncoming(t, time.Minute, throughTricks(present, nil), stall, cursor)
		require.ErrorIs(t, err, client.ErrFalseCursor)
		require.ErrorContains(t, err, "blocks have been replaced")
	})
}

func TestIncomingNoticesThatBlocksAreReplacedWhileItRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stall := ledger.Key{7}
		lost, present := twoPasts(stall)
		var isDown, isBack atomic.Bool
		c := throughTricks(lost, func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			if isBack.Load() {
				present.ServeHTTP(w, request)
			} else if isDown.Load() {
				w.WriteHeader(http.StatusBadGateway)
			}
			return isDown.Load()
		})
		time.AfterFunc(5*time.Second, func() { isDown.Store(true) })
		time.AfterFunc(20*time.Second, func() { isBack.Store(true) })
		require.ErrorIs(t, endOfIncoming(t, 2*time.Minute, c, stall, client.Cursor{}), client.ErrFalseCursor)
	})
}
