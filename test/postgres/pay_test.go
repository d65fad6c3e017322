package postgres_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/client/postgres"
	"github.com/tallyport/quillway/ledger"
)

// place returns once the orders are in the database.
func (p *paper) place(orders []postgres.Order) {
	a := p.open(payer)
	_, stop := p.background(func(ctx context.Context) error { _, err := a.SendAll(ctx, orders); return err })
	p.await(fmt.Sprintf("SELECT count(*) = %d FROM quillway_orders", len(orders)))
	stop()
}

func TestAnOrderToAFrozenReceiverIsRejectedUnlessItSaysOtherwise(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		freezer, chain := ledger.DevFreezer(0), p.Genesis.ChainID()
		p.SetCurrencies(func(list ledger.Currencies) ledger.Currencies {
			list[0].Issuer, list[0].Freezer = ledger.DevIssuer(0).Address(), freezer.Address()
			return list
		})
		p.Seal(ledger.Payment{To: freezer.Address(), Amount: 100}.Sign(chain, ledger.DevKey(7)))
		p.Seal(must(freezer.Sign(chain, ledger.Payment{Kind: ledger.Freeze, To: dev(shop)})))
		p.place([]postgres.Order{{Ref: "before", To: dev(3), Amount: 1}, order("between", 1), {Ref: "after", To: dev(3), Amount: 1}})

		w := p.startTwin(language, "EVEN_IF_FROZEN=b")
		w.sends("a", 10, "rejected")
		w.sends("b", 100, "confirmed")
		p.await("SELECT count(*) = 0 FROM quillway_orders WHERE status = 'pending'")
		require.Equal(p, "{confirmed,rejected,confirmed,rejected,confirmed}", must(p.text("SELECT array_agg(status ORDER BY position) FROM quillway_orders")))
		require.Contains(p, must(p.text("SELECT convert_from(reason, 'UTF8') FROM quillway_orders WHERE ref = 'a'")), "frozen")
		require.EqualValues(p, 100, p.received())
	})
}

func TestAnOrderBelowTheReserveWaitsForAnEarlierOneThatOpensItsReceiver(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.Interval = time.Second
		p.SetPrices(0, 50)
		orders := []postgres.Order{{Ref: "dear", To: dev(999), Amount: clienttest.Opening + 1}, {Ref: "alone", To: dev(999), Amount: 1}}
		for _, amount := range []uint64{50, 1} {
			for i := range uint64(40) {
				orders = append(orders, postgres.Order{Ref: fmt.Sprint(amount, " to ", i), To: dev(1000 + i), Amount: amount})
			}
		}
		p.place(orders)
		p.startTwin(language)
		p.await("SELECT count(*) = 0 FROM quillway_orders WHERE status = 'pending'")
		require.Equal(p, "{dear,alone}", must(p.text("SELECT array_agg(encode(ref, 'escape') ORDER BY position) FROM quillway_orders WHERE status = 'rejected'")))
	})
}

// To sign them all takes longer than a term may decide nothing.
func TestASlowKeyWorksABacklogOff(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		orders := make([]postgres.Order, 4000)
		for i := range orders {
			orders[i] = order(fmt.Sprint(i), 1)
		}
		p.place(orders)
		p.startTwin(language, "SIGN_MS=10")
		p.await("SELECT count(*) >= 400 FROM quillway_orders WHERE status = 'confirmed'")
	})
}

func TestAKeyThatTakesASecondPaysThoughManyOrdersWait(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		orders := make([]postgres.Order, 64)
		for i := range orders {
			orders[i] = order(fmt.Sprint(i), 1)
		}
		p.place(orders)
		p.startTwin(language, "SIGN_MS=1000")
		p.await("SELECT count(*) >= 4 FROM quillway_orders WHERE status = 'confirmed'")
	})
}
