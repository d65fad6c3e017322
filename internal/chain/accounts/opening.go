package accounts

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// ErrSupply means that the opening balances add up to too much.
var ErrSupply = errors.New("the balances add up to more than 2^63-1")

var errNoAccounts = errors.New("a network needs at least one opening balance")

// A DuplicateError names the earlier row, counted from 0, that has the same key.
type DuplicateError struct{ Row uint64 }

func (e *DuplicateError) Error() string { return "the account already has an opening balance" }

// Derive returns the state at height 0 of a devnet with so many accounts.
func Derive(accounts uint64, dev ledger.DevOpening) (*State, error) {
	switch {
	case accounts == 0:
		return nil, errNoAccounts
	case accounts >= ledger.MaxAccounts, dev.Private && accounts >= maxPrivateAccounts:
		return nil, ErrFull
	case dev.Money && accounts < dev.Owned():
		return nil, fmt.Errorf("a devnet with money and %d keys has at least %d accounts", dev.Keyed, dev.Owned())
	case dev.Balance > math.MaxInt64/accounts:
		return nil, fmt.Errorf("%d accounts of %d each: %w", accounts, dev.Balance, ErrSupply)
	}
	return assemble(&State{salts: newSalts(devSecret(dev))}, uint32(accounts), func(page int, records []byte) error {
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

// DevOpening returns the opening for the genesis of a devnet. Unless balances is
// nil it also writes a balances file there, which loads faster than keys are derived.
func DevOpening(accounts uint64, dev ledger.DevOpening, balances io.Writer) (ledger.Opening, error) {
	s, err := Derive(accounts, dev)
	if err != nil {
		return ledger.Opening{}, err
	}
	defer s.Close()
	if balances != nil {
		if _, err := s.WriteTo(balances); err != nil {
			return ledger.Opening{}, err
		}
	}
	return ledger.Opening{Accounts: accounts, Supply: dev.Supply(accounts, 0), Root: s.Root(), Dev: &dev}, nil
}

// CheckOpening checks that a network could open with this state: the balances of each currency add up to its supply,
// and no account has a past but for what it brings from an earlier network: a freeze, and if the settings name that
// network, a nonce, a fence and its keys.
// Nothing else keeps a balance from overflowing, or an issuer's books true.
func (s *State) CheckOpening(genesis *ledger.Genesis) error {
	if genesis.Settings.Private() != (s.salts != nil) {
		return errors.New("the opening balances have salts just if the network is private, and this genesis mixes the two")
	}
	if !genesis.Settings.Has(ledger.Money) {
		return nil // every address holds currency 0, until a switch sweeps the marked ones
	}
	s.treeMu.RLock()
	defer s.treeMu.RUnlock()
	currencies := genesis.Settings.CurrenciesOn(genesis.Opening)
	keepsNonces := genesis.Settings.Additions().Earlier != ledger.EarlierChain{}
	sums := make([]uint64, len(currencies))
	for position := range s.count {
		r := s.pages.at(position)
		account, currency := r.account(), r.key().Currency()
		fresh := Account{Balance: account.Balance, Frozen: account.Frozen, Unadmitted: account.Frozen && account.Unadmitted}
		if keepsNonces && account.Nonce <= ledger.MaxOpeningNonce {
			fresh.Nonce, fresh.Fenced = account.Nonce, account.Fenced && account.Nonce > 0
			fresh.Rekeyed, fresh.Opened = account.Rekeyed && s.find(ledger.KeysRecordOf(*r.key())).Nonce > 0, account.Opened && account.Balance == 0
		}
		if r.key().IsKeyRecord() && keepsNonces && account == (Account{Nonce: fresh.Nonce}) {
			continue
		}
		if account != fresh || int(currency) >= len(currencies) || r.key().IsPocket() {
			return fmt.Errorf("%s cannot open as a pocket, or with a nonce or a currency that is not listed", r.key().Address())
		} else if account.Balance > math.MaxInt64-sums[currency] {
			return ErrSupply
		}
		sums[currency] += account.Balance
	}
	for number, currency := range currencies {
		if sums[number] != currency.Supply {
			return fmt.Errorf("the opening balances add up to %s, but the supply is %s", currency.Format(sums[number]), currency.Format(currency.Supply))
		}
	}
	return nil
}

// A Builder makes an opening from rows of key and balance. It holds them in
// about 64 bytes each, until Close.
type Builder struct {
	// OneCurrency counts every row as currency 0, as the first rule version does. Set it before the first Add.
	OneCurrency bool
	// Secret is set likewise, for a private network.
	Secret Secret

	state    *State
	supplies [math.MaxUint8 + 1]uint64
}

// NewBuilder returns a builder with no rows. It takes more than are expected, but more slowly.
func NewBuilder(expectedRows uint64) (*Builder, error) {
	index, err := newIndex(uint32(min(expectedRows, ledger.MaxAccounts-1)))
	if err != nil {
		return nil, err
	}
	return &Builder{state: &State{index: index}}, nil
}

// Expect makes adding these keys quicker, by waiting for all their places in the index at once.
func (b *Builder) Expect(keys []ledger.Key) {
	var slots [32]int
	for batch := range slices.Chunk(keys, len(slots)) {
		for i := range batch {
			slots[i], _ = b.state.index.home(&batch[i])
		}
		for _, slot := range slots[:len(batch)] {
			b.state.index.slots[slot].Load()
		}
	}
}

// Add adds a row, or refuses it with a *DuplicateError, ErrSupply or ErrFull.
func (b *Builder) Add(key ledger.Key, balance uint64) error {
	return b.Open(key, Account{Balance: balance})
}

// Open is Add for an account that may be frozen, or have a nonce.
func (b *Builder) Open(key ledger.Key, account Account) error {
	s, balance := b.state, account.Balance
	if position, ok := s.index.find(&s.pages, key); ok {
		return &DuplicateError{Row: uint64(position)}
	}
	supply := &b.supplies[key.Currency()]
	if b.OneCurrency {
		supply = &b.supplies[0]
	}
	if balance > math.MaxInt64-*supply {
		return ErrSupply
	}
	if s.count+1 >= ledger.MaxAccounts || b.Secret != (Secret{}) && s.count+1 >= maxPrivateAccounts {
		return ErrFull
	}
	if err := s.makeRoom(s.count + 1); err != nil {
		return err
	}
	r := s.pages.at(s.count)
	*r.key() = key
	r.setAccount(account)
	s.count++
	*supply += balance
	s.indexNewAccounts()
	return nil
}

// Supply is the sum of the rows in a currency.
func (b *Builder) Supply(currency uint8) uint64 { return b.supplies[currency] }

// Finish writes the balances file, and returns the opening for the genesis.
func (b *Builder) Finish(balances io.Writer) (ledger.Opening, error) {
	s := b.state
	if s.count == 0 {
		return ledger.Opening{}, errNoAccounts
	}
	s.salts = newSalts(b.Secret)
	spread(pagesFor(s.count), func(number int) { s.pages.all[number].hash(s.salts, number, accountsIn(number, s.count)) })
	opening := ledger.Opening{Accounts: uint64(s.count), Supply: b.supplies[0], Root: s.rebuildTopTree()}
	if _, err := s.WriteTo(balances); err != nil {
		return ledger.Opening{}, err
	}
	return opening, nil
}

// Close gives the builder's memory back. It cannot be used afterwards.
func (b *Builder) Close() { b.state.Close() }
