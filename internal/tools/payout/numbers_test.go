package payout

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// In this model one receiver's file is a text such as "aab": three rows, of which two are equal. A log has a letter for each number
// that is paid, or one of these marks.
const (
	free, closed = '.', '-'
	emptyLog     = "...."
)

var (
	modelAccount = ledger.KeyOf(ledger.DevKey(1))
	modelRefs    = func() (refs []string) {
		for number := range emptyLog {
			refs = append(refs, NumberedRef("pay", ledger.Key{1}, number+1))
		}
		return refs
	}()
	modelTransfers = func() map[byte]ledger.Transfer {
		transfers := map[byte]ledger.Transfer{closed: ledger.Payment{To: modelAccount, Ref: ledger.Ref{1}}.Sign(ledger.Hash{1}, ledger.DevKey(1))}
		for _, letter := range []byte("abc") {
			transfers[letter] = ledger.Payment{To: ledger.Key{1}, Amount: uint64(letter), Ref: ledger.Ref{1}}.Sign(ledger.Hash{1}, ledger.DevKey(1))
		}
		return transfers
	}()
)

// A move is a transfer that has been signed, and may be confirmed at any later time.
type move struct {
	writes string // a log with only what it pays or closes
	after  string // the log that it needs, if it has an exact nonce
}

func written(log string, number int, mark byte) string {
	return log[:number] + string(mark) + log[number+1:]
}

func (m move) on(log string) (_ string, isValid bool) {
	if m.after != "" && m.after != log {
		return "", false
	}
	for number, mark := range []byte(m.writes) {
		if mark != free && log[number] != free {
			return "", false
		} else if mark != free {
			log = written(log, number, mark)
		}
	}
	return log, true
}

// A machine runs one file any number of times. Its store has what an earlier release signed, as a log.
type machine struct{ file, store string }

type modelRun struct {
	moves    []move
	rejected string // the rows that it would report so
	isDone   bool
}

func (m machine) run(t *testing.T, log string) (run modelRun) {
	book, signed := &Book{Account: modelAccount, ByRef: map[ledger.Ref]client.Entry{}, IsVouched: true}, map[string]ledger.Transfer{}
	for number, ref := range modelRefs {
		if log[number] != free {
			book.ByRef[ledger.NamedRef(modelAccount, ref)] = client.Entry{Transfer: modelTransfers[log[number]]}
		}
		if m.store[number] != free {
			signed[ref] = modelTransfers[m.store[number]]
		}
	}
	text := ""
	for _, letter := range m.file {
		text += fmt.Sprintf("ANN,%d\n", letter)
	}
	rows, err := parse(text, "pay")
	require.NoError(t, err)
	past := newPayout(true, nil)
	past.Learn(signed, book, rows)
	if _, err := past.Judge(rows, ledger.Currency{}); err != nil {
		return run
	}
	turn, err := past.Next(rows, func(int) bool { return false }, ledger.Currency{})
	require.NoError(t, err)
	numberOf := func(place int) int { return slices.Index(modelRefs, rows[place].Ref) }
	for _, line := range turn.Lines {
		together := emptyLog
		for n, place := range line {
			if together = written(together, numberOf(place), m.file[place]); n == 0 {
				run.moves = append(run.moves, move{writes: together}, move{writes: written(emptyLog, numberOf(place), closed)})
			}
		}
		run.moves = append(run.moves, move{together, log})
	}
	for _, place := range turn.Closing[client.ReasonCancelled] {
		run.moves = append(run.moves, move{writes: written(emptyLog, numberOf(place), closed)})
	}
	run.isDone = len(turn.Used) == len(rows)
	for _, place := range turn.Used {
		if run.isDone && log[numberOf(place)] == closed {
			run.rejected += m.file[place : place+1]
		}
	}
	return run
}

// search tries every order of events. A machine may act on any earlier log, since what it signs then stays signed.
func search(t *testing.T, runs map[[3]string]modelRun, start string, machines ...machine) {
	most := func(letter rune) (count int) {
		for _, m := range machines {
			count = max(count, strings.Count(m.file, string(letter)))
		}
		return count
	}
	var step func(log string, signed map[move]bool, limits map[rune]int)
	step = func(log string, signed map[move]bool, limits map[rune]int) {
		signed, limits = maps.Clone(signed), maps.Clone(limits)
		hasAll := func(file string) bool {
			return !strings.ContainsFunc("abc", func(letter rune) bool {
				return strings.Count(log, string(letter)) > strings.Count(file, string(letter))
			})
		}
		if !slices.ContainsFunc(machines, func(m machine) bool { return hasAll(m.file) }) {
			t.Fatalf("%v from %s: %s pays a row twice, or beside its correction", machines, start, log)
		}
		for letter, limit := range limits {
			if strings.Count(log, string(letter)) > limit {
				t.Fatalf("%v from %s: %s pays a row that was called rejected", machines, start, log)
			}
		}
		for _, m := range machines {
			run, isKnown := runs[[3]string{m.file, m.store, log}]
			if !isKnown {
				run = m.run(t, log)
				runs[[3]string{m.file, m.store, log}] = run
			}
			if len(run.moves) == 0 && !run.isDone && hasAll(m.file) && !strings.Contains(log, string(closed)) {
				t.Fatalf("%v from %s: %v cannot go on from %s", machines, start, m, log)
			}
			for _, signs := range run.moves {
				signed[signs] = true
			}
			for _, letter := range run.rejected {
				limits[letter] = most(letter) - strings.Count(run.rejected, string(letter))
			}
		}
		for m := range signed {
			if next, isValid := m.on(log); isValid {
				step(next, signed, limits)
			}
		}
	}
	step(start, map[move]bool{}, map[rune]int{})
}

// textsOf returns every text of a length whose letters are among some.
func textsOf(length int, letters func(place int) string) []string {
	texts := []string{""}
	for place := range length {
		var longer []string
		for _, text := range texts {
			for _, letter := range letters(place) {
				longer = append(longer, text+string(letter))
			}
		}
		texts = longer
	}
	return texts
}

func modelFiles() (files []string) {
	for length := 1; length <= 3; length++ {
		files = append(files, textsOf(length, func(int) string { return "abc" })...)
	}
	return files
}

func TestNoTwoFilesOfOnePayoutPayARowTwiceInAnyOrderOfEvents(t *testing.T) {
	runs := map[[3]string]modelRun{}
	for _, first := range modelFiles() {
		for _, second := range modelFiles() {
			search(t, runs, emptyLog, machine{first, emptyLog}, machine{second, emptyLog})
		}
	}
}

// An earlier release numbered the rows by their places, and signed them all at once.
func TestAPayoutThatAnEarlierReleaseLeftHalfPaidFinishesFromAnyCopy(t *testing.T) {
	runs := map[[3]string]modelRun{}
	for _, old := range modelFiles() {
		rest := emptyLog[len(old):]
		for _, half := range textsOf(len(old), func(place int) string { return string([]byte{free, closed, old[place]}) }) {
			for _, file := range modelFiles() {
				if !strings.ContainsFunc(old, func(letter rune) bool {
					return strings.Count(old, string(letter)) > strings.Count(file, string(letter))
				}) {
					search(t, runs, half+rest, machine{file, old + rest})
					search(t, runs, half+rest, machine{file, emptyLog})
				}
			}
		}
	}
}

func TestAMachineGoesOnWhenAnotherHasPaidItsRowsUnderOtherNumbers(t *testing.T) {
	runs := map[[3]string]modelRun{}
	for _, other := range []string{"abc", "acb", "bac", "bca", "cab", "cba"} {
		for paid := range len(other) + 1 {
			search(t, runs, other[:paid]+emptyLog[paid:], machine{"abc", "abc."})
		}
	}
}

func TestANewRowNeedsABookThatIsVouchedFor(t *testing.T) {
	rows, err := parse("ANN,97\n", "pay")
	require.NoError(t, err)
	past := newPayout(true, nil)
	past.Learn(map[string]ledger.Transfer{}, &Book{Account: modelAccount}, rows)
	_, err = past.Judge(rows, ledger.Currency{})
	require.ErrorIs(t, err, ErrUnvouched)
	past.Learn(map[string]ledger.Transfer{modelRefs[0]: modelTransfers['a']}, past.Book, rows)
	_, err = past.Judge(rows, ledger.Currency{})
	require.NoError(t, err, "a row that is signed may go to a gateway in an outage")
}
