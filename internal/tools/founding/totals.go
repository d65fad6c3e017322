package founding

import (
	"fmt"
	"io"
	"os"

	"github.com/tallyport/quillway/internal/tools/closing"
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

// LastSettings reports whether the CSV has a chain's last balances, and returns the settings that it hands on, if any.
func (b Balances) LastSettings() (settings *ledger.Settings, isLast bool, _ error) {
	if info, err := os.Stat(b.CSV); err != nil || !info.Mode().IsRegular() {
		return nil, false, nil //nolint:nilerr // reading the rows reports what is wrong with either
	}
	file, err := os.Open(b.CSV)
	if err != nil {
		return nil, false, err
	}
	defer file.Close()
	head, err := io.ReadAll(io.LimitReader(file, closing.HeadBytes))
	if err == nil {
		settings, err = closing.SettingsOf(head)
	}
	if err != nil {
		return nil, false, fmt.Errorf("%s: %w", b.CSV, err)
	}
	return settings, closing.IsLastBalances(head) || closing.EarlierOf(head) != closing.Earlier{}, nil
}

// refusePipe fails if the rows are last balances whose settings LastSettings could not read, so that nobody has kept or compared them.
func (b Balances) refusePipe(read *table) error {
	if read.isPipe && (read.isLast || read.earlier != closing.Earlier{}) {
		return fmt.Errorf("%s has a chain's last balances, whose settings are read first; give a file, and not a pipe", b.CSV)
	}
	return nil
}

// carryOver names the earlier chain in the settings, if the rows are its last balances, with every nonce and fence. An account
// that lost its nonce would look as if it had paid nothing, and its wallets would pay their refs again.
func (b Balances) carryOver(read *table, settings *ledger.Settings) error {
	if err := b.refusePipe(read); err != nil {
		return err
	}
	switch noted := read.earlier; {
	case noted.ChainID == ledger.Hash{} && read.past == closing.Past{} && read.isLast:
		return fmt.Errorf("%s has a chain's last balances without its accounts' nonces, so wallets could pay its refs again; write the file again with this release", b.CSV)
	case noted.ChainID == ledger.Hash{} && read.past == closing.Past{} && read.hasFees && !b.IsPrivacyChosen:
		return fmt.Errorf("%s has a row for the network's own account, so it may be a chain's last balances that have lost their notes and nonces. A private network would then "+
			"become open, and wallets could pay their refs again. Get a whole copy; or to go on from the amounts alone, give --private or --private=false", b.CSV)
	case noted.ChainID == ledger.Hash{} && read.past == closing.Past{}:
		return nil
	case noted.ChainID == ledger.Hash{}:
		return fmt.Errorf("%s gives accounts nonces, but has lost the note at its top that names their chain; get a whole copy", b.CSV)
	case read.past.Keys != noted.Keys:
		return fmt.Errorf("%s has %d accounts that are marked rekeyed and %d rows of their keys, which do not match the note at its top, so an account could go back to "+
			"a stolen key or have none; get a whole copy, and leave those rows and marks as they were written", b.CSV, read.past.Keys.Accounts, read.past.Keys.Records)
	case read.past != noted.Past:
		return fmt.Errorf("the rows of %s have sent %d transfers and %d are fenced, but the note at its top says %d and %d, so wallets could pay a ref again; "+
			"get a whole copy, and keep the row and the third cell of every account, even with an amount of 0",
			b.CSV, read.past.Transfers, read.past.Fences, noted.Transfers, noted.Fences)
	case !settings.Has(ledger.RefTransfers):
		return fmt.Errorf("%s has the last balances of another chain, and below rule version %d wallets could pay that chain's refs again; give --rule-version %[2]d", b.CSV, ledger.RefTransfers.Since())
	}
	settings.SetEarlierChain(read.earlier.EarlierChain)
	return nil
}
