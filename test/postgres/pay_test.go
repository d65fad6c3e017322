package postgres_test

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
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
	inBothWays(t, func(p *paper, language string) {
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
	inBothWays(t, func(p *paper, language string) {
		p.Interval = time.Second
		// No opener is paid until some order has had to wait twice, or a third has been rejected.
		p.exec(`CREATE TABLE waits (ref bytea); ALTER FUNCTION quillway_awaits_opener RENAME TO awaits_opener;
			CREATE FUNCTION quillway_awaits_opener(bytea, bytea) RETURNS boolean LANGUAGE sql AS
			$$ WITH noted AS (INSERT INTO waits SELECT $2 WHERE awaits_opener($1, $2) RETURNING ref) SELECT EXISTS (TABLE noted) $$`)
		gateway, takePosts := p.gatewayThatTakesNoPosts()
		p.SetPrices(0, 50)
		orders := []postgres.Order{{Ref: "dear", To: dev(999), Amount: clienttest.Opening + 1}, {Ref: "alone", To: dev(999), Amount: 1}}
		for _, amount := range []uint64{50, 1} {
			for i := range uint64(40) {
				orders = append(orders, postgres.Order{Ref: fmt.Sprint(amount, " to ", i), To: dev(1000 + i), Amount: amount})
			}
		}
		p.place(orders)
		p.startTwin(language, gateway)
		p.await(`SELECT (SELECT count(*) > count(DISTINCT ref) FROM waits WHERE ref <> 'alone') OR
			(SELECT count(*) > 2 FROM quillway_orders WHERE status = 'rejected')`)
		takePosts()
		p.await("SELECT count(*) = 0 FROM quillway_orders WHERE status = 'pending'")
		require.Equal(p, "{dear,alone}", must(p.text("SELECT array_agg(encode(ref, 'escape') ORDER BY position) FROM quillway_orders WHERE status = 'rejected'")))
	})
}

// To sign them all takes longer than a term may decide nothing.
func TestASlowKeyWorksABacklogOff(t *testing.T) {
	inBothWays(t, func(p *paper, language string) {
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
	inBothWays(t, func(p *paper, language string) {
		orders := make([]postgres.Order, 64)
		for i := range orders {
			orders[i] = order(fmt.Sprint(i), 1)
		}
		p.place(orders)
		p.startTwin(language, "SIGN_MS=1000")
		p.await("SELECT count(*) >= 4 FROM quillway_orders WHERE status = 'confirmed'")
	})
}

func TestAnOrderWithInvalidTermsIsRejectedAndStopsNoOther(t *testing.T) {
	inBothWays(t, func(p *paper, language string) {
		_, err := p.open(payer).Send(p.ctx, postgres.Order{Ref: "zeros", Amount: 1})
		require.ErrorContains(p, err, "names no receiver")
		p.place([]postgres.Order{order("zeros", 1), {Ref: "head", To: dev(payer), Amount: 1, Memo: []byte("round to 7")}})
		p.exec("SET LOCAL synchronous_commit = on; UPDATE quillway_orders SET receiver = decode(repeat('00', 32), 'hex'), origin = CASE origin WHEN 'refs' THEN origin ELSE quillway_stamp() END WHERE ref = 'zeros'")
		p.startTwin(language).sends("sound", 5, "confirmed")
		p.await("SELECT every(status <> 'pending') FROM quillway_orders")
		want := "{zeros,head}"
		if p.Genesis.Settings.Has(ledger.RefTransfers) { // there are no rounds, so no memo is reserved for their heads
			want = "{zeros}"
		}
		require.Equal(p, want, must(p.text("SELECT array_agg(encode(ref, 'escape') ORDER BY position) FROM quillway_orders WHERE status = 'rejected'")))
	})
}

func TestOrdersThatTheSignerRefusesStopNoOthersAndArePaidOnceItRelents(t *testing.T) {
	inBothWays(t, func(p *paper, language string) {
		var orders []postgres.Order
		for i := range 30 {
			orders = append(orders, postgres.Order{Ref: fmt.Sprint(i), To: dev(shop), Amount: 1, Memo: []byte([]string{"too large", "too large", "fine"}[i%3])})
		}
		p.place(orders)
		w := p.startTwin(language, "REFUSES=too large")
		w.awaitLog("over the limit")
		require.Contains(p, w.log(), `the order "0" is set aside`)
		p.await("SELECT count(*) = 10 FROM quillway_orders WHERE status = 'confirmed'")
		w.sends("later", 100, "confirmed")
		require.Equal(p, "20", must(p.text("SELECT count(*) FROM quillway_orders WHERE status = 'pending'")))

		p.Log("The payer hands over to a replica whose signer takes them.")
		p.pay(p.open(payer))
		p.await("SELECT every(status = 'confirmed') FROM quillway_orders")
		require.EqualValues(p, 130, p.received())
	})
}

// A flakyKey fails while it is down.
type flakyKey struct {
	crypto.Signer
	isDown  *atomic.Bool
	failure error
}

func (k flakyKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if k.isDown.Load() {
		return nil, k.failure
	}
	return k.Signer.Sign(random, message, options)
}

// One at a time, they would take longer than the test's patience.
func TestABacklogThatWasSetAsideIsPaidTogetherOnceTheSignerIsBack(t *testing.T) {
	p := onPaper(t)
	orders := make([]postgres.Order, 200)
	for i := range orders {
		orders[i] = order(fmt.Sprint(i), 1)
	}
	p.place(orders)
	a, key := p.open(payer), flakyKey{ledger.DevKey(payer), new(atomic.Bool), errors.New("the key service is down")}
	key.isDown.Store(true)
	a.OnError = func(err error) {
		if strings.Contains(err.Error(), `"199" is set aside`) {
			key.isDown.Store(false)
		}
	}
	p.background(func(ctx context.Context) error {
		return a.Pay(ctx, func(s client.Store) *client.Wallet { return p.client.NewWallet(key, s) })
	})
	p.await("SELECT every(status = 'confirmed') FROM quillway_orders")
	require.EqualValues(t, 200, p.received())
}

func TestALateOrderIsNotSignedAndARefNamesOneLengthOfHold(t *testing.T) {
	byRefs(t, func(p *paper, language string) {
		p.startTwin(language)
		a, late := p.open(payer), order("late", 1)
		late.ExpiresAt = time.Now().Add(-time.Second)
		require.Equal(p, client.ReasonExpired+": the order's time has passed", must(a.Send(p.ctx, late)).Reason)
		require.Zero(p, p.received())

		pocket := &ledger.Pocket{Home: dev(payer), Payee: dev(shop), Takers: ledger.SoleKey(dev(shop))}
		hold := postgres.Order{Ref: "hold", Kind: ledger.Hold, Pocket: pocket, Amount: 9, HoldFor: time.Hour}
		require.Equal(p, client.Confirmed, must(a.Send(p.ctx, hold)).Status)
		hold.HoldFor += time.Second
		_, err := a.Send(p.ctx, hold)
		require.ErrorIs(p, err, client.ErrRefReused)
	})
}

func TestASignerCanRejectAnOrder(t *testing.T) {
	p := onPaper(t)
	a, key := p.open(payer), flakyKey{ledger.DevKey(payer), new(atomic.Bool), fmt.Errorf("over the limit: %w", client.ErrNotAllowed)}
	key.isDown.Store(true)
	p.background(func(ctx context.Context) error {
		return a.Pay(ctx, func(s client.Store) *client.Wallet { return p.client.NewWallet(key, s) })
	})
	result := must(a.Send(p.ctx, order("a", 1)))
	require.Equal(t, client.Rejected, result.Status)
	require.Contains(t, result.Reason, "over the limit")
}

func TestAnOrderThatTheDatabaseRefusesStopsNoOther(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.exec("ALTER TABLE quillway_orders ADD CONSTRAINT at_most CHECK (amount < 100)")
		w := p.startTwin(language)
		w.orders <- "large 100\n"
		w.orders <- "small 1\n"
		w.awaitLog("at_most")
		require.Contains(p, w.log(), `the order "large" could not be placed`)
		require.Equal(p, "small confirmed", w.answer())
		p.exec("ALTER TABLE quillway_orders DROP CONSTRAINT at_most")
		require.Equal(p, "large confirmed", w.answer())
	})
}

func TestTypeScriptDropsNoFieldOfAnOrder(t *testing.T) {
	p := onPaper(t)
	w := p.startTwin("TypeScript")
	for _, more := range []string{
		`{"kind":"freeze"}`, `{"kind":"seize"}`, `{"holdSeconds":9}`, `{"validUntil":9}`, `{"fee":1}`, `{"currency":"MXN"}`, `{"evenifFrozen":true}`, `{"evenIfFrozen":"true"}`,
		`{"memo":77}`, `{"memo":[300]}`, `{} {"wait":"final"}`,
	} {
		w.orders <- "a 1 " + more + "\n"
		require.Equal(t, "a error", w.answer(), more)
	}
	require.Equal(t, "0", must(p.text("SELECT count(*) FROM quillway_orders")))
	w.sends("a", 1, "confirmed")
}

func TestNoStoreIsReconciledWhileAWaitingOrderMayBePaid(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		lost := p.sign(0, "")
		p.Seal(lost)
		p.place([]postgres.Order{order("wage", 1)})
		p.startTwin(language, "KEYLESS=1", "RECONCILES=1").awaitLog(`the order "wage" still waits`)

		p.Log("If the lost transfer paid another ref, the order is paid.")
		a := p.open(payer)
		require.NoError(p, a.WithStore(p.ctx, func(ctx context.Context, store client.Store) error {
			return p.wallet(store).Reconcile(ctx, &client.StoreBehindError{End: 1}, []client.Record{{Ref: "other", Transfer: lost}})
		}))
		p.pay(a)
		require.Equal(p, client.Confirmed, must(a.Send(p.ctx, order("wage", 1))).Status)
		require.EqualValues(p, 2, p.received())
	})
}

func TestAWaitingOrderIsReconciledOnlyWithATransferOfItsTerms(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.Seal(p.sign(0, ""))
		p.place([]postgres.Order{order("wage", 1), order("rent", 20)})
		// A twin places orders only after it has tried to reconcile.
		reconcile := func(ref string) *twin {
			w := p.startTwin(language, "KEYLESS=1", "RECONCILES=1", "NAMES="+ref)
			w.orders <- "after-" + ref + " 100\n"
			p.await("SELECT count(*) = 1 FROM quillway_orders WHERE ref = 'after-" + ref + "'")
			return w
		}
		mistaken := reconcile("rent")
		require.Equal(p, "0", must(p.text("SELECT count(*) FROM quillway_transfers")))
		mistaken.awaitLog(`the waiting order "rent" differs`)

		reconcile("wage")
		p.pay(p.open(payer))
		p.await("SELECT count(*) = 4 FROM quillway_orders WHERE status = 'confirmed'")
		require.EqualValues(p, 221, p.received())
	})
}

func TestRefsThatWerePaidOnAnEarlierNetworkAreNotPaidAgain(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.place([]postgres.Order{{Ref: "wage", To: dev(shop), Amount: 50, Memo: []byte("wage")}})
		p.exec(durably + "UPDATE quillway_accounts SET chain = sha256(chain); INSERT INTO quillway_transfers SELECT account, 0, 1, ref, '' FROM quillway_orders")
		twin := p.startTwin(language)
		twin.awaitLog("has orders on another network")
		_, err := postgres.Open(p.ctx, p.pool, p.client, dev(payer))
		carryOver := regexp.MustCompile(`SELECT quillway_carry_over[^;]+`).FindString(err.Error())
		_, err = p.pool.Exec(p.ctx, carryOver)
		require.ErrorContains(p, err, "is still pending")
		p.exec(durably + "UPDATE quillway_orders SET status = 'confirmed', transfer_id = repeat('01', 32)")
		p.carryOverWhole(carryOver)
		twin.sends("wage", 50, "confirmed")
		twin.sends("new", 5, "confirmed")
		require.EqualValues(p, 5, p.received())
	})
}

func TestAMistakenOrderDoesNotTakeARefThatHasOnlyATransfer(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.Seal(p.sign(0, "wage"))
		w := p.startTwin(language, "RECONCILES=1", "NAMES=wage")
		w.orders <- "wage 2\n"
		mistaken := w.answer()
		w.sends("wage", 1, "confirmed")
		require.Equal(p, "wage error", mistaken)

		p.Log("An upgrade frees a ref that was so taken.")
		p.exec(durably + "UPDATE quillway_orders SET amount = 2, status = 'rejected'")
		p.exec(postgres.Schema)
		w.sends("wage", 1, "confirmed")
		require.EqualValues(p, 1, p.received())
	})
}
