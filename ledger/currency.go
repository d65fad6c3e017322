package ledger

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyport/quillway/ledger/codec"
)

// Bounds on currencies.
const (
	MaxCurrencies = 64
	MaxDecimals   = 18
	maxCodeBytes  = 12
)

// DefaultCurrencyCode names currency 0 on a network whose founders choose no other name.
const DefaultCurrencyCode = "UNIT"

const (
	capitals = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	digits   = "0123456789"
)

// A Currency is what the settings say of one. Every amount is a count of its smallest unit.
type Currency struct {
	Code     string `json:"code"`     // such as USD
	Decimals uint8  `json:"decimals"` // 2 if the smallest unit is a hundredth
	MinFee   uint64 `json:"min_fee,string"`
	Reserve  uint64 `json:"reserve,string"`   // what a new account must receive, and a sender keep
	Supply   uint64 `json:"supply,string"`    // the sum of all balances, the issuer's and the network's included
	Issuer   Key    `json:"issuer,omitzero"`  // receives each rise of the supply, and its policy may seize; zero for none
	Freezer  Key    `json:"freezer,omitzero"` // may freeze and unfreeze; zero for none
}

// Format writes an amount for people, such as "12.50 USD" for 1250.
func (c Currency) Format(amount uint64) string {
	text := fmt.Sprintf("%0*d", int(c.Decimals)+1, amount)
	if point := len(text) - int(c.Decimals); c.Decimals > 0 {
		text = text[:point] + "." + text[point:]
	}
	return strings.TrimSpace(text + " " + c.Code)
}

// Parse reads an amount in whole units, with or without the code: "12.5", "12.50USD" and "12.50 USD" are all 1250,
// and "12" is 1200. It never rounds.
func (c Currency) Parse(text string) (uint64, error) {
	whole, fraction, pointed := strings.Cut(strings.TrimSpace(strings.TrimSuffix(text, c.Code)), ".")
	if whole != "" && pointed == (fraction != "") && len(fraction) <= int(c.Decimals) {
		amount, err := strconv.ParseUint(whole+fraction+strings.Repeat("0", int(c.Decimals)-len(fraction)), 10, 64)
		if err == nil {
			return amount, nil
		}
	}
	return 0, fmt.Errorf("%.40q is not an amount of %s, which has %d decimals; write one such as %s", text, c.Code, c.Decimals, c.Format(1250))
}

// ParseTyped reads an amount as the command line does. Digits alone count the smallest unit, and anything else
// must end in the code: "1250" and "12.50USD" are the same. So a forgotten code never pays a hundred times too much.
func (c Currency) ParseTyped(text string) (uint64, error) {
	if strings.HasSuffix(text, c.Code) {
		return c.Parse(text)
	}
	amount, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		example := strings.ReplaceAll(c.Format(1250), " ", "")
		return 0, fmt.Errorf("%.40q is not an amount of %s; write it with the code, such as %s, or as a count of the smallest unit, such as 1250", text, c.Code, example)
	}
	return amount, nil
}

// currencyCoder gives a Currency the method Code, which its field of that name keeps it from having.
type currencyCoder struct{ Currency }

func (v *currencyCoder) Code(c *codec.Codec) {
	c.String(&v.Currency.Code, maxCodeBytes)
	c.U8(&v.Decimals)
	c.U64(&v.MinFee)
	c.U64(&v.Reserve)
	c.U64(&v.Supply)
	codeRole(c, &v.Issuer)
	codeRole(c, &v.Freezer)
}

func codeCurrencies(c *codec.Codec, currencies *[]Currency) {
	var list []currencyCoder
	for _, currency := range *currencies {
		list = append(list, currencyCoder{currency})
	}
	codec.List(c, &list, MaxCurrencies)
	if c.Decoding() {
		*currencies = nil
		for _, coded := range list {
			*currencies = append(*currencies, coded.Currency)
		}
	}
}

func codeRole(c *codec.Codec, account *Key) {
	present := *account != Key{}
	c.Bool(&present)
	if present {
		account.Code(c)
		if *account == (Key{}) {
			c.Fail("a role's account is all zeros")
		}
	}
}

func (c Currency) validate(number uint8) error {
	holds := func(role Key) bool { return role.Currency() == number && role != NetworkAccountOf(number) }
	switch none := (Key{}); {
	case strings.IndexAny(c.Code, capitals) != 0 || strings.Trim(c.Code, capitals+digits) != "" || len(c.Code) > maxCodeBytes:
		return fmt.Errorf("a code has 1 to %d capital letters and digits, and begins with a letter", maxCodeBytes)
	case c.Decimals > MaxDecimals:
		return fmt.Errorf("it may have at most %d decimals", MaxDecimals)
	case max(c.MinFee, c.Reserve, c.Supply) > math.MaxInt64:
		return errors.New("min_fee, reserve and supply must each fit in 63 bits")
	case c.Issuer != none && (!c.Issuer.HasPolicy() || !holds(c.Issuer)):
		return fmt.Errorf("its issuer must be the address of a policy in currency %d", number)
	case c.Freezer != none && (c.Freezer == c.Issuer || !holds(c.Freezer)):
		return fmt.Errorf("its freezer must be an account in currency %d, other than the issuer's and the network's", number)
	}
	return nil
}

func (s *Settings) validateCurrencies() error {
	if len(s.Currencies) == 0 || len(s.Currencies) > MaxCurrencies {
		return fmt.Errorf("a network needs 1 to %d currencies, not %d", MaxCurrencies, len(s.Currencies))
	}
	for number, currency := range s.Currencies {
		if err := currency.validate(uint8(number)); err != nil {
			return fmt.Errorf("currency %d (%.16q): %w", number, currency.Code, err)
		}
		if first, _ := s.CurrencyNamed(currency.Code); int(first) != number {
			return fmt.Errorf("currencies %d and %d are both called %s", first, number, currency.Code)
		}
	}
	return nil
}

// CheckSuccessor checks that a switch may replace these settings with the next, which are valid in themselves.
// What people hold must keep its meaning, and a rise of supply needs an account to go to.
func (s *Settings) CheckSuccessor(next *Settings) error {
	if len(next.Currencies) < len(s.Currencies) {
		return errors.New("a currency can never be removed")
	}
	for number, after := range next.Currencies {
		switch before := s.Currency(uint8(number)); {
		case number < len(s.Currencies) && (after.Code != before.Code || after.Decimals != before.Decimals):
			return fmt.Errorf("the code and decimals of %s can never change", before.Code)
		case after.Supply < before.Supply:
			return fmt.Errorf("the supply of %s cannot fall; to take money out of circulation, pay it to the issuer", after.Code)
		case after.Supply > before.Supply && after.Issuer == Key{}:
			return fmt.Errorf("the supply of %s cannot rise, since it has no issuer to receive the rise", after.Code)
		}
	}
	return nil
}

// Currency returns the currency with this number, which the caller may not change once the settings are in use. One
// that is not listed has zeros, and nobody holds any of it.
func (s *Settings) Currency(number uint8) *Currency {
	if int(number) >= len(s.Currencies) {
		return new(Currency)
	}
	return &s.Currencies[number]
}

// CurrencyNamed finds a currency's number by its code.
func (s *Settings) CurrencyNamed(code string) (number uint8, listed bool) {
	i := slices.IndexFunc(s.Currencies, func(c Currency) bool { return c.Code == code })
	return uint8(max(i, 0)), i >= 0
}

// Allows reports whether a transfer's signers have the role that its kind needs.
func (s *Settings) Allows(t Transfer) bool {
	switch t.Kind() {
	case Freeze, Unfreeze:
		freezer := s.Currency(t.Currency()).Freezer
		return t.From() == freezer && freezer != Key{}
	case Seize:
		return policyAddress(t.Currency(), t.policyBytes()) == s.Currency(t.Currency()).Issuer
	default:
		return true
	}
}
