package client_test

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"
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

const pesos, pesoFee, pesoReserve, pesoSupply = ledger.DevMXN, 2, 10, 1_000_000

var (
	issuer, freezer = ledger.DevIssuer(pesos), ledger.DevFreezer(pesos)
	seizer          = ledger.DevSeizer(pesos)
	ana, bo, court  = ledger.DevPesos(1), ledger.DevPesos(2), ledger.DevPesos(3)
)

// withPesos lists a second currency, in which the freezer, ana and bo each hold 1,000.
func withPesos(t *testing.T, test func(*rig)) {
	withOldPesos(t, test)
	withPesosUnder(t, ledger.NewestRuleVersion, test)
}

// withOldPesos is withPesos where the ledger has no refs.
func withOldPesos(t *testing.T, test func(*rig)) { withPesosUnder(t, ledger.FirstRuleVersion, test) }

func withPesosUnder(t *testing.T, ruleVersion uint32, test func(*rig)) {
	under(t, ruleVersion, func(r *rig) {
		r.listPesos()
		test(r)
	})
}

func (r *rig) listPesos() {
	r.SetCurrencies(func(list ledger.Currencies) ledger.Currencies {
		return append(list, ledger.Currency{
			Code: "MXN", Decimals: 2, MinFee: pesoFee, Reserve: pesoReserve, Supply: pesoSupply, Issuer: issuer.Address(), Freezer: freezer.Address(), Seizer: seizer.Address(),
		})
	})
	for nonce, owner := range []ledger.DevOwner{freezer, ana, bo} {
		r.Hold(must(issuer.Sign(r.Genesis.ChainID(), ledger.Payment{To: owner.Address(), Amount: 1000, Fee: pesoFee, Nonce: uint64(nonce)})))
	}
	r.Seal()
}

func (r *rig) change(number uint8, edit func(*ledger.Currency)) {
	r.SetCurrencies(func(list ledger.Currencies) ledger.Currencies {
		edit(list.Of(number))
		return list
	})
}

func (r *rig) walletOf(owner ledger.DevOwner, gateways ...*clienttest.Gateway) *client.Wallet {
	wallet := r.connect(append(gateways, r.honest)[:max(len(gateways), 1)]...).NewPolicyWallet(owner.Policy, owner.Currency, nil, owner.Signers...)
	wallet.ShareKey() // so that it takes refs
	return wallet
}

func (r *rig) set(kind ledger.TransferKind, owner ledger.DevOwner) client.Outcome {
	return r.pays(r.walletOf(freezer), client.Payment{Kind: kind, To: owner.Address()})
}

// seizure is signed by the seizer, and not sent.
func (r *rig) seizure(from ledger.DevOwner, amount uint64) ledger.Transfer {
	order := must(r.connect(r.honest).NewOrder(r.minute(), client.Draft{
		Policy: seizer.Policy, From: from.Address(), Payment: client.Payment{Kind: ledger.Seize, To: court.Address(), Amount: amount, EvenIfFrozen: true},
	}))
	for _, signer := range seizer.Signers[1:] {
		require.NoError(r, order.Sign(signer))
	}
	return must(order.Finish())
}

func (r *rig) balance(owner ledger.DevOwner) uint64 {
	balance, _ := r.Account(owner.Address())
	return balance
}

func TestAWalletPaysAtThePricesOfItsOwnCurrency(t *testing.T) {
	withPesos(t, func(r *rig) {
		wallet := r.walletOf(ana)
		require.EqualValues(r, pesoFee, r.pays(wallet, client.Payment{To: bo.Address(), Amount: 5}).Transfer.Fee())
		for refusal, payment := range map[string]client.Payment{
			"must be at least 0.10 MXN":                  {To: court.Address(), Amount: 9},
			"9.83 MXN to spend beyond the reserve of 0.": {To: bo.Address(), Amount: 982},
			"holds currency 0":                           {To: shop, Amount: 5},
			"is not the freezer":                         {Kind: ledger.Freeze, To: bo.Address()},
			"begins with NewOrder":                       {Kind: ledger.Seize, To: bo.Address(), Amount: 5},
		} {
			_, err := wallet.Send(r.minute(), payment, client.Options{})
			require.ErrorContains(r, err, refusal)
		}
		_, err := r.wallet(r.honest).Send(r.minute(), client.Payment{To: bo.Address(), Amount: 5}, client.Options{})
		require.ErrorContains(r, err, "holds currency 1")

		wallet.LimitFee(7)
		r.change(pesos, func(c *ledger.Currency) { c.MinFee = 7 })
		require.EqualValues(r, 7, r.pays(wallet, client.Payment{To: bo.Address(), Amount: 5}).Transfer.Fee())
		require.EqualValues(r, 1010, r.balance(bo))
	})
}

func TestNoBatchOfLongTransfersIsHeavierThanAFullOneOfPlainPayments(t *testing.T) {
	withPesos(t, func(r *rig) {
		r.change(pesos, func(c *ledger.Currency) { c.MinFee = 0 })
		wallet, half := r.walletOf(issuer), slices.Repeat([]client.Payment{{To: bo.Address(), Amount: 1}}, api.MaxBatch/4+1)
		r.pays(wallet, half[0])
		r.honest.Play(losingPosts)
		var calls sync.WaitGroup
		for _, payments := range [][]client.Payment{slices.Concat(half, half), half, half} {
			calls.Go(func() { must(wallet.SendAll(r.within(time.Second), payments, client.Options{Singly: true})) })
		}
		calls.Wait()
		var heaviest int
		for _, post := range posts(r.honest) {
			heaviest = max(heaviest, ledger.TotalWeight(carried(post)))
		}
		require.Equal(r, api.MaxBatch, heaviest)
	})
}

func TestAWalletNeedsEnoughOfItsPolicysKeys(t *testing.T) {
	withPesos(t, func(r *rig) {
		c, payment := r.connect(r.honest), client.Payment{To: bo.Address(), Amount: 5}
		_, err := c.NewPolicyWallet(issuer.Policy, pesos, nil, issuer.Signers[0], issuer.Signers[0], ana.Signers[0]).Send(r.minute(), payment, client.Options{})
		require.ErrorContains(r, err, "needs 2 of its keys, and the wallet was given 1")
		for _, spare := range freezer.Signers {
			r.pays(c.NewPolicyWallet(freezer.Policy, pesos, nil, spare), payment)
		}
	})
}

func TestCoSignersSignCopiesOfAnOrderThatIsPaidOnce(t *testing.T) {
	withPesos(t, func(r *rig) {
		c, draft := r.connect(r.honest), client.Draft{Policy: issuer.Policy, Payment: client.Payment{To: bo.Address(), Amount: 500}}
		order, rival := must(c.NewOrder(r.minute(), draft)), must(c.NewOrder(r.minute(), draft))
		if draft := order.Preview(); r.hasRefs() {
			require.EqualValues(r, time.Now().Add(client.OrderLifetime).UnixMilli(), draft.DeadlineMillis())
			require.True(r, draft.HasRef() && draft.Since() == 0, "it never lapses")
		} else {
			require.EqualValues(r, 2+3*24*60*30, draft.ValidUntil())
		}
		signedBy := func(order *ledger.Order, signers ...int) ledger.Transfer {
			var merged, other ledger.Order
			require.NoError(r, json.Unmarshal(must(json.Marshal(order)), &merged))
			for _, i := range signers {
				require.NoError(r, json.Unmarshal(must(json.Marshal(order)), &other))
				require.NoError(r, other.Sign(issuer.Signers[i]))
				require.NoError(r, merged.Merge(&other))
			}
			return must(merged.Finish())
		}
		require.True(r, r.submit(c, signedBy(order, 0, 1)).Paid())
		require.True(r, r.submit(c, signedBy(order, 1, 2)).Paid(), "other signers make the same transfer")
		require.Equal(r, client.Rejected, r.submit(c, signedBy(rival, 0, 1)).Status)
		require.EqualValues(r, 1500, r.balance(bo))

		draft.Nonce = new(order.Preview().SignedNonce())
		_, err := c.NewOrder(r.minute(), draft)
		require.ErrorContains(r, err, "has been used")
	})
}

func TestAFrozenAccountIsWarnedOfAndPaidButCannotSend(t *testing.T) {
	withPesos(t, func(r *rig) {
		frozen, payer := r.walletOf(ana), r.walletOf(bo)
		require.NoError(r, payer.Prepare(r.minute(), ana.Address()))
		require.Zero(r, r.set(ledger.Freeze, ana).Transfer.Amount())
		require.True(r, must(r.connect(r.honest).Account(r.minute(), ana.Address())).Frozen)
		_, err := frozen.Send(r.minute(), client.Payment{To: bo.Address(), Amount: 5}, client.Options{})
		require.ErrorIs(r, err, client.ErrFrozen)

		time.Sleep(30 * time.Second)
		for range 2 {
			require.ErrorIs(r, payer.Prepare(r.minute(), court.Address(), ana.Address()), client.ErrReceiverFrozen)
		}
		r.pays(payer, client.Payment{To: ana.Address(), Amount: 5, EvenIfFrozen: true})

		r.set(ledger.Unfreeze, ana)
		r.pays(frozen, client.Payment{To: bo.Address(), Amount: 5}) // though it remembers the freeze
		slander := r.Gateway(clienttest.Editing(ana.Address().String(), func(a *api.Account) { a.Frozen = true }))
		require.NoError(r, r.walletOf(bo, slander).Prepare(r.minute(), ana.Address()))
	})
}

func TestAFreezeOpensAnUnusedAddressAndItsRefNamesNoUnfreeze(t *testing.T) {
	withPesos(t, func(r *rig) {
		wallet, payment := r.walletOf(freezer), client.Payment{Ref: "case 7", Kind: ledger.Freeze, To: court.Address()}
		first := r.pays(wallet, payment)
		require.EqualValues(r, pesoReserve, first.Transfer.Amount())
		require.Equal(r, first.ID, r.pays(wallet, payment).ID)
		payment.Kind, payment.Amount = ledger.Unfreeze, pesoReserve
		_, err := wallet.Send(r.minute(), payment, client.Options{})
		require.ErrorIs(r, err, client.ErrRefReused)
		for _, to := range []ledger.Key{freezer.Address(), ledger.NetworkAccountOf(pesos)} {
			_, err = wallet.Send(r.minute(), client.Payment{Kind: ledger.Freeze, To: to}, client.Options{})
			require.ErrorContains(r, err, "can be frozen")
		}
	})
}

// A transfer that cannot open its receiver would hold up every later nonce until it expired, and here those are freezes.
func TestAGatewayCannotStallAWalletByCallingAnUnusedAddressOpen(t *testing.T) {
	withPesos(t, func(r *rig) {
		liar := r.Gateway(clienttest.Editing(court.Address().String(), func(a *api.Account) { a.Balance = pesoReserve }))
		payer := r.walletOf(bo, liar, r.honest)
		require.NoError(r, payer.Prepare(r.minute(), court.Address()))
		_, err := payer.Send(r.minute(), client.Payment{To: court.Address(), Amount: 1}, client.Options{})
		require.ErrorIs(r, err, client.ErrBelowReserve)

		wallet := r.walletOf(freezer, liar, r.honest)
		r.pays(wallet, client.Payment{Kind: ledger.Freeze, To: court.Address()})
		r.pays(wallet, client.Payment{Kind: ledger.Freeze, To: ana.Address()})

		hider := r.Gateway(clienttest.Editing(ana.Address().String(), func(a *api.Account) { a.Frozen = false }))
		require.ErrorIs(r, r.walletOf(bo, hider).Prepare(r.minute(), ana.Address()), client.ErrReceiverFrozen)
	})
}

// failNextOwnRead has a wallet sign its next payment from the account that it remembers.
func (r *rig) failNextOwnRead() {
	r.honest.Play(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		isOwn := request.URL.Query().Has("known_settings")
		if isOwn {
			r.honest.Play(nil)
			w.WriteHeader(http.StatusBadGateway)
		}
		return isOwn
	})
}

func TestAPaymentThatAFreezeStopsIsPendingUntilItsDefaultExpiry(t *testing.T) {
	withOldPesos(t, func(r *rig) {
		wallet, payment := r.walletOf(ana), client.Payment{Ref: "rent", To: bo.Address(), Amount: 5}
		require.NoError(r, wallet.Prepare(r.minute()))
		r.set(ledger.Freeze, ana)
		time.Sleep(20 * time.Second)
		r.failNextOwnRead()
		stopped := r.send(wallet, payment)
		require.Equal(r, client.Pending, stopped.Status)
		require.Contains(r, stopped.Reason, "frozen")
		require.EqualValues(r, 2+10+300, stopped.Transfer.ValidUntil(), "ten blocks may have passed since it read block 2")
		_, err := wallet.Cancel(r.minute(), stopped.Transfer)
		require.ErrorIs(r, err, client.ErrFrozen)
	})
}

func TestAProofFromAGatewayThatIsCutOffDoesNotMakeAPaymentExpire(t *testing.T) {
	fromGenesisOfBoth(t, func(r *rig) {
		r.Seal()
		cutOff := r.Gateway(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			if !losingPosts(w, request, nil) {
				r.Fork(1).ServeHTTP(w, request)
			}
			return true
		})
		for range 10 {
			time.Sleep(r.Genesis.BlockInterval())
			r.Seal()
		}
		payment := client.Payment{To: shop, Amount: 1, ValidFor: 5}
		require.EqualValues(r, 11+5, r.pays(r.wallet(cutOff, r.honest), payment).Transfer.ValidUntil())

		remembering := r.wallet(r.honest)
		require.NoError(r, remembering.Prepare(r.minute()))
		var tip uint64
		for range 10 {
			time.Sleep(r.Genesis.BlockInterval())
			tip = r.Seal()
		}
		require.Equal(r, tip+5, r.pays(remembering, payment).Transfer.ValidUntil())

		r.Skew = -365 * 24 * time.Hour // the wallet's clock is a year ahead
		height := r.Seal()
		require.Equal(r, height+5, r.pays(r.wallet(r.honest), payment).Transfer.ValidUntil())
	})
}

func TestAPaymentExpiresByDefaultOnlyWhereItCouldBeFrozen(t *testing.T) {
	withPesos(t, func(r *rig) {
		require.Zero(r, r.pays(r.wallet(r.honest), client.Payment{To: shop, Amount: 1}).Transfer.ValidUntil())
		require.Zero(r, r.pays(r.walletOf(ana), client.Payment{To: bo.Address(), Amount: 1, ValidUntil: client.Never}).Transfer.ValidUntil())
		rows := must(r.walletOf(issuer).SendAll(r.minute(), slices.Repeat([]client.Payment{{To: bo.Address(), Amount: 1}}, 401), client.Options{Singly: true}))
		require.Equal(r, rows[0].Transfer.ValidUntil()+2, rows[400].Transfer.ValidUntil(), "a payout's last rows get longer")
	})
}

func TestASeizureThatCopiesAPaymentIsNotThatPayment(t *testing.T) {
	withPesos(t, func(r *rig) {
		payment := ledger.Payment{To: court.Address(), Amount: 500, Fee: pesoFee, Tag: ledger.NewTag()}
		paid := must(ana.Sign(r.Genesis.ChainID(), payment))
		r.set(ledger.Freeze, ana)
		payment.Kind = ledger.Seize
		r.Seal(must(payment.SignAs(r.Genesis.ChainID(), ana.Address(), seizer.Policy, seizer.Signers...)))
		outcome := r.submit(r.connect(r.honest), paid)
		require.Equal(r, []any{client.Rejected, api.CodeNonceUsed}, []any{outcome.Status, outcome.Reason})
	})
}

func TestASeizureNeedsTheSeizerAndAFreezeAndLeavesTheReserve(t *testing.T) {
	withPesos(t, func(r *rig) {
		c, owner := r.connect(r.honest), r.walletOf(ana)
		r.pays(owner, client.Payment{To: bo.Address(), Amount: 5})
		draft := client.Draft{Policy: seizer.Policy, From: ana.Address(), Payment: client.Payment{Kind: ledger.Seize, To: court.Address()}}
		_, err := c.NewOrder(r.minute(), draft)
		require.ErrorIs(r, err, client.ErrNotFrozen)
		r.set(ledger.Freeze, ana)
		draft.Policy = issuer.Policy
		_, err = c.NewOrder(r.minute(), draft)
		require.ErrorIs(r, err, client.ErrNotAllowed)
		r.set(ledger.Freeze, issuer)
		draft.Policy, draft.From = seizer.Policy, issuer.Address()
		_, err = c.NewOrder(r.minute(), draft)
		require.ErrorIs(r, err, client.ErrNotAllowed)

		require.True(r, r.submit(c, r.seizure(ana, 100)).Paid())
		r.set(ledger.Unfreeze, ana)
		r.failNextOwnRead()
		if !r.hasRefs() {
			require.Equal(r, client.Rejected, r.send(owner, client.Payment{To: bo.Address(), Amount: 5}).Status, "it remembers the nonce that was seized")
		}
		r.pays(owner, client.Payment{To: bo.Address(), Amount: 5})

		r.set(ledger.Freeze, ana)
		require.True(r, r.submit(c, r.seizure(ana, 0)).Paid())
		require.EqualValues(r, pesoReserve, r.balance(ana))
	})
}

func TestASeizureDoesNotPutItsOwnersStoreBehindAndHidesNoLostPayment(t *testing.T) {
	withOldPesos(t, func(r *rig) {
		open := func(store client.Store) *client.Wallet {
			return r.connect(r.honest).NewPolicyWallet(ana.Policy, pesos, store, ana.Signers...)
		}
		store, order := r.store(), client.Payment{Ref: "rent", To: bo.Address(), Amount: 5}
		owner := open(store)
		paid := r.pays(owner, order)
		r.set(ledger.Freeze, ana)
		r.Seal(r.seizure(ana, 100))
		r.set(ledger.Unfreeze, ana)

		behind, _ := errors.AsType[*client.StoreBehindError](open(r.store()).CheckStore(r.minute()))
		require.Equal(r, &client.StoreBehindError{First: 0, End: 2}, behind)
		missing := must(open(r.store()).Missing(r.minute(), behind))
		require.Equal(r, []any{1, paid.ID}, []any{len(missing), missing[0].ID})

		order.Ref = "after"
		r.failNextOwnRead()
		require.Equal(r, client.Rejected, r.send(owner, order).Status, "it remembers the nonce that was seized")
		order.Ref = "again"
		r.pays(open(store), order)
	})
}

func TestAGatewayCannotPassALostPaymentOffAsASeizure(t *testing.T) {
	withOldPesos(t, func(r *rig) {
		r.pays(r.walletOf(ana), client.Payment{To: bo.Address(), Amount: 5})
		forged := must(ledger.Payment{Kind: ledger.Seize, To: bo.Address(), Amount: 5}.SignAs(r.Genesis.ChainID(), ana.Address(), seizer.Policy, seizer.Signers...))
		liar := r.Gateway(clienttest.Editing("/transfers", func(h *api.History) { h.Transfers[0].Raw = hex.EncodeToString(forged) }))
		err := r.connect(liar).NewPolicyWallet(ana.Policy, pesos, r.store(), ana.Signers...).CheckStore(r.minute())
		require.ErrorAs(r, err, new(*client.StoreBehindError))
	})
}

func TestInAClosedCurrencyOnlyThoseWhoAreAdmittedCanSend(t *testing.T) {
	withPesos(t, func(r *rig) {
		r.change(pesos, func(c *ledger.Currency) { c.Closed = true })
		payer, newcomer, back := r.walletOf(bo), r.walletOf(court), client.Payment{To: bo.Address(), Amount: 5}
		require.ErrorIs(r, payer.Prepare(r.minute(), court.Address()), client.ErrReceiverFrozen)
		r.pays(payer, client.Payment{To: court.Address(), Amount: 100, EvenIfFrozen: true})
		_, err := newcomer.Send(r.minute(), back, client.Options{})
		require.ErrorIs(r, err, client.ErrFrozen)

		unused := ledger.DevPesos(4).Address()
		admitted := must(r.walletOf(freezer).SendAll(r.minute(), []client.Payment{{Kind: ledger.Admit, To: court.Address()}, {Kind: ledger.Admit, To: unused}}, client.Options{}))
		require.Equal(r, []uint64{0, pesoReserve}, []uint64{admitted[0].Transfer.Amount(), admitted[1].Transfer.Amount()})
		require.NoError(r, payer.Prepare(r.minute(), court.Address(), unused))
		r.pays(newcomer, back)
	})
}

func TestAGatewayCannotAlterACurrency(t *testing.T) {
	withPesos(t, func(r *rig) {
		for _, alter := range []func(*ledger.Currency){
			func(c *ledger.Currency) { c.Decimals = 0 },
			func(c *ledger.Currency) { c.Code = "USD" },
			func(c *ledger.Currency) { c.Freezer = ana.Address() },
		} {
			truth := must(r.connect(r.honest).Settings(r.minute()))
			altered, list := new(*truth), truth.Currencies()
			alter(list.Of(pesos))
			altered.SetCurrencies(list)
			settings := clienttest.Editing("/settings", func(s *api.Settings) { s.Raw, s.Hash = toHex(altered), altered.Hash().String() })
			liar := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
				return settings(w, request, honest) || clienttest.Editing(ana.Address().String(), func(a *api.Account) { a.Settings = toHex(altered) })(w, request, honest)
			})
			_, settingsErr := r.connect(liar).Settings(r.minute())
			_, statementErr := r.connect(liar).Statement(r.minute(), ana.Address(), client.Period{})
			for _, err := range []error{settingsErr, statementErr, r.walletOf(ana, liar).Prepare(r.minute())} {
				require.ErrorContains(r, err, "not the settings that the block names")
			}
			require.Equal(r, truth, must(r.connect(liar, r.honest).Settings(r.minute())))
		}
	})
}
