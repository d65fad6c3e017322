package closing

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyport/quillway/ledger"
)

// An account that has sent anything ends its third cell with "nonce 17", or with "nonce 17 fenced".
const nonceWord, fencedWord = "nonce ", " fenced"

// A Past is what some accounts have sent, all together.
type Past struct {
	Transfers uint64 // the sum of their nonces
	Fences    uint64
}

// PastOf is for one account.
func PastOf(account ledger.Account) Past {
	if account.Fenced {
		return Past{Transfers: account.Nonce, Fences: 1}
	}
	return Past{Transfers: account.Nonce}
}

// Add counts more accounts.
func (p *Past) Add(more Past) {
	p.Transfers, p.Fences = p.Transfers+more.Transfers, p.Fences+more.Fences
}

// words follow the rest of one account's cell.
func (p Past) words() string {
	if p.Transfers == 0 {
		return ""
	}
	return " " + nonceWord + strconv.FormatUint(p.Transfers, 10) + strings.Repeat(fencedWord, int(p.Fences))
}

// cutPast takes the words of an account's past off the end of its cell. If they are damaged it leaves them, to be refused.
func cutPast(cell string) (rest string, _ Past) {
	rest, words, _ := strings.Cut(cell, nonceWord)
	digits, isFenced := strings.CutSuffix(words, fencedWord)
	nonce, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || nonce == 0 || nonce > ledger.MaxOpeningNonce {
		return cell, Past{}
	}
	return strings.TrimSpace(rest), PastOf(ledger.Account{Nonce: nonce, Fenced: isFenced})
}

// Earlier is what a note at the top of the file says of its chain, and of all its rows.
type Earlier struct {
	ledger.EarlierChain
	Past
}

var earlierNote = regexp.MustCompile(`(?m)^# Up to block (\d{1,19}) of the chain ([0-9a-f]{32}) ([0-9a-f]{32}) these accounts sent (\d{1,19}) transfers\. Fenced accounts: (\d{1,19})\.[,;\t\r ]*$`)

// note has the chain's id in two halves. Whole, it would be taken for the address of a row that someone had set aside.
func (e Earlier) note() string {
	const text = "# Up to block %d of the chain %x %x these accounts sent %d transfers. Fenced accounts: %d.\n"
	return fmt.Sprintf(text, e.Height, e.ChainID[:16], e.ChainID[16:], e.Transfers, e.Fences)
}

var firstNote = regexp.MustCompile(`(?m)^# After block \d+\.`)

// IsLastBalances reports whether the head of a file shows it to have a chain's last balances, whichever release wrote it.
func IsLastBalances(head []byte) bool { return firstNote.Match(head) }

// EarlierOf reads the head of a file. It returns zeros unless Write made that.
func EarlierOf(head []byte) (e Earlier) {
	note := earlierNote.FindSubmatch(head)
	if note == nil {
		return Earlier{}
	}
	for i, field := range map[int]*uint64{1: &e.Height, 4: &e.Transfers, 5: &e.Fences} {
		*field, _ = strconv.ParseUint(string(note[i]), 10, 64) // the pattern allows no number that overflows
	}
	_ = e.ChainID.UnmarshalText(slices.Concat(note[2], note[3])) // nor any other text
	return e
}
