package pool

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

var (
	dollars, pesos, morePesos = ledgertest.NewPurse(ledger.DevUSD, 0), ledgertest.NewPurse(ledger.DevMXN, 0), ledgertest.NewPurse(ledger.DevMXN, 1)
	purses                    = []ledgertest.Purse{dollars, pesos, morePesos}
)

func (r *rig) market() ledgertest.Market {
	return ledgertest.Market{ChainID: genesis.ChainID(), Currencies: currencies, Read: func(key ledger.Key) (ledger.Account, uint64) {
		account, height := r.Account(key)
		return account, height + 1
	}}
}

// withPurses opens every purse with 1,000 for some seconds.
func withPurses(t *testing.T, seconds uint32, test func(*rig, ledgertest.Market)) {
	withRig(t, options{money: true}, func(r *rig) {
		m := r.market()
		r.blockOf(m.Hold(dollars, 1000, seconds), m.Hold(pesos, 1000, seconds), m.Hold(morePesos, 1000, seconds, ahead))
		r.passMargin()
		test(r, m)
	})
}

// marginBlocks is what ledger.MaxHeadStart adds to a hold.
const marginBlocks = 8

func (r *rig) passMargin() {
	for range marginBlocks {
		r.blockOf()
	}
}

func ahead(p *ledger.Payment) { p.Nonce++ }

func (r *rig) requireNobodyIsBlamed() {
	r.Helper()
	for range 3 {
		require.Empty(r, r.block())
		require.Zero(r, r.overdue())
	}
}

func TestAPairIsTakenWholeInWhateverOrderItsLegsCome(t *testing.T) {
	withPurses(t, 600, func(r *rig, m ledgertest.Market) {
		pair := m.Exchange(m.Leg(dollars, 10), m.Leg(pesos, 170))
		r.submit(0, pair[1])
		r.requireNobodyIsBlamed()
		require.Equal(r, WaitPartner, r.waitOf(pair[1]))
		r.submit(0, pair[0])
		r.settle()
		tight := Room{ample, ledger.TransferBytes(pair) - 1}
		require.Empty(r, r.takeWithin(r.Draft(), tight, tight), "a block has both legs or neither")
		require.Equal(r, pair, r.block())
		require.Zero(r, r.gateways[0].Len()+r.pool.Len())
	})
}

func TestSpoilingAPairThroughItsSecondPocketBlamesNobody(t *testing.T) {
	for name, spoiler := range map[string]func(ledgertest.Market) ledger.Transfer{
		"a take":   func(m ledgertest.Market) ledger.Transfer { return m.Take(pesos, 1) },
		"a freeze": func(m ledgertest.Market) ledger.Transfer { return m.Govern(ledger.Freeze, pesos, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			withPurses(t, 600, func(r *rig, m ledgertest.Market) {
				pair, instead := m.Exchange(m.Leg(dollars, 10), m.Leg(pesos, 170)), m.Take(dollars, 5)
				r.submit(0, pair...)
				r.submit(1, append(pair, instead)...)
				r.blockOf(spoiler(m))
				require.Equal(r, WaitPartner, r.waitOf(pair[0]))
				require.Zero(r, r.gateways[0].pending.executables.length)
				require.Equal(r, instead.Weight(), r.gateways[1].pending.executables.length, "what the pair kept out of the run takes its place")
			})
		})
	}
}

func TestATakeBehindABlockedExchangeWaitsForTheOtherLeg(t *testing.T) {
	withPurses(t, 600, func(r *rig, m ledgertest.Market) {
		pair, behind := m.Exchange(m.Leg(dollars, 10), m.Leg(pesos, 170)), m.Take(dollars, 5, ahead)
		r.submit(0, pair[0], behind)
		require.Equal(r, WaitPartner, r.waitOf(behind))
	})
}

func TestPairsThatWaitForEachOtherBlameNobody(t *testing.T) {
	withPurses(t, 600, func(r *rig, m ledgertest.Market) {
		r.submit(0, m.Exchange(m.Leg(dollars, 1), m.Leg(pesos, 1, ahead))...)
		r.submit(0, m.Exchange(m.Leg(dollars, 1, ahead), m.Leg(pesos, 1))...)
		r.requireNobodyIsBlamed()
	})
}

func TestNothingBehindAPairHasAClock(t *testing.T) {
	withPurses(t, 600, func(r *rig, m ledgertest.Market) {
		pair := m.Exchange(m.Leg(dollars, 1), m.Leg(pesos, 1))
		r.submit(0, slices.Concat(pair, m.Exchange(m.Leg(dollars, 1, ahead), m.Leg(morePesos, 1)), []ledger.Transfer{m.Take(pesos, 1, ahead)})...)
		require.Equal(r, ledger.TotalWeight(pair), r.gateways[0].pending.executables.length)
		require.Len(r, append(r.block(), r.block()...), 5)
	})
}

func TestBothLegsAreOwedTogether(t *testing.T) {
	withPurses(t, 600, func(r *rig, m ledgertest.Market) {
		r.promise(1) // less than one leg weighs
		r.pass(time.Second)
		r.setTamper(func(frame []byte) []byte {
			return Filter(frame, func(ledger.Transfer) bool { return IsOwed(frame) }) // the producer has no room for what is spare
		})
		pair := m.Exchange(m.Leg(dollars, 10), m.Leg(pesos, 170))
		r.submit(0, pair...)
		r.settle()
		require.Equal(r, pair, r.takeWithin(r.Draft(), Room{1, ample}, Room{}))
	})
}

func TestADeadlineStopsTheClocksOfTakesAndHolds(t *testing.T) {
	withPurses(t, 2, func(r *rig, m ledgertest.Market) {
		late, refill := m.Take(pesos, 1), m.Hold(pesos, 1, 60)
		r.submit(0, append(m.Exchange(m.Leg(dollars, 1), m.Leg(morePesos, 1)), late, refill)...)
		require.ErrorIs(r, r.refusal(m.Return(pesos)), accounts.ErrNotDue)
		r.blockOf() // the last in which they are open
		r.requireNobodyIsBlamed()
		require.Equal(r, []Wait{WaitPocket, WaitPocket}, []Wait{r.waitOf(late), r.waitOf(refill)})
		require.ErrorIs(r, r.refusal(m.Take(pesos, 2)), accounts.ErrNotOpen)
		require.ErrorIs(r, r.refusal(m.Hold(pesos, 2, 60)), accounts.ErrDue)

		refund := m.Return(pesos)
		r.submit(0, refund)
		require.Equal(r, []ledger.Transfer{refund, refill}, append(r.block(), r.block()...))
	})
}

func TestADeadlineThatAHoldHasMovedStopsATakesClockToo(t *testing.T) {
	withPurses(t, 2, func(r *rig, m ledgertest.Market) {
		late := m.Take(pesos, 1)
		r.submit(0, late)
		r.blockOf(m.Hold(pesos, 1, 2))
		r.passMargin()
		require.Equal(r, WaitBlock, r.waitOf(late))
		r.blockOf()
		r.requireNobodyIsBlamed()
		require.Equal(r, WaitPocket, r.waitOf(late))
	})
}

func TestAProducerKeepsFewFalseReturnsAndEveryOneThatIsABlockEarly(t *testing.T) {
	withPurses(t, 2, func(r *rig, m ledgertest.Market) {
		early := m.Return(pesos)
		r.inject(0, early)
		for nonce := range uint64(100) {
			r.claim(0, ledger.NewReturn(pesos.Address(), pesos.Payee, ledger.Account{Balance: 1 + nonce, Nonce: nonce % 2}))
		}
		require.Equal(r, maxReturns, r.pool.Len())
		require.Empty(r, r.block())
		require.Equal(r, []ledger.Transfer{early}, r.block())
	})
}

// The attacker has every key, the freezer's too, and two listed gateways. He sees what the honest gateways hold, and what he
// sends to the producer always gets there first. The producer fills each block while the last is being signed, and in some
// worlds has no room for what is spare.
func FuzzNoPocketGetsAnHonestProducerBlamed(f *testing.F) {
	for seed := range uint64(16) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		withPurses(t, 8, func(r *rig, m ledgertest.Market) {
			dice, spareRoom := rand.New(rand.NewPCG(seed, 0)), Room{ample * int(seed%2), ample}
			draft := r.Draft()
			var open, sealed []ledger.Transfer
			play := func() {
				for range dice.IntN(8) {
					r.gateways[dice.IntN(2)].Submit(r.Context(), m.Draw(dice, purses))
				}
				for range dice.IntN(3) {
					spoiler := m.Draw(dice, purses)
					if _, err := draft.ApplyAll(spoiler); err == nil {
						open = append(open, spoiler...)
					}
					junk := m.Draw(dice, purses)
					r.claim(byte(dice.IntN(listed)), junk[dice.IntN(len(junk)):]...)
				}
				r.pass(r.interval / 2)
				open = append(open, r.takeWithin(draft, Room{ample, ample}, spareRoom)...)
			}
			for range 60 {
				play()
				_, err := draft.Finish(ledger.Key{})
				require.NoError(r, err)
				draft, sealed, open = draft.Next(draft.Settings()), open, nil
				play()
				r.blockOf(sealed...)
				synctest.Wait()
				require.LessOrEqual(r, r.overdue(), time.Second, "something could execute before the seal, and was left out")
				for _, set := range []*pendingSet{r.pool.pending, r.gateways[0].pending, r.gateways[1].pending} {
					checkPendingSet(r, set)
					checkRuns(r, set)
					checkPairs(r, set)
				}
			}
		})
	})
}

// The ledger runs up to two blocks ahead of the news of it, and some news never comes.
func FuzzLateNewsOfBlocksLeavesNoPocketsTransferMisjudged(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		withPurses(t, 8, func(r *rig, m ledgertest.Market) {
			dice := rand.New(rand.NewPCG(seed, 0))
			submit := func() {
				for range dice.IntN(6) {
					r.gateways[0].Submit(r.Context(), m.Draw(dice, purses))
				}
				r.settle()
			}
			for range 30 {
				var news []*ledger.Block
				for range 1 + dice.IntN(3) {
					submit()
					draft, transfers := r.Draft(), m.Draw(dice, purses)
					if _, err := draft.ApplyAll(transfers); err != nil {
						transfers = nil
					}
					news = append(news, r.commit(r, append(transfers, take(r.pool, draft, dice.IntN(9))...)...))
				}
				for _, block := range news[dice.IntN(len(news))*dice.IntN(2):] {
					r.pool.Committed(block)
					r.gateways[0].Committed(block)
					submit()
				}
				for _, set := range []*pendingSet{r.pool.pending, r.gateways[0].pending} {
					checkPendingSet(r, set)
					checkRuns(r, set)
					checkPairs(r, set)
				}
			}
		})
	})
}

func checkPairs(t require.TestingT, set *pendingSet) {
	watched := 0
	for s := range set.senders.all {
		for _, e := range s.all() {
			if e.transfer().Kind().OfPocket() {
				watched++
			}
			if e.isLeg() && e.executable {
				require.True(t, set.pairs.partnerOf(e).executable)
			}
		}
	}
	for _, w := range set.watches.byPocket {
		watched -= w.entries
	}
	require.Zero(t, watched)
}
