package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
)

func TestNoCloseIsPayableFromTheFundsOfAPaymentThatIsOut(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.SetPrices(1, 100)
		wallet := r.empty()
		var whileOut error
		all := client.Payment{Ref: "all", To: shop, Amount: clienttest.Opening - 101}
		outcome, err := wallet.Send(r.minute(), all, client.Options{Signed: func() { whileOut = wallet.CheckCloses(r.minute(), 1) }})
		require.NoError(r, err)
		require.True(r, outcome.Paid())
		require.ErrorIs(r, whileOut, client.ErrFundsInUse)
		require.NoError(r, wallet.CheckCloses(r.minute(), 1), "the reserve pays for it")
	})
}

func TestNoCloseIsPayableFromTheFundsOfAPaymentThatNoCallIsWaitingFor(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.SetPrices(1, 100)
		wallet := r.empty(r.Gateway(losingPosts))
		require.Equal(r, client.Pending, r.send(wallet, client.Payment{Ref: "all", To: shop, Amount: clienttest.Opening - 101}).Status)
		require.ErrorIs(r, wallet.CheckCloses(r.minute(), 1), client.ErrFundsInUse)
	})
}
