package sheet

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/tallyport/quillway/ledger"
)

// shortestTypo is the length under which a cell was not meant as 64 hex digits.
const shortestTypo = 48

// Address reads a cell that names an account.
func Address(cell string) (ledger.Key, error) {
	key, err := ledger.ParseAddress(cell)
	if err == nil {
		return key, nil
	}
	if end := strings.IndexAny(cell, ",;\t |"); end >= shortestTypo {
		return key, fmt.Errorf("%.80q is more than an address: separate the cells of every row in the same way, by commas, semicolons or tabs", cell)
	}
	if !strings.HasPrefix(strings.ToLower(cell), "qw1") && (len(cell) < shortestTypo || strings.Contains(cell, " ")) {
		return key, fmt.Errorf("%.80q is not an address, which is qw1... or 64 hex digits; if this row is a title, a total or a note, delete it", cell)
	}
	return key, err
}

// A Unit says what an amount counts if it is digits alone. The zero Unit says nothing, so in a currency with decimals
// such an amount is refused: 1200 might be dollars or cents.
type Unit string

// The units.
const (
	Whole    Unit = "whole"
	Smallest Unit = "smallest"
)

func (u *Unit) String() string { return string(*u) }

// Type and Set make it a flag.
func (*Unit) Type() string { return "unit" }

// Set takes a unit's name.
func (u *Unit) Set(text string) error {
	if *u = Unit(text); *u != Whole && *u != Smallest {
		return fmt.Errorf("it must be %s or %s", Whole, Smallest)
	}
	return nil
}

// These match the two kinds of comma that leave no doubt: that of 12,50, and those of 1,250.00, as the explorer writes it.
var (
	decimalComma = regexp.MustCompile(`^(\d+),(\d\d?(?:\s*\pL\w*)?)$`)
	groupedWhole = regexp.MustCompile(`^[1-9]\d{0,2}(,\d{3})+\.`)
)

// Amount reads a cell as ledger.Currency.Parse does, and so returns a count of the smallest unit. It takes no lone separator
// of thousands, because 4.120 and 4,120 each mean one thing in London and another in Berlin, and no exponent, because
// 4.12E+11 has lost its last digits.
func Amount(cell string, currency ledger.Currency, unit Unit) (uint64, error) {
	count, err := strconv.ParseUint(cell, 10, 63)
	switch {
	case cell == "":
		return 0, errors.New("the amount is missing")
	case err == nil && (unit == Smallest || currency.Decimals == 0):
		return count, nil
	case err == nil && unit == Whole:
		return currency.Parse(cell + " " + currency.Code)
	case errors.Is(err, strconv.ErrRange):
		return 0, fmt.Errorf("%.40q is not an amount: it should be below 2^63", cell)
	case unit == Smallest || currency.Code == "":
		return 0, fmt.Errorf("%.40q is not an amount: it should be a whole number of the smallest unit, with no sign, separator, decimals or exponent", cell)
	case currency.Decimals > 0 && groupedWhole.MatchString(cell):
		whole, fraction, _ := strings.Cut(cell, ".")
		cell = strings.ReplaceAll(whole, ",", "") + "." + fraction
	case currency.Decimals > 0:
		cell = decimalComma.ReplaceAllString(cell, "$1.$2")
	}
	amount, err := currency.Parse(cell)
	if count > 0 && errors.Is(err, ledger.ErrAmbiguous) {
		err = fmt.Errorf("%w; or say which with --amounts %s or --amounts %s", err, Whole, Smallest)
	}
	return amount, err
}
