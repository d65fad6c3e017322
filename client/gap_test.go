package client_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

func (r *rig) holeIn(err error) *client.HoleError {
	r.Helper()
	hole, ok := errors.AsType[*client.HoleError](err)
	require.True(r, ok, "no hole was reported: %v", err)
	return hole
}

// creditAccepting requires that Incoming stops at a hole before it gives any payment. It then accepts the gap, and credits all.
func (r *rig) creditAccepting(c *client.Client, account ledger.Key, from client.Cursor, wait client.Status) ([]uint64, client.Cursor, error) {
	r.Helper()
	amounts, _, err := r.creditAll(c, account, from, wait)
	require.Empty(r, amounts, "no cursor may pass what is unproven")
	var stored client.Cursor
	require.NoError(r, json.Unmarshal(must(json.Marshal(r.holeIn(err).Next())), &stored))
	return r.creditAll(c, account, stored, wait)
}

func TestAnInventedHoleHidesNoPaymentAfterIt(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(shop, 1, 500, 3)
		liar := r.allPlaying(firstBlockLost, r.omitting(2))
		amounts, _, err := r.creditAll(liar, shop, afterFirstBlock, "")
		require.Empty(r, amounts)
		require.True(r, r.holeIn(err).Lost)

		named := client.Cursor{Height: 2, Known: true, Balance: clienttest.Opening + 1}
		_, _, err = r.creditAll(liar, shop, named, "")
		require.ErrorIs(r, err, client.ErrOmission)
		amounts, _, err = r.creditAll(r.allPlaying(firstBlockLost, r.honest), shop, named, "")
		require.Equal(r, []any{[]uint64{500, 3}, nil}, []any{amounts, err})
	})
}

func TestAnAcceptedGapEndsAtTheBalanceThatWasProvenThen(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.Stalled = true // no empty block may shift the heights
		r.payEach(shop, 7, 1)
		_, cursor, _ := r.creditAccepting(r.allPlaying(firstBlockLost, r.honest), shop, client.Cursor{}, "")
		r.payEach(shop, 500, 3)
		amounts, _, err := r.creditAll(r.allPlaying(firstBlockLost, r.omitting(3)), shop, cursor, "")
		require.Empty(r, amounts)
		require.ErrorContains(r, err, "credits of 500 are missing")
		amounts, cursor, err = r.creditAll(r.allPlaying(firstBlockLost, r.honest), shop, cursor, "")
		require.Equal(r, []any{[]uint64{500, 3}, true, client.Gap{}, nil}, []any{amounts, cursor.Known, cursor.Gap, err})
	})
}

func TestACursorThatWasSavedInAGapBesideALiarHidesNothingFromAnHonestGateway(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.Stalled = true // no empty block may shift the heights
		r.payEach(shop, 7, 1, 500, 3)
		liar := r.allPlaying(firstBlockLost, r.omitting(3))
		_, _, err := r.creditAll(liar, shop, afterFirstBlock, "")
		var saved client.Cursor
		for receipt, err := range liar.Incoming(r.minute(), shop, r.holeIn(err).Next(), "") {
			require.NoError(r, err)
			require.EqualValues(r, 1, receipt.Transfer.Amount())
			require.NoError(r, json.Unmarshal(must(json.Marshal(receipt.Next())), &saved))
			break
		}
		amounts, _, err := r.creditAll(r.allPlaying(firstBlockLost, r.honest), shop, saved, "")
		require.Equal(r, []any{[]uint64{500, 3}, nil}, []any{amounts, err})
	})
}

func TestAHoleThatHidesNothingOfAnAccountStopsNothing(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(marketStall, 1)
		r.payEach(shop, 9)
		r.payEach(marketStall, 3)
		final := http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if !r.anchors(0)(w, request, r.Network) {
				r.ServeHTTP(w, request)
			}
		})
		holed := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			return servingUpTo(api.Hole{FirstHeight: 2, LastHeight: 2, Lost: true})(w, request, final) || r.anchors(0)(w, request, honest)
		})
		for _, wait := range []client.Status{client.Confirmed, client.Final} {
			amounts, cursor, err := r.creditAll(r.withBase(holdsAll, holed), marketStall, client.Cursor{}, wait)
			require.Equal(r, []any{[]uint64{1, 3}, true, nil}, []any{amounts, cursor.Known, err})
		}
		require.True(r, must(r.connect(holed).Statement(r.minute(), marketStall, client.Period{})).Complete)
	})
}

func TestAHoleThatHidesNothingIsPassedWhileAGatewayIsDead(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(marketStall, 1)
		r.payEach(shop, 9)
		r.payEach(marketStall, 3)
		holed, down := r.Gateway(servingUpTo(api.Hole{FirstHeight: 2, LastHeight: 2, Lost: true})), r.Gateway(always(refusing(api.CodeCatchingUp, "")))
		amounts, cursor, err := r.creditAll(r.connect(holed, down), marketStall, client.Cursor{}, "")
		require.Equal(r, []any{[]uint64{1, 3}, true, nil}, []any{amounts, cursor.Known, err})
	})
}

func TestALongBacklogIsHeldToItsSumWhenItIsReadAgain(t *testing.T) {
	onPaper(t, func(r *rig) {
		for nonce, amount := range []uint64{1, 2, 500, 4, 5} {
			r.Hold(r.sign(0, ledger.Payment{To: shop, Amount: amount, Nonce: uint64(nonce)}))
		}
		r.Seal()
		turncoat := func() *clienttest.Gateway {
			asked := 0
			return r.misreading(func(_ *string, query url.Values) {
				if query.Set("limit", "1"); query.Get("from_index") == "2" {
					if asked++; asked > 1 {
						query.Set("from_index", "3")
					}
				}
			})
		}
		amounts, _, err := r.creditAll(r.connect(turncoat()).HoldAtMost(2), shop, client.Cursor{}, "")
		require.Equal(r, []uint64{1, 2}, amounts)
		require.ErrorIs(r, err, client.ErrOmission)
		amounts, _, err = r.creditAll(r.connect(turncoat(), r.honest).HoldAtMost(2), shop, client.Cursor{}, "")
		require.Equal(r, []any{[]uint64{1, 2, 500, 4, 5}, nil}, []any{amounts, err})
	})
}

func TestAGapIsLostOnlyIfAllItsHolesAre(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(shop, 1, 2, 3, 4)
		filling := api.Hole{FirstHeight: 3, LastHeight: 3}
		holed := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			return firstBlockLost(w, request, honest) || servingUpTo(filling)(w, request, honest)
		})
		_, _, err := r.creditAll(r.connect(holed), shop, client.Cursor{}, "")
		require.Equal(r, filling, r.holeIn(err).Hole)
	})
}
