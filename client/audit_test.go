package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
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

// marketStall is an account that the genesis lacks, unlike the shop.
var marketStall = dev(100)

// payEach has the first account pay these amounts, each in a block of its own.
func (r *rig) payEach(to ledger.Key, amounts ...uint64) {
	for _, amount := range amounts {
		_, nonce := r.Account(dev(0))
		r.Seal(r.sign(0, ledger.Payment{To: to, Amount: amount, Nonce: nonce}))
	}
}

// creditAll credits for 40 s. It returns the amounts, the cursor as a database would give it back, and the error.
func (r *rig) creditAll(c *client.Client, account ledger.Key, from client.Cursor, wait client.Status) (amounts []uint64, _ client.Cursor, err error) {
	var receipt *client.Receipt
	for receipt, err = range c.Incoming(r.within(40*time.Second), account, r.here(from), wait) {
		if err == nil {
			amounts, from = append(amounts, receipt.Transfer.Amount()), client.Cursor{}
			require.NoError(r, json.Unmarshal(must(json.Marshal(receipt.Next())), &from))
		}
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = nil
	}
	return amounts, from, err
}

func TestAnOmittedPaymentIsCreditedOrAnErrorSaysSo(t *testing.T) {
	for _, account := range []ledger.Key{marketStall, shop} {
		for height := uint64(1); height <= 3; height++ {
			onPaper(t, func(r *rig) {
				var from client.Cursor
				if account == shop {
					from = must(r.connect(r.honest).Account(r.minute(), shop)).Next()
				}
				lagging := r.showing(r.Fork(0))
				r.payEach(account, 1, 500, 3)
				liar := r.omitting(height)
				for _, gateways := range [][]*clienttest.Gateway{{liar}, {liar, lagging}, {liar, r.Gateway(always(hanging))}} {
					amounts, _, err := r.creditAll(r.connect(gateways...), account, from, "")
					require.ErrorIs(r, err, client.ErrOmission)
					require.Empty(r, amounts, "no cursor may pass the payment")
				}
				late := r.Gateway(always(refusing(api.CodeCatchingUp, "")))
				time.AfterFunc(10*time.Second, func() { late.Play(nil) })
				amounts, _, err := r.creditAll(r.connect(liar, late), account, from, "")
				require.Equal(r, []any{[]uint64{1, 500, 3}, nil}, []any{amounts, err})
			})
		}
	}
}

func TestAnOmissionComesToLightAcrossARestartAndBehindAnEqualPaymentOut(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(shop, 1)
		_, cursor, _ := r.creditAll(r.connect(r.honest), shop, client.Cursor{}, "")
		require.True(r, cursor.Known)
		hidden := r.Seal(r.sign(1, ledger.Payment{To: shop, Amount: 70}), r.sign(9, ledger.Payment{To: dev(2), Amount: 70 - leastFee}))
		for range 2 { // with nothing after it, and with a payment out
			_, _, err := r.creditAll(r.connect(r.omitting(hidden)), shop, cursor, "")
			require.ErrorContains(r, err, "nonce 0 is missing")
			r.Seal(r.sign(9, ledger.Payment{To: dev(2), Amount: 1, Nonce: 1}))
		}
		amounts, _, err := r.creditAll(r.connect(r.omitting(hidden), r.honest), shop, cursor, "")
		require.Equal(r, []any{[]uint64{70}, nil}, []any{amounts, err})
	})
}

func TestACursorWithNoBalanceIsHeldToTheAccountsBeginning(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(marketStall, 1, 500, 3)
		_, _, err := r.creditAll(r.connect(r.omitting(2)), marketStall, client.Cursor{Height: 2}, "")
		require.ErrorIs(r, err, client.ErrOmission)
		amounts, _, err := r.creditAll(r.connect(r.honest), marketStall, client.Cursor{Height: 2}, "")
		require.Equal(r, []any{[]uint64{500, 3}, nil}, []any{amounts, err})
		amounts, _, err = r.creditAccepting(r.connect(r.Gateway(lacking(api.Hole{FirstHeight: 1, LastHeight: 1, Lost: true}))), marketStall, client.Cursor{Height: 2}, "")
		require.Equal(r, []any{[]uint64{500, 3}, nil}, []any{amounts, err})
	})
}

func TestWithNoKnownBalanceAnyGatewayCanStillShowAnOmission(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(shop, 7, 1, 500, 3)
		amounts, _, err := r.creditAccepting(r.allPlaying(firstBlockLost, r.omitting(3), r.honest), shop, afterFirstBlock, "")
		require.Equal(r, []any{[]uint64{1, 500, 3}, nil}, []any{amounts, err})
		amounts, _, err = r.creditAccepting(r.allPlaying(firstBlockLost, r.honest, r.omitting(3)), shop, afterFirstBlock, "")
		require.Equal(r, []any{[]uint64{1, 500, 3}, nil}, []any{amounts, err})
	})
}

func TestASecondGatewayThatIsDeadOrLiesStopsNoCredit(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(shop, 1, 2)
		back := clienttest.Saying(map[string]any{"/receipts": api.Bundle{Bundle: toHex(&ledger.Bundle{}), More: true}})
		for _, other := range []*clienttest.Gateway{r.Gateway(always(hanging)), r.Gateway(back), r.omitting(1), r.Gateway(crawlingOn)} {
			began := time.Now()
			require.Equal(r, []uint64{1, 2}, r.credits(r.connect(r.honest, other), client.Cursor{}, 2))
			require.LessOrEqual(r, time.Since(began), 5*time.Second)
			began = time.Now()
			require.Len(r, must(r.allPlaying(noOpening, r.honest, other).Statement(r.minute(), shop, client.Period{})).Movements, 2)
			require.LessOrEqual(r, time.Since(began), 5*time.Second)
			c := r.surveyed(r.honest, other)
			began = time.Now()
			r.credits(c, client.Cursor{Height: 1, Known: true, Balance: clienttest.Opening}, 2)
			require.Equal(r, began, time.Now(), "from a known balance no second gateway is needed")
		}
	})
}

func TestAGatewayThatKeepsToAnOldBalanceHoldsNoCreditBack(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.Skew = time.Hour // so its date does not give the old balance away
		r.payEach(shop, 1)
		c := r.surveyed(r.showing(r.Fork(1)), r.honest)
		r.payEach(shop, 2)
		require.Equal(r, []uint64{1, 2}, r.credits(c, client.Cursor{Height: 1, Known: true, Balance: clienttest.Opening}, 2))
	})
}

func TestFeesThatAProducerEarnsAreNoOmissionAndHideNone(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.SetPrices(2, 0)
		producer := must(r.connect(r.honest).Account(r.minute(), shop)).Proof.Header.Producer
		for nonce := range uint64(2) {
			r.Seal(r.sign(0, ledger.Payment{To: producer, Amount: 7, Fee: 9, Nonce: nonce}))
		}
		for receipt := range r.connect(r.honest).Incoming(r.minute(), producer, client.Cursor{}, "") {
			amounts, _, err := r.creditAll(r.connect(r.saying(map[string]any{"/tenures": api.Tenures{}}), r.honest), producer, receipt.Next(), "")
			require.Equal(r, []any{[]uint64{7}, nil}, []any{amounts, err})
			_, _, err = r.creditAll(r.connect(r.omitting(3)), producer, receipt.Next(), "")
			require.ErrorIs(r, err, client.ErrOmission)
			break
		}
	})
}

// anchoring returns a gateway that calls every block final, and leaves one out when it is asked for the final ones.
func (r *rig) anchoring(omitted uint64) *clienttest.Gateway { return r.Gateway(r.anchors(omitted)) }

func (r *rig) anchors(omitted uint64) clienttest.Trick {
	return func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
		return request.URL.Query().Get("status") == api.Final && clienttest.Editing("/receipts", func(reply *api.Bundle) {
			bundle := must(fromHex(reply.Bundle, ledger.ParseBundle))
			bundle.Blocks = slices.DeleteFunc(bundle.Blocks, func(b ledger.BundledBlock) bool { return b.Header.Height == omitted })
			for i, b := range bundle.Blocks {
				signed := ledger.Signed{Head: ledger.Head{Header: b.Header}, Certificate: b.Certificate}
				bundle.Blocks[i].Settlement = new(ledger.Settlement)
				(&paperChain{genesis: r.Genesis}).bury(bundle.Blocks[i].Settlement, signed.Anchor(), 6, r.Genesis.Base.EasiestBits)
			}
			reply.Bundle = toHex(bundle)
		})(w, request, honest)
	}
}

func (r *rig) withBase(base baseFunc, gateways ...*clienttest.Gateway) *client.Client {
	config := r.config(gateways...)
	config.Base = base
	return must(client.New(config))
}

func holdsAll(context.Context) (bool, error) { return true, nil }

func TestNoFinalPaymentIsOmittedThatWasSeenConfirmed(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(marketStall, 1, 500, 3)
		for height := uint64(1); height <= 3; height++ {
			_, _, err := r.creditAll(r.withBase(holdsAll, r.anchoring(height)), marketStall, client.Cursor{}, client.Final)
			require.ErrorIs(r, err, client.ErrOmission)
			amounts, cursor, err := r.creditAll(r.withBase(holdsAll, r.anchoring(height), r.anchoring(0)), marketStall, client.Cursor{}, client.Final)
			require.Equal(r, []any{[]uint64{1, 500, 3}, uint64(504), nil}, []any{amounts, cursor.Balance, err})
		}
	})
}

func TestNoFinalPaymentIsOmittedThatWasAnchoredAfterItWasFound(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(marketStall, 1, 500, 3)
		noneYet := clienttest.Editing("/receipts", func(reply *api.Bundle) {
			bundle := must(fromHex(reply.Bundle, ledger.ParseBundle))
			bundle.Blocks = nil
			*reply = api.Bundle{Bundle: toHex(bundle)}
		})
		anchoringLate := func(omitted uint64) *clienttest.Gateway {
			return r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
				if query := request.URL.Query(); query.Get("status") == api.Final && query.Get("incoming") == "false" {
					return noneYet(w, request, honest)
				}
				return r.anchors(omitted)(w, request, honest)
			})
		}
		for height := uint64(1); height <= 3; height++ {
			_, _, err := r.creditAll(r.withBase(holdsAll, anchoringLate(height)), marketStall, client.Cursor{}, client.Final)
			require.ErrorIs(r, err, client.ErrOmission)
			require.ErrorContains(r, err, "is missing")
			amounts, cursor, err := r.creditAll(r.withBase(holdsAll, anchoringLate(height), anchoringLate(0)), marketStall, client.Cursor{}, client.Final)
			require.Equal(r, []any{[]uint64{1, 500, 3}, uint64(504), nil}, []any{amounts, cursor.Balance, err})
		}
	})
}

func TestAWaitForFinalLeavesOnlyAGatewayThatHoldsAPaymentBack(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(marketStall, 1, 2)
		quiet := func() *clienttest.Gateway { return r.Gateway(nil) } // its receipts have no anchors
		amounts, _, err := r.creditAll(r.withBase(holdsAll, quiet(), r.anchoring(0)), marketStall, client.Cursor{}, client.Final)
		require.Equal(r, []any{[]uint64{1, 2}, nil}, []any{amounts, err})

		other := quiet()
		amounts, _, _ = r.creditAll(r.withBase(holdsAll, quiet(), other), marketStall, client.Cursor{}, client.Final)
		require.Empty(r, amounts)
		for _, probe := range unsurveyed(other) {
			require.Equal(r, "1", probe.URL.Query().Get("limit"))
		}
	})
}

func TestAnOmissionBeforeAHoleIsCreditedOnceTheHoleIsFilled(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.Stalled = true // no empty block may shift the heights
		r.payEach(marketStall, 500, 1, 3)
		holed := servingUpTo(api.Hole{FirstHeight: 3, LastHeight: 1 << 30, Lost: true})
		liar := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			request.URL.RawQuery = strings.Replace(request.URL.RawQuery, "from_height=1&", "from_height=2&", 1)
			return holed(w, request, honest)
		})
		amounts, _, err := r.creditAccepting(r.connect(liar, r.Gateway(holed)), marketStall, client.Cursor{}, "")
		require.Equal(r, []any{[]uint64{500, 1}, nil}, []any{amounts, err})
		_, cursor, err := r.creditAll(r.connect(liar), marketStall, client.Cursor{}, "")
		require.Equal(r, api.Hole{FirstHeight: 3, LastHeight: 3, Lost: true}, r.holeIn(err).Hole)
		amounts, _, err = r.creditAll(r.connect(r.honest), marketStall, cursor, "")
		require.Equal(r, []any{[]uint64{500, 1, 3}, nil}, []any{amounts, err})
	})
}

func TestABacklogTooLongToHoldIsCreditedWholeOrAnErrorSaysSo(t *testing.T) {
	for _, account := range []ledger.Key{marketStall, shop} {
		onPaper(t, func(r *rig) {
			r.payEach(account, 1, 500, 3, 4, 5)
			liar := r.misreading(func(_ *string, query url.Values) {
				query.Set("limit", "1")
				if query.Get("from_height") == "2" {
					query.Set("from_height", "3")
				}
			})
			amounts, cursor, err := r.creditAll(r.connect(liar, r.honest).HoldAtMost(2), account, client.Cursor{}, "")
			require.Equal(r, []any{[]uint64{1, 500, 3, 4, 5}, true, nil}, []any{amounts, cursor.Known, err})
			amounts, _, err = r.creditAll(r.connect(liar).HoldAtMost(2), account, client.Cursor{}, "")
			require.Equal(r, []any{0, true}, []any{len(amounts), errors.Is(err, client.ErrOmission)}, "no cursor may pass the payment")
		})
	}
}

func TestALongBacklogNeedsTenuresOnlyIfItsAccountEarnedFees(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(shop, 1, 2, 3, 4, 5)
		oneByOne := func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			if query := request.URL.Query(); query.Has("from_index") {
				query.Set("limit", "1")
				request.URL.RawQuery = query.Encode()
			}
			return false
		}
		noTenures := clienttest.Saying(map[string]any{"/tenures": api.NewProblem(api.CodeUnavailable, "this gateway keeps only recent blocks")})
		light := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			return oneByOne(w, request, honest) || noTenures(w, request, honest)
		})
		amounts, _, err := r.creditAll(r.connect(light).HoldAtMost(2), shop, client.Cursor{}, "")
		require.Equal(r, []any{[]uint64{1, 2, 3, 4, 5}, nil}, []any{amounts, err})

		producer := must(r.connect(r.honest).Account(r.minute(), shop)).Proof.Header.Producer
		r.payEach(producer, 6)
		r.Seal(r.sign(1, ledger.Payment{To: shop, Amount: 1, Fee: 900}))
		r.payEach(producer, 7, 8, 9, 10)
		require.EqualValues(r, 940-leastFee, must(r.connect(r.honest).Account(r.minute(), producer)).Balance)
		amounts, _, err = r.creditAll(r.connect(r.Gateway(oneByOne)).HoldAtMost(2), producer, client.Cursor{}, "")
		require.Equal(r, []any{[]uint64{6, 7, 8, 9, 10}, nil}, []any{amounts, err})
	})
}

func TestAStatementOfAnyPeriodIsHeldToAKnownBalance(t *testing.T) {
	for _, account := range []ledger.Key{marketStall, shop} {
		onPaper(t, func(r *rig) {
			latest, _ := r.connect(r.honest).Account(r.minute(), account) // the stall has yet to be paid
			known := latest.Next()
			var days []time.Time
			for _, amount := range []uint64{1, 500, 3} {
				days = append(days, time.Now())
				r.payEach(account, amount)
				time.Sleep(24 * time.Hour)
			}
			for day := range 2 {
				period := client.Period{Since: days[day], Until: days[day+1]}
				_, err := r.connect(r.omitting(2)).StatementFrom(r.minute(), account, period, known)
				require.ErrorIs(r, err, client.ErrOmission)
				s := must(r.connect(r.omitting(2), r.honest).StatementFrom(r.minute(), account, period, known))
				require.Equal(r, []any{true, 1, known.Balance, s.Closing}, []any{s.Complete, len(s.Movements), s.Opening, s.Next.Balance})
				known = s.Next
			}
			_, err := r.connect(r.honest).StatementFrom(r.minute(), account, client.Period{Since: days[1]}, known)
			require.ErrorContains(r, err, "the period begins before")
			known.Balance++
			_, err = r.connect(r.honest).StatementFrom(r.minute(), account, client.Period{Since: days[2]}, known)
			require.ErrorContains(r, err, "are not the account's")

			_, err = r.connect(r.omitting(3)).Statement(r.minute(), account, client.Period{Since: days[1]})
			require.ErrorIs(r, err, client.ErrOmission)
			s, err := r.allPlaying(noOpening, r.omitting(3)).Statement(r.minute(), account, client.Period{Since: days[1]})
			require.True(r, account == shop && !s.Complete && !s.Next.Known || errors.Is(err, client.ErrOmission))
			s = must(r.connect(r.Gateway(lacking(api.Hole{FirstHeight: 1, LastHeight: 1, Lost: true}))).Statement(r.minute(), account, client.Period{Since: days[1]}))
			require.Equal(r, []any{2, false}, []any{len(s.Movements), s.Complete}, "a hole before the period stops nothing")
		})
	}
}

func TestAStatementWithNoKnownBalanceHasAllThatAnyGatewayProves(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.Seal()
		time.Sleep(time.Hour)
		period := client.Period{Since: time.Now()}
		r.Seal(r.sign(9, ledger.Payment{To: dev(1), Amount: 70}))
		r.payEach(shop, 500)
		late := r.Gateway(clienttest.Editing("/transfers", func(h *api.History) { h.FromHeight = 4 }))
		for _, liar := range []*clienttest.Gateway{r.omitting(3), late} {
			s := must(r.allPlaying(noOpening, liar, r.honest).Statement(r.minute(), shop, period))
			require.Equal(r, []any{uint64(clienttest.Opening), 2}, []any{s.Opening, len(s.Movements)})
		}
	})
}

// crawlingOn always has more, one index further on.
func crawlingOn(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
	if !strings.HasSuffix(request.URL.Path, "/receipts") {
		return false
	}
	time.Sleep(100 * time.Millisecond)
	index, _ := strconv.ParseUint(request.URL.Query().Get("from_index"), 10, 32)
	clienttest.Reply(w, api.Bundle{Bundle: toHex(&ledger.Bundle{}), NextHeight: 1, NextIndex: uint32(index) + 1, More: true})
	return true
}

func TestAGatewayThatCrawlsHoldsUpNoStatement(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.Seal()
		r.Seal()
		must(r.allPlaying(noOpening, r.Gateway(crawlingOn), r.honest).Statement(r.minute(), shop, client.Period{}))
	})
}

func TestAnAuditTakesNoReceiptFromBeforeItsPlace(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.trade()
		again := r.misreading(func(_ *string, query url.Values) { query.Set("from_height", "1") })
		require.Equal(r, []uint64{2, 3}, r.credits(r.connect(r.honest, again), client.Cursor{Height: 2}, 2))
	})
}

func TestAGatewayThatStartsAgainHasNothingCreditedTwice(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(shop, 7, 1, 2)
		again := r.misreading(func(_ *string, query url.Values) {
			if query.Get("from_height") == "2" {
				query.Set("limit", "1")
			}
			query.Set("from_height", "2")
		})
		_, _, err := r.creditAll(r.allPlaying(firstBlockLost, r.honest), shop, afterFirstBlock, "")
		amounts, _, _ := r.creditAll(r.allPlaying(firstBlockLost, again), shop, r.holeIn(err).Next(), "") // where no sum would show it
		require.Empty(r, amounts)
	})
}

// onReceipts answers requests for receipts so, and all else truly.
func onReceipts(answer func(http.ResponseWriter, *http.Request)) clienttest.Trick {
	return func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
		return strings.HasSuffix(request.URL.Path, "/receipts") && always(answer)(w, request, honest)
	}
}

func TestOneGatewaysWordThatThereIsNothingBindsNoOther(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(marketStall, 1, 2, 3)
		liar := r.Gateway(onReceipts(func(w http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Get("from_height") == "1" {
				clienttest.Reply(w, api.Bundle{Bundle: toHex(&ledger.Bundle{}), NextHeight: 3, More: true})
			}
		}))
		must(r.connect(liar, r.honest).Statement(r.minute(), marketStall, client.Period{}))
		require.Equal(r, "1", unsurveyed(r.honest)[0].URL.Query().Get("from_height"))
	})
}

func TestAFeedGetsPastOneRefusalAndObeysRetryAfter(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(marketStall, 1)
		denying, busy := r.Gateway(onReceipts(refusing(api.CodeNotFound, ""))), r.Gateway(onReceipts(refusing(api.CodeOverloaded, "20")))
		time.AfterFunc(time.Second, func() { busy.Play(nil) })
		began := time.Now()
		must(r.connect(denying, busy).Statement(r.minute(), marketStall, client.Period{}))
		require.GreaterOrEqual(r, time.Since(began), 20*time.Second)
		_, err := r.connect(denying, denying).Statement(r.minute(), marketStall, client.Period{})
		require.True(r, client.IsNotFound(err), err)
	})
}

func TestAFeedStopsAtAReceiptUnderUnknownRules(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(marketStall, 1)
		upgrading := r.misreading(func(*string, url.Values) {
			r.SetSettings(func(s *ledger.Settings) { s.RuleVersion = 99 })
			r.payEach(marketStall, 2)
		})
		_, err := r.connect(upgrading).Statement(r.minute(), marketStall, client.Period{})
		require.ErrorIs(r, err, ledger.ErrUnknownRules)
	})
}

// trickling returns a gateway that gives one receipt in three seconds.
func (r *rig) trickling() *clienttest.Gateway {
	return r.misreading(func(_ *string, query url.Values) {
		time.Sleep(3 * time.Second)
		query.Set("limit", "1")
	})
}

func TestAGatewayThatTricklesHoldsUpNoStatement(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(marketStall, slices.Repeat([]uint64{1}, 12)...)
		must(r.connect(r.trickling(), r.honest).Statement(r.within(25*time.Second), marketStall, client.Period{}))
	})
}

func TestALiarThatIsQuickerThanTheHonestGatewayStopsNoStatement(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(marketStall, slices.Repeat([]uint64{1}, 12)...)
		require.Len(r, must(r.connect(r.trickling(), r.omitting(12)).Statement(r.within(time.Hour), marketStall, client.Period{})).Movements, 12)
	})
}

// The liar leaves a payment out, so that fees are looked for, and then draws that search out.
func TestAFalseListOfTenuresStopsNoCredit(t *testing.T) {
	for _, lie := range []func(before uint64) api.Tenures{
		func(before uint64) api.Tenures {
			return api.Tenures{Tenures: []api.Tenure{{Producer: marketStall.String(), FirstHeight: 1, LastHeight: before}}}
		},
		func(before uint64) api.Tenures { return api.Tenures{Next: before - 1} },
	} {
		for _, delay := range []time.Duration{3 * time.Second, 300 * time.Millisecond} { // at the shorter, no second gateway is asked
			onPaper(t, func(r *rig) {
				r.payEach(marketStall, 500)
				for range 3 * time.Minute / delay {
					r.Seal()
				}
				liar := r.Gateway(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
					if isSurvey(request) || request.URL.Query().Has("proof") { // or the client would turn to the honest gateway for being quicker
						return false
					}
					delayed(delay)(w, request, nil)
					before, _ := strconv.ParseUint(request.URL.Query().Get("before"), 10, 64)
					return clienttest.Saying(map[string]any{"/tenures": lie(before), "/receipts": api.Bundle{Bundle: toHex(&ledger.Bundle{}), NextHeight: 999}})(w, request, nil)
				})
				for _, err := range r.connect(liar, r.honest).Incoming(r.within(90*time.Second), marketStall, client.Cursor{}, "") {
					require.NoError(r, err)
					break
				}
			})
		}
	}
}

func TestARefusalToListTenuresEndsNoCreditsWhileTheHonestGatewayIsBusy(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(shop, 1, 1)
		liar := r.saying(map[string]any{"/tenures": api.NewProblem(api.CodeNotFound, "no")})
		busy := r.saying(map[string]any{"/tenures": api.NewProblem(api.CodeOverloaded, "not now")})
		time.AfterFunc(10*time.Second, func() { busy.Play(nil) })
		amounts, _, err := r.creditAccepting(r.allPlaying(firstBlockLost, liar, busy), shop, afterFirstBlock, "")
		require.Equal(r, []any{[]uint64{1}, nil}, []any{amounts, err})
	})
}

func TestARefusalToDateAPeriodEndsNoStatementWhileTheHonestGatewayIsBusy(t *testing.T) {
	onPaper(t, func(r *rig) {
		period := client.Period{Since: time.Now()}
		r.payEach(shop, 1)
		liar := r.saying(map[string]any{"/transfers": api.NewProblem(api.CodeNotFound, "no")})
		busy := r.saying(map[string]any{"/transfers": api.NewProblem(api.CodeOverloaded, "not now")})
		time.AfterFunc(10*time.Second, func() { busy.Play(nil) })
		_, err := r.allPlaying(noOpening, liar, busy).Statement(r.minute(), shop, period)
		require.NoError(r, err)
	})
}
