package succession

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyport/quillway/ledger"
)

// setOpeners replaces all of a currency's openers with those in a list such as A+B.
func (e CurrencyEdits) setOpeners(settings *ledger.Settings, number uint8, list string) error {
	var openers []ledger.Key
	for name := range strings.SplitSeq(list, "+") {
		if list == None {
			break
		} else if !settings.Has(ledger.Openers) {
			return fmt.Errorf("only settings of rule version %d or later name openers; add --rule-version %[1]d", ledger.Openers.Since())
		} else if name == "" {
			return errors.New("give accounts with a + between them, or " + None)
		}
		opener, err := e.Account(name, number)
		if err != nil {
			return err
		} else if opener.Currency() != number {
			return fmt.Errorf("%s holds currency %d, and an opener needs an account in its own currency", opener.Address(), opener.Currency())
		}
		openers = append(openers, opener)
	}
	settings.SetOpeners(number, openers)
	return nil
}

// describeOpeners says who would gain or lose that role, and what would then bound the nodes' memory.
func describeOpeners(old, next ledger.OpenerList, currencies ledger.Currencies) (text string) {
	for number, c := range currencies {
		before, after, code := old.Of(uint8(number)), next.Of(uint8(number)), Printable(c.Code)
		for _, opener := range before {
			if !slices.Contains(after, opener) {
				text += fmt.Sprintf("  - opener of %s %s\n", code, opener.Address())
			}
		}
		for _, opener := range after {
			if !slices.Contains(before, opener) {
				text += fmt.Sprintf("  + opener of %s %s\n", code, opener.Address())
			}
		}
		switch {
		case len(before) == 0 && len(after) > 0:
			text += "    Only openers can then open an account or a pocket in this currency, or send a change of keys. Each needs money for the fees.\n"
		case len(before) > 0 && len(after) == 0:
			text += fmt.Sprintf("    Anyone can then open accounts in this currency. Only the reserve of %s for each bounds the nodes' memory.\n", c.Format(c.Reserve))
		}
	}
	return text
}
