package client_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

const firstHoldFee = 2 * (pesoFee + pesoReserve)

var (
	takers = ledger.NewDevOwner(0, 2, ledger.DevKey(0), ledger.DevKey(1))
	forBo  = &ledger.Pocket{Home: ana.Address(), Payee: bo.Address(), Takers: takers.Policy}
	// forShop is in the first currency, which has no fees and no freezer here.
	forShop = &ledger.Pocket{Home: dev(0), Payee: shop, Takers: takers.Policy}
)

func holdIn(p *ledger.Pocket, amount uint64, span time.Duration) client.Payment {
	return client.Payment{Kind: ledger.Hold, Pocket: p, Amount: amount, HoldFor: span}
}

func (r *rig) take(p client.Payment) ledger.Transfer {
	p.Kind, p.Pocket = ledger.Take, forBo
	order := must(r.connect(r.honest).NewOrder(r.minute(), client.Draft{Payment: p}))
	for _, signer := range takers.Signers {
		require.NoError(r, order.Sign(signer))
	}
	return must(order.Finish())
}

// legs are those of an exchange between two full pockets, of which the first is at the higher nonce.
func (r *rig) legs() []ledger.Transfer {
	r.pays(r.walletOf(ana), holdIn(forBo, 500, time.Hour))
	r.pays(r.wallet(r.honest), holdIn(forShop, 30, time.Hour))
	r.Seal(r.take(client.Payment{Amount: 1}))
	c := r.connect(r.honest)
	trade := must(c.NewTrade(r.minute(), client.Leg{Pocket: forBo, Amount: 170}, client.Leg{Pocket: forShop, Amount: 10}, 0))
	require.NoError(r, c.CheckTrade(r.minute(), trade, 0))
	for _, signer := range takers.Signers {
		require.NoError(r, trade.Sign(signer))
	}
	return new(must(trade.Finish()))[:]
}

func TestNoRefundIsADeposit(t *testing.T) {
	withPesos(t, func(r *rig) {
		c := r.connect(r.honest)
		first := r.pays(r.walletOf(ana), holdIn(forBo, 500, 20*time.Second)).Height
		r.Seal(r.take(client.Payment{Amount: 100}))
		r.Seal(r.take(client.Payment{To: ana.Address(), Amount: 50}))
		_, err := c.Refund(r.within(time.Second), forBo, client.Options{})
		require.ErrorIs(r, err, client.ErrPocketNotDue)
		refund := must(c.Refund(r.within(time.Hour), forBo, client.Options{}))
		require.True(r, refund.Paid())
		require.EqualValues(r, 350-2*pesoFee, refund.Transfer.Amount())
		require.Equal(r, refund.ID, must(c.Refund(r.minute(), forBo, client.Options{})).ID)
		last := r.pays(r.walletOf(bo), client.Payment{To: ana.Address(), Amount: 7}).Height

		var deposits []uint64
		for receipt, err := range c.Incoming(r.minute(), ana.Address(), client.Cursor{}, client.Confirmed) {
			if deposits = append(deposits, must(receipt, err).Transfer.Amount()); receipt.Height == last {
				break
			}
		}
		require.Equal(r, []uint64{1000, 7}, deposits)
		for account, want := range map[ledger.Key][2]string{
			ana.Address():   {"received hold refund refund received ", "hold.sent hold.taken refund.received refund.received payment.received "},
			bo.Address():    {"received take sent ", "hold.offered payment.received hold.cancelled payment.sent "},
			forBo.Address(): {"hold take refund refund ", "hold.received payment.sent refund.sent refund.sent "},
		} {
			var got [2]string
			for _, m := range must(c.Statement(r.minute(), account, client.Period{})).Movements {
				got[0] += m.Kind + " "
			}
			for block, err := range c.Blocks(r.minute(), client.BlockCursor{Height: first}, client.Confirmed) {
				for a := range must(block, err).Activity(func(key ledger.Key) bool { return key == account }) {
					got[1] += string(a.Type) + " "
				}
				if block.Height == last {
					break
				}
			}
			require.Equal(r, want, got)
		}
	})
}

func TestOnlyAPocketsFirstHoldPaysForItsRecordsAndADuePocketIsEmptiedFirst(t *testing.T) {
	withPesos(t, func(r *rig) {
		wallet := r.walletOf(ana)
		both := must(wallet.SendAll(r.minute(), []client.Payment{holdIn(forBo, 3, time.Second), holdIn(forBo, 4, time.Second)}, client.Options{}))
		require.Equal(r, []uint64{firstHoldFee, 2 * pesoFee}, []uint64{both[0].Transfer.Fee(), both[1].Transfer.Fee()})
		for range ledger.HoldDeadline(0, time.Second, r.Genesis.Settings.BlockInterval(r.Genesis)) {
			r.Seal()
		}
		_, err := r.connect(r.honest).NewOrder(r.minute(), client.Draft{Payment: client.Payment{Kind: ledger.Take, Pocket: forBo}})
		require.ErrorIs(r, err, client.ErrPocketNotOpen)
		require.EqualValues(r, 2*pesoFee, r.pays(wallet, holdIn(forBo, 9, time.Hour)).Transfer.Fee())
		r.Seal(r.take(client.Payment{}))
		require.EqualValues(r, 1009-pesoFee, r.balance(bo), "a pocket keeps no reserve")
		_, err = r.connect(r.honest).Refund(r.minute(), forBo, client.Options{})
		require.ErrorIs(r, err, client.ErrNothingToRefund)
	})
}

func TestAWalletSignsNothingForAPocketThatNoBlockCouldHold(t *testing.T) {
	withPesos(t, func(r *rig) {
		for refusal, payment := range map[string]client.Payment{
			"is a pocket":          {To: forShop.Address(), Amount: 50},
			"from the pocket's":    holdIn(&ledger.Pocket{Home: shop, Payee: dev(0), Takers: takers.Policy}, 5, time.Hour),
			"above 0":              holdIn(forShop, 0, time.Hour),
			"from a second":        holdIn(forShop, 5, 3600),
			"to 30 days":           holdIn(forShop, 5, 721*time.Hour),
			"must expire":          {Kind: ledger.Hold, Pocket: forShop, Amount: 5, HoldFor: time.Hour, ValidUntil: client.Never},
			"no other kind":        {To: shop, Amount: 5, Pocket: forShop},
			"need a Pocket":        {Kind: ledger.Hold, To: shop, Amount: 5},
			"begins with NewOrder": {Kind: ledger.Take, Pocket: forShop, Amount: 5},
		} {
			_, err := r.wallet(r.honest).Send(r.minute(), payment, client.Options{})
			require.ErrorContains(r, err, refusal)
		}
		freeze := client.Payment{Kind: ledger.Freeze, To: forBo.Address()}
		_, err := r.walletOf(freezer).Send(r.minute(), freeze, client.Options{})
		require.ErrorContains(r, err, "only a hold can open it")
		require.Empty(r, posts(r.honest))

		r.pays(r.walletOf(ana), holdIn(forBo, 5, time.Hour))
		r.pays(r.walletOf(freezer), freeze)
		_, err = r.walletOf(ana).Send(r.minute(), holdIn(forBo, 5, time.Hour), client.Options{})
		require.ErrorIs(r, err, client.ErrReceiverFrozen)
	})
}

func TestAHoldFollowsARiseOfTheFeeThroughARestartAndIsPaidOnce(t *testing.T) {
	withPesos(t, func(r *rig) {
		store := r.store()
		open := func(g *clienttest.Gateway) *client.Wallet {
			return r.connect(g).NewPolicyWallet(ana.Policy, pesos, store, ana.Signers...)
		}
		for i, fee := range []uint64{firstHoldFee + 2, 2 * (pesoFee + 2)} {
			hold := holdIn(forBo, 100, time.Hour)
			hold.Ref = strings.Repeat("h", i+1)
			require.Equal(r, client.Pending, r.send(open(r.Gateway(losingPosts)), hold).Status)
			r.change(pesos, func(c *ledger.Currency) { c.MinFee++ })
			wallet := open(r.honest)
			wallet.LimitFee(100)
			require.Equal(r, fee, r.pays(wallet, hold).Transfer.Fee())
		}
		held, _ := r.Account(forBo.Address())
		require.EqualValues(r, 200, held)
	})
}

func TestAHoldThatAStoreLacksIsReconciledAndNotMadeAgain(t *testing.T) {
	withOldPesos(t, func(r *rig) {
		hold := holdIn(forShop, 100, time.Hour)
		hold.Ref = "one"
		first := r.pays(r.wallet(r.honest), hold)
		wallet := r.connect(r.honest).NewWallet(ledger.DevKey(0), r.store())
		var behind *client.StoreBehindError
		require.ErrorAs(r, wallet.CheckStore(r.minute()), &behind)
		missing := must(wallet.Missing(r.minute(), behind))
		require.NoError(r, wallet.Reconcile(r.minute(), behind, []client.Record{{Ref: "one", Transfer: missing[0].Transfer}}))
		require.Equal(r, first.ID, r.pays(wallet, hold).ID)
		hold.HoldFor *= 2
		_, err := wallet.Send(r.minute(), hold, client.Options{})
		require.ErrorIs(r, err, client.ErrRefReused)
	})
}

func TestAnExchangeIsSentWholeAndInItsOrder(t *testing.T) {
	withPesos(t, func(r *rig) {
		legs, gateway := r.legs(), r.Gateway(nil)
		c := r.connect(gateway)
		for _, wrong := range [][]ledger.Transfer{legs[:1], {legs[1], legs[0]}, append(slices.Clone(legs), r.sign(5, ledger.Payment{To: shop, Amount: 1}))} {
			_, err := c.Submit(r.minute(), wrong, client.Options{})
			require.ErrorContains(r, err, "legs")
		}
		outcomes := must(c.Submit(r.minute(), legs, client.Options{}))
		require.True(r, outcomes[0].Paid() && outcomes[1].Paid())
		require.Equal(r, legs, carried(posts(gateway)[0]))
		require.EqualValues(r, 10, r.received())
	})
}

func TestNoGatewayCanHaveHalfAnExchangeReported(t *testing.T) {
	withPesos(t, func(r *rig) {
		liar := r.Gateway(clienttest.Editing("/batch", func(reply *api.BatchReply) {
			reply.Bundle, reply.Results[len(reply.Results)-1] = "", api.Result{Code: api.CodeMalformed}
		}))
		legs := r.legs()
		outcomes := must(r.connect(liar).Submit(r.minute(), legs, client.Options{}))
		require.True(r, outcomes[0].Paid() && outcomes[1].Paid())
	})
}

func TestAnExchangeIsRejectedWholeIfALookalikeUsesOneLegsNonce(t *testing.T) {
	withPesos(t, func(r *rig) {
		legs, other := r.legs(), *forShop
		other.Number = 1
		r.pays(r.wallet(r.honest), holdIn(&other, 1+leastFee, time.Hour))
		cheap := legs[1].Payment()
		cheap.Pocket, cheap.Amount = &other, 1
		rival := must(ledger.NewTrade(r.Genesis.ChainID(), legs[0].Payment(), cheap))
		for _, signer := range takers.Signers {
			require.NoError(r, rival.Sign(signer))
		}
		r.Seal(new(must(rival.Finish()))[:]...)
		for _, o := range must(r.connect(r.honest).Submit(r.minute(), legs, client.Options{})) {
			require.Equal(r, client.Rejected, o.Status)
		}
	})
}

func TestCheckTradeRefusesALongOptionAndALegThatPaysItsOwnHome(t *testing.T) {
	withPesos(t, func(r *rig) {
		legs := r.legs()
		for refusal, edit := range map[string]func(a, b *ledger.Payment){
			"leg 2 pays its own": func(_, b *ledger.Payment) { b.To = b.Pocket.Home },
			"the rate to move":   func(a, b *ledger.Payment) { a.ValidUntil, b.ValidUntil = a.ValidUntil+6, b.ValidUntil+6 },
			"no deadline within": func(a, b *ledger.Payment) { a.DeadlineMillis, b.DeadlineMillis = 0, 0 },
			"wait out an outage": func(a, b *ledger.Payment) {
				a.DeadlineMillis, b.DeadlineMillis = a.DeadlineMillis+60_000, b.DeadlineMillis+60_000
			},
			"expired": func(a, b *ledger.Payment) { a.ValidUntil, b.ValidUntil = 1, 1 },
		} {
			a, b := legs[0].Payment(), legs[1].Payment()
			if edit(&a, &b); !r.hasRefs() && a.ValidUntil == legs[0].ValidUntil() && b.To == legs[1].To() {
				continue // these rules have no dates
			}
			require.ErrorContains(r, r.connect(r.honest).CheckTrade(r.minute(), must(ledger.NewTrade(r.Genesis.ChainID(), a, b)), 0), refusal)
		}
	})
}

func TestCheckTradePassesNoExchangeWhileItHasOverFifteenBlocksLeft(t *testing.T) {
	withPesos(t, func(r *rig) {
		legs, c := r.legs(), r.connect(r.honest)
		a, b := legs[0].Payment(), legs[1].Payment()
		a.ValidUntil, b.ValidUntil = a.ValidUntil+3, b.ValidUntil+3
		for i := range time.Duration(3) { // left to itself, the paper network would take as long over them as an exchange has
			defer time.AfterFunc((i+1)*r.Genesis.BlockInterval(), func() { r.Seal() }).Stop()
		}
		require.NoError(r, c.CheckTrade(r.minute(), must(ledger.NewTrade(r.Genesis.ChainID(), a, b)), 0))
		require.LessOrEqual(r, a.ValidUntil-must(c.Account(r.minute(), ana.Address())).Height, uint64(client.TradeBlocks))
	})
}

func TestAnOutageDoesNotStretchAnExchange(t *testing.T) {
	withPesosUnder(t, ledger.NewestRuleVersion, func(r *rig) {
		legs, c := r.legs(), r.connect(r.honest)
		time.Sleep(client.TradeLife + time.Second)
		require.ErrorContains(r, c.CheckTrade(r.minute(), must(ledger.NewTrade(r.Genesis.ChainID(), legs[0].Payment(), legs[1].Payment())), 0), "expired at")
		require.Equal(r, client.Rejected, must(c.Submit(r.minute(), legs[:], client.Options{}))[0].Status)
	})
}

func TestAnExchangeLastsThirtySecondsHoweverShortTheBlocksAre(t *testing.T) {
	withPesos(t, func(r *rig) {
		r.SetSettings(func(s *ledger.Settings) { s.SetPace(ledger.Pace{IntervalMillis: 250}) })
		legs, c := r.legs(), r.connect(r.honest)
		require.InDelta(r, 120, legs[0].ValidUntil()-must(c.Account(r.minute(), ana.Address())).Height, 2)
		a, b := legs[0].Payment(), legs[1].Payment()
		require.NoError(r, c.CheckTrade(r.minute(), must(ledger.NewTrade(r.Genesis.ChainID(), a, b)), 0))
		a.ValidUntil, b.ValidUntil = a.ValidUntil+20, b.ValidUntil+20
		require.ErrorContains(r, c.CheckTrade(r.minute(), must(ledger.NewTrade(r.Genesis.ChainID(), a, b)), 0), "not at most 120")
	})
}

func TestATakeThatNamesAnotherSenderIsRefused(t *testing.T) {
	withPesos(t, func(r *rig) {
		r.pays(r.walletOf(ana), holdIn(forBo, 500, time.Hour))
		_, err := r.connect(r.honest).NewOrder(r.minute(), client.Draft{From: forShop.Address(), Payment: client.Payment{Kind: ledger.Take, Pocket: forBo}})
		require.ErrorContains(r, err, "a take is from its pocket")
	})
}

func TestAnOldFullPocketGetsNoSecondTakeConfirmed(t *testing.T) {
	withPesos(t, func(r *rig) {
		past := r.Fork(r.pays(r.walletOf(ana), holdIn(forBo, 500, time.Hour)).Height)
		r.Seal(r.take(client.Payment{}))
		again := (&rig{T: r.T, Network: past, honest: past.Gateway(nil)}).take(client.Payment{})
		require.Equal(r, client.Rejected, r.submit(r.connect(r.honest), again).Status)
	})
}

func TestNoGatewayCanHideAPocketOrAlterItsTerms(t *testing.T) {
	withPesos(t, func(r *rig) {
		r.pays(r.walletOf(ana), holdIn(forBo, 500, time.Hour))
		decoy := r.pays(r.wallet(r.honest), holdIn(forShop, 5, time.Hour))
		pockets := must(r.connect(r.honest).Pockets(r.minute(), ana.Address()))
		require.Len(r, pockets, 1)
		require.Equal(r, ledger.PocketOpen, pockets[0].State)
		require.InDelta(r, time.Hour, pockets[0].Left, float64(5*time.Second))

		for _, trick := range []clienttest.Trick{
			clienttest.Editing("/receipts", func(reply *api.Bundle) { reply.Bundle = toHex(&ledger.Bundle{}) }),
			clienttest.Editing(forBo.Address().String(), func(reply *api.Account) { *reply = api.Account{Height: reply.Height} }),
		} {
			_, err := r.connect(r.Gateway(trick)).Pockets(r.minute(), ana.Address())
			require.ErrorIs(r, err, client.ErrOmission)
		}
		liar := r.Gateway(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			request.URL.Path = strings.Replace(request.URL.Path, forBo.Address().String(), decoy.Transfer.To().String(), 1)
			return false
		})
		_, err := r.connect(liar).PocketTerms(r.minute(), forBo.Address())
		require.True(r, client.IsNotFound(err), err)
		require.Equal(r, forBo, must(r.connect(liar, r.honest).PocketTerms(r.minute(), forBo.Address())))
	})
}
