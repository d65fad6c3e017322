package payout

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	iso4217 "golang.org/x/text/currency"
	"golang.org/x/text/unicode/norm"

	"github.com/tallyport/quillway/ledger"
)

// Other payers' files put a currency, a mark of debit, a second account or a second amount where Quillway has its memo and ref.
// With no header, only a cell's shape can show that. A total cannot, since it fits in either reading.

var (
	// unitLike matches what is too short to be prose, and may qualify an amount: BTC, DR, kr, D, US$.
	unitLike = regexp.MustCompile(`^(?:\p{Lu}{3}|\pL{2}|[CD]|\pL{0,3}\p{Sc}\pL{0,3}|(?i:debit|credit))\.?$`)
	// coinLike matches a code that may be made from a currency's, as USDT is.
	coinLike = regexp.MustCompile(`^([A-Z]{3})[A-Z]{1,2}$`)
	// sumLike matches money with its cents, and perhaps its unit.
	sumLike = regexp.MustCompile(`^(?:\p{Sc}|[A-Z]{3} ?)?-?\d[\d,]*[.,]\d\d(?: ?(?:\p{Sc}|[A-Z]{3}))?$`)
)

// moneyWords are what people call currencies and their parts, in the commoner languages, with no accents.
var moneyWords = strings.Fields(`
	peso dollar dolar dolare dollari dollaro buck euro pound sterling libra livre pfund quid franc franco franken yen yuan renminbi won
	real reai reale sol sole bolivar bolivare boliviano quetzal quetzale lempira cordoba colon colone guarani balboa rupee rupia rupiah
	rouble ruble rublo rubel hryvnia zloty zlotych koruna krona krone kroner kronor forint lira lire leu lei lev leva dinar dinare dirham
	riyal rial shekel naira cedi shilling rand kwacha birr baht ringgit dong taka tenge bitcoin satoshi ether tether
	cent centavo centimo centime centesimi pence penny pennie paise kopek`)

// unaccented writes the letters of those words without their marks.
var unaccented = strings.NewReplacer("á", "a", "é", "e", "í", "i", "ó", "o", "ú", "u", "ł", "l", ".", "")

// namesMoney reports whether a cell is a currency's name, with at most two more words that may say whose: pesos mexicanos, New Zealand dollars.
func namesMoney(cell string) bool {
	if strings.ContainsAny(cell, "0123456789") {
		return false
	}
	words := strings.FieldsFunc(unaccented.Replace(norm.NFC.String(strings.ToLower(cell))), func(r rune) bool { return !unicode.IsLetter(r) })
	return len(words) <= 3 && slices.ContainsFunc(words, func(word string) bool { return slices.Contains(moneyWords, strings.TrimSuffix(word, "s")) })
}

// checkUnnamed fails if a cell that no header names may say something about the row's money. The row's own currency changes nothing.
func checkUnnamed(cell string, own ledger.Currency, all ledger.Currencies) error {
	if cell == "" || strings.EqualFold(cell, own.Code) {
		return nil
	}
	if _, err := ledger.ParseAddress(cell); err == nil && strings.HasPrefix(strings.ToLower(cell), "qw1") { // hex may be a hash
		return fmt.Errorf("%.70q is a second address, so either could be meant", cell)
	}
	_, notISO := iso4217.ParseISO(coinLike.ReplaceAllString(cell, "$1"))
	if notISO == nil || unitLike.MatchString(cell) || namesMoney(cell) || slices.ContainsFunc(all, func(c ledger.Currency) bool { return strings.EqualFold(cell, c.Code) }) {
		return fmt.Errorf("%q could be a currency or a mark of debit, which would be ignored: the address alone decides the currency", cell)
	}
	return nil
}

// adviseHeader tells how to say what a cell is.
func adviseHeader(doubt error, separator rune, headings ...string) error {
	return fmt.Errorf("%w. If that cell is only text, begin the file with the header %s", doubt, strings.Join(headings, string(separator)))
}
