package sheet

import (
	"errors"
	"fmt"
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

// Amount reads a cell that holds a whole number of the smallest unit. It takes digits alone, because 4.120 and 4,120
// each mean one thing in London and another in Berlin, and 4.12E+11 has lost its last digits.
func Amount(cell string) (uint64, error) {
	amount, err := strconv.ParseUint(cell, 10, 63)
	switch {
	case err == nil:
		return amount, nil
	case cell == "":
		return 0, errors.New("the amount is missing")
	case errors.Is(err, strconv.ErrRange):
		return 0, fmt.Errorf("%.40q is not an amount: it should be below 2^63", cell)
	}
	return 0, fmt.Errorf("%.40q is not an amount: it should be a whole number of the smallest unit, with no sign, separator, decimals or exponent", cell)
}
