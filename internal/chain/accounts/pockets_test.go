package accounts

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

var (
	dollars, pesos = ledgertest.NewPurse(ledger.DevUSD, 0), ledgertest.NewPurse(ledger.DevMXN, 0)
	purses         = []ledgertest.Purse{dollars, pesos, ledgertest.NewPurse(ledger.DevMXN, 1)}
)

func (b *bank) market() ledgertest.Market {
	return ledgertest.Market{Currencies: b.rules.Currencies, Read: func(key ledger.Key) (Account, uint64) { return b.Account(key), b.Height() }}
}

// block applies transfers and seals them.
func (b *bank) block(transfers ...ledger.Transfer) {
	b.Helper()
	require.NoError(b, b.offer(transfers...))
	b.seal(producer, nil)
}

// passMargin seals the blocks that a hold gets for ledger.MaxHeadStart.
func (b *bank) passMargin() {
	for range 8 {
		b.block()
	}
}

func (b *bank) offer(transfers ...ledger.Transfer) error {
	_, err := b.ApplyAll(transfers)
	return err
}

func (b *bank) setInterval(interval time.Duration) {
	next := *b.Settings()
	next.SetPace(ledger.Pace{IntervalMillis: uint32(interval.Milliseconds())})
	b.seal(producer, &ledger.Switch{Settings: &next})
}

func dueIn(s *State) (returns []ledger.Transfer) {
	for round, more := new(Round), true; more; {
		returns, more = s.Returns(round, returns)
	}
	return returns
}

func fee(more int) ledgertest.Edit {
	return func(p *ledger.Payment) { p.Fee += uint64(more) }
}

func TestAPocketIsItsTakersUntilTheDeadlineAndThenGoesHomeWhole(t *testing.T) {
	b := newBank(t)
	m := b.market()
	require.ErrorIs(t, b.Apply(m.Take(pesos, 1)), ErrNotOpen)
	require.ErrorIs(t, b.Apply(m.Hold(pesos, 1000, 3, fee(-1))), ErrFeeTooLow)
	b.block(m.Hold(pesos, 1000, 3))
	require.Equal(t, Account{Balance: 1000, Deadline: 11}, b.Account(pesos.Address()), "3 s and the margin are just over nine least intervals, and a pocket opens below the reserve")
	require.EqualValues(t, rich-1000-2*20-2*2000, b.Account(pesos.Home).Balance)

	b.passMargin()
	require.ErrorIs(t, b.Apply(m.Take(pesos, 1, fee(1))), ErrFeeNotLeast)
	require.ErrorIs(t, b.Apply(m.Take(pesos, 1, fee(-1))), ErrFeeTooLow)
	require.ErrorIs(t, b.Apply(m.Take(pesos, 981)), ErrInsufficientFunds)
	b.block(m.Take(pesos, 100))
	require.Empty(t, dueIn(b.state))
	require.ErrorIs(t, b.Apply(m.Return(pesos)), ErrNotDue)
	b.block(m.Take(pesos, 100))

	require.ErrorIs(t, b.Apply(m.Take(pesos, 1)), ErrNotOpen)
	require.ErrorIs(t, b.Apply(m.Hold(pesos, 1, 60)), ErrDue)
	require.ErrorIs(t, b.Apply(ledger.NewReturn(pesos.Address(), pesos.Payee, b.Account(pesos.Address()))), ErrNotDue)
	require.ErrorIs(t, b.Apply(ledger.NewReturn(pesos.Address(), pesos.Home, Account{Balance: 759, Nonce: 2})), ErrNotDue)
	require.Equal(t, []ledger.Transfer{m.Return(pesos)}, dueIn(b.state))
	b.block(m.Return(pesos))
	require.EqualValues(t, rich-2*120-2*20-2*2000, b.Account(pesos.Home).Balance)

	again := m.Hold(pesos, 21, 60)
	require.EqualValues(t, 2*20, again.Fee(), "its records are paid for")
	b.block(again)
	b.block(m.Hold(pesos, 1, 1), m.Take(pesos, 2))
	require.Equal(t, Account{Nonce: 4, Deadline: 51}, b.Account(pesos.Address()), "a deadline never falls")
}

func TestAProducerEarnsNothingFromAHold(t *testing.T) {
	b := newBank(t)
	b.block(b.market().Hold(dollars, 1, 1, fee(1000)))
	require.Zero(t, b.Account(producer))
}

func TestAFrozenPocketIsOnlyTheSeizers(t *testing.T) {
	b := newBank(t)
	b.change(func(c *ledger.Currency) { c.Closed = true })
	m := b.market()
	b.block(m.Hold(pesos, 1000, 2), m.Take(pesos, 80), m.Govern(ledger.Freeze, pesos, 0)) // it was not born frozen
	require.ErrorIs(t, b.Apply(m.Take(pesos, 1)), ErrFrozen)
	b.passMargin()
	b.block(m.Govern(ledger.Seize, pesos, 80))
	require.ErrorIs(t, b.Apply(m.Return(pesos)), ErrFrozen)
	require.Empty(t, dueIn(b.state))
	b.block(m.Govern(ledger.Unfreeze, pesos, 0))
	require.EqualValues(t, 800, dueIn(b.state)[0].Amount())
}

func TestABlockHasBothLegsOfAnExchangeOrNeither(t *testing.T) {
	b := newBank(t)
	m := b.market()
	b.block(m.Hold(dollars, 100, 60), m.Hold(pesos, 1000, 60))
	pair, other := m.Exchange(m.Leg(dollars, 10), m.Leg(pesos, 170)), m.Exchange(m.Leg(dollars, 10), m.Leg(pesos, 1))
	require.ErrorIs(t, b.offer(pair[1]), ledger.ErrLoneLeg)
	require.ErrorIs(t, b.offer(pair[0], other[1]), ledger.ErrLoneLeg)
	require.ErrorIs(t, b.offer(pair[0], m.Take(pesos, 1), pair[1]), ledger.ErrLoneLeg)
	require.ErrorIs(t, b.offer(m.Exchange(m.Leg(dollars, 10), m.Leg(pesos, 981))...), ErrInsufficientFunds)
	require.ErrorIs(t, b.offer(m.Exchange(m.Leg(dollars, 100), m.Leg(pesos, 1))...), ErrInsufficientFunds)
	require.Zero(t, b.Transfers())
	require.NoError(t, b.offer(pair[0]))
	_, err := b.Finish(producer)
	require.ErrorIs(t, err, ledger.ErrLoneLeg)
	b.block(pair[1]) // as when a chunk ends between them
	require.Equal(t, []uint64{rich + 10, rich + 170}, []uint64{b.Account(dollars.Payee).Balance, b.Account(pesos.Payee).Balance})
}

func TestNoTakerLosesTimeWhenTheIntervalChanges(t *testing.T) {
	b := newBank(t)
	m := b.market()
	b.block(m.Hold(pesos, 1000, 600), m.Hold(dollars, 1000, 1))
	b.passMargin()
	left := func(p ledgertest.Purse) time.Duration {
		return time.Duration(b.Account(p.Address()).Deadline+1-b.Height()) * b.rules.Interval
	}
	require.NoError(t, b.Apply(m.Hold(purses[2], 1, 10)), "in the switch block itself")
	b.setInterval(50 * time.Millisecond)
	require.Equal(t, []time.Duration{598 * time.Second, 26 * time.Second, 0}, []time.Duration{left(pesos), left(purses[2]), left(dollars)})
	b.setInterval(5 * time.Second)
	require.Equal(t, 600*time.Second, left(pesos), "597.95 s, rounded up, so home does not wait a hundred times as long")
	require.Equal(t, []ledger.Transfer{m.Return(dollars)}, dueIn(b.state), "what was due stays due")
}

func TestAWornOutPocketCanStillGoHome(t *testing.T) {
	b := newBank(t)
	m := b.market()
	require.NoError(t, b.Apply(m.Hold(pesos, 1000, 2)))
	b.changed(pesos.Address()).Nonce = ledger.MaxPocketUses - 1
	b.block(m.Take(pesos, 1))
	require.ErrorIs(t, b.Apply(m.Take(pesos, 1)), ErrWornOut)
	require.ErrorIs(t, b.Apply(m.Hold(pesos, 1, 1)), ErrWornOut)
	b.passMargin()
	b.block()
	b.block(m.Return(pesos))
	require.Equal(t, Account{Nonce: ledger.MaxPocketUses + 1, Deadline: 10}, b.Account(pesos.Address()))
}

func TestMoneyPaidUnderTheFirstRulesNeverBecomesAPocket(t *testing.T) {
	s := newState(t, 2)
	b := &bank{t, s, s.Draft(genesis, &ledger.Settings{RuleVersion: ledger.FirstRuleVersion})}
	for nonce, to := range []ledger.Key{dollars.Address(), ledger.HomeRecordOf(dollars.Address()), dollars.Home} {
		b.block(pay(account(0), to, 7000, 0, uint64(nonce), 0))
	}
	require.Empty(t, dueIn(s))
	require.ErrorIs(t, b.Apply(b.market().Return(dollars)), ledger.ErrFirstRules)
	require.ErrorIs(t, b.Apply(b.market().Hold(dollars, 5, 1)), ledger.ErrFirstRules)
	b.seal(producer, &ledger.Switch{Settings: &ledger.Settings{RuleVersion: ledger.NewestRuleVersion}})
	b.block(b.market().Hold(dollars, 5, 1))
	b.passMargin()
	b.block()
	require.Equal(t, []ledger.Transfer{ledger.NewReturn(dollars.Address(), dollars.Home, Account{Balance: 5})}, dueIn(s))
}

func TestASnapshotAloneGivesEveryReturn(t *testing.T) {
	b := newBank(t)
	m := b.market()
	b.block(m.Hold(pesos, 1000, 1), m.Hold(dollars, 7, 1))
	b.passMargin()
	b.block()
	loaded, err := Load(bytes.NewReader(snapshotOf(t, b.state)), 10, b.state.Root())
	require.NoError(t, err)
	defer loaded.Close()
	require.Equal(t, []ledger.Transfer{m.Return(pesos), m.Return(dollars)}, dueIn(loaded))
}

// One bank takes transfers one by one, as a producer does. The other takes each block as a list, as a signer does.
func FuzzOnlyItsOwnPartySpoilsAPocketsTransferAndDueMoneyGoesHome(f *testing.F) {
	for seed := range uint64(12) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		b, signer, dice := newBank(t), newBank(t), rand.New(rand.NewPCG(seed, 0))
		m := b.market()
		for range 40 {
			var waiting [][]ledger.Transfer
			for range 10 {
				drawn := m.Draw(dice, purses)
				if _, err := b.state.Draft(genesis, b.Settings()).ApplyAll(drawn); err == nil {
					waiting = append(waiting, drawn)
				}
			}
			for _, due := range dueIn(b.state) {
				waiting = append(waiting, []ledger.Transfer{due})
			}
			var block []ledger.Transfer
			for range dice.IntN(6) {
				if drawn := m.Draw(dice, purses); b.offer(drawn...) == nil {
					block = append(block, drawn...)
				}
			}
			for _, drawn := range waiting {
				first, last, trial := drawn[0], drawn[len(drawn)-1], b.state.Draft(genesis, b.Settings())
				if b.Account(first.From()).Nonce == first.SignedNonce() && b.Account(last.From()).Nonce == last.SignedNonce() {
					_, err := trial.ApplyAll(slices.Concat(block, drawn))
					require.NoError(t, err, "somebody else spoiled a waiting transfer")
				}
			}
			b.block()
			signer.block(block...)
			require.Equal(t, b.state.Root(), signer.state.Root())
			var sums [256]uint64
			for position := range b.state.count {
				record := b.state.pages.at(position)
				sums[record.key().Currency()] += record.account().Balance
			}
			require.Equal(t, [256]uint64{m.Currencies[0].Supply, m.Currencies[1].Supply}, sums)
		}
	})
}

// BenchmarkRepace times the switch block that changes the interval while a million pockets are open.
func BenchmarkRepace(b *testing.B) {
	const pockets = 1_000_000
	s, settings := newState(b, pockets), &ledger.Settings{RuleVersion: ledger.NewestRuleVersion}
	d, terms := s.Draft(genesis, settings), dollars.Pocket
	for i := range uint64(pockets) {
		terms.Home = account(i)
		hold, err := ledger.Payment{Kind: ledger.Hold, To: terms.Address(), Amount: 1, ValidUntil: 1, Pocket: &terms, HoldSeconds: 600}.Order(ledger.Hash{}, terms.Home, ledger.Policy{})
		if err != nil || d.Apply(hold.Preview()) != nil {
			b.Fatal("a hold was refused", err)
		}
	}
	commit(b, s, d)
	next := *settings
	next.SetPace(ledger.Pace{IntervalMillis: 500})
	for b.Loop() {
		_, err := s.Draft(genesis, settings).FinishAs(headOf(producer, &ledger.Switch{Settings: &next}))
		require.NoError(b, err)
	}
}
