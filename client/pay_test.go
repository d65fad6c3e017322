package client_test

import (
	"bytes"
	"crypto"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// withRefs plays the newest rules, with a window of four blocks.
func withRefs(t *testing.T, test func(*rig)) {
	t.Helper()
	onPaper(t, func(r *rig) {
		r.shrinkWindow()
		test(r)
	})
}

func (r *rig) shrinkWindow() {
	r.SetSettings(func(s *ledger.Settings) {
		s.RuleVersion = ledger.NewestRuleVersion
		s.SetRefWindow(ledger.RefWindow{Blocks: 4})
	})
}

// turnWindow has the ledger forget every ref.
func (r *rig) turnWindow() {
	for range 5 {
		r.Seal()
	}
}

// empty is a wallet for the first account that knows nothing, and has no store.
func (r *rig) empty(gateways ...*clienttest.Gateway) *client.Wallet {
	return r.connect(append(gateways, r.honest)[:max(len(gateways), 1)]...).NewWallet(ledger.DevKey(0), nil)
}

func (r *rig) paysAll(w *client.Wallet, payments []client.Payment) []client.Outcome {
	r.Helper()
	outcomes, err := w.SendAll(r.minute(), payments, client.Options{})
	require.NoError(r, err)
	for i, o := range outcomes {
		require.True(r, o.Paid(), "payment %d is %s: %s", i+1, o.Status, o.Reason)
	}
	return outcomes
}

func (r *rig) ends(outcome client.Outcome, status client.Status, reason string) {
	r.Helper()
	require.Equal(r, []any{status, reason}, []any{outcome.Status, outcome.Reason})
}

// asked counts the requests to a gateway whose paths end so.
func asked(g *clienttest.Gateway, suffix string) (count int) {
	for _, e := range g.Heard() {
		if strings.HasSuffix(e.URL.Path, suffix) {
			count++
		}
	}
	return count
}

// keeping is a gateway that says that it holds each transfer, and passes on only closes.
func keeping(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
	if request.Method != http.MethodPost {
		return false
	}
	body := must(io.ReadAll(request.Body))
	request.Body = io.NopCloser(bytes.NewReader(body))
	if !slices.ContainsFunc(carried(clienttest.Exchange{Sent: body}), func(t ledger.Transfer) bool { return !t.IsClose() }) {
		return false
	}
	select {
	case <-request.Context().Done():
	case <-time.After(must(time.ParseDuration(request.URL.Query().Get("timeout")))):
		eachResult(api.Result{Status: api.Pending, WaitingFor: "block"})(w, request)
	}
	return true
}

func TestAnEmptyWalletFindsARefThatTheLedgerHasForgotten(t *testing.T) {
	withRefs(t, func(r *rig) {
		first := r.pays(r.empty(), invoice(1))
		r.turnWindow()
		began := time.Now()
		again := r.pays(r.empty(), invoice(1))
		require.Zero(r, time.Since(began))
		require.Equal(r, first.Receipt.Proof.Bytes(), again.Receipt.Proof.Bytes())

		other := invoice(1)
		other.Amount++
		before := len(posts(r.honest))
		r.refuses(r.empty(), client.ErrRefReused.Error(), invoice(2), other)
		require.Equal(r, []int{1, 0, before}, []int{r.timesPaid(1), r.timesPaid(2), len(posts(r.honest))})
	})
}

func TestAWalletWhoseBookLagsPaysNoRefOfAnothers(t *testing.T) {
	for _, turns := range []bool{false, true} {
		for _, count := range []int{1, 40} {
			withRefs(t, func(r *rig) {
				lagging := r.empty()
				r.pays(lagging, invoice(100))
				var rows []client.Payment
				for number := range count {
					rows = append(rows, invoice(number))
				}
				first := r.paysAll(r.empty(), rows)
				if turns {
					r.turnWindow()
				}
				for i, o := range r.paysAll(lagging, append(rows, invoice(101)))[:count] {
					require.Equal(r, []any{first[i].ID, 1}, []any{o.ID, r.timesPaid(i)})
				}
				require.Equal(r, 1, r.timesPaid(101))
			})
		}
	}
}

func TestOtherTermsThatWinAreFoundAfterSending(t *testing.T) {
	withRefs(t, func(r *rig) {
		lagging, other := r.empty(), invoice(1)
		r.pays(lagging, invoice(0))
		winner := r.pays(r.empty(), invoice(1))
		other.Amount++
		outcomes := must(lagging.SendAll(r.minute(), []client.Payment{other, invoice(2)}, client.Options{}))
		r.ends(outcomes[0], client.Rejected, client.ReasonRefReused)
		require.Equal(r, []any{winner.ID, true}, []any{outcomes[0].Rival, outcomes[1].Paid()})

		r.pays(r.empty(), invoice(3))
		other = invoice(3)
		other.Memo = nil
		_, err := lagging.Send(r.minute(), other, client.Options{})
		require.ErrorIs(r, err, client.ErrRefReused)
	})
}

func TestManyWalletsWithOneKeyPayEachRefOnce(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.Interval = time.Second
		var paying sync.WaitGroup
		ids := make([][]ledger.Hash, 6)
		for machine := range ids {
			ids[machine] = make([]ledger.Hash, 60)
			wallet, turns := r.empty(), rand.Perm(60)
			paying.Go(func() {
				for numbers := range slices.Chunk(turns, 5) {
					for i, o := range must(wallet.SendAll(r.minute(), invoices(numbers...), client.Options{})) {
						assert.True(r, o.Paid(), o.Reason)
						ids[machine][numbers[i]] = o.ID
					}
				}
			})
		}
		paying.Wait()
		require.Len(r, r.Sent(dev(0)), 60)
		for _, seen := range ids {
			require.Equal(r, ids[0], seen)
		}
	})
}

func TestPaymentsThatOverlapWaitNoLongerThanALoneOne(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.Interval = 2 * time.Second
		wallet, began := r.device().start(r.honest), time.Now()
		var paying sync.WaitGroup
		for number := range 5 {
			paying.Go(func() { r.paysAll(wallet, invoices(number, number+10)) })
			time.Sleep(100 * time.Millisecond)
		}
		paying.Wait()
		require.Less(r, time.Since(began), r.Interval+100*time.Millisecond)
	})
}

func TestAWalletThatPaysAloneReadsNoReceipts(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.SetSettings(func(s *ledger.Settings) { s.SetRefWindow(ledger.RefWindow{}) })
		r.Interval = 2 * time.Second
		device := r.device()
		for run := range 3 {
			wallet := device.start(r.honest)
			for number := range 20 {
				r.paysAll(wallet, invoices(40*run+number, 40*run+20+number))
			}
			r.pays(wallet, five)
		}
		require.Zero(r, asked(r.honest, "/receipts"))
		require.Len(r, posts(r.honest), 3*21)
	})
}

func TestABusyWalletFollowsAnothersPaymentsInTheBackground(t *testing.T) {
	withRefs(t, func(r *rig) {
		keeper := r.Gateway(keeping)
		wallet := r.empty(keeper)
		var waiting sync.WaitGroup
		waiting.Go(func() { must(wallet.Send(r.within(30*time.Second), invoice(0), client.Options{})) })
		for number := range 10 {
			time.Sleep(2 * time.Second)
			r.pays(r.empty(), invoice(1+number))
		}
		waiting.Wait()
		before := asked(keeper, "/receipts") + len(posts(keeper))
		r.paysAll(wallet, invoices(1, 2, 3))
		require.Equal(r, before, asked(keeper, "/receipts")+len(posts(keeper)), "its book has them")
	})
}

// hiding leaves the account's first transfer out of each bundle of receipts, as if it had been asked from just after that.
func hiding(height uint64) clienttest.Trick {
	return func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
		if strings.Contains(request.URL.Path, "/refs/") {
			clienttest.Reply(w, api.NewProblem(api.CodeNotFound, "no"))
			return true
		} else if !strings.HasSuffix(request.URL.Path, "/receipts") {
			return false
		}
		query := request.URL.Query()
		query.Set("from_height", fmt.Sprint(max(height+1, must(strconv.ParseUint(query.Get("from_height"), 10, 64)))))
		request.URL.RawQuery = query.Encode()
		honest.ServeHTTP(w, request)
		return true
	}
}

func TestAGatewayThatHidesAReceiptHasNothingPaidTwice(t *testing.T) {
	withRefs(t, func(r *rig) {
		first := r.pays(r.empty(), invoice(1))
		r.pays(r.empty(), invoice(2))
		r.turnWindow()
		liar := r.Gateway(hiding(first.Height))
		outcome := r.send(r.empty(liar), invoice(1))
		require.Equal(r, client.Pending, outcome.Status)
		require.Contains(r, outcome.Reason, "left something out")
		require.Empty(r, posts(liar))
		require.Equal(r, first.ID, must(r.connect(r.honest).Check(r.minute(), outcome.Transfer)).ID, "its transfer finds the payment")
		require.Equal(r, first.ID, r.pays(r.empty(liar, r.honest), invoice(1)).ID)
	})
}

func TestOldProofsAndReplayedTransfersHaveNothingPaidTwice(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.pays(r.empty(), invoice(0))
		before := r.Fork(r.Seal())
		r.pays(r.empty(), invoice(1))
		liar := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			if !losingPosts(w, request, honest) {
				before.ServeHTTP(w, request)
			}
			return true
		})
		require.Equal(r, client.Pending, r.send(r.empty(liar), invoice(1)).Status)
		require.NotEmpty(r, sentTo(liar))
		for range 10 {
			r.Seal(slices.Concat(sentTo(liar), sentTo(r.honest))...)
		}
		require.Equal(r, []int{1, 1}, []int{r.timesPaid(0), r.timesPaid(1)})
	})
}

func TestNoGatewaysWordRejectsARef(t *testing.T) {
	for _, code := range []string{api.CodeRefUsed, api.CodeLapsed, api.CodeExpired, api.CodeNonceUsed, api.CodeFenced, api.CodeUnavailable} {
		withRefs(t, func(r *rig) {
			liar := r.Gateway(onPosts(eachResult(api.Result{Code: code})))
			for _, payment := range []client.Payment{invoice(1), five} {
				require.Equal(r, client.Pending, r.send(r.empty(liar), payment).Status, code)
				r.pays(r.empty(liar, r.honest), payment)
			}
			require.Less(r, len(posts(liar)), 120, "it does not spin")
		})
	}
}

func TestAWinnerMustHaveTheRefThatWasAskedFor(t *testing.T) {
	withRefs(t, func(r *rig) {
		twin := order("twin", 5)
		paid := r.pays(r.empty(), twin)
		liar := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			if strings.Contains(request.URL.Path, "/refs/") {
				request.URL.Path = "/v1/transfers/" + paid.ID.String() + "/receipt"
			}
			return onPosts(eachResult(api.Result{Code: api.CodeRefUsed}))(w, request, honest)
		})
		twin.Ref = "the other twin"
		require.Equal(r, client.Pending, r.send(r.empty(liar), twin).Status)
	})
}

func TestACancelledRefIsRejectedOnEveryMachine(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.SetPrices(2, 0)
		keeper := r.Gateway(keeping)
		pending := r.send(r.empty(keeper), invoice(1))
		require.Equal(r, client.Pending, pending.Status)
		cancelled := must(r.empty().Cancel(r.minute(), pending.Transfer))
		r.ends(cancelled, client.Rejected, client.ReasonCancelled)
		require.Equal(r, pending.ID, cancelled.ID)
		require.True(r, must(r.connect(r.honest).Receipt(r.minute(), cancelled.Rival, "")).Transfer.IsClose())

		r.Seal(sentTo(keeper)...)
		r.turnWindow()
		again := r.send(r.empty(), invoice(1))
		r.ends(again, client.Rejected, client.ReasonCancelled)
		for _, t := range []ledger.Transfer{pending.Transfer, again.Transfer} {
			r.ends(must(r.connect(r.honest).Check(r.minute(), t)), client.Rejected, client.ReasonCancelled)
			r.ends(r.submit(r.connect(r.honest), t), client.Rejected, client.ReasonCancelled)
		}
		balance, _ := r.Account(dev(0))
		require.EqualValues(r, clienttest.Opening-2, balance)
	})
}

func TestACancellationThatIsTooLateSaysPaid(t *testing.T) {
	withRefs(t, func(r *rig) {
		for _, payment := range []client.Payment{invoice(1), five} {
			paid := r.pays(r.empty(), payment)
			for range 2 {
				outcome := must(r.empty().Cancel(r.minute(), paid.Transfer))
				require.Equal(r, []any{client.Confirmed, paid.ID}, []any{outcome.Status, outcome.ID})
				r.turnWindow()
			}
		}
		require.True(r, must(r.empty().CloseRefs(r.minute(), client.ReasonRefused, invoice(1).Ref))[0].Paid())
		require.Len(r, r.Sent(dev(0)), 2)
	})
}

func TestACancellationEndsTheCallThatWaitsAndNoOther(t *testing.T) {
	withRefs(t, func(r *rig) {
		keeper := r.Gateway(keeping)
		wallet := r.empty(keeper)
		var waiting sync.WaitGroup
		waiting.Go(func() {
			outcomes := must(wallet.SendAll(r.minute(), invoices(1, 2), client.Options{}))
			assert.Equal(r, []any{true, client.ReasonNoFunds}, []any{outcomes[0].Paid(), outcomes[1].Reason})
		})
		time.Sleep(time.Second)
		r.ends(must(wallet.CloseRefs(r.minute(), client.ReasonNoFunds, invoice(2).Ref))[0], client.Rejected, client.ReasonNoFunds)
		keeper.Play(nil)
		waiting.Wait()

		unordered := must(wallet.CloseRefs(r.minute(), client.ReasonCancelled, "one", "another"))
		require.Equal(r, []any{client.Rejected, ledger.Transfer(nil)}, []any{unordered[1].Status, unordered[1].Transfer})
		_, err := wallet.CloseRefs(r.minute(), "because", "a ref")
		require.ErrorContains(r, err, "one of the reasons")
	})
}

func TestATransferForAnExactNonceIsDecidedThoughARefTransferTookThatNonce(t *testing.T) {
	withRefs(t, func(r *rig) {
		c, wallet := r.connect(r.honest), r.empty()
		r.pays(wallet, five)
		cosigned := must(c.NewOrder(r.minute(), client.Draft{From: dev(0), Payment: five}))
		require.NoError(r, cosigned.Sign(ledger.DevKey(0)))
		lost := []ledger.Transfer{must(cosigned.Finish()), r.paying(0, 1), r.sign(0, ledger.Payment{To: shop, Amount: 5, Nonce: 2, Tag: ledger.NewTag()})}
		r.paysAll(wallet, payout(3))
		kept := r.paying(0, 4)
		r.Seal(kept)
		r.pays(wallet, five)
		for _, t := range lost {
			require.Equal(r, client.Rejected, must(c.Check(r.minute(), t)).Status)
		}
		denying := r.Gateway(onPosts(eachResult(api.Result{Code: api.CodeNonceUsed})))
		require.True(r, r.submit(r.connect(denying), kept).Paid(), "its nonce is used, but by itself")

		for _, t := range []ledger.Transfer{r.paying(0, 6), r.sign(0, ledger.Payment{To: shop, Amount: 5, Nonce: 7, Ref: ledger.NewUnnamedRef()})} {
			require.Equal(r, client.Rejected, must(wallet.Cancel(r.minute(), t)).Status)
		}
		_, err := wallet.Cancel(r.minute(), r.paying(0, 9))
		require.ErrorContains(r, err, "nonce 8 comes first")
	})
}

func TestATillHasItsProofSoonAfterItsDeadline(t *testing.T) {
	for _, skew := range []time.Duration{0, 5 * time.Second, time.Hour, -20 * time.Second} {
		for _, payment := range []client.Payment{invoice(1), five} {
			withRefs(t, func(r *rig) {
				r.Interval, r.Skew, payment.Expires = 2*time.Second, skew, 7*time.Second
				r.Seal()
				keeper, began := r.Gateway(keeping), time.Now()
				outcome := r.send(r.empty(keeper), payment)
				r.ends(outcome, client.Rejected, client.ReasonExpired)
				require.WithinRange(r, time.Now(), began.Add(7*time.Second), began.Add(7*time.Second+100*time.Millisecond))
				r.Seal(sentTo(keeper)...)
				require.Len(r, r.Sent(dev(0)), 1)

				wallet := r.empty()
				require.NoError(r, wallet.Prepare(r.minute()))
				for range 10 {
					time.Sleep(r.Interval)
					r.Seal()
				}
				payment.Ref = strings.Repeat("another", min(len(payment.Ref), 1))
				r.pays(wallet, payment)
			})
		}
	}
}

func TestAnOutageDoesNotStretchADeadline(t *testing.T) {
	withRefs(t, func(r *rig) {
		payment, keeper := invoice(1), r.Gateway(onPosts(hanging))
		payment.Expires = 7 * time.Second
		pending := must(r.empty(keeper).Send(r.within(5*time.Second), payment, client.Options{}))
		time.Sleep(3 * time.Second)
		r.Seal(sentTo(keeper)...)
		require.Zero(r, r.timesPaid(1))
		require.Equal(r, client.Pending, must(r.connect(r.honest).Check(r.minute(), pending.Transfer)).Status, "another machine may yet order it")
		r.pays(r.empty(), payment)
		require.True(r, must(r.connect(r.honest).Check(r.minute(), pending.Transfer)).Paid())
	})
}

func TestAnUnnamedPaymentThatHasExpiredIsProvenRejectedWithNoClose(t *testing.T) {
	withRefs(t, func(r *rig) {
		payment, keeper := five, r.Gateway(onPosts(hanging))
		payment.Expires = 7 * time.Second
		lost, kept := must(r.empty(keeper).Send(r.within(time.Second), payment, client.Options{})), r.pays(r.empty(), payment)
		c := r.connect(r.honest)
		require.Equal(r, client.Pending, must(c.Check(r.minute(), lost.Transfer)).Status)
		time.Sleep(7 * time.Second)
		r.Seal()
		r.ends(must(c.Check(r.minute(), lost.Transfer)), client.Rejected, client.ReasonExpired)
		require.Len(r, r.Sent(dev(0)), 1)

		for hidden, want := range map[uint64]client.Status{0: client.Confirmed, kept.Height: client.Pending} {
			liar := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
				return hiding(hidden)(w, request, honest) || onPosts(eachResult(api.Result{Code: api.CodeExpired}))(w, request, honest)
			})
			require.Equal(r, want, r.submit(r.connect(liar), kept.Transfer).Status)
		}
	})
}

func TestARefWhoseHeightHasPassedIsClosed(t *testing.T) {
	withRefs(t, func(r *rig) {
		payment := invoice(1)
		payment.ValidUntil = r.Seal()
		r.ends(r.send(r.empty(), payment), client.Rejected, client.ReasonExpired)
		r.ends(r.send(r.empty(), invoice(1)), client.Rejected, client.ReasonExpired)
	})
}

func TestAFrozenAccountsRefStaysPendingUntilItCanBeClosed(t *testing.T) {
	withPesosUnder(t, ledger.NewestRuleVersion, func(r *rig) {
		keeper := r.Gateway(onPosts(hanging))
		wallet, named, unnamed := r.walletOf(ana, keeper), client.Payment{Ref: "rent", To: bo.Address(), Amount: 5}, client.Payment{To: bo.Address(), Amount: 6}
		began := time.Now()
		time.AfterFunc(time.Second, func() {
			r.set(ledger.Freeze, ana)
			keeper.Play(nil)
		})
		outcomes := must(wallet.SendAll(r.within(11*time.Minute), []client.Payment{named, unnamed}, client.Options{}))
		require.EqualValues(r, began.Add(client.DefaultLifetime).UnixMilli(), outcomes[0].Transfer.DeadlineMillis())
		require.Equal(r, client.Pending, outcomes[0].Status)
		require.Contains(r, outcomes[0].Reason, "frozen")
		r.ends(outcomes[1], client.Rejected, client.ReasonExpired)

		r.set(ledger.Unfreeze, ana)
		r.Seal(sentTo(keeper)[:1]...)
		r.ends(r.send(wallet, named), client.Rejected, client.ReasonExpired)
		require.EqualValues(r, 1000, r.balance(bo))
	})
}

func TestARiseOfTheFeeNeedsOnlyALimit(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.SetPrices(2, 0)
		keeper := r.Gateway(keeping)
		wallet := r.empty(keeper)
		first := r.send(wallet, invoice(1))
		r.SetPrices(5, 0)
		keeper.Play(nil)
		require.Contains(r, r.send(wallet, invoice(1)).Reason, "fee")
		r.pays(wallet, invoice(2)) // nothing waits behind it
		wallet.LimitFee(4)
		require.Equal(r, client.Pending, r.send(wallet, invoice(1)).Status)
		require.Contains(r, must(wallet.Cancel(r.minute(), first.Transfer)).Reason, "above the limit")

		other := r.empty()
		other.LimitFee(5)
		paid := r.pays(other, invoice(1))
		r.SetPrices(2, 0)
		r.Seal(sentTo(keeper)...)
		require.Equal(r, []any{1, paid.ID}, []any{r.timesPaid(1), must(r.connect(r.honest).Check(r.minute(), first.Transfer)).ID})
	})
}

func TestAWalletCountsItsOpenAndItsUnprovenPaymentsAgainstItsFunds(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.SetPrices(2, 100)
		keeper, short := r.Gateway(keeping), client.ErrInsufficientFunds.Error()
		wallet := r.empty(keeper)
		open := must(wallet.Send(r.within(time.Second), order("", 1000), client.Options{}))
		keeper.Play(nil)
		const free = clienttest.Opening - 100 - 1002
		refuses := func(payments ...client.Payment) {
			_, err := wallet.SendAll(r.minute(), payments, client.Options{})
			require.ErrorContains(r, err, short)
		}
		refuses(order("a", free-1))
		refuses(order("a", math.MaxUint64-2), order("b", 5))
		r.Seal(open.Transfer) // and it then counts only once
		r.pays(wallet, order("a", free-2-7))
		refuses(order("b", 6))
		r.pays(wallet, order("b", 5))
	})
}

func TestAPaidRefIsNeverRefusedForWhatItTook(t *testing.T) {
	withRefs(t, func(r *rig) {
		lagging := r.empty()
		r.pays(lagging, invoice(0))
		all := []client.Payment{order("all", spendable-101-2*leastFee), order(must(r.empty().NewRef(r.minute())), 1)}
		first := r.paysAll(r.empty(), all)
		require.NoError(r, lagging.CheckStore(r.minute()))
		for _, wallet := range []*client.Wallet{r.empty(), lagging} {
			require.Equal(r, first[1].ID, r.pays(wallet, all[1]).ID)
			require.Equal(r, first[0].ID, r.paysAll(wallet, all)[0].ID)
		}
	})
}

func TestAMintedRefNeedsNoHistory(t *testing.T) {
	withRefs(t, func(r *rig) {
		old := r.pays(r.empty(), invoice(0))
		liar := r.Gateway(hiding(old.Height)) // it has nothing from before the ref
		payment := order(must(r.empty(liar).NewRef(r.minute())), 5)
		first := r.pays(r.empty(liar), payment)
		require.Zero(r, asked(liar, "/receipts"))
		late := order(must(r.empty().NewRef(r.minute())), 7)
		r.pays(r.empty(), five)
		r.turnWindow()
		require.Equal(r, first.ID, r.pays(r.empty(liar), payment).ID)
		require.Equal(r, r.pays(r.empty(liar), late).ID, r.pays(r.empty(), late).ID)
		require.EqualValues(r, 5+5+7, r.received())
	})
}

func TestARetryThatReachesNoGatewayIsPending(t *testing.T) {
	withRefs(t, func(r *rig) {
		dead := r.Gateway(always(hanging))
		unsent := r.send(r.empty(dead), invoice(1))
		require.Equal(r, client.Pending, unsent.Status, "an earlier run may have sent it")
		require.True(r, unsent.Transfer.ExpiredAt(2), "nobody can have it paid after its time")
		require.Equal(r, client.Pending, must(r.connect(r.honest).Check(r.minute(), unsent.Transfer)).Status)
		_, err := r.empty(dead).Send(r.minute(), five, client.Options{})
		require.Error(r, err)

		device := r.device()
		paid := r.pays(device.start(r.honest), invoice(1))
		require.Equal(r, paid.ID, r.pays(device.start(dead), invoice(1)).ID, "its book says so")
		require.Equal(r, paid.ID, must(r.connect(r.honest).Check(r.minute(), unsent.Transfer)).ID)
		require.Equal(r, paid.ID, must(r.empty().Cancel(r.minute(), unsent.Transfer)).ID)
	})
}

type tiringSigner struct {
	crypto.Signer
	left int
}

func (s *tiringSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if s.left--; s.left < 0 {
		return nil, errors.New("the module is off")
	}
	return s.Signer.Sign(random, message, options)
}

func TestNothingLeavesUnlessEveryPaymentIsSigned(t *testing.T) {
	withRefs(t, func(r *rig) {
		signer := &tiringSigner{ledger.DevKey(0), 2}
		wallet := r.connect(r.honest).NewWallet(signer, nil)
		r.refuses(wallet, "payment 3: signing: the module is off", invoices(1, 2, 3)...)
		require.Empty(r, posts(r.honest))
		signer.left = 3
		r.paysAll(wallet, invoices(1, 2, 3))
	})
}

func TestADamagedOrOldBookIsReadAgain(t *testing.T) {
	for name, damage := range map[string]func(lines [][]byte) [][]byte{
		"a lost line":    func(lines [][]byte) [][]byte { return slices.Delete(lines, 2, 3) },
		"a changed ref":  func(lines [][]byte) [][]byte { lines[2][8] ^= 1; return lines },
		"a torn end":     func(lines [][]byte) [][]byte { return append(lines[:3], lines[3][:40]) },
		"an older copy":  func(lines [][]byte) [][]byte { return lines[:2] },
		"a block of 0s":  func(lines [][]byte) [][]byte { clear(lines[2]); return lines },
		"nothing at all": func([][]byte) [][]byte { return nil },
	} {
		withRefs(t, func(r *rig) {
			device := r.device()
			wallet := device.start(r.honest)
			r.paysAll(wallet, invoices(1, 2, 3))
			require.NoError(r, wallet.CheckStore(r.minute()))
			r.turnWindow()
			lines := slices.Collect(bytes.Lines(must(os.ReadFile(device.path + ".book"))))
			require.NoError(r, os.WriteFile(device.path+".book", slices.Concat(damage(lines)...), 0o600))
			r.paysAll(device.start(r.honest), invoices(1, 2, 3))
			require.Len(r, r.Sent(dev(0)), 3, name)

			before := asked(r.honest, "/receipts")
			r.paysAll(device.start(r.honest), invoices(1, 2, 3, 4))
			require.Equal(r, before, asked(r.honest, "/receipts"), "%s is mended", name)
		})
	}
}

func TestABookThatIsDamagedWhileItIsOpenGivesNoFalseEntry(t *testing.T) {
	withRefs(t, func(r *rig) {
		device := r.device()
		wallet := device.start(r.honest)
		first := r.pays(wallet, invoice(1))
		book := must(os.ReadFile(device.path + ".book"))
		book = bytes.ReplaceAll(book, []byte(first.BlockHash.String()), []byte(ledger.Hash{}.String()))
		require.NoError(r, os.WriteFile(device.path+".book", book, 0o600))
		r.refuses(wallet, "open the store again", invoice(1))
		require.Equal(r, first.ID, r.pays(device.start(r.honest), invoice(1)).ID)
	})
}

func TestAnotherAccountsBookIsRefused(t *testing.T) {
	withRefs(t, func(r *rig) {
		store := r.store()
		r.pays(r.connect(r.honest).NewWallet(ledger.DevKey(0), store), invoice(1))
		r.refuses(r.connect(r.honest).NewWallet(ledger.DevKey(1), store), client.ErrForeignStore.Error(), invoice(2))
	})
}

func TestABookTakesNoCheckpointAfterAGap(t *testing.T) {
	withRefs(t, func(r *rig) {
		book := r.store().Book()
		require.ErrorIs(r, book.Advance(r.Context(), 5, client.Checkpoint{Height: 9}, nil), client.ErrBookBehind)
		require.NoError(r, book.Advance(r.Context(), 0, client.Checkpoint{Height: 4, Settled: 3}, nil))
		require.ErrorIs(r, book.Advance(r.Context(), 5, client.Checkpoint{Height: 9}, nil), client.ErrBookBehind)
		require.NoError(r, book.Advance(r.Context(), 4, client.Checkpoint{Height: 9}, nil))
		require.NoError(r, book.Advance(r.Context(), 4, client.Checkpoint{Height: 7}, nil))
		newest, _, err := book.Find(r.Context(), nil)
		require.NoError(r, err)
		require.Equal(r, client.Checkpoint{Height: 9, Settled: 3}, *newest)
	})
}

// holed has lost the transfers of one block.
func holed(height uint64) clienttest.Trick {
	return func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		var from uint64
		_, _ = fmt.Sscan(request.URL.Query().Get("from_height"), &from) // other requests have none
		if !strings.HasSuffix(request.URL.Path, "/receipts") || from > height {
			return false
		}
		problem := api.NewProblem(api.CodeUnavailable, "lost")
		problem.Hole = &api.Hole{FirstHeight: from, LastHeight: height, Lost: true}
		clienttest.Reply(w, problem)
		return true
	}
}

func TestAHoleThatHidesATransferStopsNamedRefsUntilItIsAccepted(t *testing.T) {
	withRefs(t, func(r *rig) {
		harmless := r.Seal()
		hidden := r.pays(r.empty(), invoice(1))
		r.pays(r.empty(r.Gateway(holed(harmless))), invoice(2))
		r.turnWindow()
		wallet := r.empty(r.Gateway(holed(hidden.Height)))
		behind := r.stops(wallet, invoice(1))
		require.Equal(r, client.StoreBehindError{End: 2, InHole: true}, *behind)

		r.pays(wallet, five)
		require.Error(r, wallet.Reconcile(r.minute(), behind, nil), "that one was not in the list")
		require.NoError(r, wallet.Reconcile(r.minute(), r.stops(wallet, invoice(3)), nil))
		r.paysAll(wallet, invoices(2, 3))
		require.Equal(r, []int{1, 1}, []int{r.timesPaid(2), r.timesPaid(3)})
	})
}

func TestAStatementCountsRefTransfersAgainstTheNonce(t *testing.T) {
	withRefs(t, func(r *rig) {
		wallet := r.empty()
		first := r.pays(wallet, five)
		r.paysAll(wallet, payout(3))
		must(wallet.CloseRefs(r.minute(), client.ReasonCancelled, "nothing"))
		r.Seal(r.paying(0, 5))
		books := must(r.connect(r.honest).Statement(r.minute(), dev(0), client.Period{}))
		require.Equal(r, []any{true, 6}, []any{books.Complete, len(books.Movements)})
		_, err := r.connect(r.Gateway(hiding(first.Height))).Statement(r.minute(), dev(0), client.Period{})
		require.ErrorIs(r, err, client.ErrOmission)
	})
}

func TestAMintedRefIsNotClearedByAShortSpan(t *testing.T) {
	withRefs(t, func(r *rig) {
		payment := order(must(r.empty().NewRef(r.minute())), 5)
		first := r.pays(r.empty(), payment)
		unaware := r.empty(r.Gateway(hiding(first.Height))) // that the claim lapses, so it signs before it reads
		require.NoError(r, unaware.Prepare(r.minute()))
		r.turnWindow()
		payment.Expires = time.Hour // or it would sign the very same bytes
		for _, wallet := range []*client.Wallet{unaware, r.empty(r.Gateway(hiding(first.Height)))} {
			require.Equal(r, client.Pending, r.send(wallet, payment).Status)
		}
		require.EqualValues(r, 5, r.received())
	})
}

func TestAForgedNewRefIsPaidOnceThoughAGatewayHidesItsPayment(t *testing.T) {
	withRefs(t, func(r *rig) {
		earlier := r.pays(r.empty(), five)
		// With a nonce that is one too high, the earlier transfer makes up the count for the hidden one.
		claim := once.Checkpoint{Height: earlier.Height - 1, Nonce: 1}
		payment := order(once.Mint(r.connect(r.honest).Genesis().ChainID(), dev(0), once.MintKey{}, claim, [16]byte{1}), 7)
		first := r.pays(r.empty(), payment)
		r.turnWindow()
		payment.Expires = time.Hour // or it would sign the very same bytes
		liar := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			if from, err := strconv.ParseUint(request.URL.Query().Get("from_height"), 10, 64); err != nil || from > earlier.Height {
				return hiding(first.Height)(w, request, honest)
			}
			request.URL.RawQuery = fmt.Sprintf("from_height=%d&limit=1", earlier.Height)
			return false
		})
		require.Equal(r, client.Pending, r.send(r.empty(liar), payment).Status)
		require.Equal(r, first.ID, r.pays(r.empty(), payment).ID)
		require.EqualValues(r, 5+7, r.received())
	})
}

func TestAGatewayThatHidesAReceiptAndThenFailsKeepsNoOtherFromGivingIt(t *testing.T) {
	withRefs(t, func(r *rig) {
		first := r.pays(r.empty(), invoice(1))
		r.pays(r.empty(), invoice(2))
		liar := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			if strings.HasSuffix(request.URL.Path, "/receipts") {
				request.URL.RawQuery = fmt.Sprintf("from_height=%d&limit=1", first.Height+1) // whatever it was asked
			}
			return false
		})
		r.pays(r.empty(), invoice(3))
		require.Equal(r, first.ID, r.pays(r.empty(liar, r.honest), invoice(1)).ID)
	})
}

// A journal is a store that wants each ref written down.
type journal struct{ *client.FileStore }

func (j journal) Note(records []client.Record) error { return j.Save(records) }

func TestARetryMayShortenAPaymentsTimeButNotLengthenIt(t *testing.T) {
	for _, isNewRun := range []bool{false, true} {
		for _, times := range [][3]time.Duration{{7, 60, 7}, {0, 5, 6}, {60, 5, 6}} {
			withRefs(t, func(r *rig) {
				c, store, payment, began := r.connect(r.Gateway(keeping)), journal{r.store()}, invoice(1), time.Now()
				wallet := c.NewWallet(ledger.DevKey(0), store)
				payment.Expires = times[0] * time.Second
				first := must(wallet.Send(r.within(time.Second), payment, client.Options{}))
				require.Equal(r, first.Transfer, must(store.Find(payment.Ref)))
				if payment.Expires = times[1] * time.Second; isNewRun {
					wallet = c.NewWallet(ledger.DevKey(0), store)
				}
				again := r.send(wallet, payment)
				require.Equal(r, []any{client.ReasonExpired, times[0] == times[2]}, []any{again.Reason, again.ID == first.ID})
				require.Equal(r, began.Add(times[2]*time.Second).UnixMilli(), int64(again.Transfer.DeadlineMillis()))
				require.InDelta(r, times[2]*time.Second, time.Since(began), float64(100*time.Millisecond))
			})
		}
	}
}

func TestAPreparedWalletWithAStorePaysANamedRefInOneRequest(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.pays(r.empty(), invoice(1))
		wallet := r.device().start(r.honest)
		require.NoError(r, wallet.Prepare(r.minute()))
		before := len(r.honest.Heard())
		r.pays(wallet, invoice(2))
		require.Equal(r, before+1, len(r.honest.Heard()))
	})
}

func TestTheBatchesOfAPayoutShareBlocks(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.Seal()
		began := time.Now()
		g := r.Gateway(onPosts(func(w http.ResponseWriter, request *http.Request) { // the real work of so many would be slow
			time.Sleep(time.Second)
			clienttest.Reply(w, api.BatchReply{Results: slices.Repeat([]api.Result{{Status: api.Confirmed}}, api.MaxBatch)})
		}))
		transfer := r.sign(0, ledger.Payment{To: shop, Amount: 5, Ref: ledger.Ref{1}, Since: 1})
		client.SendUnchecked(r.within(3500*time.Millisecond), r.connect(g), slices.Repeat([]ledger.Transfer{transfer}, 20*api.MaxBatch))
		var perSecond [4]int
		for _, post := range posts(g) {
			perSecond[post.At.Sub(began)/time.Second]++
		}
		require.Equal(r, [4]int{1, 2, 4, 8}, perSecond)
	})
}
