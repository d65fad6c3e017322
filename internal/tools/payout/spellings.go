package payout

import (
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/unicode/norm"
)

const (
	keptDigits   = 15 // of a number, in a spreadsheet
	plainDigits  = 11 // a longer number is shown with an exponent
	longestMonth = 5  // letters, in the short form that a spreadsheet writes
	firstDayRead = 20_000
	lastDayRead  = 80_000 // a spreadsheet counts days from 1900, so numbers between these two may be dates
)

// unreadMonth is the layout of a date whose month is a word that may stand for any.
const unreadMonth = "unread"

var (
	// ruined matches what a spreadsheet writes for many different cells: 1.23457E+15, #NAME? or ####.
	ruined = regexp.MustCompile(`^(-?\d([.,]\d+)?E\+\d+|#[A-Z/0]+[?!]|#N/A|#{3,}|Err:\d+)$`)

	keptAsText = regexp.MustCompile(`^(?:'(.+)|="(.+)")$`)
	currency   = regexp.MustCompile(`\p{Zs}?([A-Z]{0,2}\p{Sc}|^(CHF|kr)|(kr\.?|zł|Kč|Ft|lei)$)\p{Zs}?`)
	numeral    = regexp.MustCompile(`^[-+(]?(\d[\d.,]*|\.\d+)([eE][-+]?\d{1,3})?[)%]?$`)
	grouped    = regexp.MustCompile(`^\d{1,3}(,\d{3})+(\.\d*)?$`)
	// groupedAbroad matches thousands as other countries mark them: 4.471,00 or 4 471 or 4'471.
	groupedAbroad = regexp.MustCompile(`^(\d{1,3}(?:[.'’\p{Zs}]\d{3})+)([.,]0{1,2})?$`)
	// foreignDate matches the layouts of Okt 27 and 04-avr, whose word may be a month in any language.
	foreignDate = regexp.MustCompile(`^(w[-/. ]+n|n[-/. ]+w\.?([-/. ]+n)?)$`)
	datePart    = regexp.MustCompile(`\d+|\pL+`)
	dateLayout  = regexp.MustCompile(`^[nm]([-/.,: ]*[nm])+[. ]*$`)
	// dateUnit matches a number and the word for year, month or day that some languages write after it: 2027年10月, or 2027 г.
	dateUnit = regexp.MustCompile(`(\d) ?(?:[年月日년월일]|[гр]\.)`)
)

// truthValues are as spreadsheets write them in the commoner languages.
var truthValues = [][]string{
	strings.Fields("TRUE WAHR VRAI VERDADERO VERDADEIRO VERO WAAR PRAWDA PRAVDA SANT SAND SANN TOSI IGAZ DOĞRU ИСТИНА"),
	strings.Fields("FALSE FALSCH FAUX FALSO ONWAAR FAŁSZ NEPRAVDA FALSKT FALSK USANN EPÄTOSI HAMIS YANLIŞ ЛОЖЬ"),
}

// A spelling is what a spreadsheet makes of a cell. It takes whatever looks like a number or a date for one, and saves
// it in its own way: 004471 as 4471, 2027-01 as Jan-27.
type spelling struct {
	values []string // two cells that share one are the same to a spreadsheet
	losses []string // the values that the cell has once digits or letters are lost
	layout string   // of a date, such as n-n or m-n
	parts  []int    // of a date
}

func spell(cell string) spelling {
	cell = norm.NFC.String(keptAsText.ReplaceAllString(cell, "$1$2"))
	s := spelling{values: []string{cell}}
	for _, words := range truthValues {
		if slices.Contains(words, strings.ToUpper(cell)) {
			s.values = append(s.values, words[0])
		}
	}
	if asked := strings.Map(asciiOnly, cell); asked != cell {
		misread, _ := charmap.Windows1252.NewDecoder().String(cell) // it takes any bytes
		s.losses = []string{asked, misread}
	}
	s.readDate(cell)
	cell = currency.ReplaceAllString(cell, "")
	s.readNumber(cell)
	if match := groupedAbroad.FindStringSubmatch(cell); match != nil {
		s.values = append(s.values, strings.Join(datePart.FindAllString(match[1], -1), ""))
	}
	return s
}

func asciiOnly(r rune) rune {
	if r > unicode.MaxASCII {
		return '?'
	}
	return r
}

func (s *spelling) readNumber(cell string) {
	match := numeral.FindStringSubmatch(cell)
	if match == nil {
		return
	}
	comma := "."
	if grouped.MatchString(match[1]) {
		comma = ""
	}
	number, _, err := big.ParseFloat(strings.ReplaceAll(match[1], ",", comma)+match[2], 10, 256, big.ToNearestEven)
	if err != nil {
		return
	}
	digits := number.Text('g', 60)
	s.values = append(s.values, digits)
	if len(digits) > plainDigits {
		for _, decimals := range []int{2, 5, keptDigits - 1} {
			mantissa, exponent, _ := strings.Cut(number.Text('E', decimals), "E")
			s.losses = append(s.losses, mantissa+"E"+exponent, strings.TrimSuffix(strings.TrimRight(mantissa, "0"), ".")+"E"+exponent)
		}
	}
	if number.IsInt() && len(digits) > keptDigits {
		zeros := strings.Repeat("0", len(digits)-keptDigits)
		rounded := strings.Replace(number.Text('E', keptDigits-1), ".", "", 1)
		s.losses = append(s.losses, digits[:keptDigits]+zeros, rounded[:keptDigits]+zeros)
	}
	if days, _ := number.Int64(); number.IsInt() && firstDayRead <= days && days <= lastDayRead {
		year, month, day := time.Date(1899, time.December, 30+int(days), 0, 0, 0, 0, time.UTC).Date()
		s.layout, s.parts = "days", []int{year % 100, int(month), day}
	}
}

func (s *spelling) readDate(cell string) {
	var parts, exact []int // a year may be saved as two digits, but 4471-01 and 4571-01 are two refs
	layout := datePart.ReplaceAllStringFunc(dateUnit.ReplaceAllString(strings.ToLower(cell), "$1 "), func(part string) string {
		if n, err := strconv.Atoi(part); err == nil && (n < 100 || 1900 <= n && n <= 9999) {
			if 1930 <= n && n < 2100 {
				n %= 100
			}
			parts, exact = append(parts, n%100), append(exact, n)
			return "n"
		}
		for month := time.January; month <= time.December; month++ {
			if len(part) >= 3 && strings.HasPrefix(strings.ToLower(month.String()), part) {
				parts, exact = append(parts, int(month)), append(exact, int(month))
				return "m"
			}
		}
		if part == "am" || part == "pm" {
			return ""
		}
		if first, _ := utf8.DecodeRuneInString(part); unicode.IsLetter(first) && utf8.RuneCountInString(part) <= longestMonth {
			return "w"
		}
		return "?"
	})
	if foreignDate.MatchString(layout) && slices.Equal(parts, exact) {
		s.layout, s.parts = unreadMonth, parts // one layout for all, or inv-27 would stop pay 27
	}
	if dateLayout.MatchString(layout) {
		s.layout, s.parts = layout, parts
		s.values = append(s.values, fmt.Sprint(layout, exact))
	}
}

// isWithin reports whether a date has every part of another, in any order. A spreadsheet reorders the parts, and adds
// a day or a year that is missing.
func isWithin(parts, whole []int) bool {
	var left [100]int8
	for _, part := range whole {
		left[part]++
	}
	return !slices.ContainsFunc(parts, func(part int) bool {
		left[part]--
		return left[part] < 0
	})
}

// mayBeDate reports whether a date may be one in another layout.
func (s *spelling) mayBeDate(layout string, parts []int) bool {
	overlap := func(a, b []int) bool { return isWithin(a, b) || isWithin(b, a) }
	monthless, other := s.parts, parts
	if layout == unreadMonth {
		monthless, other = parts, s.parts
	} else if s.layout != unreadMonth {
		return overlap(s.parts, parts)
	}
	for month := 1; month <= int(time.December); month++ {
		if overlap(append([]int{month}, monthless...), other) {
			return true
		}
	}
	return false
}

// spellings finds, among many cells, one that may be another cell before or after a spreadsheet saved it.
type spellings struct {
	cells         []numberedCell // not yet indexed: most receivers are never searched for
	byValue       map[string]int
	byLoss        map[string]int
	datesByLayout map[string][]numberedDate
}

type numberedCell struct {
	text string
	id   int
}

type numberedDate struct {
	parts []int
	id    int
}

func (all *spellings) add(cell string, id int) { all.cells = append(all.cells, numberedCell{cell, id}) }

func (all *spellings) index() {
	if all.byValue == nil {
		all.byValue, all.byLoss, all.datesByLayout = map[string]int{}, map[string]int{}, map[string][]numberedDate{}
	}
	for _, cell := range all.cells {
		s := spell(cell.text)
		for _, value := range s.values {
			all.byValue[value] = cell.id
		}
		for _, loss := range s.losses {
			all.byLoss[loss] = cell.id
		}
		if s.layout != "" {
			all.datesByLayout[s.layout] = append(all.datesByLayout[s.layout], numberedDate{s.parts, cell.id})
		}
	}
	all.cells = nil
}

func (all *spellings) find(cell string) (id int, found bool) {
	all.index()
	s := spell(cell)
	for _, value := range slices.Concat(s.values, s.losses) {
		if id, found := all.byValue[value]; found {
			return id, true
		}
	}
	for _, value := range s.values {
		if id, found := all.byLoss[value]; found {
			return id, true
		}
	}
	for layout, dates := range all.datesByLayout {
		if s.layout == "" || layout == s.layout { // 2027-01-02 and 2027-02-01 are two days
			continue
		}
		for _, date := range dates {
			if s.mayBeDate(layout, date.parts) {
				return date.id, true
			}
		}
	}
	return 0, false
}
