package closing

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyport/quillway/ledger"
)

// A row's third cell ends with those of these that apply: "nonce 17", "fenced", "rekeyed" and "opened". A record of keys
// has only its number, as in "keys 2".
const nonceWord, fencedWord, rekeyedWord, openedWord, keysWord = "nonce ", " fenced", " rekeyed", " opened", "keys "

// A Past is what some accounts have sent, all together, and how their keys have changed.
type Past struct {
	Transfers uint64 // the sum of their nonces
	Fences    uint64
	Keys      ChangedKeys
}

// ChangedKeys sums up some rows. An account that lost its mark would go back to its first key, which may be stolen, and one that lost
// a record would have no key at all.
type ChangedKeys struct {
	Accounts uint64
	Records  uint64
	Sum      uint64 // of the records' numbers, to 15 digits, which any spreadsheet keeps
}

const keysSumModulus = 1e15

// PastOf is for one row.
func PastOf(key ledger.Key, account ledger.Account) (p Past) {
	if key.IsKeyRecord() && account.Nonce > 0 {
		return Past{Keys: ChangedKeys{Records: 1, Sum: account.Nonce}}
	}
	if p.Transfers = account.Nonce; account.Fenced {
		p.Fences = 1
	}
	if account.Rekeyed {
		p.Keys.Accounts = 1
	}
	return p
}

// Add counts more accounts.
func (p *Past) Add(more Past) {
	p.Transfers, p.Fences = p.Transfers+more.Transfers, p.Fences+more.Fences
	p.Keys = ChangedKeys{p.Keys.Accounts + more.Keys.Accounts, p.Keys.Records + more.Keys.Records, (p.Keys.Sum + more.Keys.Sum) % keysSumModulus}
}

// words follow the rest of one row's cell.
func (p Past) words() (words string) {
	if p.Keys.Records > 0 {
		return keysWord + strconv.FormatUint(p.Keys.Sum, 10)
	} else if p.Transfers > 0 {
		words = " " + nonceWord + strconv.FormatUint(p.Transfers, 10) + strings.Repeat(fencedWord, int(p.Fences))
	}
	return words + strings.Repeat(rekeyedWord, int(p.Keys.Accounts))
}

// cutPast takes the words of an account's past off the end of its cell. If they are damaged it leaves them, to be refused.
func cutPast(cell string, isKeyRecord bool) (rest string, account ledger.Account) {
	cell, account.Opened = strings.CutSuffix(" "+cell, openedWord)
	cell, account.Rekeyed = strings.CutSuffix(cell, rekeyedWord)
	numberWord := nonceWord
	if isKeyRecord {
		numberWord = keysWord
	}
	rest, words, _ := strings.Cut(cell, numberWord)
	digits, isFenced := strings.CutSuffix(words, fencedWord)
	nonce, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || nonce == 0 || nonce > ledger.MaxOpeningNonce {
		return strings.TrimSpace(cell), account
	}
	account.Nonce, account.Fenced = nonce, isFenced
	return strings.TrimSpace(rest), account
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
	note := fmt.Sprintf(text, e.Height, e.ChainID[:16], e.ChainID[16:], e.Transfers, e.Fences)
	if e.Keys == (ChangedKeys{}) {
		return note
	}
	return note + fmt.Sprintf("# Accounts whose keys have changed: %d. Rows that record their keys: %d with the check number %d.\n", e.Keys.Accounts, e.Keys.Records, e.Keys.Sum)
}

var keysNote = regexp.MustCompile(`(?m)^# Accounts whose keys have changed: (\d{1,19})\. Rows that record their keys: (\d{1,19}) with the check number (\d{1,19})\.[,;\t\r ]*$`)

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
	if note := keysNote.FindSubmatch(head); note != nil {
		for i, field := range []*uint64{&e.Keys.Accounts, &e.Keys.Records, &e.Keys.Sum} {
			*field, _ = strconv.ParseUint(string(note[1+i]), 10, 64)
		}
	}
	return e
}
