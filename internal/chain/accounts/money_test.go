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
	unused          = ledger.DevPesos(7)
)

// A bank is a state with dollars and pesos, and the draft of its next block.
type bank struct {
	*testing.T
	state *State
	*Draft
}

func newBank(t *testing.T) *bank {
	genesis := &ledger.Genesis{Settings: ledger.Settings{Currencies: ledger.DevCurrencies()}}
	dev := ledger.DevOpening{Keyed: 2, Balance: rich, Money: true}
	require.NoError(t, DevOpening(genesis, dev.Owned(), dev, nil))
	s, err := Derive(dev.Owned(), dev)
	require.NoError(t, err)
	t.Cleanup(s.Close)
	return &bank{t, s, s.Draft(&genesis.Settings)}
}

// transfer has the next nonce and blanks for signatures, which a draft does not read. It is nil if it would be malformed.
func (b *bank) transfer(by ledger.Policy, from ledger.Key, p ledger.Payment) ledger.Transfer {
	p.Nonce, p.Fee = b.Account(from).Nonce, p.Fee+b.Settings().Currency(from.Currency()).MinFee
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
	_, err := b.Finish(producer, change)
	require.NoError(b, err)
	require.NoError(b, b.state.Commit(b.Draft, nil))
	settings := b.Settings()
	if change != nil {
		settings = change.Settings
	}
	b.Draft = b.state.Draft(settings)
}

func TestAFreezePassesAnAccountToTheIssuerFromTheNextBlock(t *testing.T) {
	b := newBank(t)
	require.ErrorIs(t, b.send(ben, ledger.Freeze, ben, ana, 0), ErrNotAllowed)
	require.NoError(t, b.send(freezer, ledger.Freeze, freezer, ana, 0))
	require.ErrorIs(t, b.send(issuer, ledger.Seize, ana, ben, 1), ErrNotFrozen)
	require.NoError(t, b.send(ana, ledger.Pay, ana, ben, 1))
	b.seal(producer, nil)

	require.ErrorIs(t, b.send(ana, ledger.Pay, ana, ben, 1), ErrFrozen)
	require.ErrorIs(t, b.send(ben, ledger.Unfreeze, ben, ana, 0), ErrNotAllowed)
	require.ErrorIs(t, b.send(freezer, ledger.Seize, ana, ben, 1), ErrNotAllowed)
	require.ErrorIs(t, b.send(ledger.DevIssuer(ledger.DevUSD), ledger.Seize, ana, ben, 1), ErrNotAllowed)
	require.NoError(t, b.send(ben, ledger.Pay, ben, ana, 1), "it can still receive")
	require.NoError(t, b.send(freezer, ledger.Unfreeze, freezer, ana, 0))
	all := b.Account(ana.Address()).Balance - 20 - 2000
	require.ErrorIs(t, b.send(issuer, ledger.Seize, ana, ben, all+1), ErrSpendsReserve)
	require.NoError(t, b.send(issuer, ledger.Seize, ana, ben, all))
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
	proven, err := proof.Check(b.state.Root(), ana.Address())
	require.NoError(t, err)
	require.Equal(t, Account{Balance: rich, Frozen: true}, proven)
}

func TestAFreezeOfAnUnusedAddressMustOpenIt(t *testing.T) {
	b := newBank(t)
	require.ErrorIs(t, b.send(freezer, ledger.Freeze, freezer, unused, 1999), ErrOpensBelowReserve)
	b.Settings().Currency(ledger.DevMXN).Reserve = 0
	require.ErrorIs(t, b.send(freezer, ledger.Freeze, freezer, unused, 0), ErrOpensBelowReserve)
	require.NoError(t, b.send(freezer, ledger.Freeze, freezer, unused, 1))
}

func TestFeesCrossNoCurrency(t *testing.T) {
	b, dollars := newBank(t), ledger.KeyOf(ledger.DevKey(0))
	for _, maker := range []ledger.Key{producer, ben.Address()} {
		require.NoError(t, b.Apply(b.transfer(ledger.Policy{}, dollars, ledger.Payment{To: dollars, Amount: 1, Fee: 500})))
		require.NoError(t, b.Apply(b.transfer(ana.Policy, ana.Address(), ledger.Payment{To: ana.Address(), Amount: 1, Fee: 7000})))
		b.seal(maker, nil)
	}
	for key, want := range map[ledger.Key]uint64{producer: 500, ben.Address(): rich, ledger.NetworkAccount: 502, ledger.NetworkAccountOf(ledger.DevMXN): 2 * 7020} {
		require.Equal(t, want, b.Account(key).Balance)
	}
}

func TestASwitchPaysARiseToTheNewIssuerAndNoFreezerLocksOutItsSuccessor(t *testing.T) {
	b := newBank(t)
	next := b.Settings().Clone()
	pesos, euros := next.Currency(ledger.DevMXN), ledger.DevIssuer(2).Address()
	pesos.Supply, pesos.Issuer, pesos.Freezer = pesos.Supply+5, ben.Address(), ana.Address()
	next.Currencies = append(next.Currencies, ledger.Currency{Code: "EUR", Supply: 9, Issuer: euros, Freezer: ledger.DevFreezer(2).Address()})
	require.NoError(t, b.send(freezer, ledger.Freeze, freezer, ana, 0), "in the switch block itself")
	before := b.state.Len()
	b.seal(producer, &ledger.Switch{Settings: next})
	require.Equal(t, []Account{{Balance: rich}, {Balance: rich + 5}, {Balance: 9}}, []Account{b.Account(ana.Address()), b.Account(ben.Address()), b.Account(euros)})
	require.Equal(t, before+2, b.state.Len(), "the network's pesos and the issuer of euros")
	require.ErrorIs(t, b.send(freezer, ledger.Freeze, freezer, ana, 0), ErrNotAllowed)
}

// Otherwise a block could keep the root of a draft that left out what its switch does.
func TestADraftIsNotFinishedAgainWithAnotherSwitch(t *testing.T) {
	b := newBank(t)
	_, err := b.Finish(producer, nil)
	require.NoError(t, err)
	_, err = b.Finish(producer, &ledger.Switch{Settings: b.Settings()})
	require.ErrorIs(t, err, ErrFinished)
}

func TestAnOpeningMustAddUpToEachSupply(t *testing.T) {
	b := newBank(t)
	require.NoError(t, b.state.CheckOpening(b.Settings()))
	more, fewer := b.Settings().Clone(), b.Settings().Clone()
	more.Currency(ledger.DevMXN).Supply++
	fewer.Currencies = fewer.Currencies[:1]
	require.ErrorContains(t, b.state.CheckOpening(more), "but the supply is")
	require.ErrorContains(t, b.state.CheckOpening(fewer), "not listed")
}

// Anyone signs anything, the issuer and the freezer too, and a hostile producer picks the order.
func FuzzOnlyOnePartySendsFromAnAccountAndNoMoneyIsMade(f *testing.F) {
	for seed := range uint64(6) {
		f.Add(seed)
	}
	policies := []ledger.Policy{issuer.Policy, freezer.Policy, ana.Policy, unused.Policy, ledger.DevIssuer(0).Policy, ledger.DevFreezer(0).Policy}
	everyone := []ledger.Key{producer, ledger.NetworkAccount, ledger.NetworkAccountOf(1), ledger.KeyOf(ledger.DevKey(0))}
	for _, policy := range policies {
		everyone = append(everyone, policy.Address(0), policy.Address(1))
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		b, dice := newBank(t), rand.New(rand.NewPCG(seed, 0))
		draw := func() (transfer ledger.Transfer) {
			for transfer == nil {
				by, kind := policies[dice.IntN(len(policies))], ledger.Pay+ledger.TransferKind(dice.IntN(4))
				from := by.Address(uint8(dice.IntN(2)))
				if kind == ledger.Seize {
					from = everyone[dice.IntN(len(everyone))]
				}
				has, currency := b.Account(from).Balance, b.Settings().Currency(from.Currency())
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
				if transfer := draw(); b.state.Draft(b.Settings()).Apply(transfer) == nil {
					waiting = append(waiting, transfer)
				}
			}
			for range 60 {
				if transfer := draw(); b.Apply(transfer) == nil {
					signed, _ := b.state.Account(transfer.From())
					controls := transfer.From()
					if signed.Frozen {
						controls = b.Settings().Currency(transfer.Currency()).Issuer
						require.NotEqual(t, controls, transfer.From(), "a freeze stops the issuer's own account too")
					}
					require.Equal(t, controls, transfer.Policy().Address(transfer.Currency()))
				}
			}
			for _, transfer := range waiting {
				if b.Account(transfer.From()).Nonce == transfer.Nonce() {
					require.NoError(t, b.Apply(transfer), "somebody else spoiled a waiting transfer")
				}
			}
			b.seal(producer, nil)
			require.Equal(t, opening, total())
			for number, currency := range b.Settings().Currencies {
				require.False(t, b.Account(currency.Freezer).Frozen || b.Account(ledger.NetworkAccountOf(uint8(number))).Frozen)
			}
		}
	})
}
