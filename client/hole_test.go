package client_test

import (
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// lacking plays a gateway with a hole, for a client that starts in it or after it.
func lacking(hole api.Hole) clienttest.Trick {
	return func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		from, _ := strconv.ParseUint(request.URL.Query().Get("from_height"), 10, 64)
		if !strings.HasSuffix(request.URL.Path, "/receipts") || from > hole.LastHeight {
			return false
		}
		problem := api.NewProblem(api.CodeUnavailable, "it has a hole")
		problem.Hole = &hole
		clienttest.Reply(w, problem)
		return true
	}
}

// servingUpTo plays a gateway that gives all that comes before its hole, and only then names it.
func servingUpTo(hole api.Hole) clienttest.Trick {
	return func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
		if from, _ := strconv.ParseUint(request.URL.Query().Get("from_height"), 10, 64); from >= hole.FirstHeight {
			return lacking(hole)(w, request, honest)
		}
		return clienttest.Editing("/receipts", func(reply *api.Bundle) {
			bundle := must(fromHex(reply.Bundle, ledger.ParseBundle))
			bundle.Blocks = slices.DeleteFunc(bundle.Blocks, func(b ledger.BundledBlock) bool { return b.Header.Height >= hole.FirstHeight })
			*reply = api.Bundle{Bundle: toHex(bundle), NextHeight: hole.FirstHeight, More: true}
		})(w, request, honest)
	}
}

// firstIncoming returns the height of the shop's first payment from a place on.
func (r *rig) firstIncoming(from client.Cursor, gateways ...*clienttest.Gateway) (uint64, error) {
	for receipt, err := range r.connect(gateways...).Incoming(r.minute(), shop, from, client.Confirmed) {
		if err != nil {
			return 0, err
		}
		return receipt.Height, nil
	}
	return 0, nil
}

func TestAHoleIsReportedOnlyIfEveryGatewayHasItAndNeverPassedOver(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		wallet := r.wallet(r.honest)
		first, second := r.send(wallet, client.Payment{To: shop, Amount: 1}), r.send(wallet, client.Payment{To: shop, Amount: 2})
		actual := api.Hole{FirstHeight: 1, LastHeight: first.Height, Lost: true}
		holed, liar := r.Gateway(lacking(actual)), r.Gateway(lacking(api.Hole{FirstHeight: 1, LastHeight: 1000, Lost: true}))

		height, err := r.firstIncoming(client.Cursor{}, holed, liar, r.honest)
		require.NoError(r, err)
		require.Equal(r, first.Height, height)
		_, err = r.firstIncoming(client.Cursor{}, holed, r.Gateway(clienttest.Saying(map[string]any{"": api.NewProblem(api.CodeBehind, "")})))
		require.ErrorIs(r, err, context.DeadlineExceeded, "the gateway that does not answer may have them")

		began := time.Now()
		_, err = r.firstIncoming(client.Cursor{}, liar, holed)
		hole := r.holeIn(err)
		require.Equal(r, actual, hole.Hole)
		require.Less(r, time.Since(began), time.Second)
		height, err = r.firstIncoming(hole.Next(), liar, holed)
		require.NoError(r, err)
		require.Equal(r, second.Height, height)

		_, err = r.connect(liar, holed).Statement(r.minute(), shop, client.Period{})
		require.Equal(r, actual, r.holeIn(err).Hole)
	})
}

func TestAHoleThatIsBeingFilledIsWaitedForAWhile(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		paid := r.send(r.wallet(r.honest), client.Payment{To: shop, Amount: 1})
		hole := api.Hole{FirstHeight: 1, LastHeight: paid.Height}
		filling := r.Gateway(lacking(hole))
		_, err := r.firstIncoming(client.Cursor{}, filling, r.Gateway(lacking(api.Hole{FirstHeight: 1, LastHeight: paid.Height, Lost: true})))
		require.Equal(r, hole, r.holeIn(err).Hole)

		time.AfterFunc(10*time.Second, func() { filling.Play(nil) })
		height, err := r.firstIncoming(client.Cursor{}, filling)
		require.NoError(r, err)
		require.Equal(r, paid.Height, height)
	})
}

func TestNoHoleSendsAFeedBackToPaymentsThatItHasGiven(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		paid := r.send(r.wallet(r.honest), client.Payment{To: shop, Amount: 1})
		endless := api.Hole{FirstHeight: paid.Height + 1, LastHeight: math.MaxUint64, Lost: true} // after which comes height 0
		_, err := r.firstIncoming(paid.Receipt.Next(), r.Gateway(lacking(endless)))
		require.ErrorIs(r, err, context.DeadlineExceeded)
	})
}

func TestAHoleIsOnlyWhatNoGatewayHas(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(marketStall, 1)
		for height := 2; height < 10; height++ {
			if height == 6 {
				r.Hold(r.sign(1, ledger.Payment{To: marketStall, Amount: 6}))
			}
			r.Seal()
		}
		r.payEach(marketStall, 2)
		holed := func(first, last uint64) *clienttest.Gateway {
			return r.Gateway(servingUpTo(api.Hole{FirstHeight: first, LastHeight: last, Lost: true}))
		}
		require.Len(r, must(r.connect(holed(3, 4), holed(7, 8)).Statement(r.minute(), marketStall, client.Period{})).Movements, 3)
		amounts, _, err := r.creditAll(r.connect(holed(7, 8), holed(3, 4)), marketStall, client.Cursor{}, "")
		require.Equal(r, []any{[]uint64{1, 6, 2}, nil}, []any{amounts, err})
		_, err = r.connect(holed(3, 7), holed(6, 9)).Statement(r.minute(), marketStall, client.Period{})
		require.Equal(r, api.Hole{FirstHeight: 6, LastHeight: 7, Lost: true}, r.holeIn(err).Hole)
	})
}

func TestALiarCannotKeepAFeedWithOneSmallHoleAfterAnother(t *testing.T) {
	onPaper(t, func(r *rig) {
		for range 20 {
			r.Seal()
		}
		r.payEach(marketStall, 1)
		faltering := r.Gateway(nil)
		faltering.Play(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			if request.URL.Query().Get("from_height") == "20" {
				faltering.Play(nil) // after this one failure
			}
			return servingUpTo(api.Hole{FirstHeight: 20, LastHeight: 20})(w, request, honest)
		})
		liar := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			time.Sleep(10 * time.Second)
			from, _ := strconv.ParseUint(request.URL.Query().Get("from_height"), 10, 64)
			return lacking(api.Hole{FirstHeight: from, LastHeight: from})(w, request, honest)
		})
		must(r.connect(faltering, liar).Statement(r.minute(), marketStall, client.Period{}))
	})
}

// The hole hides only the balance at the cursor, so the dead gateway is not waited for.
func TestAHoleInThePastCanBeAcceptedWhileAGatewayIsDead(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(marketStall, 1, 2)
		time.Sleep(time.Hour)
		period := client.Period{Since: time.Now()}
		r.payEach(marketStall, 3)
		holed, dead := r.Gateway(servingUpTo(api.Hole{FirstHeight: 2, LastHeight: 2, Lost: true})), r.Gateway(always(hanging))
		for _, other := range []*clienttest.Gateway{dead, r.showing(r.Fork(1))} {
			amounts, _, err := r.creditAccepting(r.connect(holed, other), marketStall, client.Cursor{Height: 3}, "")
			require.Equal(r, []any{[]uint64{3}, nil}, []any{amounts, err})
			s, err := r.connect(holed, other).Statement(r.minute(), marketStall, period)
			require.NoError(r, err)
			require.Equal(r, []any{1, false}, []any{len(s.Movements), s.Complete})
		}

		amounts, _, err := r.creditAll(r.connect(holed, dead), marketStall, client.Cursor{Height: 2}, "")
		require.Equal(r, []any{[]uint64(nil), nil}, []any{amounts, err}, "the dead gateway may have what is asked for")
		_, err = r.connect(holed, dead).Statement(r.minute(), marketStall, client.Period{Since: period.Since.Add(-2 * time.Hour)})
		require.False(r, r.holeIn(err).Lost, "a statement does not run to its deadline")

		busy := r.Gateway(always(refusing(api.CodeOverloaded, "")))
		time.AfterFunc(10*time.Second, func() { busy.Play(nil) })
		require.True(r, must(r.connect(holed, busy).Statement(r.minute(), marketStall, period)).Complete, "one that is busy is waited for")
	})
}

func TestAHoleInThePastCanBeAcceptedThoughALiarClaimsToHavePassedIt(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(marketStall, 1, 2)
		time.Sleep(time.Hour)
		period := client.Period{Since: time.Now()}
		r.payEach(marketStall, 3)
		holed, liar := r.Gateway(servingUpTo(api.Hole{FirstHeight: 2, LastHeight: 2, Lost: true})), r.omitting(2)
		for _, gateways := range [][]*clienttest.Gateway{{holed, liar}, {liar, holed}} {
			amounts, _, err := r.creditAccepting(r.connect(gateways...), marketStall, client.Cursor{Height: 3}, "")
			require.Equal(r, []any{[]uint64{3}, nil}, []any{amounts, err})
			s, err := r.connect(gateways...).Statement(r.minute(), marketStall, period)
			require.NoError(r, err)
			require.Equal(r, []any{1, false}, []any{len(s.Movements), s.Complete})

			_, _, err = r.creditAll(r.connect(gateways...), marketStall, client.Cursor{Height: 2}, "")
			require.ErrorIs(r, err, client.ErrOmission, "that payment is asked for")
			_, err = r.connect(gateways...).Statement(r.minute(), marketStall, client.Period{Since: period.Since.Add(-2 * time.Hour)})
			require.ErrorIs(r, err, client.ErrOmission, "that payment is in the period")
		}
		require.True(r, must(r.connect(holed, liar, r.honest).Statement(r.minute(), marketStall, period)).Complete, "an honest gateway fills it")
	})
}

func TestALiarThatClaimsToHavePassedAWantedHoleIsNamedAndCanBeLeftOut(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(marketStall, 1, 2, 3)
		holed, liar := r.Gateway(servingUpTo(api.Hole{FirstHeight: 2, LastHeight: 2, Lost: true})), r.omitting(2)
		c, failures := r.watching(holed, liar)
		_, _, err := r.creditAll(c, marketStall, client.Cursor{}, "")
		require.ErrorIs(r, err, client.ErrOmission)
		blamed := map[string]bool{}
		for len(failures) > 0 {
			if f := <-failures; errors.Is(f.error, client.ErrOmission) {
				blamed[f.gateway] = true
			}
		}
		require.Equal(r, map[string]bool{liar.URL: true}, blamed)

		amounts, _, err := r.creditAccepting(r.connect(holed), marketStall, client.Cursor{}, "")
		require.Equal(r, []any{[]uint64{1, 3}, nil}, []any{amounts, err})
	})
}

// The honest gateway's hole comes between the liar's two refusals, so they are not those of every gateway.
func TestALiarsRefusalsOnBothSidesOfAHoleEndNoCredits(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(shop, 1)
		for range 3 {
			r.Seal()
		}
		r.payEach(shop, 2)
		from := client.Cursor{Height: 2, Known: true, Balance: clienttest.Opening + 1}
		liar := r.Gateway(onReceipts(func(w http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Get("from_height") == "2" {
				clienttest.Reply(w, api.Bundle{Bundle: toHex(&ledger.Bundle{}), NextHeight: 4, More: true})
				return
			}
			refusing(api.CodeNotFound, "")(w, request)
		}))
		amounts, _, err := r.creditAll(r.connect(liar, r.Gateway(lacking(api.Hole{FirstHeight: 2, LastHeight: 2, Lost: true}))), shop, from, "")
		require.Equal(r, []any{[]uint64{2}, nil}, []any{amounts, err})
	})
}
