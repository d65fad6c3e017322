package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// Other payments bring the account to the very nonce of the second part, and one of them has paid a row of that part.
func TestNoPartOfAPayoutIsSentBeforeTheOneAheadIsConfirmed(t *testing.T) {
	withRefs(t, func(r *rig) {
		c, wallet := r.connect(r.honest), r.wallet(r.honest)
		clerk, payments := c.NewKeylessWallet(wallet.Key(), ledger.Policy{}, nil), wages(0, 1030)
		approved := func() *ledger.Payout {
			payout := must(clerk.DraftPayout(r.minute(), payments))
			require.NoError(r, payout.Sign(ledger.DevKey(0)))
			return payout
		}
		overtaken := approved()
		r.pays(wallet, payments[1029])
		second := int(overtaken.Preview()[1].SignedNonce())
		must(wallet.SendAll(r.minute(), wages(2000, 2000+second-1), client.Options{Singly: true}))
		require.EqualValues(r, second, must(c.Account(r.minute(), wallet.Key())).Nonce)
		r.turnWindow()
		others := r.kinds()[ledger.Pay]

		outcomes := must(c.SubmitPayout(r.minute(), overtaken, client.Options{}))
		require.Equal(r, []any{1, client.Rejected, others}, []any{len(outcomes), outcomes[0].Status, r.kinds()[ledger.Pay]})
		must(c.SubmitPayout(r.minute(), approved(), client.Options{}))
		require.Equal(r, others+1029, r.kinds()[ledger.Pay])

		_, err := clerk.DraftPayout(r.minute(), payments)
		require.ErrorIs(r, err, client.ErrAllPaid)
		payments[3].Amount++
		_, err = clerk.DraftPayout(r.minute(), payments)
		require.ErrorIs(r, err, client.ErrRefReused)
		_, err = clerk.Send(r.minute(), invoice(1), client.Options{})
		require.ErrorContains(r, err, "no keys")
	})
}
