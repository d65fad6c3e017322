package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

func (r *rig) approvedPayout(clerk *client.Wallet, payments []client.Payment) *ledger.Payout {
	payout := must(clerk.DraftPayout(r.minute(), payments, client.PayoutOptions{InParts: true}))
	require.NoError(r, payout.Sign(ledger.DevKey(0)))
	return payout
}

// overtake brings the account to the very nonce of a payout's second part, by payments of which one is a row of that part.
func (r *rig) overtake(payout *ledger.Payout, row client.Payment) {
	wallet, second := r.wallet(r.honest), int(payout.Preview()[1].SignedNonce())
	r.pays(wallet, row)
	must(wallet.SendAll(r.minute(), wages(2000, 2000+second-1), client.Options{Singly: true}))
	require.EqualValues(r, second, must(r.connect(r.honest).Account(r.minute(), wallet.Key())).Nonce)
	r.turnWindow()
}

func TestNoPartOfAPayoutIsSentBeforeTheOneAheadIsConfirmed(t *testing.T) {
	withRefs(t, func(r *rig) {
		c, payments := r.connect(r.honest), wages(0, 1030)
		clerk := c.NewKeylessWallet(ledger.KeyOf(ledger.DevKey(0)), ledger.Policy{}, nil)
		_, err := clerk.DraftPayout(r.minute(), payments, client.PayoutOptions{})
		require.ErrorIs(r, err, client.ErrNeedsParts)
		overtaken := r.approvedPayout(clerk, payments)
		r.overtake(overtaken, payments[1029])
		others := r.kinds()[ledger.Pay]

		outcomes := must(c.SubmitPayout(r.minute(), overtaken, client.Options{}))
		require.Equal(r, []any{1, client.Rejected, others}, []any{len(outcomes), outcomes[0].Status, r.kinds()[ledger.Pay]})
		must(c.SubmitPayout(r.minute(), r.approvedPayout(clerk, payments), client.Options{}))
		require.Equal(r, others+1029, r.kinds()[ledger.Pay])

		_, err = clerk.DraftPayout(r.minute(), payments, client.PayoutOptions{InParts: true})
		require.ErrorIs(r, err, client.ErrAllPaid)
		payments[3].Amount++
		_, err = clerk.DraftPayout(r.minute(), payments, client.PayoutOptions{InParts: true})
		require.ErrorIs(r, err, client.ErrRefReused)
		_, err = clerk.Send(r.minute(), invoice(1), client.Options{})
		require.ErrorContains(r, err, "no keys")
	})
}
