package postgres_test

import (
	"bytes"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/client/postgres"
	labpostgres "github.com/tallyport/quillway/internal/lab/postgres"
	"github.com/tallyport/quillway/ledger"
)

// version1 is the schema of the release 72e50e95, unchanged.
//
//go:embed testdata/version1.sql
var version1 string

// version2 is the schema of the release 523b46c4, unchanged.
//
//go:embed testdata/version2.sql
var version2 string

// version4 is the schema of the release 792f9efc, unchanged.
//
//go:embed testdata/version4.sql
var version4 string

// An elder fills the tables of version 1 through that version's own functions. The payer has the id 1, and the shop 2.
type elder struct {
	*paper
	saved uint64
}

func newElder(p *paper, encoding string) *elder {
	p.moveTo(encoding)
	p.exec(version1)
	e, chain := &elder{paper: p}, p.Genesis.ChainID()
	for _, address := range []ledger.Key{dev(payer), dev(shop)} {
		e.call(`quillway_open('\x%x', '\x%x')`, chain[:], address[:])
	}
	e.call("quillway_claim(1, 'old')")
	return e
}

func (e *elder) call(format string, args ...any) {
	e.Helper()
	e.exec("SELECT " + fmt.Sprintf(format, args...))
}

// textOf is what the server made of a text from a replica of version 1.
func textOf(language, text string) string {
	return fmt.Sprintf(`convert_from('\x%x', %s)`, text, map[string]string{"Go": "getdatabaseencoding()", "TypeScript": "'UTF8'"}[language])
}

// order takes an order of 1 as far as a stage: placed, signed, sent, confirmed or rejected.
func (e *elder) order(language, ref, stage string) ledger.Hash {
	to, text, transfer := dev(shop), textOf(language, ref), e.sign(e.saved, ref)
	id := transfer.ID(e.Genesis.ChainID())
	e.call(`quillway_place(1, ARRAY[%s], ARRAY['\x%x'::bytea], '{1}', ARRAY['\x%x'::bytea])`, text, to[:], ref)
	const decide = "quillway_decide(1, 'old', %d, %[1]d, ARRAY[%s], '{%s}', ARRAY['%s'], ARRAY['%v'], '{%d}')"
	switch stage {
	case "rejected":
		e.call(decide, e.saved, text, stage, "too dear", "", 0)
	case "signed", "sent", "confirmed":
		e.call(`quillway_save(1, 'old', %d, NULL, '{%[1]d}', ARRAY[%s], ARRAY['\x%x'::bytea])`, e.saved, text, []byte(transfer))
		if e.saved++; stage == "sent" {
			e.Seal(transfer)
		} else if stage == "confirmed" {
			e.call(decide, e.saved, text, stage, "", id, e.Seal(transfer))
		}
	}
	return id
}

// creditAll moves a cursor past every deposit so far.
func (e *elder) creditAll(language, name string) {
	at := must(e.client.Account(e.ctx, dev(shop))).Next()
	e.call("quillway_lock_cursor(2, %s)", textOf(language, name))
	e.call("quillway_move_cursor(2, %s, %d, %d, %d, %d, NULL, NULL, NULL)", textOf(language, name), at.Height, at.Index, at.Balance, at.Nonce)
}

const catalogue = `SELECT string_agg(line, E'\n' ORDER BY line) FROM (
	SELECT concat_ws(' ', table_name, rank() OVER (PARTITION BY table_name ORDER BY ordinal_position), column_name, data_type, is_nullable, is_identity, column_default)
		FROM information_schema.columns WHERE table_name ~ '^quillway'
	UNION ALL SELECT indexdef FROM pg_indexes WHERE tablename ~ '^quillway'
	UNION ALL SELECT pg_get_functiondef(oid) FROM pg_proc WHERE proname ~ '^quillway') AS lines (line)`

func TestTheTablesOfVersion1AreUpgradedWhole(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		fresh := must(p.text(catalogue))
		e := newElder(p, "UTF8")
		paid := e.order(language, `café\x41`, "confirmed")
		e.creditAll(language, "dépôts")
		e.order(language, "dear", "rejected")
		e.order(language, "a", "sent")
		signed := e.order(language, "b", "signed")
		e.order(language, "c", "placed")

		w := p.startTwin(language, "PLAN="+p.printedPlan(language, "dépôts"))
		p.credited("ab") // "c" waits to be sent again, since these tables may be a dump's
		for _, ref := range []string{`café\x41`, "a", "b", "c", "d"} {
			w.sends(ref, 1, "confirmed")
		}
		w.sends("dear", 1, "rejected")
		w.sends("a", 2, "error")
		p.credited("abcd")
		require.EqualValues(p, 5, p.received())
		send := func(ref string) postgres.Result {
			return must(p.open(payer).Send(p.ctx, postgres.Order{Ref: ref, To: dev(shop), Amount: 1, Memo: []byte(ref)}))
		}
		require.Equal(p, []any{paid, signed, "too dear"}, []any{send(`café\x41`).ID, send("b").ID, send("dear").Reason})
		require.Equal(p, fresh, must(p.text(catalogue)))

		p.exec(postgres.Schema)
		require.Equal(p, fresh, must(p.text(catalogue)), "after a second run")
		w.sends("e", 1, "confirmed")
		p.credited("abcde")
	})
}

func TestTheTablesOfVersion2AreUpgradedWhole(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		fresh := must(p.text(catalogue))
		p.moveTo("UTF8")
		p.exec(version2)
		for _, ref := range []string{"paid", "dear", "a", "b"} {
			p.leave(ref, 1)
		}
		chain, from, to, paid := p.Genesis.ChainID(), dev(payer), dev(shop), p.sign(0, "paid")
		height := p.Seal(paid)
		at := must(p.client.Account(p.ctx, to)).Next()
		p.exec(fmt.Sprintf(`SELECT quillway_claim_lease('\x%x%x', 'old');
			SELECT quillway_save('\x%[1]x%x', 'old', 0, 0, 0, '{0,1}', '{paid,a}', ARRAY['\x%x', '\x%x']::bytea[]);
			SELECT quillway_decide('\x%[1]x%x', 'old', 2, 0, 1, '{paid,dear}', '{confirmed,rejected}', '{"",dear}', '{%[5]v,""}', '{%d,0}')`,
			chain[:], from[:], []byte(paid), []byte(p.sign(1, "a")), paid.ID(chain), height))
		p.exec(fmt.Sprintf(`SELECT quillway_lock_cursor('\x%x%x', 'shop', false);
			SELECT quillway_move_cursor('\x%[1]x%x', 'shop', %d, %d, %d, %d, NULL, NULL, NULL)`, chain[:], to[:], at.Height, at.Index, at.Balance, at.Nonce))

		w := p.startTwin(language, "PLAN="+p.printedPlan(language, "shop"))
		p.credited("a")
		for _, ref := range []string{"paid", "a", "b", "c"} {
			w.sends(ref, 1, "confirmed")
		}
		w.sends("dear", 1, "rejected")
		p.credited("abc")
		require.EqualValues(p, 4, p.received())
		require.Equal(p, fresh, must(p.text(catalogue)))
	})
}

func TestAnOrderThatWasRejectedAfterABackupOfVersion1IsNotPaidByTheRestore(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		e := newElder(p, "UTF8")
		e.order(language, "rejected", "placed")
		e.order(language, "left", "placed")
		p.exec("UPDATE quillway_orders SET amount = 10 WHERE ref = 'left'")
		dump := p.dump()
		p.moveTo("LATIN1")
		p.load(dump)
		p.startTwin(language, "KEYLESS=1").paysOnlyWhatIsSentAgain()
	})
}

func TestADumpOfVersion2ReplacesUpgradedTables(t *testing.T) {
	p := onPaper(t)
	p.moveTo("UTF8")
	p.exec(version2)
	p.leave("rejected", 1)
	p.leave("left", 10)
	dump := p.dump("--clean", "--if-exists")
	p.open(payer)
	fresh := must(p.text(catalogue))
	p.load(append([]byte("\\set ON_ERROR_STOP on\n"), dump...))
	p.startTwin("Go", "KEYLESS=1").paysOnlyWhatIsSentAgain()
	require.Equal(t, fresh, must(p.text(catalogue)))
}

// Version 2 has every function that a payer calls, and would have it pay orders that are in doubt.
func TestAPayerStopsIfARestoreBringsVersion2Back(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		w := p.startTwin(language)
		w.sends("a", 1, "confirmed")
		p.exec(`SET TRANSACTION ISOLATION LEVEL READ COMMITTED; UPDATE quillway_accounts SET term = NULL, leased_until = '-infinity';
			CREATE OR REPLACE FUNCTION quillway_version() RETURNS integer LANGUAGE sql AS 'SELECT 2'`)
		w.awaitLog("no longer has this release's tables")
	})
}

func TestAnUpgradeKeepsARefPaidWhicheverLanguageSpeltIt(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		e := newElder(p, "WIN1252")
		e.order("Go", "thé", "confirmed")
		e.creditAll("Go", "dépôts")
		e.order("TypeScript", "crème", "confirmed")
		e.order("TypeScript", "Ã©", "confirmed") // Go's "é" would be the same row
		e.order("Go", "café", "placed")
		e.order("TypeScript", "café", "confirmed")
		e.order("TypeScript", "pâté", "placed")
		e.order("Go", "pâté", "confirmed")
		e.order("Go", "déjà", "confirmed")
		e.order("TypeScript", "déjà", "sent")
		e.creditAll("TypeScript", "dépôts")

		w := p.startTwin(language, "PLAN="+p.printedPlan(language, "dépôts"))
		for _, ref := range []string{"thé", "crème", "Ã©", "café", "pâté", "déjà", "a"} {
			w.sends(ref, 1, "confirmed")
		}
		p.credited("a")
		p.await("SELECT count(*) = 0 FROM quillway_orders WHERE status = 'pending'")
		require.Equal(p, e.saved+1, p.received())
	})
}

func TestAnUpgradeWorksInADatabaseThatPublishesAllItsTables(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		e := newElder(p, "UTF8")
		p.exec("CREATE PUBLICATION everything FOR ALL TABLES")
		e.order(language, "a", "confirmed")
		e.order(language, "b", "placed")

		w := p.startTwin(language)
		w.sends("a", 1, "confirmed")
		w.sends("b", 1, "confirmed")
		require.EqualValues(p, 2, p.received())
	})
}

func TestReplicasOfVersion1ChangeNothingAfterTheUpgrade(t *testing.T) {
	p := onPaper(t)
	newElder(p, "UTF8").order("Go", "a", "placed")
	p.open(payer)
	for _, call := range []string{
		"quillway_open('a', 'b')", "quillway_claim('1', 'old')", "quillway_hold('1', 'old', '0', NULL)", "quillway_release('1', 'old')",
		"quillway_save('1', 'old', '0', NULL, '{0}', '{a}', '{a}')", "quillway_decide('1', 'old', '0', NULL, '{a}', '{rejected}', '{a}', '{a}', '{0}')",
		"quillway_place('1', '{b}', '{b}', '{1}', '{b}')", "quillway_find_orders('1', '{a}')", "quillway_find_transfers('1', '{a}')",
		"quillway_pending('1', '0', '1')", "quillway_lock_cursor('1', 'shop')", "quillway_move_cursor('1', 'shop', '9', '0', NULL, NULL, NULL, NULL, NULL)",
	} {
		_, err := p.pool.Exec(p.ctx, "SELECT "+call)
		require.Regexp(t, "does not exist|of a later release", err, call)
	}
}

// Version 1's quillway_save locks the transfers before the accounts.
func TestAnUpgradeOutlastsADeadlockWithAReplicaOfVersion1(t *testing.T) {
	p := onPaper(t)
	newElder(p, "UTF8")
	first := must(p.pool.Begin(p.ctx)) // the upgrade waits for this one, and then asks for its locks
	defer func() { _ = first.Rollback(p.ctx) }()
	must(first.Exec(p.ctx, "SELECT FROM quillway_cursors"))
	opened, _ := p.background(func(ctx context.Context) error {
		for {
			if _, err := postgres.Open(ctx, p.pool, p.client, dev(payer)); !isLocked(err) {
				return err
			}
		}
	})
	p.await("SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
	old := must(p.pool.Begin(p.ctx))
	defer func() { _ = old.Rollback(p.ctx) }() // it has been committed, unless the test fails
	must(old.Exec(p.ctx, "SET LOCAL deadlock_timeout = '1h'; LOCK quillway_transfers IN ROW EXCLUSIVE MODE"))
	require.NoError(t, first.Commit(p.ctx))
	// It asks only briefly. On a busy machine the poll can miss that, and the replica then meets no deadlock.
	p.await("SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted) OR now() > (SELECT min(xact_start) FROM pg_stat_activity) + interval '10 s'")
	must(old.Exec(p.ctx, "LOCK quillway_accounts IN ROW EXCLUSIVE MODE; COMMIT"))
	require.NoError(t, <-opened)
}

func isLocked(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == "55P03"
}

// holdAsABackup locks the tables as pg_dump does.
func (p *paper) holdAsABackup() (end func()) {
	backup := must(p.pool.Begin(p.ctx))
	end = func() { _ = backup.Rollback(p.ctx) } // it may have ended
	p.Cleanup(end)
	must(backup.Exec(p.ctx, "SET LOCAL application_name = 'nightly'; LOCK quillway_accounts, quillway_orders, quillway_transfers, quillway_cursors IN ACCESS SHARE MODE"))
	return end
}

func TestAnUpgradeThatWaitsForABackupHoldsNoReplicaUpAndNamesIt(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		newElder(p, "UTF8")
		end := p.holdAsABackup()
		w := p.startTwin(language)
		var queued string
		require.Eventually(p, func() bool {
			queued = must(p.text("SELECT count(*) FROM pg_locks WHERE NOT granted"))
			return queued != "0" || strings.Contains(w.log(), "(nightly)")
		}, patience, 10*time.Millisecond)
		require.Equal(p, "0", queued, "every statement would wait behind this request")
		end()
		w.sends("a", 1, "confirmed")
	})
}

func TestAnUpgradeOfVersion5ThatWaitsForAWriterHoldsNoReplicaUpAndNamesIt(t *testing.T) {
	t.Parallel()
	for _, table := range []string{"quillway_orders", "quillway_transfers", "quillway_book"} {
		t.Run(table, func(t *testing.T) {
			inBothLanguages(t, func(p *paper, language string) {
				p.open(payer)
				fresh := must(p.text(catalogue))
				p.exec(`DROP INDEX quillway_orders_account_substr_idx;
					CREATE OR REPLACE FUNCTION quillway_version() RETURNS integer LANGUAGE sql STABLE AS 'SELECT 5'`)
				writer := must(pgx.Connect(p.ctx, p.url))
				defer writer.Close(p.ctx)
				must(writer.Exec(p.ctx, "SET application_name = cleaner; BEGIN; DELETE FROM "+table+" WHERE false"))
				w := p.startTwin(language)
				var queued string
				require.Eventually(p, func() bool {
					queued = must(p.text("SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'relation'"))
					return queued != "0" || strings.Contains(w.log(), "(cleaner)")
				}, patience, 50*time.Millisecond)
				require.Equal(p, "0", queued, "every write would wait behind this request")
				must(writer.Exec(p.ctx, "COMMIT"))
				w.sends("a", 1, "confirmed")
				require.Equal(p, fresh, must(p.text(catalogue)))
			})
		})
	}
}

func TestTheSchemaRunsAgainBesideABackup(t *testing.T) {
	p := onPaper(t)
	p.holdAsABackup()
	p.exec("SET LOCAL lock_timeout = '1min'; " + postgres.Schema)
}

func TestADumpOfAnyEarlierVersionReplacesTodaysTables(t *testing.T) {
	t.Parallel()
	for name, fill := range map[string]func(*paper){
		"1": func(p *paper) { newElder(p, "UTF8").creditAll("Go", "shop") },
		"4": func(p *paper) { p.moveToVersion4().move(false) },
	} {
		t.Run(name, func(t *testing.T) {
			p := onPaper(t)
			fresh := must(p.text(catalogue))
			p.Seal(p.sign(0, "z"))
			fill(p)
			dump := p.dump("--format=custom")
			p.plan = p.printedPlan("Go", "shop")
			a := p.open(shop)
			restore := exec.CommandContext(p.ctx, must(labpostgres.Program("pg_restore")), "--clean", "--if-exists", "--single-transaction", "--dbname", p.url)
			restore.Stdin = bytes.NewReader(dump)
			output, err := restore.CombinedOutput()
			require.NoError(t, err, "%s", output)

			require.ErrorContains(t, p.receiveNothing(a, p.plan), "open the account again")
			p.Seal(p.sign(1, "a"))
			p.receive(creditMemo)
			p.credited("a")
			require.Equal(t, fresh, must(p.text(catalogue)))
		})
	}
}

func TestAnUpgradeTrustsNoCheckpointThatPassedOverANonce(t *testing.T) {
	p := onPaper(t)
	e := newElder(p, "UTF8")
	e.order("Go", "lost", "confirmed")
	e.order("Go", "kept", "confirmed")
	p.exec("DELETE FROM quillway_orders WHERE ref = 'lost'; DELETE FROM quillway_transfers WHERE ref = 'lost'")
	a := p.open(payer)
	answered, _ := p.background(func(ctx context.Context) error { _, err := a.Send(ctx, order("lost", 1)); return err })
	ended, _ := p.pay(a)
	select {
	case err := <-ended:
		require.ErrorAs(t, err, new(*client.StoreBehindError))
	case <-answered:
		t.Error("the order was decided")
	}
	balance, _ := p.Account(dev(payer))
	require.EqualValues(t, clienttest.Opening-2, balance)
}

// To check millions of transfers again would stop an account for a long time.
func TestAnUpgradeKeepsACheckpointAsFarAsItsNoncesAreAccountedFor(t *testing.T) {
	p := onPaper(t)
	newElder(p, "UTF8")
	mark := ledger.Payment{To: dev(payer), Amount: 1, Nonce: 4, ValidUntil: 1, Memo: []byte("reconciled")}.Sign(p.Genesis.ChainID(), ledger.DevKey(payer))
	p.exec(fmt.Sprintf(`UPDATE quillway_accounts SET checkpoint = 9;
		INSERT INTO quillway_transfers VALUES (1, 4, 0, NULL, '\x%x');
		INSERT INTO quillway_transfers SELECT 1, n, n, n, '' FROM generate_series(5, 11) AS n;
		INSERT INTO quillway_transfers SELECT 2, n, n, n, '' FROM generate_series(0, 11) AS n WHERE n <> 6`, []byte(mark)))
	p.open(payer)
	require.Equal(t, "{9,6}", must(p.text("SELECT array_agg(checkpoint ORDER BY id) FROM quillway_accounts")))
}
