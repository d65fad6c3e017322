package succession

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyport/quillway/ledger"
)

// CurrencyTerms lists what CurrencyEdits can set.
const CurrencyTerms = "decimals, min-fee, reserve, supply, issuer, freezer, seizer, closed and openers, as in openers=A+B"

// CurrencyEdits add or change currencies.
type CurrencyEdits struct {
	Texts   []string // each is CODE,TERM=VALUE,...
	Account func(name string, currency uint8) (ledger.Key, error)
}

// Apply edits the settings. While they list no currency, the first code names the one that exists, which needs the
// first terms. Any other new code adds a currency, and needs the later terms, so that a mistyped code is an error.
func (e CurrencyEdits) Apply(settings *ledger.Settings, opening ledger.Opening, first, later []string) error {
	if len(e.Texts) == 0 {
		return nil
	} else if !settings.Has(ledger.Money) {
		return errors.New("only settings of rule version 2 or later list currencies; add --rule-version 2")
	}
	list := settings.CurrenciesOn(opening)
	for _, text := range e.Texts {
		fields, terms := strings.Split(text, ","), map[string]string{}
		for _, field := range fields[1:] {
			name, value, paired := strings.Cut(field, "=")
			if _, repeated := terms[name]; repeated || !paired {
				return fmt.Errorf("--currency %s: %q is given twice, or is not TERM=VALUE; an amount has no commas", fields[0], name)
			}
			terms[name] = value
		}
		number, listed := list.Named(fields[0])
		required := first
		if !listed && list.Listed() {
			number, list, required = uint8(len(list)), append(list, ledger.Currency{}), later
		}
		if len(fields[0]) > ledger.MaxCodeBytes {
			return fmt.Errorf("--currency %s: a code has at most %d characters", fields[0], ledger.MaxCodeBytes)
		} else if len(list) > ledger.MaxCurrencies {
			return fmt.Errorf("--currency %s: a network has at most %d currencies", fields[0], ledger.MaxCurrencies)
		}
		if !listed && slices.ContainsFunc(required, func(name string) bool { return terms[name] == "" }) {
			return fmt.Errorf("--currency %s: there is no such currency yet, and a new one needs %s", fields[0], strings.Join(required, ", "))
		}
		list[number].Code = cmp.Or(list[number].Code, fields[0])
		for _, name := range slices.Sorted(maps.Keys(terms)) { // decimals comes before the amounts that need it
			if err := e.setTerm(settings, &list[number], number, name, terms[name]); err != nil {
				return fmt.Errorf("--currency %s: %s: %w", fields[0], name, err)
			}
		}
	}
	settings.SetCurrencies(list)
	return nil
}

func (e CurrencyEdits) setTerm(settings *ledger.Settings, c *ledger.Currency, number uint8, name, value string) (err error) {
	amount := map[string]*uint64{"min-fee": &c.MinFee, "reserve": &c.Reserve, "supply": &c.Supply}[name]
	role := map[string]*ledger.Key{"issuer": &c.Issuer, "freezer": &c.Freezer, "seizer": &c.Seizer}[name]
	switch {
	case amount != nil:
		*amount, err = c.Parse(value)
	case role != nil && value == None:
		*role = ledger.Key{}
	case role != nil:
		*role, err = e.Account(value, number)
	case name == "openers":
		err = e.setOpeners(settings, number, value)
	case name == "closed" && (value == "yes" || value == "no"):
		c.Closed = value == "yes"
	case name == "closed":
		err = errors.New("it is yes or no")
	case name == "decimals":
		var decimals uint64
		decimals, err = strconv.ParseUint(value, 10, 8)
		c.Decimals = uint8(decimals)
	default:
		err = errors.New("the terms are " + CurrencyTerms)
	}
	return err
}

func listCurrencies(list ledger.Currencies, openers ledger.OpenerList) (text string) {
	for number, c := range list {
		if list.Listed() {
			text += fmt.Sprintf("  currency %d, %s\n%s", number, Printable(c.Code), details(termsOf(c), nil))
		}
		for _, opener := range openers.Of(uint8(number)) {
			text += details([]field{{"opener", opener.Address()}}, nil)
		}
	}
	return text
}

func termsOf(c ledger.Currency) []field {
	role := func(account ledger.Key) string {
		if account == (ledger.Key{}) {
			return "none"
		}
		return account.Address()
	}
	return []field{
		{"decimals", fmt.Sprint(c.Decimals)},
		{"least fee", c.Format(c.MinFee)},
		{"reserve", c.Format(c.Reserve)},
		{"supply", c.Format(c.Supply)},
		{"issuer", role(c.Issuer)},
		{"freezer", role(c.Freezer)},
		{"seizer", role(c.SeizesAs())},
		{"closed", map[bool]string{true: "yes", false: "no"}[c.Closed]},
	}
}

// describeCurrencies says how the currencies differ, and then what that would let whom do. The settings must be a
// valid switch apart, so that no currency is missing or renamed.
func describeCurrencies(old, next ledger.Currencies) (text string) {
	for number, after := range next {
		before, none := *old.Of(uint8(number)), ledger.Key{}
		switch {
		case after.Code == "":
		case number == 0 && before.Code == "":
			text += fmt.Sprintf("  ~ the money that exists is named %s for good, and a balance of 1250 is from then on %s\n%s", Printable(after.Code), after.Format(1250), details(termsOf(after), nil))
		case before.Code == "":
			text += fmt.Sprintf("  + %s is listed for good, as currency %d\n%s", Printable(after.Code), number, details(termsOf(after), nil))
		case before != after:
			text += fmt.Sprintf("  ~ %s changes\n%s", Printable(after.Code), details(termsOf(before), termsOf(after)))
		}
		if after.Supply > before.Supply {
			text += fmt.Sprintf("    The issuer gets %s of new money.\n", after.Format(after.Supply-before.Supply))
		}
		if after.Closed != before.Closed {
			text += map[bool]string{
				true:  "    New accounts cannot send until the freezer admits them. Those that exist stay as they are.\n",
				false: "    New accounts can send at once. Those that were never admitted stay frozen.\n",
			}[after.Closed]
		}
		if after.SeizesAs() != before.SeizesAs() && after.SeizesAs() != none {
			text += "    The new seizer's keys can take the money of any frozen account in this currency.\n"
		}
		if after.Issuer != before.Issuer && before.Issuer != none {
			text += "    The old issuer keeps all that it holds, which then counts as in circulation.\n"
		}
		switch {
		case after.Freezer == before.Freezer:
		case after.Freezer == none:
			text += "    Nobody can freeze or unfreeze any more. Accounts that are frozen stay so.\n"
		default:
			text += "    The new freezer can stop or release any account in this currency. It needs money of its own for the fees.\n"
		}
	}
	return text
}
