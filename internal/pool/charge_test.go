package pool

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// sentBy lists what a pool keeps for a gateway: the owed and then the spare, each in the order in which it would be let go of.
func sentBy(p *Pool, peer ledger.Key) (kept [2][]ledger.Transfer) {
	g := p.gatewayOf(peer)
	for i, l := range []*list[entry]{&g.owed.arrivals, &g.spare.queued} {
		for e := range l.all {
			kept[i] = append(kept[i], e.transfer())
		}
	}
	return kept
}

// Two pools hear the same from an honest gateway, and only one hears two liars. All send from one stock of rivals behind a
// gap, as a producer that is a block behind sees them.
func FuzzNothingThatLiarsSendChangesWhatIsKeptForAnHonestGateway(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		synctest.Test(t, func(t *testing.T) {
			l, dice, honest := newLedger(t, genesis), rand.New(rand.NewPCG(seed, 0)), ledger.Key{'g'}
			defer l.Close()
			l.settings.Load().PromisedRate = 1
			config := Config{Genesis: genesis, Ledger: l, Network: nowhere{}}
			alone, beset := NewPool(config), NewPool(config)
			for range 600 {
				time.Sleep(100 * time.Millisecond)
				sent, owed := []ledger.Transfer{unsigned(key(0), key(1), 1+dice.Uint64N(14), 1+dice.Uint64N(2), 0)}, dice.IntN(2) == 0
				if liar := dice.IntN(listed + 1); liar < listed {
					beset.add(ledger.Key{'s', byte(liar)}, owed, sent)
				} else {
					alone.add(honest, owed, sent)
					beset.add(honest, owed, sent)
				}
				require.Equal(t, sentBy(alone, honest), sentBy(beset, honest))
				checkPendingSet(t, beset.pending)
				for _, from := range beset.sources {
					require.LessOrEqual(t, from.count, 2*maxSourceReplacements)
				}
			}
			beset.Committed(l.commit(t, payments(0, 0, 3)...))
			require.Zero(t, beset.Len())
			for _, from := range beset.sources {
				require.Equal(t, [4]int{}, [4]int{from.count, from.queued.length, from.arrivals.length, from.extras.length})
			}
		})
	})
}

func TestALiarsFloodEvictsNothingThatAnotherGatewayHasSentToo(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.restartProducer(40)
		early := pay(0, 1)
		r.inject(0, early)
		r.inject(1, early)
		r.inject(0, payments(1, 1, 100)...)
		require.Equal(r, 20, r.pool.Len())
		r.blockOf(pay(0, 0))
		require.Equal(r, []ledger.Transfer{early}, r.block())
	})
}

func TestLiarsWhoPassEntriesOnCannotOverfillAPool(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		const capacity = 80
		r.promise(1)
		r.restartProducer(capacity)
		for _, junk := range payments(0, 1, 3*capacity) {
			r.pass(time.Second)
			r.claim(0, junk)
			r.inject(1, junk)
			require.LessOrEqual(r, r.pool.Len(), capacity)
		}
	})
}

func TestRepeatsHoldNoMoreChargesThanAnEqualShare(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.restartProducer(40)
		r.inject(0, payments(0, 0, 30)...)
		r.inject(1, payments(0, 0, 30)...)
		extras := 0
		for _, from := range r.pool.sources {
			extras += from.extras.length
		}
		require.Equal(r, r.pool.equalShare(), extras)
		require.Len(r, r.block(), 30)
	})
}
