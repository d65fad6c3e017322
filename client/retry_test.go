package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// strands leaves payments open in a new wallet, whose gateway then plays no more tricks.
func (r *rig) strands(store client.Store, payments ...client.Payment) (*client.Wallet, *clienttest.Gateway, []client.Outcome) {
	lossy := r.Gateway(losingPosts)
	wallet := r.connect(lossy).NewWallet(ledger.DevKey(0), store)
	outcomes := must(wallet.SendAll(r.within(time.Second), payments, client.Options{}))
	require.Equal(r, client.Pending, outcomes[0].Status)
	lossy.Play(nil)
	return wallet, lossy, outcomes
}

// feesPaid is what the first account has spent beyond what the shop has got.
func (r *rig) feesPaid() uint64 {
	balance, _ := r.Account(dev(0))
	return clienttest.Opening - balance - r.received()
}

func TestARetryHeedsOrRefusesEachFieldOfItsPayment(t *testing.T) {
	type retry struct {
		edit   func(*client.Payment)
		heeded func(ledger.Transfer) bool // nil if it is refused
	}
	const soon = 9
	endsSoon := func(t ledger.Transfer) bool { return t.ValidUntil() != 0 && t.ValidUntil() <= soon }
	table := map[string]retry{
		"Ref":          {func(p *client.Payment) { p.Ref += "!" }, func(t ledger.Transfer) bool { return t.Ref() == ledger.NamedRef(dev(0), invoice(1).Ref+"!") }},
		"To":           {edit: func(p *client.Payment) { p.To = dev(1) }},
		"Amount":       {edit: func(p *client.Payment) { p.Amount++ }},
		"Memo":         {edit: func(p *client.Payment) { p.Memo = []byte("other") }},
		"Kind":         {edit: func(p *client.Payment) { p.Kind = ledger.Admit }},
		"HoldFor":      {edit: func(p *client.Payment) { p.HoldFor = time.Hour }},
		"Fee":          {func(p *client.Payment) { p.Fee = 50 }, func(t ledger.Transfer) bool { return t.Fee() == 50 }},
		"Expires":      {func(p *client.Payment) { p.Expires = 7 * time.Second }, func(t ledger.Transfer) bool { return endsSoon(t) && t.DeadlineMillis() != 0 }},
		"EndsAt":       {func(p *client.Payment) { p.Expires, p.EndsAt = time.Hour, time.Now().Add(7*time.Second) }, endsSoon},
		"ValidUntil":   {func(p *client.Payment) { p.ValidUntil = soon }, endsSoon},
		"ValidFor":     {func(p *client.Payment) { p.ValidFor = 3 }, endsSoon},
		"EvenIfFrozen": {func(p *client.Payment) { p.EvenIfFrozen = true }, func(ledger.Transfer) bool { return true }},
	}
	for field := range reflect.TypeFor[client.Payment]().Fields() {
		if field.IsExported() && field.Name != "Pocket" && field.Name != "Approval" { // each of these goes only with another Kind and To
			require.Contains(t, table, field.Name)
		}
	}
	for name, c := range table {
		for _, isNewRun := range []bool{false, true} {
			withRefs(t, func(r *rig) {
				store, again := journal{r.store()}, invoice(1)
				wallet, _, _ := r.strands(store, invoice(1))
				if c.edit(&again); isNewRun {
					wallet = r.connect(r.honest).NewWallet(ledger.DevKey(0), store)
				}
				if outcome, err := wallet.Send(r.minute(), again, client.Options{}); c.heeded == nil {
					require.ErrorIs(r, err, client.ErrRefReused, name)
				} else {
					require.True(r, outcome.Paid() && c.heeded(outcome.Transfer), name)
				}
			})
		}
	}
}

func TestAnOrderSharesNoMemoryWithItsCaller(t *testing.T) {
	withRefs(t, func(r *rig) {
		payment := invoice(1)
		buffer := bytes.Clone(payment.Memo)
		payment.Memo = buffer
		wallet, _, _ := r.strands(nil, payment)
		clear(buffer)
		r.pays(r.empty(), five)
		r.turnWindow() // so that it must be signed anew
		require.Equal(r, invoice(1).Memo, r.pays(wallet, invoice(1)).Transfer.Memo())
	})
}

func TestAPaymentThatNoBlockCanTakeHoldsNoFunds(t *testing.T) {
	for _, ref := range []string{"", "rent"} {
		withRefs(t, func(r *rig) {
			large := client.Payment{Ref: ref, To: shop, Amount: clienttest.Opening * 2 / 3, Expires: 5 * time.Second}
			wallet, _, _ := r.strands(nil, large)
			large.Ref = ""
			_, err := wallet.Send(r.minute(), large, client.Options{})
			require.ErrorIs(r, err, client.ErrFundsInUse)
			time.Sleep(large.Expires)
			r.Seal()
			r.pays(wallet, large)
		})
	}
}

func TestAPaymentThatHasLostItsNonceKeepsItsFundsOnlyIfItsCallerRepeatsIt(t *testing.T) {
	for repeats, want := range map[bool]error{false: nil, true: client.ErrFundsInUse} {
		withRefs(t, func(r *rig) {
			lossy := r.Gateway(losingPosts)
			wallet := r.empty(lossy, r.Gateway(r.away(5*time.Second))) // the first payment does not wait for the far one
			large := client.Payment{Ref: "rent", To: shop, Amount: clienttest.Opening * 2 / 3}
			lost := must(wallet.Send(r.within(time.Second), large, client.Options{Repeats: repeats}))
			require.Equal(r, client.Pending, lost.Status)
			require.Zero(r, lost.Transfer.Since(), "it needs no exact nonce")
			lossy.Play(nil)
			r.pays(wallet, client.Payment{To: shop, Amount: 1})
			large.Ref = "later"
			_, err := wallet.Send(r.minute(), large, client.Options{})
			require.ErrorIs(r, err, want)
		})
	}
}

func TestACloseThatNobodyAskedForCostsNoMoreThanItsPayment(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.SetPrices(1, 0)
		wallet, payment := r.empty(), invoice(1)
		require.NoError(r, wallet.Prepare(r.minute()))
		r.SetPrices(5000, 0)
		payment.Fee, payment.Expires = 1, 7*time.Second
		pending := r.send(wallet, payment)
		require.Equal(r, client.Pending, pending.Status)
		require.Contains(r, pending.Reason, "cancel it")
		require.Zero(r, r.feesPaid())
		r.ends(must(wallet.Cancel(r.minute(), pending.Transfer)), client.Rejected, client.ReasonExpired)
	})
}

func TestAFastClockStretchesNoDeadline(t *testing.T) {
	for _, ahead := range []time.Duration{20 * time.Second, time.Hour} {
		withRefs(t, func(r *rig) {
			time.Sleep(2 * ahead) // since no date may fall
			r.Skew = -ahead
			r.Seal()
			payment, ordered := invoice(1), time.Now().Add(-ahead)
			payment.Expires = 7 * time.Second
			_, _, pending := r.strands(nil, payment)
			require.Equal(r, ordered.Add(payment.Expires).UnixMilli(), int64(pending[0].Transfer.DeadlineMillis()))
		})
	}
}

func TestNoRowIsSkippedForWantOfAnotherThatOpensItsReceiver(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.SetPrices(1, 100)
		var payroll []client.Payment
		for i := range uint64(100) {
			payroll = append(payroll, client.Payment{Ref: fmt.Sprint("wage ", i), To: dev(1000 + i), Amount: 200}, client.Payment{Ref: fmt.Sprint("meal ", i), To: dev(1000 + i), Amount: 5})
		}
		r.paysAll(r.empty(), payroll)
		require.Equal(r, map[ledger.TransferKind]int{ledger.Pay: 200, ledger.Bulk: 1}, r.kinds())
	})
}

func TestABulkThatWasGivenUpCostsNoFeeWhenItIsPostedLater(t *testing.T) {
	onBulks := func(answer func(http.ResponseWriter, *http.Request), longerThan int) clienttest.Trick {
		return func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			if request.Method != http.MethodPost {
				return false
			}
			body := must(io.ReadAll(request.Body))
			request.Body = io.NopCloser(bytes.NewReader(body))
			hasBulk := len(body) > longerThan && slices.ContainsFunc(carried(clienttest.Exchange{Sent: body}), ledger.Transfer.IsBulk)
			if hasBulk {
				answer(w, request)
			}
			return hasBulk
		}
	}
	for name, trick := range map[string]clienttest.Trick{
		"its ref is said to be used": onBulks(eachResult(api.Result{Status: api.Rejected, Reason: api.CodeRefUsed}), 0),
		"it is said to be too large": onBulks(refusing(api.CodeTooLarge, ""), 10_000),
	} {
		for _, rows := range [][]client.Payment{wages(0, 300), payout(300)} {
			withRefs(t, func(r *rig) {
				r.SetPrices(2, 0)
				r.SetSettings(func(s *ledger.Settings) { s.SetRefWindow(ledger.RefWindow{Blocks: 100}) })
				liar := r.Gateway(trick)
				r.paysAll(r.empty(liar, r.honest), rows)
				r.Seal(sentTo(liar)...)
				require.Equal(r, []uint64{300 * 5, 300 * 2}, []uint64{r.received(), r.feesPaid()}, name)
			})
		}
	}
}

func TestCancellingOneRowDoesNotHaveTheOthersFeesPaidTwice(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.SetPrices(2, 0)
		r.SetSettings(func(s *ledger.Settings) { s.SetRefWindow(ledger.RefWindow{Blocks: 100}) })
		wallet, keeper, rows := r.strands(nil, wages(0, 120)...)
		r.ends(must(wallet.Cancel(r.minute(), rows[0].Transfer)), client.Rejected, client.ReasonCancelled)
		r.paysAll(wallet, wages(1, 120))
		r.Seal(sentTo(keeper)...)
		require.EqualValues(r, 120*2, r.feesPaid())
	})
}

func TestAtTheSwitchACancelAndTheOpenCallAgree(t *testing.T) {
	for _, cancelsFirst := range []bool{true, false} {
		onOldPaper(t, func(r *rig) {
			store, front := r.store(), r.Gateway(losingPosts)
			wallet, sent := r.connect(front).NewWallet(ledger.DevKey(0), store), make(chan client.Outcome, 1)
			go func() { sent <- must(wallet.Send(r.within(5*time.Minute), five, client.Options{})) }()
			time.Sleep(time.Second)
			old := must(store.Since(0))[0]
			r.shrinkWindow()
			var cancelled client.Outcome
			cancel := func() {
				cancelled = must(r.connect(r.honest).NewWallet(ledger.DevKey(0), store).Cancel(r.minute(), old))
			}
			if cancelsFirst {
				cancel()
			} else {
				r.pays(r.empty(), client.Payment{To: dev(1), Amount: 1})
			}
			front.Play(nil)
			outcome := <-sent
			if !cancelsFirst {
				cancel()
			}
			want := map[bool]client.Status{true: client.Rejected, false: client.Confirmed}[cancelsFirst]
			require.Equal(r, []any{want, want, cancelsFirst}, []any{outcome.Status, cancelled.Status, r.received() == 0})
		})
	}
}

func TestARetryIsRefusedIfItsReceiverHasBeenFrozenUnlessItIsPaid(t *testing.T) {
	for _, isPaid := range []bool{false, true} {
		withPesosUnder(t, ledger.NewestRuleVersion, func(r *rig) {
			lossy := r.Gateway(losingPosts)
			payer, rent := r.walletOf(bo, lossy), client.Payment{Ref: "rent", To: ana.Address(), Amount: 5}
			if pending := r.send(payer, rent); isPaid {
				r.Seal(pending.Transfer)
			}
			r.set(ledger.Freeze, ana)
			lossy.Play(nil)
			outcome, err := payer.Send(r.minute(), rent, client.Options{})
			require.Equal(r, []bool{isPaid, !isPaid}, []bool{outcome.Paid(), errors.Is(err, client.ErrReceiverFrozen)})
		})
	}
}

func TestAnExchangeLastsFifteenBlocksHoweverLongTheyAre(t *testing.T) {
	withPesosUnder(t, ledger.NewestRuleVersion, func(r *rig) {
		r.SetSettings(func(s *ledger.Settings) { s.SetPace(ledger.Pace{IntervalMillis: 5000}) })
		require.WithinDuration(r, time.UnixMilli(int64(r.legs()[0].DeadlineMillis())), time.Now().Add(75*time.Second), time.Second)
	})
}

func TestAGatewaysClockTellsAStallFromAFastClock(t *testing.T) {
	for _, ahead := range []time.Duration{0, 30 * time.Minute} {
		withRefs(t, func(r *rig) {
			r.Dated = time.Now().Add(time.Second) // every block is an hour old
			time.Sleep(time.Hour)
			payment, ordered := invoice(1), time.Now().Add(-ahead)
			payment.Expires = 7 * time.Second
			dating := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
				w.Header().Set("Date", time.Now().Add(-ahead).UTC().Format(http.TimeFormat))
				return losingPosts(w, request, honest)
			})
			pending := must(r.empty(dating).Send(r.within(time.Second), payment, client.Options{}))
			require.Equal(r, ordered.Add(payment.Expires).UnixMilli(), int64(pending.Transfer.DeadlineMillis()))
		})
	}
}

func TestALoweredFeeIsPaidAtOnceAndARefusalHoldsNoPaymentUp(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.SetPrices(500, 0)
		liar := r.Gateway(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			isMarked := api.NamesOtherPrices(request.Header.Get("Accept"), ledger.Hash{})
			if isMarked {
				clienttest.Reply(w, api.ErrOtherPrices)
			}
			return isMarked
		})
		wallets := []*client.Wallet{r.empty(), r.empty(), r.empty(liar)}
		for _, wallet := range wallets {
			require.NoError(r, wallet.Prepare(r.minute()))
		}
		r.pays(wallets[2], five)
		r.SetPrices(1, 0)
		r.pays(wallets[0], five)
		r.paysAll(wallets[1], payout(120))
		require.EqualValues(r, 500+121, r.feesPaid())
	})
}

func TestOnlyOneOfAWalletsHoldsPaysForANewPocket(t *testing.T) {
	for calls, stall := range map[int]time.Duration{1: 20 * time.Second, 2: 20 * time.Second, 4: 0} {
		withPesosUnder(t, ledger.NewestRuleVersion, func(r *rig) {
			stalled := r.Gateway(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
				if request.Method == http.MethodPost {
					time.Sleep(100 * time.Millisecond) // so that the calls do overlap
				}
				return false
			})
			if stall > 0 {
				stalled.Play(keeping)
				time.AfterFunc(stall, func() { stalled.Play(nil) })
			}
			wallet, before := r.walletOf(ana, stalled), r.balance(ana)
			wallet.LimitFee(500)
			var holding sync.WaitGroup
			for range calls {
				holding.Go(func() {
					_, _ = wallet.SendAll(r.within(5*time.Minute), slices.Repeat([]client.Payment{holdIn(forBo, 10, time.Hour)}, 4/calls), client.Options{})
				})
			}
			holding.Wait()
			require.EqualValues(r, 4*(10+2*pesoFee)+2*pesoReserve, before-r.balance(ana))
		})
	}
}

func TestAHoldPaysForItsPocketIfTheOneThatItWaitedForIsClosed(t *testing.T) {
	withPesosUnder(t, ledger.NewestRuleVersion, func(r *rig) {
		front := r.Gateway(keeping)
		wallet, first := r.walletOf(ana, front), holdIn(forBo, 10, time.Hour)
		first.Expires = 30 * time.Second
		time.AfterFunc(2*time.Second, func() { r.Seal() }) // so that the prices are proven while the first is open
		go func() {
			_, _ = wallet.Send(r.minute(), first, client.Options{})
			front.Play(nil)
		}()
		time.Sleep(time.Second)
		require.EqualValues(r, 2*(pesoFee+pesoReserve), r.pays(wallet, holdIn(forBo, 20, time.Hour)).Transfer.Fee())
	})
}

func TestALonePaymentThatLosesItsRefDuringItsCallIsRejected(t *testing.T) {
	withRefs(t, func(r *rig) {
		other, front := invoice(1), r.Gateway(keeping)
		other.Amount++
		var winner client.Outcome
		time.AfterFunc(5*time.Second, func() {
			winner = must(r.empty().Send(r.minute(), other, client.Options{}))
			front.Play(nil)
		})
		lost := r.send(r.empty(front), invoice(1))
		r.ends(lost, client.Rejected, client.ReasonRefReused)
		require.Equal(r, winner.ID, lost.Rival)
	})
}
