package postgres_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/client/postgres"
	"github.com/tallyport/quillway/internal/lab/knownbug"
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

func TestNoOrderIsRejectedForWantOfFundsWhileItsLostTransferCanWin(t *testing.T) {
	if needsServer(t); knownbug.Expect(t, "a paid order was told as rejected") {
		return
	}
	inBothLanguages(t, func(p *paper, language string) {
		const most = clienttest.Opening / 10 * 6
		gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost {
				w.WriteHeader(http.StatusServiceUnavailable)
			} else {
				p.ServeHTTP(w, request)
			}
		}))
		p.Cleanup(gateway.Close)
		w := p.startTwin(language, "GATEWAYS="+gateway.URL)
		w.orders <- fmt.Sprintln("new", most)
		p.await("SELECT count(*) = 1 FROM quillway_transfers")
		w.orders <- fmt.Sprintln("lost", most)
		told := w.answer()

		p.Seal(ledger.Payment{To: dev(shop), Amount: most, Memo: []byte("lost")}.Sign(p.Genesis.ChainID(), ledger.DevKey(payer)))
		require.EqualValues(p, most, p.received())
		require.NotEqual(p, "lost rejected", told, "a paid order was told as rejected")
	})
}
