package postgres_test

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/postgres"
	labpostgres "github.com/tallyport/quillway/internal/lab/postgres"
	"github.com/tallyport/quillway/ledger"
)

func (p *paper) dump(options ...string) []byte {
	return must(exec.CommandContext(p.ctx, must(labpostgres.Program("pg_dump")), append(options, p.url)...).Output())
}

// load goes on after errors, as psql does by default.
func (p *paper) load(dump []byte) {
	psql := exec.CommandContext(p.ctx, must(labpostgres.Program("psql")), "-Xq", p.url)
	psql.Stdin = bytes.NewReader(dump)
	must(psql.Output())
}

// leave places an order as a twin would, for a caller that waits no longer.
func (p *paper) leave(ref string, amount int) {
	chain, from, to := p.Genesis.ChainID(), dev(payer), dev(shop)
	p.exec(fmt.Sprintf(`SELECT quillway_place('\x%x%x', '{%s}', ARRAY['\x%x'::bytea], '{%d}', '{%[3]s}', '{f}')`, chain[:], from[:], ref, to[:], amount))
}

// refusesToCredit waits for an error, and fails if the number of credits changes first.
func (w *twin) refusesToCredit(reason, credits string) {
	p := w.paper
	p.Helper()
	count := func() string { return must(p.text("SELECT count(*) FROM credits")) }
	require.Eventually(p, func() bool { return strings.Contains(w.log(), reason) || count() != credits }, patience, 10*time.Millisecond)
	require.Equal(p, credits, count())
}

func TestADumpThatIsLoadedOverNewTablesIsNotCreditedAgain(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.Seal(p.sign(0, "a"))
		_, stop := p.receive(creditMemo)
		p.credited("a")
		stop()
		dump := p.dump()
		p.moveTo("UTF8")
		p.open(shop)
		p.load(dump)
		w := p.startTwin(language, "KEYLESS=1", p.receiving())
		w.refusesToCredit("into an empty database", "1")
		require.Contains(p, w.log(), "load it again")
	})
}

// backUpCredits returns a function that puts the cursors and the credits back as they are now.
func (p *paper) backUpCredits() (restore func()) {
	p.exec("CREATE TABLE old_cursors AS TABLE quillway_cursors; CREATE TABLE old_credits AS TABLE credits")
	return func() {
		p.exec(durably + "TRUNCATE quillway_cursors, credits; INSERT INTO quillway_cursors TABLE old_cursors; INSERT INTO credits TABLE old_credits")
	}
}

// backUpByDump returns a function that loads a dump of now into an empty database.
func (p *paper) backUpByDump() (restore func()) {
	dump := p.dump()
	return func() {
		p.moveTo("UTF8")
		p.load(dump)
	}
}

func TestSavepointsUpkeepAndACrashStopNoReceiver(t *testing.T) {
	const rewrite = "ALTER TABLE quillway_cursors SET UNLOGGED; ALTER TABLE quillway_cursors SET LOGGED"
	p := onPaper(t)
	for i, upkeep := range []string{"VACUUM FREEZE quillway_cursors", "VACUUM FULL quillway_cursors", postgres.Schema, rewrite, "SELECT"} {
		p.Seal(p.sign(uint64(i), "abcde"[i:i+1]))
		ended, stop := p.receive(func(ctx context.Context, tx pgx.Tx, r *client.Receipt) error {
			return creditMemo(ctx, must(tx.Begin(ctx)), r)
		})
		require.Eventually(t, func() bool {
			return len(ended) > 0 || must(p.text("SELECT count(*) FROM credits")) == fmt.Sprint(i+1)
		}, patience, 10*time.Millisecond)
		stop()
		require.ErrorIs(t, <-ended, context.Canceled)
		p.exec(upkeep)
		p.crash()
	}
}

// paysOnlyWhatIsSentAgain takes a database in which the orders "rejected" of 1 and "left" of 10 are pending.
func (w *twin) paysOnlyWhatIsSentAgain() {
	p := w.paper
	p.pay(p.open(payer))
	w.sends("rejected", 2, "error")
	w.sends("new", 100, "confirmed")
	require.EqualValues(p, 100, p.received())
	w.sends("left", 10, "confirmed")
	require.EqualValues(p, 110, p.received())
}

func TestAnOrderThatWasRejectedAfterABackupIsNotPaidByTheRestore(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.leave("rejected", 1)
		p.leave("left", 10)
		dump := p.dump()
		p.moveTo("UTF8")
		p.load(dump)
		p.startTwin(language, "KEYLESS=1").paysOnlyWhatIsSentAgain()
	})
}

func TestAnOrderThatIsLoadedIntoItsOwnTableIsNotPaidByTheRestore(t *testing.T) {
	t.Parallel()
	for _, empty := range []string{"TRUNCATE", "DELETE FROM"} {
		t.Run(empty, func(t *testing.T) {
			inBothLanguages(t, func(p *paper, language string) {
				p.leave("rejected", 1)
				p.leave("left", 10)
				dump := p.dump("--data-only", "--table=quillway_orders")
				p.exec(empty + " quillway_orders")
				p.load(append([]byte("SET synchronous_commit = on;\n"), dump...))
				p.startTwin(language, "KEYLESS=1").paysOnlyWhatIsSentAgain()
			})
		})
	}
}

// backUpByTemplate returns a function that puts a copy of the database in its place.
func (p *paper) backUpByTemplate() (restore func()) {
	asAdministrator := func(statements ...string) {
		p.connect(p.URL("template1"))
		for _, sql := range statements {
			p.exec(sql)
		}
		p.connect(p.url)
	}
	asAdministrator("CREATE DATABASE copy TEMPLATE postgres")
	return func() {
		asAdministrator("DROP DATABASE postgres WITH (FORCE)", "ALTER DATABASE copy RENAME TO postgres")
	}
}

func TestACopyOfTheDatabasePaysNoRejectedOrder(t *testing.T) {
	onPaper(t).paysNoRejectionThatIsLostBy((*paper).backUpByTemplate)
}

func TestUpkeepAndACrashPutNoOrderInDoubt(t *testing.T) {
	p := onPaperUnder(t, ledger.NewestRuleVersion)
	p.payOnce("first", 1)
	p.leave("left", 10)
	p.keepUp()
	p.crash()
	p.pay(p.open(payer))
	p.await("SELECT status = 'confirmed' FROM quillway_orders WHERE ref = 'left'")
}

func (p *paper) keepUp() {
	for _, upkeep := range []string{"VACUUM FREEZE", "VACUUM FULL", "REINDEX TABLE"} {
		p.exec(upkeep + " quillway_orders")
	}
}

func TestBelowVersionFourUpkeepPutsNoOrderInDoubt(t *testing.T) {
	p := onPaper(t)
	p.leave("left", 10)
	p.keepUp()
	p.pay(p.open(payer))
	p.await("SELECT status = 'confirmed' FROM quillway_orders")
}

func TestBelowVersionFourAnOrderWhoseCallerWaitsThroughACrashIsPaid(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		w := p.startTwin(language, "KEYLESS=1")
		w.orders <- "waiting 10\n"
		p.await("SELECT count(*) = 1 FROM quillway_orders")
		p.crash()
		p.pay(p.open(payer))
		require.Equal(p, "waiting confirmed", w.answer())
		require.EqualValues(p, 10, p.received())
	})
}

func newAsynchronousPair(paper *paper) *pair {
	p := newPair(paper)
	p.nameStandby("")
	p.await("SELECT count(*) = 1 FROM pg_stat_replication WHERE sync_state = 'async'")
	p.pool.Reset() // new connections have the new setting
	return p
}

func TestARejectionThatAnAsynchronousStandbyLacksIsNotPaid(t *testing.T) {
	inBothLanguages(t, func(paper *paper, language string) {
		p := newAsynchronousPair(paper)
		p.leave("left", 10)
		w := p.startTwin(language, "KEYLESS=1")
		w.orders <- "rejected 1\n"
		p.standby.await("SELECT count(*) = 2 FROM quillway_orders")
		p.cutStandbyOff()
		p.rejectOnPrimary()
		require.Equal(p, "rejected rejected", w.answer())
		p.failOver()
		w.paysOnlyWhatIsSentAgain()
	})
}

// A restore to a point in time looks the same: a new timeline, of a server that had a synchronous standby.
func TestARejectionIsNotPaidByAStandbyThatWasNoLongerSynchronous(t *testing.T) {
	inBothLanguages(t, func(paper *paper, language string) {
		p := newPair(paper)
		p.pool.Reset() // new connections have the new setting
		p.leave("rejected", 1)
		p.leave("left", 10)
		p.standby.await("SELECT count(*) = 2 FROM quillway_orders")
		p.cutStandbyOff()
		p.rejectOnPrimary()
		p.failOver()
		p.startTwin(language, "KEYLESS=1").paysOnlyWhatIsSentAgain()
	})
}

func TestAnOrderInDoubtIsPaidIfItsCallerStillWaits(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		w := p.startTwin(language, "KEYLESS=1")
		w.orders <- "a 7\n"
		p.await("SELECT count(*) = 1 FROM quillway_orders")
		p.exec("SET LOCAL synchronous_commit = on; UPDATE quillway_orders SET origin = 'elsewhere'; UPDATE quillway_accounts SET decided = 1")
		p.pay(p.open(payer))
		require.Equal(p, "a confirmed", w.answer())
	})
}

// Logical replication copies rows, and no sequence.
func TestOrdersArePaidThoughTheirPositionsBeginAgain(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.exec("SELECT setval('quillway_orders_position_seq', 1000)")
		w := p.startTwin(language)
		w.sends("a", 1, "confirmed")
		p.exec("SELECT setval('quillway_orders_position_seq', 1)")
		w.sends("b", 1, "confirmed")
	})
}
