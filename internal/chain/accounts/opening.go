package accounts

import (
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/tallyport/quillway/ledger"
)

// ErrSupply means that the opening balances add up to too much.
var ErrSupply = errors.New("the balances add up to more than 2^63-1 in one currency")

var errNoAccounts = errors.New("a network needs at least one opening balance")

// A DuplicateError names the earlier row, counted from 0, that has the same key.
type DuplicateError struct{ Row uint64 }

func (e *DuplicateError) Error() string { return "the account already has an opening balance" }

// Derive returns the state at height 0 of a devnet with so many accounts.
func Derive(accounts uint64, dev ledger.DevOpening) (*State, error) {
	switch {
	case accounts == 0:
		return nil, errNoAccounts
	case accounts >= ledger.MaxAccounts:
		return nil, ErrFull
	case dev.Balance > math.MaxInt64/accounts:
		return nil, fmt.Errorf("%d accounts of %d each: %w", accounts, dev.Balance, ErrSupply)
	}
	return assemble(uint32(accounts), func(page int, records []byte) error {
		// A key takes long to derive, and a few pages may hold all of them.
		const perTask = 1 << 10
		count := uint32(len(records) / ledger.AccountBytes)
		spread(int(count+perTask-1)/perTask, func(task int) {
			for slot := uint32(task) * perTask; slot < min(count, uint32(task+1)*perTask); slot++ {
				r := recordIn(records, slot)
				*r.key() = dev.Account(uint64(page)*pageAccounts + uint64(slot))
				r.setAccount(Account{Balance: dev.Balance})
			}
		})
		return nil
	}, nil)
}

// DevOpening fills in the opening of a devnet's genesis, and the supply of each currency. Unless balances is
// nil it also writes a balances file there, which loads faster than keys are derived.
func DevOpening(genesis *ledger.Genesis, accounts uint64, dev ledger.DevOpening, balances io.Writer) error {
	s, err := Derive(accounts, dev)
	if err != nil {
		return err
	}
	defer s.Close()
	genesis.Opening = ledger.Opening{Accounts: accounts, Root: s.Root(), Dev: &dev}
	var sums supplies
	for position := range s.count {
		sums[s.pages.at(position).key().Currency()] += dev.Balance
	}
	for number := range genesis.Settings.Currencies {
		genesis.Settings.Currencies[number].Supply = sums[number]
	}
	if balances != nil {
		_, err = s.WriteTo(balances)
	}
	return err
}

// supplies are the sums of the balances in each currency that an address can name.
type supplies [math.MaxUint8 + 1]uint64

func (s *supplies) add(currency uint8, balance uint64) error {
	if balance > math.MaxInt64-s[currency] {
		return ErrSupply
	}
	s[currency] += balance
	return nil
}

// CheckOpening checks that the state is one that a network could open with: the balances of each currency add up to
// its supply, and no account has a past. Nothing else keeps a balance from overflowing, or an issuer's books true.
func (s *State) CheckOpening(settings *ledger.Settings) error {
	s.treeMu.RLock()
	defer s.treeMu.RUnlock()
	var sums supplies
	for position := range s.count {
		r := s.pages.at(position)
		account, currency := r.account(), r.key().Currency()
		if account != (Account{Balance: account.Balance}) || int(currency) >= len(settings.Currencies) {
			return fmt.Errorf("%s cannot open with a nonce, a freeze, or a currency that is not listed", r.key().Address())
		}
		if err := sums.add(currency, account.Balance); err != nil {
			return err
		}
	}
	for number, currency := range settings.Currencies {
		if sums[number] != currency.Supply {
			return fmt.Errorf("the opening balances add up to %s, but the supply is %s", currency.Format(sums[number]), currency.Format(currency.Supply))
		}
	}
	return nil
}

// A Builder makes an opening from rows of key and balance. It holds them in
// about 64 bytes each, until Close.
type Builder struct {
	state    *State
	supplies supplies
}

// NewBuilder returns a builder with no rows.
func NewBuilder() (*Builder, error) {
	s, err := assemble(0, nil, nil)
	if err != nil {
		return nil, err
	}
	return &Builder{state: s}, nil
}

// Add adds a row, or refuses it with a *DuplicateError, ErrSupply or ErrFull.
func (b *Builder) Add(key ledger.Key, balance uint64) error {
	s := b.state
	if position, ok := s.index.find(&s.pages, key); ok {
		return &DuplicateError{Row: uint64(position)}
	}
	if s.count+1 >= ledger.MaxAccounts {
		return ErrFull
	}
	if err := s.makeRoom(s.count + 1); err != nil {
		return err
	}
	if err := b.supplies.add(key.Currency(), balance); err != nil {
		return err
	}
	r := s.pages.at(s.count)
	*r.key() = key
	r.setAccount(Account{Balance: balance})
	s.count++
	s.indexNewAccounts()
	return nil
}

// Supply is the sum of the rows in a currency, which the genesis must give as its supply.
func (b *Builder) Supply(currency uint8) uint64 { return b.supplies[currency] }

// Check is State.CheckOpening for the rows so far.
func (b *Builder) Check(settings *ledger.Settings) error { return b.state.CheckOpening(settings) }

// Finish writes the balances file, and returns the opening for the genesis.
func (b *Builder) Finish(balances io.Writer) (ledger.Opening, error) {
	s := b.state
	if s.count == 0 {
		return ledger.Opening{}, errNoAccounts
	}
	spread(pagesFor(s.count), func(number int) { s.pages.all[number].hash(accountsIn(number, s.count)) })
	opening := ledger.Opening{Accounts: uint64(s.count), Root: s.rebuildTopTree()}
	if _, err := s.WriteTo(balances); err != nil {
		return ledger.Opening{}, err
	}
	return opening, nil
}

// Close gives the builder's memory back. It cannot be used afterwards.
func (b *Builder) Close() { b.state.Close() }
