package founding

import (
	"fmt"

	"github.com/tallyport/quillway/internal/tools/sheet"
	"github.com/tallyport/quillway/ledger"
)

// checkWhole fails unless the rows that were read are all that the founder means. Each currency has their sum as its supply.
// The founder's own totals settle every doubt, and overrule those at the top of a file of last balances.
func (b Balances) checkWhole(read *table, currencies ledger.Currencies) error {
	switch {
	case len(b.Totals) == len(currencies):
		return b.checkTotals(b.Totals, "--expect-total", currencies)
	case len(b.Totals) > 0:
		return fmt.Errorf("give --expect-total once for each of the %d currencies, in their order", len(currencies))
	case read.doubt != nil:
		return fmt.Errorf("%s: %w, or give each currency's total with --expect-total", b.CSV, read.doubt)
	case len(read.totals) > len(currencies):
		return fmt.Errorf("%s is of a network with %d currencies; give a --currency for each", b.CSV, len(read.totals))
	}
	if err := b.checkTotals(read.totals, "the total at the top of the file", currencies); err != nil {
		return fmt.Errorf("%w; get a whole copy, or if you have changed the money on purpose, give each currency's total with --expect-total", err)
	}
	return nil
}

func (b Balances) checkTotals(totals []string, source string, currencies ledger.Currencies) error {
	for number, text := range totals {
		c := currencies[number]
		total, err := sheet.Amount(text, c, b.Unit)
		if err != nil {
			return fmt.Errorf("%s: %w", source, err)
		} else if total != c.Supply {
			return fmt.Errorf("the rows of %s add up to %s, but %s is %s", b.CSV, c.Format(c.Supply), source, c.Format(total))
		}
	}
	return nil
}
