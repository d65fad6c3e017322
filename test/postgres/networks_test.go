package postgres_test

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/postgres"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
)

const durably = "SET LOCAL synchronous_commit = on; "

// leaveNetwork gives the present network's accounts to an earlier one, whose chain id it returns.
func (p *paper) leaveNetwork(digit string) string {
	chain, earlier := p.Genesis.ChainID(), strings.Repeat(digit, 64)
	p.exec(fmt.Sprintf(`SET TRANSACTION ISOLATION LEVEL READ COMMITTED; UPDATE quillway_accounts SET chain = '\x%s' WHERE chain = '\x%x'`, earlier, chain[:]))
	return earlier
}

// advice returns the call of a function that an error names.
func (p *paper) advice(err error, function string) string {
	p.Helper()
	require.ErrorContains(p, err, function)
	return regexp.MustCompile(`SELECT ` + function + `\((\([^)]*\)|[^()])*\)`).FindString(err.Error())
}

func (p *paper) adviceOfOpen(function string) string {
	p.Helper()
	_, err := postgres.Open(p.ctx, p.pool, p.client, dev(payer))
	return p.advice(err, function)
}

// carryOverWhole says of the tables that they lack nothing.
func (p *paper) carryOverWhole(statement string) {
	_, err := p.pool.Exec(p.ctx, statement)
	require.ErrorContains(p, err, "may lack refs")
	p.exec(p.advice(err, "quillway_carry_over"))
}

func TestOrdersAreCarriedOverFromOneNetworkAlone(t *testing.T) {
	p := onPaper(t)
	p.open(payer)
	p.leave("trial", 50)
	trial := p.leaveNetwork("a")
	p.exec(p.adviceOfOpen("quillway_add_account"))
	p.leave("wage", 5)
	latest := p.leaveNetwork("b")
	p.exec(durably + "UPDATE quillway_orders SET status = 'confirmed'")

	_, err := postgres.Open(p.ctx, p.pool, p.client, dev(payer))
	carryOver := p.advice(err, "quillway_carry_over")
	p.carryOverWhole(carryOver)
	a := p.open(payer)
	p.pay(a)
	for ref, amount := range map[string]uint64{"trial": 50, "wage": 5} {
		require.Equal(t, client.Confirmed, must(a.Send(p.ctx, postgres.Order{Ref: ref, To: dev(shop), Amount: amount, Memo: []byte(ref)})).Status)
	}
	require.EqualValues(t, 50, p.received())

	require.ErrorContains(t, err, trial, "a person can choose the other")
	_, err = p.pool.Exec(p.ctx, strings.Replace(carryOver, latest, "cc", 1))
	require.ErrorContains(t, err, "no account on another network")
}

func TestARefWithNoOrderStaysPaidOnANewNetwork(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		lost := p.sign(0, "named")
		p.Seal(lost)
		payByHand := func(ctx context.Context, store client.Store) error {
			_, err := p.wallet(store).SendAll(ctx, []client.Payment{{Ref: "by-hand", To: dev(shop), Amount: 300, Memo: []byte("by-hand")}}, client.Options{})
			return err
		}
		require.NoError(p, p.open(payer).WithStore(p.ctx, func(ctx context.Context, store client.Store) error {
			return p.wallet(store).Reconcile(ctx, &client.StoreBehindError{End: 1}, []client.Record{{Ref: "named", Transfer: lost}})
		}))
		require.NoError(p, p.open(payer).WithStore(p.ctx, payByHand))
		p.leaveNetwork("a")

		carryOver := p.adviceOfOpen("quillway_carry_over")
		_, err := p.pool.Exec(p.ctx, carryOver)
		p.exec(p.advice(err, "quillway_list_as_orders"))
		_, err = p.pool.Exec(p.ctx, carryOver)
		require.ErrorContains(p, err, "is still pending")
		_, err = p.pool.Exec(p.ctx, durably+"UPDATE quillway_orders SET status = 'paid'; "+carryOver)
		require.ErrorContains(p, err, "is still pending", "no replica knows that status")
		p.exec(durably + "UPDATE quillway_orders SET status = 'confirmed'")
		p.carryOverWhole(carryOver)
		w := p.startTwin(language, "KEYLESS=1")
		w.sends("named", 1, "confirmed")
		w.sends("by-hand", 300, "confirmed")
		require.ErrorContains(p, p.open(payer).WithStore(p.ctx, func(_ context.Context, store client.Store) error {
			return store.Save([]client.Record{{Ref: "named", Transfer: lost}})
		}), "is paid already")
	})
}

// A restore can take the account from under a replica that has opened it.
func TestNoStatementOfARunningReplicaBeginsAfreshOnANewNetwork(t *testing.T) {
	p := onPaper(t)
	a := p.open(payer)
	p.leave("wage", 5)
	p.leaveNetwork("a")
	chain, address := p.Genesis.ChainID(), dev(payer)
	key := slices.Concat(chain[:], address[:])
	statements := []string{"SELECT quillway_claim_lease($1, 'term')", "SELECT quillway_place($1, '{}', '{}', '{}', '{}', '{}')"}
	for _, sql := range statements {
		_, err := p.pool.Exec(p.ctx, sql, key)
		require.ErrorContains(t, err, "has orders on another network", sql)
	}
	_, err := a.AddCursor(p.ctx, "deposits", client.Cursor{})
	require.ErrorContains(t, err, "has orders on another network")
	p.carryOverWhole(p.adviceOfOpen("quillway_carry_over"))
	must(a.AddCursor(p.ctx, "deposits", client.Cursor{}))
	for _, sql := range statements {
		_, err := p.pool.Exec(p.ctx, sql, key)
		require.NoError(t, err, sql)
	}
}

// payOnce has an order confirmed by a payer that then stops.
func (p *paper) payOnce(ref string, amount uint64) {
	a := p.open(payer)
	_, stop := p.pay(a)
	defer stop()
	require.Equal(p, client.Confirmed, must(a.Send(p.ctx, order(ref, amount))).Status)
}

func TestRestoredTablesAreCarriedOverOnlyOnceAPersonHasMadeThemWhole(t *testing.T) {
	t.Parallel()
	for name, beforeTheBackup := range map[string]func(*paper){
		"with a transfer": func(p *paper) { p.payOnce("early", 1) },
		"with none":       func(p *paper) { p.leave("early", 1) },
		"with only a decided order": func(p *paper) {
			p.leave("early", 1)
			p.exec(durably + "UPDATE quillway_orders SET status = 'confirmed'")
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := onPaper(t)
			beforeTheBackup(p)
			dump := p.dump()
			p.payOnce("wage", 50)
			p.await("SELECT every(status = 'confirmed') FROM quillway_orders")
			paid := p.received()
			p.moveTo("UTF8")
			p.load(dump)
			p.leaveNetwork("a")

			_, err := p.pool.Exec(p.ctx, p.adviceOfOpen("quillway_carry_over"))
			require.ErrorContains(t, err, "may lack refs")
			p.adviceOfOpen("quillway_carry_over")
			to := dev(shop)
			p.exec(fmt.Sprintf(durably+`INSERT INTO quillway_orders (account, ref, receiver, amount, memo, status)
				SELECT id, 'wage', '\x%x', 50, '', 'confirmed' FROM quillway_accounts`, to[:]))
			again := p.advice(err, "quillway_carry_over")
			if name == "with none" {
				_, err = p.pool.Exec(p.ctx, again)
				require.ErrorContains(t, err, `the order "early"`)
				p.exec(durably + "UPDATE quillway_orders SET status = 'confirmed'")
			}
			p.exec(again)
			require.Equal(t, client.Confirmed, must(p.open(payer).Send(p.ctx, order("wage", 50))).Status)
			require.Equal(t, paid, p.received())
		})
	}
}

func TestRestoredTablesThatHavePaidSinceAreCarriedOver(t *testing.T) {
	p := onPaper(t)
	p.payOnce("early", 1)
	p.backUpByDump()()
	p.payOnce("wage", 50)
	p.leaveNetwork("a")
	p.carryOverWhole(p.adviceOfOpen("quillway_carry_over"))
	require.Equal(t, client.Confirmed, must(p.open(payer).Send(p.ctx, order("early", 1))).Status)
}

func TestTablesThatSavedATransferWhileBehindAreNotCarriedOverUnasked(t *testing.T) {
	t.Parallel()
	for name, save := range map[string]func(context.Context, *paper, client.Store){
		"a reconcile that fails after its fillers": func(ctx context.Context, p *paper, store client.Store) {
			p.exec("ALTER TABLE quillway_transfers ADD CONSTRAINT no_mark CHECK (position('reconciled' IN transfer) = 0)")
			require.ErrorContains(p, p.wallet(store).Reconcile(ctx, &client.StoreBehindError{First: 1, End: 3}, nil), "no_mark")
		},
		"a cancel": func(ctx context.Context, p *paper, store client.Store) {
			must(p.wallet(store).Cancel(ctx, p.sign(3, "pending")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := onPaper(t)
			p.payOnce("early", 1)
			restore := p.backUpByDump()
			p.payOnce("wage", 50)
			p.Seal(ledger.Payment{To: dev(payer), Amount: 1, Nonce: 2, Memo: []byte("round to 3")}.Sign(p.Genesis.ChainID(), ledger.DevKey(payer)))
			restore()
			require.NoError(t, p.open(payer).WithStore(p.ctx, func(ctx context.Context, store client.Store) error {
				save(ctx, p, store)
				return nil
			}))
			require.Equal(t, "1", must(p.text("SELECT count(*) FROM quillway_transfers WHERE nonce = 3")))
			p.leaveNetwork("a")
			_, err := p.pool.Exec(p.ctx, p.adviceOfOpen("quillway_carry_over"))
			require.ErrorContains(t, err, "may lack refs")
		})
	}
}

func TestABackupFromBeforeTheFirstOrderIsNoticedOnANewNetwork(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		restore := p.backUpByDump()
		p.payOnce("wage", 50)
		restore()
		p.leaveNetwork("a")
		carryOver := p.adviceOfOpen("quillway_carry_over")
		w := p.startTwin(language, "KEYLESS=1")
		w.awaitLog("quillway_carry_over")
		p.carryOverWhole(carryOver)
		w.orders <- "new 1\n"
		p.await("SELECT count(*) = 1 FROM quillway_orders")
	})
}

func TestABackupFromBeforeTheFirstOpenIsNoticedOnANewNetwork(t *testing.T) {
	const symptom = "the paid ref is open again"
	if needsServer(t); knownbug.Expect(t, symptom) {
		return
	}
	p := onPaper(t)
	p.payOnce("wage", 50)
	p.leaveNetwork("a")
	p.moveTo("UTF8")
	_, err := postgres.Open(p.ctx, p.pool, p.client, dev(payer))
	require.Error(t, err, symptom)
}

func TestAReceiverGoesOnOnANewNetworkOnlyOnceTheLastDepositsAreAccountedFor(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.Seal()
		at := p.present()
		must(p.open(shop).AddCursor(p.ctx, "shop", at))
		p.leaveNetwork("a")
		p.exec(p.adviceOfOpen("quillway_add_account")) // the payer's, which a twin opens too
		_, err := postgres.Open(p.ctx, p.pool, p.client, dev(shop))
		_, err = p.pool.Exec(p.ctx, p.advice(err, "quillway_carry_over"))
		require.ErrorContains(p, err, "may lack refs")
		_, err = p.pool.Exec(p.ctx, p.advice(err, "quillway_carry_over"))
		require.ErrorContains(p, err, fmt.Sprintf(`"shop" at height %d, index 0, with the balance %d`, at.Height, at.Balance))
		p.startTwin(language, "KEYLESS=1", "PLAN=shop").awaitLog("may have missed deposits")
		p.exec(p.advice(err, "quillway_carry_over"))
		p.startTwin(language, "KEYLESS=1", p.receiving())
		p.Seal(p.sign(0, "a"))
		p.credited("a")
	})
}

func TestNoCursorStartsAtAPlaceOnAnotherNetwork(t *testing.T) {
	p := onPaper(t)
	_, err := p.open(shop).AddCursor(p.ctx, "shop", client.Cursor{Height: 900, ChainID: ledger.Hash{1}})
	require.ErrorIs(t, err, client.ErrOtherChain)
	p.receive(creditMemo)
	p.Seal(p.sign(0, "a"))
	p.credited("a")
}
