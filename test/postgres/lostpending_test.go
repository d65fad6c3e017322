package postgres_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/postgres"
	"github.com/tallyport/quillway/ledger"
)

func TestNoStoreIsReconciledWhileAnOrderThatWasSignedAgainMayBePaid(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		a, lost := p.open(payer), p.sign(0, "")
		again := ledger.Payment{To: dev(shop), Amount: 1, ValidUntil: 1 << 30}.Sign(p.Genesis.ChainID(), ledger.DevKey(payer))
		p.place([]postgres.Order{order("wage", 1)})
		require.NoError(p, a.WithStore(p.ctx, func(_ context.Context, store client.Store) error {
			return store.Save([]client.Record{{Ref: "wage", Transfer: again}})
		}))
		p.Seal(lost)
		w := p.startTwin(language, "KEYLESS=1", "RECONCILES=1")
		w.sends("wage", 2, "error") // which it answers only after it has tried to reconcile
		require.Equal(p, "1", must(p.text("SELECT count(*) FROM quillway_transfers")), "it was reconciled")
		w.awaitLog(`the order "wage" still waits`)

		p.startTwin(language, "RECONCILES=1", "NAMES=wage")
		require.Equal(p, lost.ID(p.Genesis.ChainID()), must(a.Send(p.ctx, order("wage", 1))).ID)
		require.EqualValues(p, 1, p.received())
	})
}
