package postgres_test

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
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

// most is over half of the payer's funds.
const most = clienttest.Opening / 10 * 6

// contestFunds orders most of the funds twice, while no transfer gets through. The first order is signed, and the wallet refuses the second.
func (p *paper) contestFunds(language string) (w *twin, letThrough func()) {
	var isOpen atomic.Bool
	w = p.startTwinAt(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost && !isOpen.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			p.ServeHTTP(w, request)
		}
	}), language)
	w.orders <- fmt.Sprintln("first", most)
	p.await("SELECT count(*) = 1 FROM quillway_transfers")
	w.orders <- fmt.Sprintln("second", most)
	p.await("SELECT count(*) = 2 FROM quillway_orders")
	select {
	case told := <-w.answers:
		require.NotContains(p, told, "rejected", "a lost transfer could still pay it")
	case <-time.After(time.Second): // in which a replica would reject it
	}
	return w, func() { isOpen.Store(true) }
}

func TestNoOrderIsRejectedForWantOfFundsWhileItsLostTransferCanWin(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		w, letThrough := p.contestFunds(language)
		p.Seal(ledger.Payment{To: dev(shop), Amount: most, Memo: []byte("second")}.Sign(p.Genesis.ChainID(), ledger.DevKey(payer)))
		letThrough()
		w.awaitLog("econcile")
		require.EqualValues(p, most, p.received())
		require.Equal(p, "pending", must(p.text("SELECT status FROM quillway_orders WHERE ref = 'second'")), "a paid order was rejected")
	})
}

func TestAnOrderIsRejectedForWantOfFundsOnceNoLostTransferCanWin(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		_, letThrough := p.contestFunds(language)
		letThrough()
		p.await("SELECT array_agg(status ORDER BY ref) = '{confirmed,rejected}' FROM quillway_orders")
		require.EqualValues(p, most, p.received())
	})
}
