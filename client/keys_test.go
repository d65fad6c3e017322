package client_test

import (
	"crypto/ed25519"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// The first account's keys change in these tests. The second is the firm's, which pays for that.
var firstKey, cold, phone, newPhone = ledger.DevKey(0), ledger.DevKey(1001), ledger.DevKey(1002), ledger.DevKey(1003)

func sole(key ed25519.PrivateKey) ledger.Policy { return ledger.SoleKey(ledger.KeyOf(key)) }

func (r *rig) firm() *client.Wallet { return r.connect(r.honest).NewWallet(ledger.DevKey(1), nil) }

func (r *rig) spendsWith(key ed25519.PrivateKey, gateways ...*clienttest.Gateway) *client.Wallet {
	return r.connect(append(gateways, r.honest)[:max(len(gateways), 1)]...).NewAccountWallet(dev(0), sole(key), nil, key)
}

func (r *rig) approved(master, spender ed25519.PrivateKey, newMaster ledger.Policy) client.Payment {
	r.Helper()
	order, err := r.connect(r.honest).NewKeyOrder(r.minute(), ledger.KeyChange{Account: dev(0), Spender: sole(spender), Master: newMaster}, sole(master))
	require.NoError(r, err)
	require.NoError(r, order.Sign(master))
	return client.Payment{Kind: ledger.Rekey, Approval: must(order.Finish())}
}

// rekey has the firm give the first account a spender, and the cold key for its master.
func (r *rig) rekey(master, spender ed25519.PrivateKey) {
	r.Helper()
	r.paysAll(r.firm(), []client.Payment{r.approved(master, spender, sole(cold))})
}

func TestARefThatOneKeyPaidIsNotPaidAgainByTheNext(t *testing.T) {
	withRefs(t, func(r *rig) {
		first := r.empty()
		minted := must(first.NewRef(r.minute()))
		payments := []client.Payment{{Ref: "rent", To: shop, Amount: 5}, {Ref: minted, To: shop, Amount: 6}}
		paid := r.paysAll(first, payments)
		r.rekey(firstKey, phone)
		r.turnWindow()

		again := r.paysAll(r.spendsWith(phone), append(payments, client.Payment{Ref: "gas", To: shop, Amount: 7}))
		require.Equal(t, []ledger.Hash{paid[0].ID, paid[1].ID}, []ledger.Hash{again[0].ID, again[1].ID})
		require.Equal(t, uint32(1), again[2].Transfer.Generation())
		require.Len(t, r.Sent(dev(0)), 3)

		_, err := r.empty().Send(r.minute(), client.Payment{To: shop, Amount: 1}, client.Options{})
		require.ErrorIs(t, err, client.ErrWrongKeys, "the first key")
		_, err = r.spendsWith(cold).Send(r.minute(), client.Payment{To: shop, Amount: 1}, client.Options{})
		require.ErrorIs(t, err, client.ErrWrongKeys, "the master")
	})
}

func TestAWalletThatHasNotHeardOfAChangeEndsItsPayments(t *testing.T) {
	for _, generation := range []int{0, 1} {
		withRefs(t, func(r *rig) {
			stale, master := r.empty(), firstKey
			if generation == 1 {
				r.rekey(firstKey, phone)
				stale, master = r.spendsWith(phone), cold
			}
			r.paysAll(stale, []client.Payment{{Ref: "first", To: shop, Amount: 1}})
			r.rekey(master, newPhone)

			outcomes, err := stale.SendAll(r.minute(), []client.Payment{{To: shop, Amount: 2}, {Ref: "rent", To: shop, Amount: 3}}, client.Options{})
			require.NoError(t, err)
			r.ends(outcomes[0], client.Rejected, api.CodeKeysChanged)
			r.ends(outcomes[1], client.Pending, client.ReasonKeysChanged)
			for i, o := range outcomes {
				r.ends(must(r.connect(r.honest).Check(r.minute(), o.Transfer)), outcomes[i].Status, outcomes[i].Reason)
			}
			_, err = stale.Send(r.minute(), client.Payment{To: shop, Amount: 4}, client.Options{})
			require.ErrorIs(t, err, client.ErrWrongKeys)

			r.paysAll(r.spendsWith(newPhone), []client.Payment{{Ref: "rent", To: shop, Amount: 3}})
			require.Len(t, r.Sent(dev(0)), 2)
		})
	}
}

func TestAKeyThatIsNamedAgainSignsItsRefsAnewAndNoOtherPayment(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.rekey(firstKey, phone)
		w := r.spendsWith(phone)
		r.paysAll(w, []client.Payment{{Ref: "first", To: shop, Amount: 1}})
		r.rekey(cold, phone)

		outcomes, err := w.SendAll(r.minute(), []client.Payment{{To: shop, Amount: 2}, {Ref: "rent", To: shop, Amount: 3}}, client.Options{})
		require.NoError(t, err)
		r.ends(outcomes[0], client.Rejected, api.CodeKeysChanged)
		require.True(t, outcomes[1].Paid(), outcomes[1].Reason)
		require.Equal(t, uint32(2), outcomes[1].Transfer.Generation())
		r.Seal(outcomes[0].Transfer)
		require.Len(t, r.Sent(dev(0)), 2)
	})
}

func TestAPaymentThatWasConfirmedBeforeAChangeIsNeverCalledRejected(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.rekey(firstKey, phone)
		paid := r.paysAll(r.spendsWith(phone), []client.Payment{{To: shop, Amount: 2}})[0]
		r.rekey(cold, newPhone)
		hides := r.Gateway(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			if strings.Contains(request.URL.Path, "/v1/transfers/") || strings.Contains(request.URL.Path, "/refs/") {
				request.URL.Path = "/v1/transfers/" + ledger.Hash{1}.String() + "/receipt"
			}
			return false
		})
		outcome, _ := r.connect(hides).Check(r.minute(), paid.Transfer)
		require.NotEqual(t, client.Rejected, outcome.Status)
	})
}

func TestAMasterReplacesALostSpenderWithNoOtherAccount(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.SetPrices(2, 100)
		first := r.empty()
		change := r.paysAll(first, []client.Payment{r.approved(firstKey, phone, sole(cold))})[0]
		require.Equal(t, uint64(2+3*100), change.Transfer.Fee())
		_, err := first.Send(r.minute(), client.Payment{To: shop, Amount: 1}, client.Options{})
		require.ErrorIs(t, err, client.ErrWrongKeys, "it knows at once that it has given its keys up")

		change = r.paysAll(r.spendsWith(cold), []client.Payment{r.approved(cold, newPhone, ledger.Policy{})})[0]
		require.Equal(t, uint64(2+100), change.Transfer.Fee())
		r.paysAll(r.spendsWith(newPhone), []client.Payment{{To: shop, Amount: 1}})

		c := r.connect(r.honest)
		keys := must(c.Keys(r.minute(), dev(0)))
		require.Equal(t, ledger.Keys{Generation: 2, MasterSince: 1}, keys.Keys)
		require.True(t, must(c.IsSpender(r.minute(), dev(0), keys, sole(newPhone))))
		require.False(t, must(c.IsSpender(r.minute(), dev(0), keys, sole(phone))))
		require.True(t, must(c.IsMaster(r.minute(), dev(0), keys, sole(cold))))
		_, err = c.NewKeyOrder(r.minute(), ledger.KeyChange{Account: dev(0), Spender: sole(phone)}, sole(firstKey))
		require.ErrorIs(t, err, client.ErrWrongKeys)
	})
}

func TestAChangeThatAnotherHasOvertakenIsRefusedOrRejected(t *testing.T) {
	withRefs(t, func(r *rig) {
		late := r.approved(firstKey, newPhone, ledger.Policy{})
		late.Ref = "lost phone"
		var rival ledger.Transfer
		overtakes := r.Gateway(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			if request.Method == http.MethodPost && rival != nil {
				r.Seal(rival)
				rival = nil
			}
			return false
		})
		approval := r.approved(firstKey, phone, ledger.Policy{}).Approval
		rival = r.sign(2, ledger.Payment{Kind: ledger.Rekey, To: dev(0), Approval: approval, Fee: r.Genesis.Settings.Currencies().Of(0).RekeyFee(approval.Change())})
		r.ends(r.send(r.connect(overtakes).NewWallet(ledger.DevKey(1), nil), late), client.Rejected, client.ReasonRefused)

		late.Ref = ""
		_, err := r.firm().Send(r.minute(), late, client.Options{})
		require.ErrorIs(t, err, client.ErrWrongKeys)
	})
}

func TestCosignersOrderAPaymentFromAnAccountWhoseKeysHaveChanged(t *testing.T) {
	withRefs(t, func(r *rig) {
		c, both := r.connect(r.honest), must(ledger.NewPolicy(2, ledger.KeyOf(phone), ledger.KeyOf(newPhone)))
		change := must(c.NewKeyOrder(r.minute(), ledger.KeyChange{Account: dev(0), Spender: both}, sole(firstKey)))
		require.NoError(t, change.Sign(firstKey))
		r.paysAll(r.firm(), []client.Payment{{Kind: ledger.Rekey, Approval: must(change.Finish())}})

		order := must(c.NewOrder(r.minute(), client.Draft{From: dev(0), Policy: both, Payment: client.Payment{To: shop, Amount: 5}}))
		require.NoError(t, order.Sign(phone))
		require.NoError(t, order.Sign(newPhone))
		require.True(t, must(c.Submit(r.minute(), []ledger.Transfer{must(order.Finish())}, client.Options{}))[0].Paid())
		_, err := c.NewOrder(r.minute(), client.Draft{From: dev(0), Payment: client.Payment{To: shop, Amount: 5}})
		require.ErrorIs(t, err, client.ErrWrongKeys)
	})
}

func TestOnlyAnOpenerOpensAnAccountOrAPocket(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.SetSettings(func(s *ledger.Settings) {
			s.Reserve = 0 // which openers take the place of
			s.SetOpeners(0, []ledger.Key{dev(1)})
		})
		customer, pocket := ledger.KeyOf(phone), &ledger.Pocket{Home: dev(0), Payee: shop, Takers: sole(cold)}
		hold := client.Payment{Kind: ledger.Hold, Pocket: pocket, Amount: 5, HoldFor: time.Minute}
		for _, p := range []client.Payment{{To: customer, Amount: 1000}, hold} {
			_, err := r.empty().Send(r.minute(), p, client.Options{})
			require.ErrorIs(t, err, client.ErrNotOpened)
		}
		for _, p := range []client.Payment{{Kind: ledger.Admit, To: shop}, r.approved(firstKey, phone, ledger.Policy{})} {
			_, err := r.empty().Send(r.minute(), p, client.Options{})
			require.ErrorIs(t, err, client.ErrNotAllowed)
		}
		_, err := r.firm().Send(r.minute(), client.Payment{Kind: ledger.Freeze, To: shop}, client.Options{})
		require.ErrorIs(t, err, client.ErrNotAllowed)

		for _, o := range r.paysAll(r.firm(), []client.Payment{{Kind: ledger.Admit, To: customer}, {Kind: ledger.Admit, To: pocket.Address()}}) {
			require.Zero(t, o.Transfer.Amount())
		}
		r.paysAll(r.empty(), []client.Payment{{To: customer, Amount: 1 + leastFee}, hold})
		r.paysAll(r.connect(r.honest).NewWallet(phone, nil), []client.Payment{{To: shop, Amount: 1}})
	})
}

func TestNoNewHoldHasTakersThatItsHomeHasReplaced(t *testing.T) {
	withRefs(t, func(r *rig) {
		hold := func(ref string, key ed25519.PrivateKey) client.Payment {
			p := holdIn(&ledger.Pocket{Home: dev(0), Payee: shop, Takers: must(ledger.NewPolicy(2, ledger.KeyOf(key), dev(1)))}, 5, time.Hour)
			p.Ref = ref
			return p
		}
		r.rekey(firstKey, phone)
		before := r.paysAll(r.spendsWith(phone), []client.Payment{hold("before", phone)})
		r.rekey(cold, cold)
		r.rekey(cold, newPhone)

		for _, replaced := range []ed25519.PrivateKey{firstKey, phone} {
			_, err := r.spendsWith(newPhone).Send(r.minute(), hold("after", replaced), client.Options{})
			require.ErrorIs(t, err, client.ErrWrongKeys)
			_, err = r.connect(r.honest).NewOrder(r.minute(), client.Draft{Policy: sole(newPhone), Payment: hold("", replaced)})
			require.ErrorContains(t, err, "among the pocket's takers")
		}
		after := r.paysAll(r.spendsWith(newPhone), []client.Payment{hold("before", phone), hold("spender", newPhone), hold("master", cold)})
		require.Equal(t, before[0].ID, after[0].ID)
	})
}
