package postgres_test

import (
	"bytes"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	labpostgres "github.com/tallyport/quillway/internal/lab/postgres"
)

func (p *paper) dump() []byte {
	return must(exec.CommandContext(p.ctx, must(labpostgres.Program("pg_dump")), p.url).Output())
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
