package founding

import (
	"fmt"

	"github.com/tallyport/quillway/internal/tools/sheet"
	"github.com/tallyport/quillway/ledger"
)

// checkWhole fails unless the rows that were read are all that the founder means. Each currency has their sum as its supply.
func (b Balances) checkWhole(read *table, currencies ledger.Currencies) error {
	if len(b.Totals) == 0 {
		if read.doubt != nil {
			return fmt.Errorf("%s: %w, or give each currency's total with --expect-total", b.CSV, read.doubt)
		}
		return nil
	}
	if len(b.Totals) != len(currencies) {
		return fmt.Errorf("give --expect-total once for each of the %d currencies, in their order", len(currencies))
	}
	for number, c := range currencies {
		total, err := sheet.Amount(b.Totals[number], c, b.Unit)
		if err != nil {
			return fmt.Errorf("--expect-total: %w", err)
		} else if total != c.Supply {
			return fmt.Errorf("the rows of %s add up to %s, but --expect-total is %s", b.CSV, c.Format(c.Supply), c.Format(total))
		}
	}
	return nil
}
