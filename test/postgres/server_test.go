package postgres_test

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync/atomic"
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
		p.shopsPlan()
		restore := p.backUpCredits()
		p.Seal(p.sign(0, "a"))
		p.startTwin(language, "KEYLESS=1", p.receiving())
		p.credited("a")
		restore()
		p.credited("a")
	})
}

func TestBothLanguagesMeanTheSameByARefOrANameInAnyEncoding(t *testing.T) {
	p := onPaper(t)
	p.moveTo("WIN1252")
	plan := must(p.open(shop).AddCursor(p.ctx, "dépôts", client.Cursor{}))
	for _, language := range []string{"Go", "TypeScript"} {
		require.Equal(t, plan, p.printedPlan(language, "dépôts"))
		w := p.startTwin(language, "PLAN="+plan)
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
		w := p.startTwin(language, p.receiving())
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
		w := p.startTwin(language, "KEYLESS=1", p.receiving())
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
		p.startTwin(language, "KEYLESS=1", p.receiving())
		p.credited("abcdef")
		require.Empty(p, must(p.text("SELECT count(*) FROM credits GROUP BY xmin::text HAVING count(*) > 2 LIMIT 1")), "credits in one transaction")
	})
}

// Near a wraparound of transaction ids, for one, every write brings a warning.
func TestAWarningOfTheServersIsPassedOnAndStopsNothing(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.exec(`CREATE FUNCTION warn() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE WARNING 'it must be vacuumed'; RETURN NULL; END $$;
			CREATE TRIGGER warn AFTER INSERT OR UPDATE ON quillway_orders EXECUTE FUNCTION warn();
			CREATE TRIGGER warn AFTER UPDATE ON quillway_cursors EXECUTE FUNCTION warn()`)
		w := p.startTwin(language, p.receiving())
		w.orders <- "a 1\n"
		warnings := func() int { return strings.Count(w.log(), "it must be vacuumed") }
		require.Eventually(p, func() bool { return len(w.answers) > 0 || warnings() > 10 }, patience, tick)
		require.NotEmpty(p, w.answers, "it takes the warning for a failure")
		require.Equal(p, "a confirmed", w.answer())
		p.credited("a")
		w.awaitLog("it must be vacuumed")
	})
}

func TestAServerThatHidesItsLogPaysAndDoubtsItsOrdersAtEachStart(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.exec(durably + `ALTER FUNCTION pg_catalog.pg_current_wal_lsn RENAME TO hidden; CREATE FUNCTION public.pg_current_wal_lsn() RETURNS pg_lsn LANGUAGE plpgsql AS
			$$ BEGIN RAISE object_not_in_prerequisite_state USING MESSAGE = 'wal_level must be logical'; END $$`)
		p.leave("rejected", 1)
		p.leave("left", 10)
		p.crash()
		p.startTwin(language, "KEYLESS=1", p.receiving()).paysOnlyWhatIsSentAgain()
		p.await("SELECT count(*) = 2 FROM credits")
	})
}

// silenceable puts a proxy before the server. Its function makes all connections so far carry nothing more, and closes none.
func (p *paper) silenceable() (silence func()) {
	listener, address := must(net.Listen("tcp", "127.0.0.1:0")), must(url.Parse(p.url))
	p.Cleanup(func() { listener.Close() })
	var generation atomic.Int64
	carry := func(to, from net.Conn, born int64) {
		defer to.Close()
		for buffer := make([]byte, 1<<16); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			} else if generation.Load() == born {
				_, _ = to.Write(buffer[:n]) // the other direction notices a closed connection
			}
		}
	}
	go func(server string) {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			if far, err := net.Dial("tcp", server); err == nil {
				go carry(far, near, generation.Load())
				go carry(near, far, generation.Load())
			}
		}
	}(address.Host)
	address.Host = listener.Addr().String()
	p.url = address.String()
	return func() { generation.Add(1) }
}

func TestOneCallThatGetsNoReplyEndsEverySilentConnection(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits out a call's 15 s")
	}
	p := onPaper(t)
	silence := p.silenceable()
	pool := must(pgxpool.New(p.ctx, p.url+"&pool_max_conns=16"))
	a, failures := must(postgres.Open(p.ctx, pool, p.client, dev(payer))), atomic.Int64{}
	a.OnError = func(error) { failures.Add(1) }
	var idle []*pgxpool.Conn
	for range 16 { // at 15 s each, they would outlast the test's patience
		idle = append(idle, must(pool.Acquire(p.ctx)))
	}
	for _, conn := range idle {
		conn.Release()
	}
	silence()
	p.pay(p.open(payer))
	require.Equal(t, client.Confirmed, must(a.Send(p.ctx, order("a", 1))).Status)
	require.NotZero(t, failures.Load())
}

func TestTypeScriptGetsPastSilentConnections(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits out a call's 15 s")
	}
	p := onPaper(t)
	silence := p.silenceable()
	w := p.startTwin("TypeScript", "KEYLESS=1", "CONNECTIONS=16")
	p.pay(p.open(payer))
	w.sends("a", 1, "confirmed")
	silence()
	w.sends("b", 1, "confirmed")
}
