package client_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

func (r *rig) nonceOf(owner ledger.DevOwner) uint64 {
	r.Seal()
	_, nonce := r.Account(owner.Address())
	return nonce
}

func TestEveryWayToPayRefusesAFrozenReceiverUnlessTold(t *testing.T) {
	withPesos(t, func(r *rig) {
		payer, toAna := r.walletOf(bo), client.Payment{To: ana.Address(), Amount: 5}
		r.pays(payer, toAna) // so it has just seen her free
		r.set(ledger.Freeze, ana)

		_, err := payer.Send(r.minute(), toAna, client.Options{})
		require.ErrorIs(r, err, client.ErrReceiverFrozen)
		var frozen *client.FrozenReceiversError
		_, err = payer.SendAll(r.minute(), []client.Payment{{To: freezer.Address(), Amount: 5}, toAna, toAna}, client.Options{})
		require.ErrorAs(r, err, &frozen)
		require.Equal(r, []int{1, 2}, frozen.Payments)
		pocket := &ledger.Pocket{Home: bo.Address(), Payee: ana.Address(), Takers: ana.Policy}
		_, err = payer.Send(r.minute(), client.Payment{Kind: ledger.Hold, Pocket: pocket, Amount: 50, HoldFor: time.Hour}, client.Options{})
		require.ErrorIs(r, err, client.ErrReceiverFrozen)
		_, err = r.connect(r.honest).NewOrder(r.minute(), client.Draft{Policy: bo.Policy, Payment: toAna})
		require.ErrorIs(r, err, client.ErrReceiverFrozen)
		require.EqualValues(r, 1, r.nonceOf(bo))

		toAna.EvenIfFrozen = true
		r.pays(payer, toAna)
		require.EqualValues(r, 1010, r.balance(ana))
	})
}

func TestAnOldProofDoesNotShowThatAReceiverIsFree(t *testing.T) {
	withPesos(t, func(r *rig) {
		payer, before := r.walletOf(bo), unvouched(r.Fork(r.Seal()))
		require.NoError(r, payer.Prepare(r.minute()))
		r.set(ledger.Freeze, ana)
		r.honest.Play(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			return request.Method == http.MethodGet && before(w, request, honest)
		})
		_, err := payer.Send(r.minute(), client.Payment{To: ana.Address(), Amount: 5}, client.Options{})
		require.ErrorIs(r, err, context.DeadlineExceeded)
		require.Zero(r, r.nonceOf(bo))
	})
}

func TestAFreezeGoesWhileReadsAreRefused(t *testing.T) {
	withPesos(t, func(r *rig) {
		r.honest.Play(unvouched(r.Network))
		require.True(r, r.set(ledger.Freeze, ana).Paid())
	})
}

func TestAHungSpareGatewayIsWaitedForOnlyOnceAboutNewReceivers(t *testing.T) {
	withPesos(t, func(r *rig) {
		spare := r.Gateway(nil)
		payer := r.walletOf(bo, r.honest, spare)
		require.NoError(r, payer.Prepare(r.minute()))
		spare.Play(always(hanging))
		r.pays(payer, client.Payment{To: court.Address(), Amount: 20})
		for i := range uint64(3) {
			outcome, err := payer.Send(r.within(3*time.Second), client.Payment{To: ledger.DevPesos(10 + i).Address(), Amount: 20}, client.Options{})
			require.NoError(r, err)
			require.True(r, outcome.Paid())
		}
	})
}

func TestAPaymentWithNoReceiverIsRefused(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		wallet := r.wallet(r.honest)
		_, err := wallet.Send(r.minute(), client.Payment{Amount: 5000}, client.Options{})
		require.ErrorContains(r, err, "no receiver")
		_, err = r.connect(r.honest).NewOrder(r.minute(), client.Draft{From: wallet.Key(), Payment: client.Payment{Amount: 5000}})
		require.ErrorContains(r, err, "no receiver")
		require.Zero(r, r.pays(wallet, five).Transfer.SignedNonce())
	})
}

func TestIncomingGivesNoSeizureOrAdmission(t *testing.T) {
	withPesos(t, func(r *rig) {
		r.change(pesos, func(c *ledger.Currency) { c.Closed = true })
		r.set(ledger.Admit, court)
		r.set(ledger.Freeze, ana)
		require.True(r, r.submit(r.connect(r.honest), r.seizure(ana, 700)).Paid())
		deposit := r.pays(r.walletOf(bo), client.Payment{To: court.Address(), Amount: 250})
		require.EqualValues(r, pesoReserve+700+250, r.balance(court))
		for receipt, err := range r.connect(r.honest).Incoming(r.minute(), court.Address(), client.Cursor{}, client.Confirmed) {
			require.NoError(r, err)
			require.Equal(r, deposit.Transfer, receipt.Transfer)
			return
		}
		r.Fatal("the deposit never came")
	})
}
