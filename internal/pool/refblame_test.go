package pool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

func TestDrainingAndRefillingAnAccountBlamesNobody(t *testing.T) {
	for name, form := range map[string]func(*ledger.Payment){"by ref": machine(0), "by nonce": exactNonce} {
		t.Run(name, func(t *testing.T) {
			withRefs(t, options{}, func(r *rig) {
				bait := r.order(0, "bait", amount(spendable))
				r.submit(0, bait)
				for i := range 5 {
					r.pass(r.interval)
					require.Less(r, r.overdue(), waitLimit)
					r.blockOf(r.order(0, i, to(1), amount(spendable), form), r.order(1, i, to(0), amount(spendable+leastFee)))
				}
				require.Equal(r, []ledger.Transfer{bait}, r.block())
			})
		})
	}
}

func TestACloseThatSpendsTheReserveLeavesNoPaymentWithAClock(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		const reserve = 100
		r.change(func(s *ledger.Settings) { s.MinFee, s.Reserve = 1, reserve })
		r.blockOf()
		payment := r.order(0, "payment", fee(1), amount(balance-reserve-2))
		r.submit(0, payment, r.cancel(0, "other", fee(1)))
		r.blockOf(r.cancel(0, 1, fee(1)), r.cancel(0, 2, fee(1)))
		require.Equal(r, WaitFunds, r.waitOf(payment))
		require.Len(r, r.block(), 1)
		r.requireNobodyIsBlamed()
	})
}

// The censor includes the sender's other payments, and pays the sender, in every block.
func TestNoBlockRestartsTheClockOfARefThatItsSenderCanAfford(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		censored := r.order(0, "censored", costing(balance/2-leastReserve))
		r.submit(0, censored)
		r.submit(1, pay(1, 5)) // which never executes, so this gateway's clock is not what is measured
		for i := range 4 {
			here, elsewhere := r.order(0, 2*i, costing(balance/4)), r.order(0, 2*i+1, costing(balance/4))
			r.submit(0, here)
			r.pass(r.interval)
			r.blockOf(elsewhere, here, r.order(2+i, i, to(0), amount(balance/2)))
			require.Equal(r, time.Duration(i+1)*r.interval, r.overdue())
		}
	})
}

func TestADeadlineThatABlockOnlyJustOutlivesBlamesNobody(t *testing.T) {
	for name, form := range map[string]func(*ledger.Payment){"by ref": machine(0), "by nonce": exactNonce} {
		t.Run(name, func(t *testing.T) {
			withRefs(t, options{}, func(r *rig) {
				tight, roomy := r.order(0, 1, form, dueIn(r.interval+time.Millisecond)), r.order(1, 1, form, dueIn(3*r.interval))
				r.submit(0, tight)
				r.pass(r.interval - time.Second)
				r.submit(0, roomy)
				r.pass(time.Second)
				r.blockOf()
				require.Equal(r, time.Second, r.overdue(), "only the one that the next block can take has a clock")
				require.Equal(r, WaitBlock, r.waitOf(tight))
				require.Equal(r, []ledger.Transfer{roomy}, r.block())
				require.True(r, r.isRejected(tight))
				require.ErrorIs(r, r.refusal(tight), ErrExpired)
				r.requireNothingWaits()
			})
		})
	}
}

func TestATransferWhoseClockHasStoppedForItsDeadlineIsStillTakenInTime(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		payment := r.order(0, 1, dueIn(r.interval))
		r.submit(0, payment)
		r.blockOf()
		require.Equal(r, []ledger.Transfer{payment}, r.block())
	})
}

// checkRefQueue returns the entries that wait by ref.
func checkRefQueue(t require.TestingT, set *pendingSet, s *sender) (all []*entry) {
	var cost uint64
	for e := range s.refs.counted.all {
		all, cost = append(all, e), cost+e.transfer().Cost()
	}
	counted := len(all)
	if rest := s.refs.rest; rest != nil {
		all = slices.AppendSeq(slices.AppendSeq(all, rest.unreviewed.all), rest.parked.all)
		for _, r := range rest.short.rows {
			all = append(all, slices.DeleteFunc(slices.Clone(r.entries), func(e *entry) bool { return e == nil })...)
		}
	}
	require.Equal(t, [2]uint64{uint64(len(all)), cost}, [2]uint64{uint64(s.refs.count), s.refs.cost})
	for i, e := range all {
		if e.ref.alarm == alarmLead {
			require.True(t, set.followers[e.transfer().LeadStub()][e])
		} else {
			alarms, number := set.alarmOf(e)
			require.Same(t, e, alarms.rows[number].entries[e.alarmAt])
		}
		require.True(t, e.executable == (i < counted) && set.find(e.transfer()) == e)
		require.True(t, !e.executable || countedIn(e.ref.rival) == e, "two rivals are executable")
	}
	return all
}

// A bench is an outbox and a pool that are wired together with no delay and no signatures, and an honest producer's draft.
type bench struct {
	testLedger
	outbox                 *Outbox
	pool                   *Pool
	draft                  *accounts.Draft
	taken                  []ledger.Transfer
	unheard, unheardByPool []*ledger.Block
	parts                  []ledger.Transfer // of all payouts so far
}

var benchGateway = ledger.Key{'g', 0}

func (b *bench) forward() {
	b.outbox.mu.Lock()
	b.outbox.promise()
	b.outbox.mu.Unlock()
	for _, batch := b.outbox.nextBatch(false); len(batch.transfers) > 0; _, batch = b.outbox.nextBatch(false) {
		fresh, _ := b.pool.sift(benchGateway, batch.owed, []message{batch})
		b.pool.add(benchGateway, batch.owed, fresh)
		b.outbox.forwarders[0].acknowledged(batch.serial, false, moment{})
	}
}

func (b *bench) hear() {
	for _, block := range b.unheard {
		b.outbox.Committed(block)
	}
	b.unheard = nil
}

func (b *bench) poolHears() {
	for _, block := range b.unheardByPool {
		b.pool.Committed(block)
	}
	b.unheardByPool = nil
}

func (b *bench) drawTransfer(t *rapid.T) ledger.Transfer {
	account := rapid.SampledFrom([]ledger.Key{key(0), key(1)})
	from := account.Draw(t, "from")
	state, height := b.Account(from)
	near := func(n uint64, label string) uint64 {
		return less(n+1, rapid.SampledFrom([]uint64{1, 1, 1, 0, 2, 4}).Draw(t, label))
	}
	receiver, sum := account.Draw(t, "to"), rapid.SampledFrom([]uint64{1, 2, balance / 3, balance / 2, spendable, balance}).Draw(t, "amount")
	ref, c := rapid.Uint64Range(0, 12).Draw(t, "ref")+height/2, claim{near(height, "since"), near(state.Nonce, "nonce")}
	switch rapid.IntRange(0, 9).Draw(t, "form") {
	case 0:
		return unsigned(from, receiver, sum, c.nonce, 0)
	case 1:
		c.since = 0
	}
	if rapid.IntRange(0, 5).Draw(t, "closes") == 0 {
		receiver, sum = from, 0
	}
	return withRef(from, receiver, sum, ref, c)
}

// Senders here overspend through two gateways, repeat refs, cancel, and sign claims that are old or early. The producer is honest, and has
// room for all. So no transfer with a ref may keep its clock through a block that was filled after the producer had it.
func TestAnHonestProducerNeverLeavesARefWithItsClockRunning(t *testing.T) {
	checkClocks(t, (*bench).drawTransfer)
}

func checkClocks(t *testing.T, draw func(*bench, *rapid.T) ledger.Transfer) {
	rapid.Check(t, func(t *rapid.T) {
		b := &bench{testLedger: newLedger(t, genesis)}
		defer b.Close()
		b.shrinkWindow(3)
		b.change(func(s *ledger.Settings) {
			s.Reserve = rapid.SampledFrom([]uint64{0, 0, balance / 2}).Draw(t, "reserve")
		})
		config := Config{Genesis: genesis, Self: benchGateway, Ledger: b.testLedger, Network: nowhere{}}
		b.outbox, b.pool, b.draft = NewOutbox(config), NewPool(config), b.Draft()
		b.outbox.Direct(ledger.Turn{}, ledger.Key{'p'})
		batch := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) ledger.Transfer { return draw(b, t) }), 1, 5)
		t.Repeat(map[string]func(*rapid.T){
			"submit": func(t *rapid.T) {
				transfers := batch.Draw(t, "batch")
				b.outbox.add(transfers, make([]Client, len(transfers)))
			},
			"another gateway forwards": func(t *rapid.T) { b.pool.add(ledger.Key{'s'}, rapid.Bool().Draw(t, "owed"), batch.Draw(t, "batch")) },
			"forward":                  func(*rapid.T) { b.forward() },
			"take": func(t *rapid.T) {
				b.taken = append(b.taken, take(b.pool, b.draft, rapid.IntRange(0, 4).Draw(t, "most"))...)
			},
			"hear":           func(*rapid.T) { b.hear() },
			"the pool hears": func(*rapid.T) { b.poolHears() },
			"sign, and nobody has settled it yet": func(t *rapid.T) {
				block := b.commit(t, b.taken...)
				b.unheard, b.unheardByPool, b.draft, b.taken = append(b.unheard, block), append(b.unheardByPool, block), b.Draft(), nil
			},
			"abandon the draft": func(*rapid.T) {
				b.pool.Rewind()
				b.draft, b.taken = b.Draft(), nil
			},
			"fill and sign": func(t *rapid.T) {
				b.hear()
				b.forward()
				clocks := map[*entry]moment{}
				for e := range b.outbox.pending.executables.all {
					clocks[e] = e.since
				}
				block := b.commit(t, append(b.taken, take(b.pool, b.draft, ample)...)...)
				b.poolHears()
				b.pool.Committed(block)
				b.outbox.Committed(block)
				b.draft, b.taken = b.Draft(), nil
				for e := range b.outbox.pending.executables.all {
					require.False(t, e.byRef && clocks[e] == e.since, "the producer would be blamed for %x", e.transfer())
				}
				checkCounted(t, b.outbox.pending)
				checkCounted(t, b.pool.pending)
			},
			"": func(t *rapid.T) {
				checkPendingSet(t, b.outbox.pending)
				checkPendingSet(t, b.pool.pending)
			},
		})
	})
}

// checkCounted needs a set that has been shown the last block. Its executable refs must execute together, and no other must be able to join them.
func checkCounted(t require.TestingT, set *pendingSet) {
	for s := range set.senders.all {
		account, height := set.ledger.Account(s.key)
		left := account.Balance
		for _, e := range append(checkRefQueue(t, set, s), s.all()...) {
			transfer := e.transfer()
			r := ReadOne(set.ledger, transfer)
			require.NoError(t, r.RuledOut(transfer))
			if !e.byRef {
				continue
			}
			holds := accounts.CheckClaim(transfer, account, height+1, r.floor) == nil
			if transfer.Follows() {
				holds = accounts.CheckFollower(transfer, account, height+1, !r.lacksLead) == nil
			}
			if e.executable {
				require.True(t, holds && set.rules.CheckFunds(transfer, left) == nil)
				left -= transfer.Cost()
			} else {
				require.False(t, holds && !e.hasCountedRival() && obstacle(set.ledger, set.rules, transfer, false, less(left, s.runCost()+s.refs.reserve)) == nil, "a ref could execute, and has no clock")
			}
		}
		require.True(t, s.refs.rest == nil || s.refs.rest.unreviewed.length == 0 && s.refs.rest.byNonce.upTo(account.Nonce) == nil)
	}
}
