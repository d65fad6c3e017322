package closing

import (
	"bytes"
	"fmt"
	"iter"
	"regexp"
	"strings"

	"github.com/tallyport/quillway/ledger"
)

const header = "address,amount,state\n"

// HeadBytes of a file hold all the notes at its top.
const HeadBytes = 256 << 10

// totalNote also matches what a spreadsheet makes of the note, which is to add empty cells.
var totalNote = regexp.MustCompile(`(?m)^# The rows of currency \d+ add up to (.+)\.[,;\t\r ]*$`)

// A total sums up the rows of one currency.
type total struct {
	all, fees, frozen, inFrozenPockets uint64
	frozenAccounts                     int
}

func (t *total) add(r row) {
	t.all += r.amount
	switch {
	case strings.HasPrefix(r.state, frozenPocket):
		t.inFrozenPockets += r.amount
	case r.state != "":
		t.frozen, t.frozenAccounts = t.frozen+r.amount, t.frozenAccounts+1
	case r.key == ledger.NetworkAccountOf(r.key.Currency()):
		t.fees += r.amount
	}
}

// notes have no commas, which a spreadsheet would put in quotes.
func (t *total) notes(number int, c ledger.Currency) string {
	text := fmt.Sprintf("# The rows of currency %d add up to %s.\n", number, c.Format(t.all))
	text += fmt.Sprintf("#   Fees in the network's own account: %s. Accounts that stay frozen or unadmitted: %d with %s.\n", c.Format(t.fees), t.frozenAccounts, c.Format(t.frozen))
	if t.inFrozenPockets > 0 {
		text += fmt.Sprintf("#   Frozen pockets hold %s. The founders must move that money to other rows.\n", c.Format(t.inFrozenPockets))
	}
	return text
}

// PocketMark begins a note that has a pocket's address. Those come after the header, since they may be many.
const PocketMark = "# pocket "

func noteOfPockets(pockets iter.Seq[ledger.Key]) string {
	count := 0
	for range pockets {
		count++
	}
	if count == 0 {
		return ""
	}
	return fmt.Sprintf("# A network cannot open with a pocket. So once the new one runs an opener must admit %d again:\n"+
		"#   sed -n 's/^%s//p' THIS_FILE > pockets.csv && quillway admit --csv pockets.csv\n", count, PocketMark)
}

// Notes returns what the head of a file that Write made says about its rows.
func Notes(head []byte) string {
	notes, _, _ := bytes.Cut(head, []byte(header))
	return string(settingsNote.ReplaceAll(notes, nil))
}

// Totals returns each currency's total as the head of a file gives it. A file that Write did not make has none.
func Totals(head []byte) (amounts []string) {
	for _, note := range totalNote.FindAllSubmatch(head, -1) {
		amounts = append(amounts, string(note[1]))
	}
	return amounts
}
