package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
)

func TestAnOutageStretchesNoDeadlineWhileDatesStandAhead(t *testing.T) {
	const symptom = "a payment of 7 s was made after ten minutes"
	if knownbug.Expect(t, symptom) {
		return
	}
	withRefs(t, func(r *rig) {
		r.Dated = time.Now().Add(time.Hour)
		r.Seal()
		r.Stalled = true
		payment := invoice(1)
		payment.Expires = 7 * time.Second
		givenUp := must(r.empty(r.Gateway(losingPosts)).Send(r.within(3*time.Second), payment, client.Options{}))
		require.Equal(r, client.Pending, givenUp.Status)
		time.Sleep(10 * time.Minute)
		r.Seal(givenUp.Transfer)
		require.Zero(r, r.timesPaid(1), symptom)
	})
}

// The new network's genesis names no currency, as when its file of balances was made by hand.
func TestARefThatASeizureDisplacedIsNotCalledPaidAfterARefounding(t *testing.T) {
	const symptom = "it is called paid, and never was"
	if knownbug.Expect(t, symptom) {
		return
	}
	onOldPaper(t, func(r *rig) {
		judge, office := ledger.DevSeizer(0), r.device()
		r.change(0, func(c *ledger.Currency) { c.Code, c.Freezer, c.Seizer = "USD", dev(5), judge.Address() })
		r.send(office.start(r.Gateway(losingPosts)), invoice(1))
		r.Seal(r.sign(5, ledger.Payment{Kind: ledger.Freeze, To: dev(0)}))
		r.Seal(must(ledger.Payment{Kind: ledger.Seize, To: dev(6), Amount: 9}.SignAs(r.Genesis.ChainID(), dev(0), judge.Policy, judge.Signers...)))
		r.Seal(r.sign(5, ledger.Payment{Kind: ledger.Unfreeze, To: dev(0), Nonce: 1}))
		r.pays(office.start(r.honest), invoice(2))
		r.refounded(r.Seal())
		require.Zero(r, r.timesPaid(1))
		require.False(r, r.send(office.start(r.honest), invoice(1)).Paid(), symptom)
	})
}

func TestAWalletThatTheLastReleaseReconciledOnASwitchedNetworkGoesOn(t *testing.T) {
	const symptom = "it must be reconciled again"
	if knownbug.Expect(t, symptom) {
		return
	}
	onOldPaper(t, func(r *rig) {
		r.shrinkWindow()
		paid := r.pays(r.device().start(r.honest), invoice(1))
		r.turnWindow()
		office := r.device()
		wallet := office.start(r.honest)
		accepted := client.Checkpoint{ChainID: r.Genesis.ChainID(), Account: dev(0), Height: paid.Height, Nonce: 1, Fenced: true, Unread: 1, Settled: 1}
		require.NoError(r, office.store.Book().Advance(r.Context(), 0, accepted, nil))
		_, err := wallet.Send(r.minute(), invoice(2), client.Options{})
		require.NotErrorAs(r, err, new(*client.StoreBehindError), symptom)
	})
}
