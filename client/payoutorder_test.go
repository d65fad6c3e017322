package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

func (r *rig) approvedPayout(clerk *client.Wallet, payments []client.Payment) *ledger.Payout {
	payout := must(clerk.DraftPayout(r.minute(), payments))
	require.NoError(r, payout.Sign(ledger.DevKey(0)))
	return payout
}

// The row is paid in another way, and the window forgets it, before whoever holds the signed file sends that.
func TestAnOvertakenPayoutPaysNoRowAgain(t *testing.T) {
	withRefs(t, func(r *rig) {
		c, payments := r.connect(r.honest), wages(0, 960)
		clerk := c.NewKeylessWallet(ledger.KeyOf(ledger.DevKey(0)), ledger.Policy{}, nil)
		_, err := clerk.DraftPayout(r.minute(), payments)
		require.ErrorIs(r, err, client.ErrTooManyRows)
		require.ErrorContains(r, err, "only the first 959 of the 960 unpaid rows fit")
		overtaken := r.approvedPayout(clerk, payments[:959])
		r.pays(r.wallet(r.honest), payments[958])
		r.turnWindow()

		require.Equal(r, client.Rejected, r.submit(c, must(overtaken.Finish())).Status)
		require.Equal(r, client.Rejected, must(c.SubmitPayout(r.minute(), overtaken, client.Options{})).Status)
		require.EqualValues(r, 1, r.kinds()[ledger.Pay])
		must(c.SubmitPayout(r.minute(), r.approvedPayout(clerk, payments), client.Options{}))
		require.EqualValues(r, len(payments), r.kinds()[ledger.Pay])

		_, err = clerk.DraftPayout(r.minute(), payments)
		require.ErrorIs(r, err, client.ErrAllPaid)
		payments[3].Amount++
		_, err = clerk.DraftPayout(r.minute(), payments)
		require.ErrorIs(r, err, client.ErrRefReused)
		_, err = clerk.Send(r.minute(), invoice(1), client.Options{})
		require.ErrorContains(r, err, "no keys")
	})
}
