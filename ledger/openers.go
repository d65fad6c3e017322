package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/ledger/codec"
)

// MaxOpeners is the most that one currency may have.
const MaxOpeners = 16

// An OpenerList has the openers of all currencies, in rising order. In a currency that has any, they alone add records to
// the state: accounts, pockets and changes of keys. So the currency needs no reserve to bound the nodes' memory.
type OpenerList []Key

// Openers decodes the list, so keep the result.
func (s *Settings) Openers() OpenerList { return s.Additions().Openers }

// SetOpeners replaces the openers of one currency.
func (s *Settings) SetOpeners(currency uint8, openers []Key) {
	a := s.Additions()
	a.Openers = append(slices.DeleteFunc(a.Openers, func(key Key) bool { return key.Currency() == currency }), openers...)
	slices.SortFunc(a.Openers, compareKeys)
	a.Openers = slices.Compact(a.Openers)
	s.setAdditions(a)
}

// Of returns the openers of one currency.
func (l OpenerList) Of(currency uint8) []Key {
	return slices.DeleteFunc(slices.Clone(l), func(key Key) bool { return key.Currency() != currency })
}

// Has reports whether an account is an opener.
func (l OpenerList) Has(account Key) bool {
	_, found := slices.BinarySearchFunc(l, account, compareKeys)
	return found
}

// Currencies has the bit of each currency that has openers.
func (l OpenerList) Currencies() (set uint64) {
	for _, key := range l {
		set |= 1 << key.Currency()
	}
	return set
}

// Opens reports whether a transfer may add its receiver to the state, in a currency that has openers. An account that the
// settings name can be opened by anyone, or the first opener would need another.
func (l OpenerList) Opens(currency *Currency, kind TransferKind, from, to Key) bool {
	return l.Has(from) && kind.row().signedBy == byOwner || l.Has(to) || to != Key{} && (to == currency.Issuer || to == currency.Freezer)
}

// validate is given how many currencies the settings list.
func (l OpenerList) validate(listed int) error {
	for i, key := range l {
		switch class := classOf(key[:]); {
		case i > 0 && compareKeys(l[i-1], key) >= 0:
			return errors.New("openers must differ, and be in rising order")
		case int(class) >= max(listed, 1) || key == NetworkAccountOf(class) || key == Key{}:
			return fmt.Errorf("the opener %s must be an account that somebody owns, in a currency that is listed", key.Address())
		case len(l.Of(class)) > MaxOpeners:
			return fmt.Errorf("a currency has at most %d openers", MaxOpeners)
		}
	}
	return nil
}

// Code implements codec.Value.
func (l *OpenerList) Code(c *codec.Codec) { codec.List(c, (*[]Key)(l), MaxCurrencies*MaxOpeners) }
