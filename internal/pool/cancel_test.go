package pool

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestACloseBeatsAPaymentThatCameFirstAndIsOwed(t *testing.T) {
	forms := map[string]func(*ledger.Payment){"ref": machine(0), "nonce": exactNonce}
	for paymentBy, paymentForm := range forms {
		for closeBy, closeForm := range forms {
			for gateway := range 2 {
				t.Run(fmt.Sprintf("a payment by %s and a close by %s through gateway %d", paymentBy, closeBy, gateway), func(t *testing.T) {
					withRefs(t, options{}, func(r *rig) {
						payment, cancel := r.order(0, "invoice", paymentForm, amount(spendable)), r.cancel(0, "invoice", closeForm)
						r.submit(0, payment)
						r.settle()
						require.False(r, r.pool.Cancels([]ledger.Transfer{payment}))
						r.submit(gateway, cancel)
						r.settle()
						require.True(r, r.pool.Cancels([]ledger.Transfer{pay(1, 0), payment}))
						require.False(r, r.pool.Cancels([]ledger.Transfer{cancel, r.order(0, "other")}))
						require.Equal(r, []ledger.Transfer{cancel}, r.blockOf(r.takeWithin(r.Draft(), Room{ample, ample}, Room{})...))
						require.True(r, r.isRejected(payment))
						r.requireNothingWaits()
					})
				})
			}
		}
	}
}

func TestACloseThatCannotExecuteHoldsNoPaymentBack(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		payment := r.order(0, "invoice")
		r.inject(0, r.cancel(0, "invoice", fee(7)), r.cancel(0, "invoice", exactNonce, ahead), r.cancel(0, "invoice", ahead))
		r.submit(0, payment)
		require.Equal(r, []ledger.Transfer{payment}, r.block())
		r.requireNothingWaits()
	})
}

func TestPaymentsAtOneNonceDoNotKeepOutAClose(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		for i := range maxReplacements {
			r.submit(0, r.order(0, i, exactNonce))
		}
		require.ErrorIs(r, r.refusal(r.order(0, "one more", exactNonce)), ErrOverloaded)
		cancel := r.cancel(0, 0, exactNonce)
		r.submit(0, cancel)
		require.Equal(r, []ledger.Transfer{cancel}, r.block())
	})
}

func TestOnlyInAStallIsACloseSentAheadOfTheBacklog(t *testing.T) {
	for stall, first := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		withRefs(t, options{}, func(r *rig) {
			r.submit(0, r.orders(0, 10)...)
			r.pass(stall)
			cancel := r.cancel(1, "invoice")
			r.submit(0, cancel)
			r.settle()
			var sent []ledger.Transfer
			r.setTamper(func(frame []byte) []byte {
				m, _ := decode(frame)
				sent = append(sent, m.transfers...)
				return frame
			})
			r.handOff(0)
			require.Len(r, r.block(), 11)
			require.Equal(r, first, slices.Equal(sent[0], cancel))
			require.Zero(r, r.gateways[0].promises.urgent.length)
		})
	}
}

func TestAClientThatHoldsAllItMayCanStillCancelEachPaymentOnce(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		r.promise(1)
		r.blockOf(payments(1, 0, 100)...)
		submit := func(t ledger.Transfer) error {
			return r.gateways[0].SubmitFrom(r.Context(), []ledger.Transfer{t}, []Client{{ID: 1}})[0]
		}
		held := 0
		for ; submit(r.order(0, held)) == nil; held++ {
			require.Less(r, held, 1000, "a flood of refs is never refused")
		}
		require.NoError(r, submit(r.cancel(0, 0)))
		require.ErrorIs(r, submit(r.cancel(0, 0, machine(1))), ErrOverloaded)
		require.ErrorIs(r, submit(r.cancel(0, held)), ErrOverloaded)
	})
}
