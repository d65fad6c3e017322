package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/client/postgres"
	"github.com/tallyport/quillway/ledger"
)

// A paper is a real database, and a network on paper.
type paper struct {
	*database
	*clienttest.Network
	ctx    context.Context
	client *client.Client
	plan   string // the shop's, as its configuration has it
}

// onPaper is below rule version 4, where one replica pays at a time.
func onPaper(t *testing.T) *paper { return onPaperUnder(t, ledger.FirstRuleVersion) }

func onPaperUnder(t *testing.T, ruleVersion uint32) *paper {
	t.Parallel()
	p := &paper{database: newDatabase(t), Network: clienttest.NewUnder(ruleVersion, nil)}
	p.client = must(client.New(client.Config{Gateways: []string{p.Gateway(nil).URL}, Genesis: p.Genesis, HTTP: p.HTTP()}))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	p.ctx = ctx
	// A kill seldom comes soon enough to lose a commit that did not wait for the disk, so the tables refuse one.
	p.open(payer)
	p.exec(`SET LOCAL synchronous_commit = on; CREATE FUNCTION durable() RETURNS trigger LANGUAGE plpgsql AS
		$$ BEGIN ASSERT current_setting('synchronous_commit') = 'on'; RETURN NULL; END $$`)
	for _, table := range []string{"orders", "transfers", "cursors"} {
		p.exec("SET LOCAL synchronous_commit = on; CREATE TRIGGER durable AFTER INSERT OR UPDATE ON quillway_" + table + " EXECUTE FUNCTION durable()")
	}
	return p
}

func (p *paper) open(i uint64) *postgres.Account {
	return must(postgres.Open(p.ctx, p.pool, p.client, dev(i)))
}

func (p *paper) wallet(store client.Store) *client.Wallet {
	return p.client.NewWallet(ledger.DevKey(payer), store)
}

// background runs work until stop is called, or the test ends.
func (p *paper) background(work func(context.Context) error) (ended <-chan error, stop func()) {
	ctx, cancel := context.WithCancel(p.ctx)
	result := make(chan error, 1)
	var running sync.WaitGroup
	running.Go(func() { result <- work(ctx) })
	stop = func() { cancel(); running.Wait() }
	p.Cleanup(stop)
	return result, stop
}

func (p *paper) pay(a *postgres.Account) (ended <-chan error, stop func()) {
	return p.background(func(ctx context.Context) error { return a.Pay(ctx, p.wallet) })
}

func (p *paper) received() uint64 {
	balance, _ := p.Account(dev(shop))
	return balance - clienttest.Opening
}

func (p *paper) sign(nonce uint64, memo string) ledger.Transfer {
	return ledger.Payment{To: dev(shop), Amount: 1, Nonce: nonce, Memo: []byte(memo)}.Sign(p.Genesis.ChainID(), ledger.DevKey(payer))
}

func order(ref string, amount uint64) postgres.Order {
	return postgres.Order{Ref: ref, To: dev(shop), Amount: amount}
}

func TestAnOrderThatIsRefusedStopsNoOtherAndIsNeverPaid(t *testing.T) {
	t.Parallel()
	t.Run("ByLease", func(t *testing.T) { refusesOneOrderOfMany(t, onPaper(t)) })
	t.Run("ByRefs", func(t *testing.T) { refusesOneOrderOfMany(t, onPaperUnder(t, ledger.NewestRuleVersion)) })
}

func refusesOneOrderOfMany(t *testing.T, p *paper) {
	a := p.open(payer)
	brief, cancel := context.WithTimeout(p.ctx, 10*time.Millisecond)
	defer cancel()
	require.Equal(t, client.Pending, must(a.Send(brief, order("a", 1))).Status, "nobody pays yet")
	p.pay(p.open(payer))
	orders := []postgres.Order{order("a", 1), order("dear", clienttest.Opening+1), order("b", 10), order("b", 10), order("'; --", 100)}
	for range 2 {
		var statuses []client.Status
		results := must(a.SendAll(p.ctx, orders))
		for _, r := range results {
			statuses = append(statuses, r.Status)
		}
		require.Equal(t, "[confirmed rejected confirmed confirmed confirmed]", fmt.Sprint(statuses))
		require.Contains(t, results[1].Reason, "insufficient funds")
		require.Equal(t, results[0].Height, must(p.client.Receipt(p.ctx, results[0].ID, "")).Height)
		p.Seal(ledger.Payment{To: dev(payer), Amount: 5000}.Sign(p.Genesis.ChainID(), ledger.DevKey(7)))
	}
	_, err := a.Send(p.ctx, order("b", 11))
	require.ErrorIs(t, err, client.ErrRefReused)
	for _, bad := range []postgres.Order{order("", 1), order("\x00", 1), order("c", 0), order("c", 1<<63), {Ref: "c", To: ledger.DevPesos(1).Address(), Amount: 1}} {
		_, err := a.Send(p.ctx, bad)
		require.Error(t, err)
	}
	require.EqualValues(t, 111, p.received())
	require.ErrorContains(t, p.open(shop).Pay(p.ctx, p.wallet), "another account")
}

func TestOrdersArePlacedAsTheyAreGiven(t *testing.T) {
	p := onPaper(t)
	a, orders := p.open(payer), make([]postgres.Order, 100)
	for i := range orders {
		orders[i] = order(fmt.Sprint(i), uint64(i+1))
	}
	p.background(func(ctx context.Context) error { _, err := a.SendAll(ctx, orders); return err })
	p.await("SELECT count(*) = 100 FROM quillway_orders")
	require.Equal(t, "true", must(p.text("SELECT array_agg(amount ORDER BY position) = array_agg(amount ORDER BY amount) FROM quillway_orders")))
}

func TestAStoreTakesNothingOnceItsLeaseHasPassedOnOrItsRowsAreLost(t *testing.T) {
	p := onPaper(t)
	a := p.open(payer)
	for i, mishap := range []string{"term = 'another', leased_until = '-infinity'", "saved = saved - 1"} {
		nonce := uint64(i)
		err := a.WithStore(p.ctx, func(_ context.Context, store client.Store) error {
			if err := store.Save([]client.Record{{Ref: fmt.Sprint(i), Transfer: p.sign(nonce, "kept")}}); err != nil {
				t.Fatal(err)
			}
			p.exec("BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE quillway_accounts SET " + mishap + "; COMMIT")
			return store.Save([]client.Record{{Ref: "late", Transfer: p.sign(9, "late")}})
		})
		require.Error(t, err, mishap)
	}
	require.Equal(t, "0,1", must(p.text("SELECT string_agg(encode(ref, 'escape'), ',' ORDER BY ref) FROM quillway_transfers")))
}

func TestWhatAStoreHasSavedSurvivesAKillOfTheServerAndIsPaidOnce(t *testing.T) {
	p := onPaper(t)
	a, signed := p.open(payer), p.sign(0, "")
	require.NoError(t, a.WithStore(p.ctx, func(_ context.Context, store client.Store) error {
		defer p.crash()
		return store.Save([]client.Record{{Ref: "a", Transfer: signed}})
	}))
	p.pay(a)
	require.Equal(t, signed.ID(p.Genesis.ChainID()), must(a.Send(p.ctx, order("a", 1))).ID)
	require.EqualValues(t, 1, p.received())
}

func TestARestoredDatabasePaysNothingUntilItIsReconciled(t *testing.T) {
	p := onPaper(t)
	a := p.open(payer)
	_, stop := p.pay(a)
	first := must(a.Send(p.ctx, order("a", 1)))
	stop()
	p.exec("TRUNCATE quillway_orders, quillway_transfers; UPDATE quillway_accounts SET saved = 0, checkpoint = NULL")
	p.background(func(ctx context.Context) error { _, err := a.Send(ctx, order("a", 1)); return err })
	var behind *client.StoreBehindError
	require.ErrorAs(t, a.Pay(p.ctx, p.wallet), &behind)
	require.NoError(t, a.WithStore(p.ctx, func(ctx context.Context, store client.Store) error {
		wallet := p.wallet(store)
		return wallet.Reconcile(ctx, behind, []client.Record{{Ref: "a", Transfer: must(wallet.Missing(ctx, behind))[0].Transfer}})
	}))
	p.pay(a)
	require.Equal(t, first, must(a.Send(p.ctx, order("a", 1))))
	require.Equal(t, client.Confirmed, must(a.Send(p.ctx, order("b", 10))).Status)
	require.EqualValues(t, 11, p.received())
}

func (p *paper) receive(credit func(context.Context, pgx.Tx, *client.Receipt) error) (ended <-chan error, stop func()) {
	a, plan := p.open(shop), p.shopsPlan()
	return p.background(func(ctx context.Context) error { return a.Receive(ctx, plan, client.Confirmed, credit) })
}

// credited waits for the last of some memos, and then checks them all.
func (p *paper) credited(memos string) {
	p.Helper()
	p.await(fmt.Sprintf("SELECT count(*) > 0 FROM credits WHERE ref = right('%s', 1)", memos))
	require.Equal(p, memos, must(p.text("SELECT string_agg(ref, '' ORDER BY number) FROM credits")))
}

func TestACreditAndItsCursorAreCommittedTogetherAndOnce(t *testing.T) {
	p := onPaper(t)
	p.Seal(p.sign(0, "z"))
	p.plan = must(p.open(shop).AddCursor(p.ctx, "shop", p.present()))
	p.Seal(p.sign(1, "a"), p.sign(2, "b"))
	failure := errors.New("the ledger is closed")
	ended, _ := p.receive(func(ctx context.Context, tx pgx.Tx, r *client.Receipt) error {
		return errors.Join(creditMemo(ctx, tx, r), failure)
	})
	require.ErrorIs(t, <-ended, failure)
	for range 4 {
		p.receive(creditMemo)
	}
	p.credited("ab")
	for i, memo := range []string{"c", "d", "e"} {
		p.Seal(p.sign(uint64(3+i), memo))
		p.credited("abcde"[:3+i])
	}
	require.Equal(t, fmt.Sprint(clienttest.Opening+6, " 0"), must(p.text("SELECT balance || ' ' || nonce FROM quillway_cursors")))
}

func TestACursorThatHasGoneBackPassesOverNoDeposit(t *testing.T) {
	p := onPaper(t)
	ended, _ := p.receive(creditMemo)
	restore := p.backUpCredits()
	p.Seal(p.sign(0, "a"))
	p.credited("a")
	restore()
	p.Seal(p.sign(1, "b"))
	require.Eventually(t, func() bool { return len(ended) > 0 || must(p.text("SELECT count(*) FROM credits")) != "0" }, patience, 10*time.Millisecond)
	p.receive(creditMemo)
	p.credited("ab")
	assert.ErrorContains(t, <-ended, "gone back")
}
