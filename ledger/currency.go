package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tallyport/quillway/ledger/codec"
)

// Bounds on currencies.
const (
	MaxCurrencies = 64
	MaxDecimals   = 18
	MaxCodeBytes  = 12
)

const (
	capitals = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	digits   = "0123456789"
)

// A Currency is what the settings say of one. Every amount is a count of its smallest unit. A role is zero if nobody has it.
type Currency struct {
	Code     string `json:"code"`     // such as USD; empty only while the settings list no currency
	Decimals uint8  `json:"decimals"` // 2 if the smallest unit is a hundredth
	MinFee   uint64 `json:"min_fee,string"`
	Reserve  uint64 `json:"reserve,string"`   // what a new account must receive, and a sender keep
	Supply   uint64 `json:"supply,string"`    // the sum of all balances, the issuer's and the network's included
	Issuer   Key    `json:"issuer,omitzero"`  // receives each rise of the supply
	Freezer  Key    `json:"freezer,omitzero"` // may freeze, unfreeze and admit
	Seizer   Key    `json:"seizer,omitzero"`  // its policy signs seizures, in place of the issuer's
	Closed   bool   `json:"closed,omitempty"` // a new account is born frozen, until it is admitted
}

// Currencies is a list in which an address names its currency by the place.
type Currencies []Currency

// Currencies returns a list that the caller may edit, and that always has currency 0. Until the settings list that, it
// has only its prices, and the supply is the genesis's. Each call decodes the list, so keep the result.
func (s *Settings) Currencies() Currencies {
	list := s.Additions().Currencies
	if len(list) == 0 {
		list = Currencies{{}}
	}
	list[0].MinFee, list[0].Reserve = s.MinFee, s.Reserve
	return list
}

// CurrenciesOn is Currencies with the supply of currency 0 filled in, even if the settings list none.
func (s *Settings) CurrenciesOn(opening Opening) Currencies {
	list := s.Currencies()
	if !list.Listed() {
		list[0].Supply = opening.Supply
	}
	return list
}

// SetCurrencies replaces the list, and with it the prices of currency 0.
func (s *Settings) SetCurrencies(list Currencies) {
	a := s.Additions()
	s.MinFee, s.Reserve = list[0].MinFee, list[0].Reserve
	a.Currencies = slices.Clone(list)
	a.Currencies[0].MinFee, a.Currencies[0].Reserve = 0, 0 // they are kept once, where the first rule version has them
	if len(list) == 1 && a.Currencies[0] == (Currency{Supply: list[0].Supply}) {
		a.Currencies = nil
	}
	s.setAdditions(a)
}

// Listed reports whether the settings name their currencies.
func (l Currencies) Listed() bool { return len(l) > 0 && l[0].Code != "" }

// Of returns the currency with this number. One that is not in the list has zeros, and nobody holds any of it.
func (l Currencies) Of(number uint8) *Currency {
	if int(number) >= len(l) {
		return new(Currency)
	}
	return &l[number]
}

// Named finds a currency's number by its code, in either case.
func (l Currencies) Named(code string) (number uint8, listed bool) {
	i := slices.IndexFunc(l, func(c Currency) bool { return c.Code != "" && strings.EqualFold(c.Code, code) })
	return uint8(max(i, 0)), i >= 0
}

// SeizesAs is the address of the policy that signs seizures, or zero.
func (c *Currency) SeizesAs() Key { return cmp.Or(c.Seizer, c.Issuer) }

// Allows reports whether the signers of a transfer in this currency have the role that its kind needs.
func (c *Currency) Allows(t Transfer) bool {
	switch t.Kind() {
	case Freeze, Unfreeze, Admit:
		return t.From() == c.Freezer && c.Freezer != Key{}
	case Seize:
		// If the issuer could be seized, the freezer and the seizer could together make money.
		return policyAddress(t.Currency(), t.policyBytes()) == c.SeizesAs() && (t.From() != c.Issuer || c.Issuer == Key{})
	default:
		return true
	}
}

// BornFrozen reports whether an account is frozen from the payment that opens it. The issuer and the freezer are not,
// or nobody could be admitted. Nor is the network's account, or its fees could be seized, nor a pocket, whose money
// can reach only ordinary accounts.
func (c *Currency) BornFrozen(account Key) bool {
	return c.Closed && account != c.Issuer && account != c.Freezer && account != NetworkAccountOf(account.Currency()) && !account.IsPocket()
}

// CheckClosedPrices refuses settings that are valid, but under which a dishonest producer could let an account of a closed currency
// admit itself, by a transfer that costs nothing. A currency that was so before is left alone, so that it holds up no other change.
// For a genesis, before is nil.
func (s *Settings) CheckClosedPrices(before *Settings) error {
	isFree := func(s *Settings, number uint8) bool {
		c := s.Currencies().Of(number)
		return c.Closed && c.MinFee == 0 && c.Reserve == 0 && len(s.Openers().Of(number)) == 0
	}
	for number, c := range s.Currencies() {
		if isFree(s, uint8(number)) && (before == nil || !isFree(before, uint8(number))) {
			return fmt.Errorf("%s is closed, so it needs a least fee or a reserve above 0, or openers; with none, an account could send before it was admitted", c.Code)
		}
	}
	return nil
}

// A Rise is new supply, which the issuer receives at the end of a switch block, with no transfer.
type Rise struct {
	Issuer Key
	Amount uint64
}

// Rises returns those of a switch from these settings to the next, in the order of the currencies.
func (s *Settings) Rises(next *Settings) (rises []Rise) {
	before := s.Currencies()
	for number, after := range next.Currencies() {
		if was := before.Of(uint8(number)).Supply; after.Supply > was && (number > 0 || before.Listed()) {
			rises = append(rises, Rise{after.Issuer, after.Supply - was})
		}
	}
	return rises
}

// CheckSuccessor checks that a switch may replace these settings with the next, which are valid in themselves.
// What people hold must keep its meaning, and a rise of supply needs an account to go to.
func (s *Settings) CheckSuccessor(next *Settings, opening Opening) error {
	if next.RuleVersion < s.RuleVersion {
		return fmt.Errorf("the rule version is %d and cannot go back; undo a rule with a later version", s.RuleVersion)
	} else if next.RuleVersion > NewestRuleVersion {
		return nil // this program follows such a switch, and stops
	} else if err := s.checkPrivacyOf(next); err != nil {
		return err
	}
	old, list := s.CurrenciesOn(opening), next.CurrenciesOn(opening)
	if len(list) < len(old) || old.Listed() && !list.Listed() {
		return errors.New("a currency can never be removed")
	}
	for number, after := range list {
		switch before := old.Of(uint8(number)); {
		case before.Code != "" && (after.Code != before.Code || after.Decimals != before.Decimals):
			return fmt.Errorf("the code and decimals of %s can never change", before.Code)
		case number == 0 && !old.Listed() && after.Supply != before.Supply:
			return fmt.Errorf("%s must first be listed with the supply that it has, %s; a later switch can raise that", after.Code, after.Format(before.Supply))
		case after.Supply < before.Supply:
			return fmt.Errorf("the supply of %s cannot fall; to take money out of circulation, pay it to the issuer", after.Code)
		case after.Supply > before.Supply && after.Issuer == Key{}:
			return fmt.Errorf("the supply of %s cannot rise, since it has no issuer to receive the rise", after.Code)
		}
	}
	return nil
}

// validate takes the list as Additions holds it.
func (l Currencies) validate() error {
	for number, currency := range l {
		if err := currency.validate(uint8(number)); err != nil {
			return fmt.Errorf("currency %d (%.16q): %w", number, currency.Code, err)
		}
		if first, _ := l.Named(currency.Code); int(first) != number {
			return fmt.Errorf("currencies %d and %d are both called %s", first, number, currency.Code)
		}
	}
	return nil
}

func (c *Currency) validate(number uint8) error {
	holds := func(role Key) bool { return classOf(role[:]) == number && role != NetworkAccountOf(number) }
	switch none := (Key{}); {
	case strings.IndexAny(c.Code, capitals) != 0 || strings.Trim(c.Code, capitals+digits) != "" || len(c.Code) > MaxCodeBytes:
		return fmt.Errorf("a code has 1 to %d capital letters and digits, and begins with a letter", MaxCodeBytes)
	case c.Decimals > MaxDecimals:
		return fmt.Errorf("it may have at most %d decimals", MaxDecimals)
	case max(c.MinFee, c.Reserve, c.Supply) > math.MaxInt64:
		return errors.New("min_fee, reserve and supply must each fit in 63 bits")
	case number == 0 && max(c.MinFee, c.Reserve) > 0:
		return errors.New("its prices are the settings' own min_fee and reserve, and must be 0 in the list")
	case c.Issuer != none && (!c.Issuer.HasPolicy() || !holds(c.Issuer)):
		return fmt.Errorf("its issuer must be the address of a policy in currency %d", number)
	case c.Seizer != none && (!c.Seizer.HasPolicy() || !holds(c.Seizer)):
		return fmt.Errorf("its seizer must be the address of a policy in currency %d", number)
	case c.Freezer != none && (c.Freezer == c.Issuer || c.Freezer == c.Seizer || !holds(c.Freezer)):
		return fmt.Errorf("its freezer must be an account in currency %d, other than the issuer's, the seizer's and the network's", number)
	case c.Closed && c.Freezer == none:
		return errors.New("it is closed, so it needs a freezer to admit accounts")
	}
	return nil
}

// Code implements codec.Value.
func (l *Currencies) Code(c *codec.Codec) {
	if count := c.Length(len(*l), MaxCurrencies); c.Decoding() && count > 0 {
		*l = make(Currencies, count)
	}
	for i := range *l {
		v := &(*l)[i]
		c.String(&v.Code, MaxCodeBytes)
		c.U8(&v.Decimals)
		c.U64(&v.MinFee)
		c.U64(&v.Reserve)
		c.U64(&v.Supply)
		v.Issuer.Code(c)
		v.Freezer.Code(c)
		v.Seizer.Code(c)
		c.Bool(&v.Closed)
	}
}
