package postgres_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/client/postgres"
	"github.com/tallyport/quillway/ledger"
)

func TestAnAccountThatGetsAnothersIDAfterARestorePaysNoneOfItsOrders(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		const other = 9
		w := p.startTwin(language, "KEYLESS=1")
		ended, _ := p.pay(p.open(payer))
		w.sends("a", 1, "confirmed")
		chain, address := p.Genesis.ChainID(), dev(other)
		p.exec(fmt.Sprintf(`TRUNCATE quillway_accounts, quillway_orders, quillway_transfers RESTART IDENTITY;
			INSERT INTO quillway_accounts (id, chain, address) OVERRIDING SYSTEM VALUE VALUES (%s, '\x%x', '\x%x')`,
			must(p.text("SELECT account FROM quillway_orders")), chain[:], address[:]))
		bo := p.open(other)
		p.background(func(ctx context.Context) error {
			return bo.Pay(ctx, func(s client.Store) *client.Wallet { return p.client.NewWallet(ledger.DevKey(other), s) })
		})
		w.orders <- "b 250\n"
		select {
		case err := <-ended:
			require.ErrorAs(p, err, new(*client.StoreBehindError))
		case answer := <-w.answers:
			p.Fatalf("the answer was %q", answer)
		}
		require.Equal(p, client.Confirmed, must(bo.Send(p.ctx, order("b", 10))).Status)
		balance, _ := p.Account(dev(other))
		require.EqualValues(p, clienttest.Opening-10, balance)
	})
}

func TestAnIdleReceiverCreditsAgainWhatARestoreHasLost(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.Seal(p.sign(0, "a"))
		p.startTwin(language, "KEYLESS=1", "RECEIVES=shop")
		p.credited("a")
		p.exec("TRUNCATE credits, quillway_cursors")
		p.credited("a")
	})
}

func TestBothLanguagesMeanTheSameByARefOrANameInAnyEncoding(t *testing.T) {
	p := onPaper(t)
	p.moveTo("WIN1252")
	for _, language := range []string{"Go", "TypeScript"} {
		w := p.startTwin(language, "RECEIVES=dépôts")
		w.sends("café", 10, "confirmed")
		p.await("SELECT count(*) > 0 FROM credits")
		w.sends(language, 100, "confirmed")
		p.await("SELECT count(*) > 0 FROM credits WHERE ref = '" + language + "'")
	}
	require.EqualValues(t, 210, p.received())
	require.Equal(t, "3 1", must(p.text("SELECT count(*) || ' ' || (SELECT count(*) FROM quillway_cursors) FROM credits")))
}

func TestAnAccountThatAnotherSchemaHasIsRefused(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.exec("CREATE SCHEMA own")
		p.url += "&options=-csearch_path%3Down"
		p.startTwin(language).awaitLog("the schema public has this account too")
		require.Empty(p, must(p.text("SELECT to_regclass('own.quillway_accounts')")))

		pool := must(pgxpool.New(p.ctx, p.url))
		defer pool.Close()
		_, err := postgres.Open(p.ctx, pool, p.client, dev(9))
		require.NoError(p, err, "another account may have a schema of its own")
	})
}

func TestALeaseFromAClockThatWasAheadIsTakenOver(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.exec("UPDATE quillway_accounts SET term = 'ended', leased_until = now() + interval '1 hour'")
		p.startTwin(language).sends("a", 1, "confirmed")
	})
}

// Connections that are made meanwhile stay read-only, as do those to an old primary that has come back as a standby.
func TestReplicasLetGoOfAServerThatIsReadOnly(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		w := p.startTwin(language, "RECEIVES=shop")
		w.sends("a", 1, "confirmed")
		operator := must(p.pool.Acquire(p.ctx))
		defer operator.Release()
		must(operator.Exec(p.ctx, "ALTER DATABASE postgres SET default_transaction_read_only = on"))
		must(operator.Exec(p.ctx, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'twin'"))
		w.orders <- "b 1\n"
		w.awaitLog("read-only")
		must(operator.Exec(p.ctx, "ALTER DATABASE postgres RESET default_transaction_read_only"))
		require.Equal(p, "b confirmed", w.answer())
		p.credited("ab")
	})
}

func TestAStatementThatIsGivenUpLeavesNoProcessOnTheServer(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits out a call's 15 s")
	}
	inBothLanguages(t, func(p *paper, language string) {
		p.startTwin(language).sends("a", 1, "confirmed")
		p.nameStandby("away")
		defer p.nameStandby("")
		const waiting = "FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name = 'twin'"
		p.await("SELECT count(*) > 0 " + waiting)
		p.await("SELECT count(*) = 0 " + waiting + " AND pid = " + must(p.text("SELECT coalesce(min(pid), 0) "+waiting)))
	})
}

func TestACreditThatGetsNoReplyFailsAndIsMadeAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits out a transaction's minute")
	}
	inBothLanguages(t, func(p *paper, language string) {
		awaitCaught, release := p.trap("INSERT ON credits")
		p.Seal(p.sign(0, "a"))
		w := p.startTwin(language, "KEYLESS=1", "RECEIVES=shop")
		awaitCaught()
		w.awaitLog(map[string]string{"Go": "deadline exceeded", "TypeScript": "took too long"}[language])
		release()
		p.Seal(p.sign(1, "b"))
		p.credited("ab")
	})
}

func TestSlowCreditsAreCommittedAsTheyGo(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.exec(`CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.6); RETURN NULL; END $$;
			CREATE TRIGGER slow AFTER INSERT ON credits EXECUTE FUNCTION slow()`)
		p.Seal(p.sign(0, "a"), p.sign(1, "b"), p.sign(2, "c"), p.sign(3, "d"), p.sign(4, "e"), p.sign(5, "f"))
		p.startTwin(language, "KEYLESS=1", "RECEIVES=shop")
		p.credited("abcdef")
		require.Empty(p, must(p.text("SELECT count(*) FROM credits GROUP BY xmin::text HAVING count(*) > 2 LIMIT 1")), "credits in one transaction")
	})
}
