package postgres_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
