package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

func TestALostTransferIsSentAgainThoughEveryDeadlineIsShort(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		g := r.Gateway(losingPosts)
		wallet := r.device().start(g)
		require.Equal(r, client.Pending, must(wallet.Send(r.within(time.Second), order("a", 1), client.Options{})).Status)
		g.Play(nil)
		require.True(r, must(wallet.Send(r.within(time.Second), order("b", 2), client.Options{})).Paid())
		require.EqualValues(r, 3, r.received())
	})
}

func TestATransferThatItsReceiverCannotTakeIsCancelledOnceOthersWait(t *testing.T) {
	newcomer := ledger.Key{1}
	for _, unpayable := range []ledger.Payment{{To: newcomer, Amount: 99}, {To: ledger.NetworkAccountOf(1), Amount: 100}} {
		onOldPaper(t, func(r *rig) {
			r.SetCurrencies(func(list ledger.Currencies) ledger.Currencies { list[0].Reserve = 100; return list })
			store, stuck := r.store(), r.sign(0, unpayable)
			require.NoError(r, store.Save([]client.Record{{Ref: "stuck", Transfer: stuck}}))
			start := func() *client.Wallet { return r.connect(r.honest).NewWallet(ledger.DevKey(0), store) }
			again := client.Payment{Ref: "stuck", To: unpayable.To, Amount: unpayable.Amount}
			require.Equal(r, client.Pending, r.send(start(), again).Status)
			require.Len(r, must(store.Since(0)), 1, "it holds up nothing yet")

			for i, p := range []ledger.Payment{{To: shop, Amount: 1}, {To: ledger.Key{2}, Amount: 100}, {To: ledger.Key{2}, Amount: 1}} {
				p.Nonce = uint64(1 + i)
				require.NoError(r, store.Save([]client.Record{{Transfer: r.sign(0, p)}}))
			}
			r.pays(start(), five)
			require.Equal(r, client.Rejected, r.send(start(), again).Status)
			opened, _ := r.Account(ledger.Key{2})
			require.Equal(r, []uint64{6, 101}, []uint64{r.received(), opened}, "a sound payment was cancelled")
		})
	}
}

func TestAPaymentBehindOneWhoseFeeIsTooLowIsRefusedUntilThatMayBeRaised(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		r.SetPrices(2, 0)
		wallet, _ := r.left(ledger.Payment{Amount: 7, Fee: 1})
		r.refuses(wallet, client.ErrBlocked.Error(), five)
		wallet.LimitFee(2)
		r.pays(wallet, five)
		require.EqualValues(r, 12, r.received())
	})
}

func TestAPaymentBehindAFirstHoldWhoseFeeIsTooLowIsRefusedUntilThatMayBeRaised(t *testing.T) {
	for _, rise := range []func(*ledger.Currency){func(c *ledger.Currency) { c.MinFee++ }, func(c *ledger.Currency) { c.Reserve++ }} {
		withOldPesos(t, func(r *rig) {
			store, later := r.store(), client.Payment{To: bo.Address(), Amount: 5}
			open := func(g *clienttest.Gateway) *client.Wallet {
				return r.connect(g).NewPolicyWallet(ana.Policy, pesos, store, ana.Signers...)
			}
			require.Equal(r, client.Pending, r.send(open(r.Gateway(losingPosts)), holdIn(forBo, 100, time.Hour)).Status)
			r.change(pesos, rise)
			wallet := open(r.honest)
			r.refuses(wallet, client.ErrBlocked.Error(), later)
			wallet.LimitFee(100)
			r.pays(wallet, later)

			r.Log("A later hold pays less than a first, and holds nothing up.")
			require.Equal(r, client.Pending, r.send(open(r.Gateway(losingPosts)), holdIn(forBo, 100, time.Hour)).Status)
			r.pays(open(r.honest), later)
			held, _ := r.Account(forBo.Address())
			require.EqualValues(r, 200, held)
		})
	}
}

func TestARememberedFeeIsCorrectedInEveryBatchOfALongList(t *testing.T) {
	if testing.Short() {
		t.Skip("signs over 16,000 transfers")
	}
	onOldPaper(t, func(r *rig) {
		wallet := r.wallet(r.honest)
		r.pays(wallet, five)
		r.SetPrices(1, 0)
		outcomes := must(wallet.SendAll(r.within(10*time.Minute), payout(api.MaxBatch+1), client.Options{}))
		require.True(r, outcomes[api.MaxBatch].Paid(), outcomes[api.MaxBatch].Reason)
	})
}

func TestARunningWalletSignsNothingOnceItIsFrozen(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		r.SetCurrencies(func(list ledger.Currencies) ledger.Currencies { list[0].Freezer = dev(1); return list })
		wallet := r.wallet(r.honest)
		r.pays(wallet, five)
		r.pays(r.connect(r.honest).NewWallet(ledger.DevKey(1), nil), client.Payment{Kind: ledger.Freeze, To: dev(0)})
		r.refuses(wallet, client.ErrFrozen.Error(), five)

		r.pays(r.connect(r.honest).NewWallet(ledger.DevKey(1), nil), client.Payment{Kind: ledger.Unfreeze, To: dev(0)})
		r.failNextOwnRead()
		r.pays(wallet, five)
	})
}

func TestAWalletRefusesTheStoreOfAnotherAccountOrNetwork(t *testing.T) {
	for _, kind := range []string{"account", "network"} {
		for _, checkpoint := range []uint64{0, 1} {
			onOldPaper(t, func(r *rig) {
				rent := ledger.Payment{To: shop, Amount: 5000}
				old, store := r.sign(1, rent), r.store()
				if kind == "network" {
					old = rent.Sign(ledger.Hash{1}, ledger.DevKey(0))
				}
				require.NoError(r, store.Save([]client.Record{{Ref: "rent", Transfer: old}}))
				store.SetCheckpoint(checkpoint)
				r.payEach(dev(2), slices.Repeat([]uint64{1}, int(checkpoint))...)
				r.SetPrices(2, 0)
				wallet := r.connect(r.honest).NewWallet(ledger.DevKey(0), store)
				wallet.LimitFee(10)
				r.refuses(wallet, client.ErrForeignStore.Error(), five)
				r.refuses(wallet, map[string]error{"account": client.ErrRefReused, "network": client.ErrForeignStore}[kind].Error(), order("rent", 5000))
			})
		}
	}
}

func TestATransferOfAnotherNetworkIsNeverSignedAgain(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		r.SetPrices(2, 0)
		wallet, store := r.left(ledger.Payment{Amount: 1})
		foreign := ledger.Payment{To: shop, Amount: 5000, Nonce: 1}.Sign(ledger.Hash{1}, ledger.DevKey(0))
		require.NoError(r, store.Save([]client.Record{{Transfer: foreign}, {Transfer: r.sign(0, ledger.Payment{To: shop, Amount: 1, Nonce: 2})}}))
		wallet.LimitFee(10)
		r.send(wallet, five)
		require.Less(r, r.received(), uint64(5000))
	})
}

func TestLaterHoldsInANewPocketHoldUpNoOtherPayment(t *testing.T) {
	withOldPesos(t, func(r *rig) {
		wallet, hold := r.wallet(r.honest), holdIn(forShop, 30, time.Hour)
		for _, want := range [][]uint64{{0, 2, 1}, {3, 4, 5}} {
			var nonces []uint64
			for _, o := range must(wallet.SendAll(r.minute(), []client.Payment{hold, hold, five}, client.Options{})) {
				require.True(r, o.Paid(), o.Reason)
				nonces = append(nonces, o.Transfer.SignedNonce())
			}
			require.Equal(r, want, nonces)
		}
	})
}

func TestAWalletSignsNoHoldUnderTheFirstRules(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		require.EqualValues(r, ledger.FirstRuleVersion, r.Genesis.Settings.RuleVersion)
		r.refuses(r.wallet(r.honest), client.ErrNotAllowed.Error(), holdIn(forShop, 30, time.Hour))
	})
}

func TestARejectedPaymentOpensNoAccountForASmallOneInItsList(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		r.SetPrices(0, 100)
		d, wage := r.device(), client.Payment{Ref: "wage", To: ledger.Key{1}, Amount: 5000, ValidUntil: 2}
		r.send(d.start(r.Gateway(losingPosts)), wage)
		r.Seal()
		r.refuses(d.start(r.honest), client.ErrBelowReserve.Error(), wage, client.Payment{To: wage.To, Amount: 5})
	})
}
