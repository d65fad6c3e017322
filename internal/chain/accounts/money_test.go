package accounts

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

var (
	issuer, freezer = ledger.DevIssuer(ledger.DevMXN), ledger.DevFreezer(ledger.DevMXN)
	ana, ben        = ledger.DevPesos(0), ledger.DevPesos(1)
	seizer          = ledger.DevSeizer(ledger.DevMXN)
	moneyed         = ledger.DevOpening{Keyed: 2, Balance: rich, Money: true}
	unused          = ledger.DevPesos(7)
)

// A bank is a state with dollars and pesos, and the draft of its next block.
type bank struct {
	*testing.T
	state *State
	*Draft
}

func newBank(t *testing.T) *bank {
	s, err := Derive(moneyed.Owned(), moneyed)
	require.NoError(t, err)
	t.Cleanup(s.Close)
	list := ledger.DevCurrencies()
	for number := range list {
		list[number].Supply = moneyed.Supply(moneyed.Owned(), uint8(number))
	}
	return &bank{t, s, s.Draft(genesis, settingsOf(list))}
}

func settingsOf(list ledger.Currencies) *ledger.Settings {
	settings := &ledger.Settings{RuleVersion: ledger.NewestRuleVersion}
	settings.SetCurrencies(list)
	return settings
}

// change seals the block with a switch that edits the pesos.
func (b *bank) change(edit func(*ledger.Currency)) {
	list := b.Settings().Currencies()
	edit(&list[ledger.DevMXN])
	b.seal(producer, &ledger.Switch{Settings: settingsOf(list)})
}

func headOf(producer ledger.Key, change *ledger.Switch) *ledger.Head {
	return &ledger.Head{Header: ledger.Header{Producer: producer}, Switch: change}
}

// transfer has the next nonce and blanks for signatures, which a draft does not read. It is nil if it would be malformed.
func (b *bank) transfer(by ledger.Policy, from ledger.Key, p ledger.Payment) ledger.Transfer {
	p.Nonce, p.Fee = b.Account(from).Nonce, p.Fee+b.rules.Currencies.Of(from.Currency()).MinFee
	order, err := p.Order(ledger.Hash{}, from, by)
	if err != nil {
		return nil
	}
	return order.Preview()
}

func (b *bank) send(by ledger.DevOwner, kind ledger.TransferKind, from, to ledger.DevOwner, amount uint64) error {
	return b.Apply(b.transfer(by.Policy, from.Address(), ledger.Payment{Kind: kind, To: to.Address(), Amount: amount}))
}

func (b *bank) seal(producer ledger.Key, change *ledger.Switch) {
	_, err := b.FinishAs(headOf(producer, change))
	require.NoError(b, err)
	require.NoError(b, b.state.Commit(b.Draft, nil))
	settings := b.Settings()
	if change != nil {
		settings = change.Settings
	}
	b.Draft = b.state.Draft(genesis, settings)
}

func TestAFreezePassesAnAccountToTheSeizerFromTheNextBlock(t *testing.T) {
	b := newBank(t)
	require.ErrorIs(t, b.send(ben, ledger.Freeze, ben, ana, 0), ErrNotAllowed)
	require.NoError(t, b.send(freezer, ledger.Freeze, freezer, ana, 0))
	require.ErrorIs(t, b.send(seizer, ledger.Seize, ana, ben, 1), ErrNotFrozen)
	require.NoError(t, b.send(ana, ledger.Pay, ana, ben, 1))
	b.seal(producer, nil)

	require.ErrorIs(t, b.send(ana, ledger.Pay, ana, ben, 1), ErrFrozen)
	require.ErrorIs(t, b.send(ben, ledger.Unfreeze, ben, ana, 0), ErrNotAllowed)
	require.ErrorIs(t, b.send(freezer, ledger.Seize, ana, ben, 1), ErrNotAllowed)
	require.ErrorIs(t, b.send(issuer, ledger.Seize, ana, ben, 1), ErrNotAllowed, "pesos have a seizer of their own")
	require.NoError(t, b.send(ben, ledger.Pay, ben, ana, 1), "it can still receive")
	require.NoError(t, b.send(freezer, ledger.Unfreeze, freezer, ana, 0))
	all := b.Account(ana.Address()).Balance - 20 - 2000
	require.ErrorIs(t, b.send(seizer, ledger.Seize, ana, ben, all+1), ErrSpendsReserve)
	require.NoError(t, b.send(seizer, ledger.Seize, ana, ben, all))
	b.seal(producer, nil)
	require.Equal(t, Account{Balance: 2000, Nonce: 2}, b.Account(ana.Address()))
}

func TestAFreezeSurvivesASnapshotAndShowsInAProof(t *testing.T) {
	b := newBank(t)
	require.NoError(t, b.send(freezer, ledger.Unfreeze, freezer, ana, 0))
	require.NoError(t, b.send(freezer, ledger.Freeze, freezer, ana, 0), "the last in a block counts")
	b.seal(producer, nil)
	piece := snapshotOf(t, b.state)
	keys, values := Split(nil, nil, piece)
	require.Equal(t, piece, Join(nil, keys, values))
	proof, _, err := b.state.Prove(ana.Address())
	require.NoError(t, err)
	_, _, err = proof.Check(b.state.Root(), ana.Address())
	require.NoError(t, err)
	require.Equal(t, Account{Balance: rich, Frozen: true}, proof.Claim())
}

func TestAFreezeOfAnUnusedAddressMustOpenIt(t *testing.T) {
	b := newBank(t)
	require.ErrorIs(t, b.send(freezer, ledger.Freeze, freezer, unused, 1999), ErrOpensBelowReserve)
	b.change(func(c *ledger.Currency) { c.Reserve = 0 })
	require.ErrorIs(t, b.send(freezer, ledger.Freeze, freezer, unused, 0), ErrOpensBelowReserve)
	require.NoError(t, b.send(freezer, ledger.Freeze, freezer, unused, 1))
}

func TestFeesCrossNoCurrency(t *testing.T) {
	b, dollars := newBank(t), ledger.KeyOf(ledger.DevKey(0))
	b.change(func(c *ledger.Currency) { c.Closed = true })
	for _, maker := range []ledger.Key{producer, ben.Address()} {
		require.NoError(t, b.Apply(b.transfer(ledger.Policy{}, dollars, ledger.Payment{To: dollars, Amount: 1, Fee: 500})))
		require.NoError(t, b.Apply(b.transfer(ana.Policy, ana.Address(), ledger.Payment{To: ana.Address(), Amount: 1, Fee: 7000})))
		b.seal(maker, nil)
	}
	for key, want := range map[ledger.Key]uint64{producer: 500, ben.Address(): rich, ledger.NetworkAccount: 502, ledger.NetworkAccountOf(ledger.DevMXN): 2 * 7020} {
		require.Equal(t, Account{Balance: want}, b.Account(key))
	}
}

func TestASwitchPaysARiseToTheNewIssuerAndNoFreezerLocksOutItsSuccessor(t *testing.T) {
	b := newBank(t)
	next := b.Settings().Currencies()
	pesos, euros := next.Of(ledger.DevMXN), ledger.DevIssuer(2).Address()
	pesos.Supply, pesos.Issuer, pesos.Freezer = pesos.Supply+5, ben.Address(), ana.Address()
	next = append(next, ledger.Currency{Code: "EUR", Closed: true, Supply: 9, Issuer: euros, Freezer: ledger.DevFreezer(2).Address()})
	require.NoError(t, b.send(freezer, ledger.Freeze, freezer, ana, 0), "in the switch block itself")
	before := b.state.Len()
	b.seal(producer, &ledger.Switch{Settings: settingsOf(next)})
	require.Equal(t, []Account{{Balance: rich}, {Balance: rich + 5}, {Balance: 9}}, []Account{b.Account(ana.Address()), b.Account(ben.Address()), b.Account(euros)})
	require.Equal(t, before+2, b.state.Len(), "the network's pesos and the issuer of euros")
	require.ErrorIs(t, b.send(freezer, ledger.Freeze, freezer, ana, 0), ErrNotAllowed)
}

// Otherwise a block could keep the root of a draft that left out what its switch does.
func TestADraftIsNotFinishedAgainWithAnotherSwitch(t *testing.T) {
	b := newBank(t)
	_, err := b.Finish(producer)
	require.NoError(t, err)
	_, err = b.FinishAs(headOf(producer, &ledger.Switch{Settings: b.Settings()}))
	require.ErrorIs(t, err, ErrFinished)
}

func TestAnOpeningMustAddUpToEachSupply(t *testing.T) {
	b := newBank(t)
	check := func(list ledger.Currencies) error {
		return b.state.CheckOpening(&ledger.Genesis{Settings: *settingsOf(list)})
	}
	list := b.Settings().Currencies()
	require.NoError(t, check(list))
	require.ErrorContains(t, check(list[:1]), "not listed")
	list[ledger.DevMXN].Supply++
	require.ErrorContains(t, check(list), "but the supply is")
}

// Otherwise the two sets of keys that are kept at hand could make money.
func TestTheIssuerCannotBeSeized(t *testing.T) {
	b := newBank(t)
	require.NoError(t, b.send(freezer, ledger.Freeze, freezer, issuer, 0))
	b.seal(producer, nil)
	require.ErrorIs(t, b.send(seizer, ledger.Seize, issuer, ben, 1), ErrNotAllowed)
	b.change(func(c *ledger.Currency) { c.Issuer, c.Seizer = ben.Address(), ledger.Key{} })
	require.NoError(t, b.send(ben, ledger.Seize, issuer, ben, 1), "once the signers have named another, which seizes unless a seizer is named")
}

func TestOnlyAdmittedAccountsSendInAClosedCurrency(t *testing.T) {
	b, admitted, successor := newBank(t), ledger.DevPesos(8), ledger.DevPesos(9)
	b.change(func(c *ledger.Currency) { c.Closed = true })
	require.NoError(t, b.send(ana, ledger.Pay, ana, unused, 9000), "those who were there stay admitted")
	require.ErrorIs(t, b.send(unused, ledger.Pay, unused, ben, 1), ErrFrozen, "not even in the block that opens it")
	require.NoError(t, b.send(freezer, ledger.Unfreeze, freezer, admitted, 9000))
	require.ErrorIs(t, b.send(admitted, ledger.Pay, admitted, ben, 1), ErrFrozen)
	b.change(func(c *ledger.Currency) { c.Freezer = successor.Address() })
	require.ErrorIs(t, b.send(unused, ledger.Pay, unused, ben, 1), ErrFrozen)
	require.NoError(t, b.send(ana, ledger.Pay, ana, admitted, 1))
	require.NoError(t, b.send(admitted, ledger.Pay, admitted, ben, 1))
	require.False(t, b.Account(ledger.NetworkAccountOf(ledger.DevMXN)).Frozen)
	require.NoError(t, b.send(ana, ledger.Pay, ana, successor, 9000))
	require.NoError(t, b.send(successor, ledger.Unfreeze, successor, unused, 0), "a freezer is not born frozen")
}

func TestAnAdmissionUndoesNoFreezeOrSeizure(t *testing.T) {
	const freeze, unfreeze, seize, admit = ledger.Freeze, ledger.Unfreeze, ledger.Seize, ledger.Admit
	for _, c := range []struct {
		kinds  []ledger.TransferKind
		frozen bool
	}{
		{[]ledger.TransferKind{admit}, false},
		{[]ledger.TransferKind{admit, admit}, false},
		{[]ledger.TransferKind{freeze, unfreeze, admit}, false},
		{[]ledger.TransferKind{freeze, admit}, true},
		{[]ledger.TransferKind{admit, freeze, admit}, true},
		{[]ledger.TransferKind{seize, admit}, true},
	} {
		for _, oneBlock := range []bool{false, true} {
			b := newBank(t)
			b.change(func(c *ledger.Currency) { c.Closed = true })
			require.NoError(t, b.send(ana, ledger.Pay, ana, unused, 9000))
			require.ErrorIs(t, b.send(ana, admit, ana, unused, 0), ErrNotAllowed)
			for _, kind := range c.kinds {
				if !oneBlock {
					b.seal(producer, nil)
				}
				if kind == seize {
					require.NoError(t, b.send(seizer, kind, unused, ben, 1))
				} else {
					require.NoError(t, b.send(freezer, kind, freezer, unused, 0))
				}
			}
			b.seal(producer, nil)
			held := b.Account(unused.Address())
			require.Equal(t, c.frozen, held.Frozen, c.kinds)
			require.False(t, held.Unadmitted, c.kinds)
		}
	}
}

func TestMoneyPaidToAMarkedAddressUnderTheFirstRulesNeverBecomesAnother(t *testing.T) {
	s := newState(t, pageAccounts+2)
	b := &bank{t, s, s.Draft(genesis, &ledger.Settings{RuleVersion: ledger.FirstRuleVersion})}
	shared, pocket, late := ledger.DevShared(0), ana.Policy.Address(ledger.MaxCurrencies+1), ben.Address()
	stray := func(to ledger.Key) error {
		return b.Apply(pay(account(0), to, 7000, 1, b.Account(account(0)).Nonce, 0))
	}
	for _, to := range []ledger.Key{ana.Address(), issuer.Address(), ledger.NetworkAccountOf(1), pocket, shared.Address()} {
		require.NoError(t, stray(to))
	}
	require.ErrorIs(t, b.send(ana, ledger.Pay, ana, ben, 1), ledger.ErrFirstRules)
	miner := unused.Address()
	b.seal(miner, nil)
	require.EqualValues(t, 5, b.Account(miner).Balance, "the first rules pay any producer")
	require.NoError(t, stray(late), "in the switch block itself")
	require.NoError(t, stray(ana.Address()))
	list := ledger.DevCurrencies()
	list[0].Supply, list[1].Supply, list[1].Closed = (pageAccounts+2)*rich, 50_000, true
	b.seal(miner, &ledger.Switch{Settings: settingsOf(list)})

	sums := map[uint8]uint64{}
	for position := range s.count {
		r := s.pages.at(position)
		sums[r.key().Currency()] += r.account().Balance
	}
	require.Equal(t, map[uint8]uint64{0: list[0].Supply, 1: 50_000}, sums)
	require.Zero(t, b.Account(pocket))
	require.Equal(t, Account{Balance: 50_000}, b.Account(issuer.Address()))
	require.EqualValues(t, 6*7000+7, b.Account(ledger.NetworkAccount).Balance)
	require.NoError(t, b.send(shared, ledger.Pay, shared, shared, 1), "a policy's dollars are still dollars, and are now its own")
	require.ErrorIs(t, stray(ana.Address()), ledger.ErrOtherCurrency)
	require.ErrorIs(t, stray(pocket), ledger.ErrPaysPocket)
	require.NoError(t, b.send(issuer, ledger.Pay, issuer, ana, 2000))
	require.Equal(t, Account{Balance: 2000, Frozen: true, Unadmitted: true}, b.Account(ana.Address()), "it is opened anew")
}

// Anyone signs anything, the issuer and the freezer too, and a hostile producer picks the order.
func FuzzOnlyOnePartySendsFromAnAccountAndNoMoneyIsMade(f *testing.F) {
	for seed := range uint64(6) {
		f.Add(seed)
	}
	policies := []ledger.Policy{issuer.Policy, seizer.Policy, freezer.Policy, ana.Policy, unused.Policy, ledger.DevIssuer(0).Policy, ledger.DevFreezer(0).Policy}
	everyone := []ledger.Key{producer, ledger.NetworkAccount, ledger.NetworkAccountOf(1), ledger.KeyOf(ledger.DevKey(0))}
	for _, policy := range policies {
		everyone = append(everyone, policy.Address(0), policy.Address(1))
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		b, dice := newBank(t), rand.New(rand.NewPCG(seed, 0))
		b.change(func(c *ledger.Currency) { c.Closed = seed%2 == 1 })
		draw := func() (transfer ledger.Transfer) {
			for transfer == nil {
				by, kind := policies[dice.IntN(len(policies))], ledger.Pay+ledger.TransferKind(dice.IntN(5))
				from := by.Address(uint8(dice.IntN(2)))
				if kind == ledger.Seize {
					from = everyone[dice.IntN(len(everyone))]
				}
				has, currency := b.Account(from).Balance, b.rules.Currencies.Of(from.Currency())
				amounts := []uint64{0, 1, currency.Reserve, has / 4, has - currency.Reserve - currency.MinFee, has - currency.MinFee, math.MaxUint64}
				transfer = b.transfer(by, from, ledger.Payment{Kind: kind, To: everyone[dice.IntN(len(everyone))], Amount: amounts[dice.IntN(len(amounts))], Fee: dice.Uint64N(2) * 200})
			}
			return transfer
		}
		total := func() (sums [2]uint64) {
			for _, key := range everyone {
				sums[key.Currency()] += b.Account(key).Balance
			}
			return sums
		}
		opening := total()
		for range 12 {
			var waiting []ledger.Transfer
			for range 20 {
				if transfer := draw(); b.state.Draft(genesis, b.Settings()).Apply(transfer) == nil {
					waiting = append(waiting, transfer)
				}
			}
			for range 60 {
				if transfer := draw(); b.Apply(transfer) == nil {
					signed, _ := b.state.Account(transfer.From())
					controls := transfer.From()
					if signed.Frozen || signed.Empty() && b.rules.Of(transfer).BornFrozen(controls) {
						controls = b.rules.Of(transfer).SeizesAs()
						require.NotEqual(t, controls, transfer.From(), "a freeze stops the seizer's own account too")
					}
					require.Equal(t, controls, transfer.Policy().Address(transfer.Currency()))
				}
			}
			for _, transfer := range waiting {
				if b.Account(transfer.From()).Nonce == transfer.SignedNonce() {
					require.NoError(t, b.Apply(transfer), "somebody else spoiled a waiting transfer")
				}
			}
			b.seal(producer, nil)
			require.Equal(t, opening, total())
			for number, currency := range b.rules.Currencies {
				require.False(t, b.Account(currency.Freezer).Frozen || b.Account(ledger.NetworkAccountOf(uint8(number))).Frozen)
			}
		}
	})
}
