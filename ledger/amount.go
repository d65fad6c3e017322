package ledger

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// ErrAmbiguous is wrapped by the error for an amount that two people could read in two ways.
var ErrAmbiguous = errors.New("could be read in two ways")

// Format writes an amount for people, such as "12.50 USD" for 1250. Parse reads it back.
func (c Currency) Format(amount uint64) string {
	return strings.TrimSpace(c.Number(amount) + " " + c.Code)
}

// Number is Format without the code, for a column of numbers. Parse reads it back.
func (c Currency) Number(amount uint64) string {
	text := fmt.Sprintf("%0*d", int(c.Decimals)+1, amount)
	if point := len(text) - int(c.Decimals); c.Decimals > 0 {
		text = text[:point] + "." + text[point:]
	}
	return text
}

// Parse reads an amount in whole units, and returns it in the smallest: "12.50", "12.5" and "12.50 USD" are 1250, and
// "12 USD" is 1200. It never rounds, and refuses what is ambiguous. In a currency with decimals, "1200" might count
// dollars or cents. And "1.200" might be over a thousand, unless the currency is written with three decimals.
func (c Currency) Parse(text string) (uint64, error) {
	number, coded := c.cutCode(strings.TrimSpace(text))
	whole, fraction, pointed := strings.Cut(number, ".")
	amount, err := strconv.ParseUint(whole+fraction+strings.Repeat("0", max(int(c.Decimals)-len(fraction), 0)), 10, 63)
	switch count, notCount := strconv.ParseUint(number, 10, 63); {
	case notCount == nil && count > 0 && c.Decimals > 0 && !coded:
		return 0, fmt.Errorf("%.40q %w: write \"%s %s\" for so many whole units, or %q for so many of the smallest", text, ErrAmbiguous, number, c.Code, c.Number(count))
	case errors.Is(err, strconv.ErrRange):
		return 0, fmt.Errorf("%.40q is more than any currency's whole supply", text)
	case err != nil || whole == "" || pointed != (fraction != "") || len(fraction) > int(c.Decimals):
		return 0, fmt.Errorf("%.40q is not an amount%s; write one such as %q, with no separator for thousands", text, c.described(), c.Format(1250))
	case len(fraction) == 3 && c.Decimals > 3 && len(whole) <= 3 && whole[0] != '0':
		return 0, fmt.Errorf("%.40q %w, since a point can also separate thousands: write %q", text, ErrAmbiguous, c.Format(amount))
	}
	return amount, nil
}

// cutCode takes the currency's code, in either case, off either end of an amount.
func (c Currency) cutCode(text string) (number string, found bool) {
	size := len(c.Code)
	switch {
	case size == 0 || len(text) < size:
	case strings.EqualFold(text[len(text)-size:], c.Code):
		return strings.TrimSpace(text[:len(text)-size]), true
	case strings.EqualFold(text[:size], c.Code) && strings.HasPrefix(text[size:], " "): // a code may end in a digit
		return strings.TrimSpace(text[size:]), true
	}
	return text, false
}

func (c Currency) described() string {
	if c.Code == "" {
		return ""
	}
	return fmt.Sprintf(" of %s, which has %d decimals", c.Code, c.Decimals)
}

// Format writes an amount in the currency with this number, or says that it counts the smallest unit of one that is
// not in the list.
func (l Currencies) Format(number uint8, amount uint64) string {
	if number > 0 && int(number) >= len(l) {
		return fmt.Sprintf("%d of the smallest unit of currency %d", amount, number)
	}
	return l.Of(number).Format(amount)
}
