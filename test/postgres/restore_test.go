package postgres_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/postgres"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	labpostgres "github.com/tallyport/quillway/internal/lab/postgres"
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
		p.startTwin(language, "KEYLESS=1", "RECEIVES=shop").refusesToCredit("load it again into an empty database", "1")
	})
}

func TestAReplicaThatStartsBeforeADumpIsLoadedCreditsNothingMeanwhile(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.Seal(p.sign(0, "a"))
		p.exec("DROP TABLE credits")
		w := p.startTwin(language, "KEYLESS=1", "RECEIVES=shop")
		p.await("SELECT count(*) = 1 FROM quillway_cursors")
		p.exec("CREATE TABLE credits (number serial, ref text)")
		w.refusesToCredit("this cursor is new", "0")
	})
}

func TestANewCursorCreditsOldDepositsOnlyWhenAPersonAllowsIt(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.Seal(p.sign(0, "a"))
		p.exec(`CREATE FUNCTION later() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.not_before := NEW.not_before + '2 hours'; RETURN NEW; END $$;
			CREATE TRIGGER made_two_hours_later BEFORE INSERT ON quillway_cursors FOR EACH ROW EXECUTE FUNCTION later()`)
		w := p.startTwin(language, "KEYLESS=1", "RECEIVES=shop")
		w.refusesToCredit("'hex')", "0")
		p.exec("SET LOCAL synchronous_commit = on; " + regexp.MustCompile(`UPDATE .*'hex'\)`).FindString(w.log()))
		p.Seal(p.sign(1, "b"))
		p.credited("ab")
	})
}

func TestARestoreFromBeforeSkipCreditsNothingThatWasSkipped(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.Seal(p.sign(0, "z"))
		start := must(p.client.Account(p.ctx, dev(shop))).Next()
		require.NoError(p, p.open(shop).Skip(p.ctx, "shop", start))
		w := p.startTwin(language, "KEYLESS=1", "RECEIVES=shop")
		p.Seal(p.sign(1, "a"))
		p.credited("a")
		p.exec("TRUNCATE quillway_cursors, credits")
		p.Seal(p.sign(2, "b"))
		w.refusesToCredit("this cursor is new", "0")
		require.NoError(p, p.open(shop).Skip(p.ctx, "shop", start))
		p.credited("ab")
	})
}

// skipAll moves the shop's cursor past every deposit so far.
func (p *paper) skipAll() client.Cursor {
	to := must(p.client.Account(p.ctx, dev(shop))).Next()
	require.NoError(p, p.open(shop).Skip(p.ctx, "shop", to))
	return to
}

// backUpCredits returns a function that puts the cursors and the credits back as they are now.
func (p *paper) backUpCredits() (restore func()) {
	p.exec("CREATE TABLE old_cursors AS TABLE quillway_cursors; CREATE TABLE old_credits AS TABLE credits")
	return func() {
		p.exec(durably + "TRUNCATE quillway_cursors, credits; INSERT INTO quillway_cursors TABLE old_cursors; INSERT INTO credits TABLE old_credits")
	}
}

func TestARestoredCursorCreditsUpToEachLostSkipAndNoFurther(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.Seal(p.sign(0, "a"))
		_, stop := p.receive(creditMemo)
		p.credited("a")
		restore := p.backUpCredits()
		p.Seal(p.sign(1, "b"))
		p.credited("ab")
		stop()
		p.Seal(p.sign(2, "y"))
		first := p.skipAll()
		p.Seal(p.sign(3, "c"))
		_, stop = p.receive(creditMemo)
		p.credited("abc")
		stop()
		p.Seal(p.sign(4, "z"))
		second := p.skipAll()
		w := p.startTwin(language, "KEYLESS=1", "RECEIVES=shop")
		p.Seal(p.sign(5, "d"))
		p.credited("abcd")

		restore()
		p.Seal(p.sign(6, "e"))
		stopsAt := func(skipped client.Cursor, memos string) {
			p.credited(memos)
			w.refusesToCredit(fmt.Sprintf("skip again to height %d, index %d", skipped.Height, skipped.Index), fmt.Sprint(len(memos)))
		}
		stopsAt(first, "ab")
		w.kill()
		w = p.startTwin(language, "KEYLESS=1", "RECEIVES=shop") // it knows only what the other has put back
		require.NoError(p, p.open(shop).Skip(p.ctx, "shop", first))
		stopsAt(second, "abc")
		require.NoError(p, p.open(shop).Skip(p.ctx, "shop", second))
		p.credited("abcde")
	})
}

// receiveAfterLosingASkip runs Receive until it fails, or credits anything.
func (p *paper) receiveAfterLosingASkip(receiver func(skipper *postgres.Account) *postgres.Account) error {
	p.Seal(p.sign(0, "y"))
	p.skipAll()
	restore, skipper := p.backUpCredits(), p.open(shop)
	p.Seal(p.sign(1, "z"))
	require.NoError(p, skipper.Skip(p.ctx, "shop", must(p.client.Account(p.ctx, dev(shop))).Next()))
	restore()
	return receiver(skipper).Receive(p.ctx, "shop", client.Confirmed, func(context.Context, pgx.Tx, *client.Receipt) error {
		return errors.New("a skipped deposit was credited")
	})
}

func TestAReplicaRemembersItsOwnSkip(t *testing.T) {
	err := onPaper(t).receiveAfterLosingASkip(func(skipper *postgres.Account) *postgres.Account { return skipper })
	require.ErrorContains(t, err, "skip again")
}

func TestASkipThatNobodyRemembersIsNotCredited(t *testing.T) {
	if needsServer(t); knownbug.Expect(t, "a skipped deposit was credited") {
		return
	}
	p := onPaper(t)
	require.ErrorContains(t, p.receiveAfterLosingASkip(func(*postgres.Account) *postgres.Account { return p.open(shop) }), "skip again")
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

func TestUpkeepAndACrashPutNoOrderInDoubt(t *testing.T) {
	p := onPaper(t)
	p.leave("left", 10)
	for _, upkeep := range []string{"VACUUM FREEZE", "VACUUM FULL", "REINDEX TABLE"} {
		p.exec(upkeep + " quillway_orders")
	}
	p.crash()
	p.pay(p.open(payer))
	p.await("SELECT status = 'confirmed' FROM quillway_orders")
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
