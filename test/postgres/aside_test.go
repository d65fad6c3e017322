package postgres_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/postgres"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
)

// refuseCredits has the service's table refuse some memos.
func (p *paper) refuseCredits(pattern string) (relent func()) {
	p.exec("ALTER TABLE credits ADD CONSTRAINT refused CHECK (ref !~ '" + pattern + "') NOT VALID")
	return func() { p.exec("ALTER TABLE credits DROP CONSTRAINT refused") }
}

// ageFailure waits for a credit to fail, and makes it seem to have done so for long.
func (p *paper) ageFailure() {
	p.await("SELECT failing_since IS NOT NULL FROM quillway_cursors")
	p.exec("SET TRANSACTION ISOLATION LEVEL READ COMMITTED; " + durably + "UPDATE quillway_cursors SET failing_since = failing_since - interval '1 hour'")
}

func TestADepositThatCannotBeCreditedStopsNoOtherAndIsCreditedOnceWhenItCan(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		relent := p.refuseCredits("[xy]")
		p.deposit("axybc")
		w := p.startTwin(language, "KEYLESS=1", p.receiving())
		p.ageFailure()
		p.credited("abc")
		w.awaitLog("set aside")
		w.kill()
		p.backUpByDump()()

		for range 2 {
			p.startTwin(language, "KEYLESS=1", p.receiving())
		}
		p.deposit("d")
		p.credited("abcd")
		relent()
		p.await("SELECT set_aside = '{}' FROM quillway_cursors")
		require.Equal(p, "abcdxy", must(p.text("SELECT string_agg(ref, '' ORDER BY ref) FROM credits")))
	})
}

func TestADepositWhoseCreditFailsOnlyAtTheCommitStopsNoOther(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.exec(`CREATE TABLE customers (ref text PRIMARY KEY); INSERT INTO customers VALUES ('a'), ('b');
			ALTER TABLE credits ADD FOREIGN KEY (ref) REFERENCES customers DEFERRABLE INITIALLY DEFERRED`)
		p.deposit("axyb")
		p.startTwin(language, "KEYLESS=1", p.receiving())
		p.ageFailure()
		p.credited("ab")
		p.exec("INSERT INTO customers VALUES ('x'), ('y')")
		p.await("SELECT set_aside = '{}' FROM quillway_cursors")
		require.Equal(p, "abxy", must(p.text("SELECT string_agg(ref, '' ORDER BY ref) FROM credits")))
	})
}

// The trigger ends the connection, as a replica does when a credit has had its minute.
func TestADepositWhoseCreditHangsStopsNoOther(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.exec(`CREATE FUNCTION hang() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
				PERFORM pg_sleep(5.2), pg_terminate_backend(pg_backend_pid()), pg_sleep(60); RETURN NEW;
			END $$;
			CREATE TRIGGER hang BEFORE INSERT ON credits FOR EACH ROW WHEN (NEW.ref = 'x') EXECUTE FUNCTION hang()`)
		p.deposit("xa")
		w := p.startTwin(language, "KEYLESS=1", p.receiving())
		p.ageFailure()
		p.credited("a")
		p.deposit("b")
		p.credited("ab")
		w.kill()
		p.exec("DROP TRIGGER hang ON credits")
		p.creditUpTo(language, "abx")
	})
}

func TestADepositIsCreditedAfterAnyNumberThatCannotBe(t *testing.T) {
	const symptom, refused = "the last deposit is held up", 4200
	if needsServer(t); knownbug.Expect(t, symptom) {
		return
	}
	p := onPaper(t)
	p.refuseCredits("x")
	var deposits []ledger.Transfer
	for nonce := range uint64(refused) {
		deposits = append(deposits, p.sign(nonce, "x"))
	}
	p.Seal(deposits...)
	p.deposit("a")
	w := p.startTwin("Go", "KEYLESS=1", p.receiving())
	p.ageFailure()
	failures := func() int { return strings.Count(w.log(), "could not be credited") }
	before := failures()
	require.Eventually(p, func() bool { return failures() > before+1 }, patience, tick)
	require.Equal(p, "1", must(p.text("SELECT count(*) FROM credits")), symptom)
}

func TestAReplicaStopsIfTheBlockOfItsLastCreditHasBeenReplaced(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		replaced := p.Fork(p.Seal())
		p.Stalled = true // so that both deposits have one place
		p.deposit("a")
		p.creditUpTo(language, "a")
		replaced.Seal(p.sign(0, "b"))
		replaced.Stalled = false
		p.startTwinAt(replaced, language, "KEYLESS=1", p.receiving()).awaitLog("is not the one that the cursor followed")
	})
}

func TestADepositThatIsSetAsideCanBeSkipped(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		relent := p.refuseCredits("x")
		p.deposit("xa")
		w := p.startTwin(language, "KEYLESS=1", p.receiving())
		p.ageFailure()
		p.credited("a")
		p.plan = withSkip(p.plan, w.jsonAfter("to give it up, add "))
		w.kill()
		relent()
		p.deposit("b")
		p.creditUpTo(language, "ab")
		require.Equal(p, "{}", must(p.text("SELECT set_aside FROM quillway_cursors")))
	})
}

func TestAServiceThatCanCreditNothingKeepsTheChainsOrder(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		relent := p.refuseCredits(".")
		p.deposit("abc")
		w := p.startTwin(language, "KEYLESS=1", p.receiving())
		p.ageFailure()
		failures := func() int { return strings.Count(w.log(), "could not be credited") }
		before := failures()
		require.Eventually(p, func() bool { return failures() > before+2 }, patience, tick)
		require.Equal(p, "0 {}", must(p.text("SELECT height || ' ' || set_aside FROM quillway_cursors")))
		relent()
		p.credited("abc")
	})
}

func TestOnAPrivateNetworkADepositThatIsSetAsideIsCreditedHoweverManyAccountsAClientReadsFor(t *testing.T) {
	t.Parallel()
	for _, language := range []string{"Go", "TypeScript"} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			devnettest.Program(t)
			d := newDatabase(t)
			network := devnettest.Start(t, devnet.Options{Signers: 1, Gateways: 1, Private: true, BlockInterval: 250 * time.Millisecond})
			gateway := network.Manifest().Gateways[0]
			c := must(client.New(client.Config{Gateways: []string{gateway}, Genesis: network.Genesis}))
			plan := must(must(postgres.Open(t.Context(), d.pool, c, dev(shop))).AddCursor(t.Context(), "shop", client.Cursor{}))
			deposit := must(c.NewWallet(ledger.DevKey(7), nil).Send(t.Context(), client.Payment{To: dev(shop), Amount: 1, Memo: []byte("x")}, client.Options{}))
			d.exec(fmt.Sprintf(durably+`UPDATE quillway_cursors SET height = %d + 1, set_aside = '{"%s": {"height": %[1]d, "index": 0}}'`, deposit.Height, deposit.ID))
			startReplica(t, programOf(t, language), []string{
				"DATABASE_URL=" + d.url, "GATEWAYS=" + gateway, "GENESIS=" + filepath.Join(network.Dir, "genesis.json"),
				fmt.Sprint("PAYER=", payer), fmt.Sprint("SHOP=", shop), "KEYLESS=1", "PLAN=" + plan, "READERS=40",
			}, t.Output(), func(_, _, _ string) {})
			d.await("SELECT count(*) = 1 FROM credits")
		})
	}
}
