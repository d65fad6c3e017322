package pool

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func (l testLedger) change(edit func(*ledger.Settings)) {
	next := *l.settings.Load()
	edit(&next)
	l.settings.Store(&next)
}

func (l testLedger) shrinkWindow(blocks uint32) {
	l.change(func(s *ledger.Settings) { s.SetRefWindow(ledger.RefWindow{Blocks: blocks}) })
}

// withRefs is withRig after one block, so that claims have a height to name.
func withRefs(t *testing.T, o options, test func(*rig)) {
	withRig(t, o, func(r *rig) {
		r.blockOf()
		test(r)
	})
}

// order signs a payment of 1 with a named ref, and claims the present state.
func (r *rig) order(from int, name any, edits ...func(*ledger.Payment)) ledger.Transfer {
	account, height := r.Account(key(from))
	p := ledger.Payment{To: key(funded - 1), Amount: 1, Fee: leastFee, Ref: ledger.NamedRef(key(from), fmt.Sprint(name)), Since: height, Nonce: account.Nonce}
	for _, edit := range edits {
		edit(&p)
	}
	return p.Sign(genesis.ChainID(), devKeys[from])
}

func (r *rig) orders(from, count int) (transfers []ledger.Transfer) {
	for i := range count {
		transfers = append(transfers, r.order(from, i))
	}
	return transfers
}

func (r *rig) cancel(from int, name any, edits ...func(*ledger.Payment)) ledger.Transfer {
	return r.order(from, name, append(edits, func(p *ledger.Payment) { p.To, p.Amount = key(from), 0 })...)
}

func amount(n uint64) func(*ledger.Payment) { return func(p *ledger.Payment) { p.Amount = n } }
func fee(n uint64) func(*ledger.Payment)    { return func(p *ledger.Payment) { p.Fee = n } }
func to(account int) func(*ledger.Payment)  { return func(p *ledger.Payment) { p.To = key(account) } }
func exactNonce(p *ledger.Payment)          { p.Since = 0 }

// costing sets the amount that comes to n with the least fee.
func costing(n uint64) func(*ledger.Payment) { return amount(n - leastFee) }

// machine makes the transfer differ from another machine's for the same order.
func machine(n int) func(*ledger.Payment) {
	return func(p *ledger.Payment) { p.ValidUntil = 1000 + uint64(n) }
}

func dueIn(d time.Duration) func(*ledger.Payment) {
	return func(p *ledger.Payment) { p.DeadlineMillis = uint64(time.Now().Add(d).UnixMilli()) }
}

func (r *rig) isRejected(t ledger.Transfer) bool {
	return r.gateways[0].Rejected(t.ID(genesis.ChainID())) != nil
}

func (r *rig) requireNothingWaits() {
	r.Helper()
	for _, set := range []*pendingSet{r.gateways[0].pending, r.gateways[1].pending, r.pool.pending} {
		checkPendingSet(r, set)
		require.Zero(r, set.count+set.closes+set.byFloor.count+set.byHeight.count+set.byDeadline.count+set.lastMinute.count+len(set.stuck)+len(set.followers))
		require.Empty(r, slices.Collect(set.refs.all))
	}
}

func TestAnEntryIsSmallEnoughForTheCollectorToScanItQuickly(t *testing.T) {
	require.LessOrEqual(t, int(unsafe.Sizeof(entry{})), 512)
}

func TestPaymentsThatOverlapWaitNoLongerThanALoneOne(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		all := r.orders(0, 9)
		for some := range slices.Chunk(all, 3) { // all claim one state, which is older each time
			r.submit(0, some[2], some[0])
			r.submit(1, some[1])
			require.ElementsMatch(r, some, r.block())
		}
		r.requireNothingWaits()
	})
}

func TestAnOrderThatLacksFundsDelaysNoOther(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		large, small := r.order(0, "large", amount(balance/2+1)), r.order(0, "small")
		r.submit(0, large)
		require.ErrorIs(r, r.refusal(r.order(0, "too much", amount(balance/2))), ErrInsufficientFunds)
		r.submit(0, small)
		r.settle()
		r.blockOf(r.order(0, "elsewhere", amount(balance/2)))
		require.Equal(r, WaitFunds, r.waitOf(large))
		later := r.order(0, "later")
		r.submit(0, later)
		require.Equal(r, []ledger.Transfer{small, later}, r.block())
		r.pass(time.Minute)
		require.Zero(r, r.overdue(), "nobody answers for the one that lacks funds")

		r.blockOf(r.order(1, "refill", to(0), amount(10)))
		require.Equal(r, []ledger.Transfer{large}, r.block())
		r.requireNothingWaits()
	})
}

// A gateway's ledger has a block before its outbox has settled it. The block's debits must not then be counted twice.
func TestASenderThatSpendsAllItHasIsNotRefusedWhileABlockIsBeingSettled(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		first, second, third := r.order(0, 1, costing(balance/2)), r.order(0, 2, costing(balance/4)), r.order(0, 3, costing(balance/2-leastReserve))
		r.submit(0, first, second)
		r.pass(time.Second)
		block := r.commit(r, first, r.order(1, 1, to(0), amount(balance/4)))
		r.submit(0, third)
		r.gateways[0].Committed(block)
		r.pool.Committed(block)
		require.Equal(r, time.Second, r.overdue(), "the second has kept its clock")
		require.Equal(r, []ledger.Transfer{second, third}, r.block())
	})
	// With no credit in the block, its balance covers less than is still counted.
	withRefs(t, options{}, func(r *rig) {
		first, second, third := r.order(0, 1, costing(balance/2)), r.order(0, 2, costing(balance/4)), r.order(0, 3, costing(balance/4-leastReserve))
		r.submit(0, first, second)
		r.pass(time.Second)
		block := r.commit(r, first)
		r.submit(0, third)
		require.Equal(r, WaitBlock, r.waitOf(third))
		r.gateways[0].Committed(block)
		r.pool.Committed(block)
		require.Equal(r, time.Second, r.overdue(), "the second has kept its clock")
		require.Equal(r, []ledger.Transfer{second, third}, r.block())
	})
}

func TestOfManyMachinesTransfersForOneRefOneIsCountedAndOneIsPaid(t *testing.T) {
	for name, form := range map[string]func(*ledger.Payment){"by ref": machine(0), "by nonce": exactNonce} {
		t.Run(name, func(t *testing.T) {
			withRefs(t, options{}, func(r *rig) {
				var all []ledger.Transfer
				for i := range maxReplacements {
					all = append(all, r.order(0, "invoice", amount(spendable), form, machine(i)))
				}
				r.submit(0, all...)
				r.submit(1, all[2])
				require.Equal(r, 1, r.gateways[0].pending.executables.length)
				require.Equal(r, WaitBlock, r.waitOf(all[1]))
				paid := r.block()
				require.Len(r, paid, 1)
				for _, t := range all {
					require.Equal(r, !sameID(t, paid[0]), r.isRejected(t))
					require.ErrorIs(r, r.refusal(t), ErrRefUsed)
				}
				r.requireNothingWaits()
			})
		})
	}
}

func TestTheNewestTransfersForARefAreKeptAndNeverAtTheCostOfAClose(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		all := []ledger.Transfer{r.order(0, "invoice"), r.cancel(0, "invoice")}
		for i := range 6 {
			all = append(all, r.order(0, "invoice", machine(i)))
		}
		r.submit(0, all...)
		held := slices.DeleteFunc(slices.Clone(all), func(t ledger.Transfer) bool {
			_, held := r.gateways[0].Lookup(t.ID(genesis.ChainID()))
			return !held
		})
		require.Equal(r, []ledger.Transfer{all[0], all[1], all[6], all[7]}, held)
	})
}

func TestARivalTakesOverFromOneThatExpires(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		brief, lasting := r.order(0, "invoice", func(p *ledger.Payment) { p.ValidUntil = 2 }), r.order(0, "invoice")
		r.submit(0, brief, lasting)
		r.pass(time.Second)
		r.blockOf()
		r.pass(time.Second)
		require.Equal(r, time.Second, r.overdue())
		require.Equal(r, []ledger.Transfer{lasting}, r.block())
	})
}

func TestAGatewayCannotPileUpTransfersForOneRefInAPool(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		honest := r.order(0, "invoice")
		r.submit(0, honest)
		r.settle()
		for i := range 100 {
			r.inject(0, r.order(0, "invoice", machine(i)), r.order(0, "invoice", exactNonce, func(p *ledger.Payment) { p.Nonce = uint64(i) }))
		}
		require.Equal(r, 1+maxSourceReplacements, r.pool.Len())
		require.Equal(r, []ledger.Transfer{honest}, r.block())
	})
}

func TestAClaimThatTheWindowHasLeftBehindNeedsItsExactNonce(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		r.shrinkWindow(2)
		r.blockOf()
		busy, idle, idleToo := r.order(0, 1), r.order(1, 1), r.order(1, 2)
		r.submit(0, busy, idle, idleToo)
		r.blockOf(r.order(0, "elsewhere"))
		r.blockOf()
		require.False(r, r.isRejected(busy), "the floor has only reached its claim")
		r.blockOf()
		require.True(r, r.isRejected(busy))
		require.ErrorIs(r, r.refusal(busy), ErrLapsed)

		require.Equal(r, []ledger.Transfer{idle}, r.block())
		require.True(r, r.isRejected(idleToo))
		r.requireNothingWaits()
	})
}

func TestAClaimOfABlockOrANonceThatIsStillToComeWaitsForItAndBlamesNobody(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		byHeight, byNonce := r.order(0, 1, func(p *ledger.Payment) { p.Since = 5 }), r.order(1, 1, ahead)
		r.submit(0, byHeight, byNonce)
		require.Equal(r, []Wait{WaitClaim, WaitClaim}, []Wait{r.waitOf(byHeight), r.waitOf(byNonce)})
		r.requireNobodyIsBlamed()
		r.blockOf(pay(1, 0))
		require.ElementsMatch(r, []ledger.Transfer{byHeight, byNonce}, r.block())
		r.requireNothingWaits()
		require.ErrorIs(r, r.refusal(r.order(0, 2, func(p *ledger.Payment) { p.Nonce += MaxNonceAhead })), ErrNonceTooFar)
	})
}

func TestTheFenceEndsTaggedTransfersAndARefTakesTheNextNonceOfOthers(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		tagged := func(nonce uint64) ledger.Transfer {
			return sign(0, ledger.Payment{Nonce: nonce, Tag: make([]byte, ledger.TagBytes)})
		}
		waiting := []ledger.Transfer{pay(0, 0), pay(0, 1), tagged(2), tagged(9)}
		r.submit(0, waiting...)
		r.settle()
		r.blockOf(r.order(0, "invoice"))
		for i, t := range waiting {
			require.Equal(r, i != 1, r.isRejected(t), i)
		}
		require.ErrorIs(r, r.refusal(tagged(1)), ErrFenced)
		r.inject(0, tagged(2))
		require.Equal(r, waiting[1:2], r.block())
		r.requireNothingWaits()
	})
}

func TestATransferWhoseNonceARefMakesTheNextGoesInTheSameBlock(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		d := r.Draft()
		r.inject(0, pay(0, 1))
		require.Empty(r, take(r.pool, d, ample))
		r.inject(0, r.order(0, "invoice"))
		require.Len(r, take(r.pool, d, ample), 2)
	})
}

func TestAfterARiseOfTheFeeARefNeedsOnlyANewSignature(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		cheap, forgotten := r.order(0, 1), r.order(0, 2)
		r.submit(0, cheap, forgotten)
		r.change(func(s *ledger.Settings) { s.MinFee = 5 })
		r.blockOf()
		require.Equal(r, WaitFee, r.waitOf(cheap))
		r.requireNobodyIsBlamed()
		dear := r.order(0, 1, fee(5))
		r.submit(0, dear)
		require.Equal(r, []ledger.Transfer{dear}, r.block())
		require.True(r, r.isRejected(cheap))

		r.change(func(s *ledger.Settings) { s.MinFee = 0 })
		r.blockOf()
		require.Equal(r, []ledger.Transfer{forgotten}, r.block())
	})
}

func TestTransfersThatWaitThroughTheSwitchToRefsAreAllPaid(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.change(func(s *ledger.Settings) { s.RuleVersion = 3 })
		r.blockOf()
		old, early := sign(0, ledger.Payment{Tag: make([]byte, ledger.TagBytes)}), r.order(1, "invoice")
		require.ErrorIs(r, r.refusal(early), ledger.ErrNeedsVersion4)
		r.inject(0, early) // as from a gateway that has the switch already
		require.Empty(r, r.block())
		r.submit(0, old)
		r.change(func(s *ledger.Settings) { s.RuleVersion = 4 })
		r.blockOf()
		require.ElementsMatch(r, []ledger.Transfer{old, early}, r.block())
	})
}

func TestRefsThatWereUsedInBlocksThatWereNeverShownLeave(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		paid, lost, open := r.order(0, 1), r.order(0, 2), r.order(0, 3)
		r.submit(0, paid, lost, open)
		r.settle()
		r.commit(r, paid, r.cancel(0, 2))
		r.blockOf()
		require.False(r, r.isRejected(paid), "only an index can tell")
		require.Equal(r, 2, r.gateways[0].Len()+r.pool.Len())
		require.Equal(r, []ledger.Transfer{open}, r.block())
	})
}

func TestARefThatOpensAnAccountWithTooLittleWaitsForItsReceiver(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		small := r.order(0, "invoice", to(funded))
		r.submit(0, small)
		r.change(func(s *ledger.Settings) { s.Reserve = 10 })
		r.blockOf()
		require.Equal(r, WaitReserve, r.waitOf(small))
		r.requireNobodyIsBlamed()
		r.blockOf(r.order(1, "opening", to(funded), amount(10)))
		require.Equal(r, []ledger.Transfer{small}, r.block())
	})
}

func TestAFreezeStopsTheClocksOfRefsUntilTheUnfreeze(t *testing.T) {
	withRefs(t, options{money: true}, func(r *rig) {
		payment := order{ana, ana, ledger.Payment{To: stranger.Address(), Amount: 5, Fee: currencies[ana.Currency].MinFee, Ref: ledger.Ref{1}, Since: 1}}.sign()
		r.submit(0, payment)
		r.blockOf(freezing(ledger.Freeze, 0))
		require.Equal(r, WaitUnfreeze, r.waitOf(payment))
		r.requireNobodyIsBlamed()
		r.blockOf(freezing(ledger.Unfreeze, 1))
		require.Equal(r, []ledger.Transfer{payment}, r.block())
	})
}

func holdsByRef(p *ledger.Payment) { p.Ref, p.Since = ledger.Ref{1}, 1 }

func TestAHoldWithARefWaitsForItsPocketToBeRefunded(t *testing.T) {
	withPurses(t, 4, func(r *rig, m ledgertest.Market) {
		hold := m.Hold(dollars, 10, 600, holdsByRef)
		r.submit(0, hold)
		for r.waitOf(hold) == WaitBlock {
			r.blockOf()
		}
		require.Equal(r, WaitPocket, r.waitOf(hold))
		r.requireNobodyIsBlamed()
		r.blockOf(m.Return(dollars))
		require.Equal(r, []ledger.Transfer{hold}, r.block())
	})
}

func TestAHoldWithARefThatCannotPayForANewPocketWaitsForAnotherToOpenIt(t *testing.T) {
	withRefs(t, options{money: true}, func(r *rig) {
		m := r.market()
		hold := m.Hold(pesos, 10, 600, holdsByRef)
		r.submit(0, hold)
		r.switchPesos(func(c *ledger.Currency) { c.Reserve += 100 })
		require.Equal(r, WaitFee, r.waitOf(hold))
		m.Currencies = r.settings.Load().Currencies()
		r.blockOf(m.Hold(pesos, 10, 600))
		r.pass(time.Second)
		require.Equal(r, time.Second, r.overdue())
		require.Equal(r, []ledger.Transfer{hold}, r.block())
	})
}

func TestADeepQueueOfRefsIsRefusedWhileTheOutboxIsNearlyFull(t *testing.T) {
	withRefs(t, options{outbox: 2 * deepQueue}, func(r *rig) {
		r.setTamper(func([]byte) []byte { return nil }) // the payout has no signatures
		all := refs(2*deepQueue, 1, func(int) claim { return claim{since: 1} })
		errs := r.gateways[0].add(all, make([]Client, len(all)))
		require.Equal(r, 2*deepQueue*3/4, slices.Index(errs, ErrOverloaded))
		r.submit(0, r.order(1, "a wallet's"))
	})
}

// A committingLedger commits a block after its accounts are first read.
type committingLedger struct {
	testLedger
	commit func()
}

func (l committingLedger) Senders(transfers []ledger.Transfer, into []accounts.Account) uint64 {
	defer l.commit()
	return l.testLedger.Senders(transfers, into)
}

func TestAnAccountAndItsRefAreReadAllAtOneHeight(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		payment := r.order(0, "invoice")
		reading := ReadOne(committingLedger{r.testLedger, sync.OnceFunc(func() { r.commit(r, payment) })}, payment)
		require.Equal(r, []any{uint64(2), uint64(1), ErrRefUsed}, []any{reading.Height, reading.Nonce, reading.Spent(payment)})
	})
}

func TestAPayoutOfSpareRefsDelaysNoWallet(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		r.inject(0, r.orders(0, 100)...)
		wallet := r.order(1, "coffee")
		r.inject(0, wallet)
		require.Contains(r, take(r.pool, r.Draft(), 2), wallet)
	})
}

func TestAnOwedRefWaitsForNoSpareOneEvenOfItsOwnSender(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		all := r.orders(0, 100)
		r.inject(0, all...)
		r.inject(0, r.order(0, "all the rest", amount(balance-100)))
		owed := r.order(0, "owed") // which the pool puts down as lacking funds
		r.claim(1, all[99], owed)
		require.Equal(r, []ledger.Transfer{all[99], owed}, r.takeWithin(r.Draft(), Room{ample, ample}, Room{}))
	})
}

func TestRefsAndNoncesOfOneGatewayTakeTurns(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		r.claim(0, append(r.orders(0, 10), payments(1, 0, 10)...)...)
		taken := take(r.pool, r.Draft(), 10)
		require.Len(r, slices.DeleteFunc(taken, ledger.Transfer.HasRef), 5)
	})
}

func TestARefThatADraftHasIsNotTriedAgainUntilTheDraftIsAbandoned(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		all := r.orders(0, 3)
		r.inject(0, all...)
		r.pool.Skip(all[:1])
		require.Equal(r, all[1:], take(r.pool, r.Draft(), ample))
		r.claim(0, all...)
		require.Empty(r, take(r.pool, r.Draft(), ample))
		r.pool.Rewind()
		require.Equal(r, all, take(r.pool, r.Draft(), ample))
	})
}

func TestALiarThatRepeatsRefusedRefsNeitherHoldsABlockUpNorShutsSpareOnesOut(t *testing.T) {
	for _, owed := range []bool{true, false} {
		withRefs(t, options{}, func(r *rig) {
			r.promise(2000)
			junk, honest := refs(2*takeSteps, 2*balance, func(int) claim { return claim{since: 1} }), r.orders(1, 10)
			r.pool.add(ledger.Key{'s', 0}, owed, junk)
			r.inject(1, honest...)
			tried := 0
			d := &watchedDraft{Draft: r.Draft(), pool: r.pool, meanwhile: func() {
				if tried++; tried%takeSteps == 0 && tried <= 2*mostRefusals { // one half is being tried, and the other has been refused
					r.pool.sift(ledger.Key{'s', 0}, owed, []message{{transfers: junk}})
				}
			}}
			require.Equal(r, honest, take(r.pool, d, ample))
			require.Less(r, tried, 2*mostRefusals, "Take went on for as long as the liar did")
		})
	}
}

func TestRefsThatCannotExecuteMakeWayForOnesThatCan(t *testing.T) {
	const capacity = 64
	withRefs(t, options{outbox: capacity, pool: capacity}, func(r *rig) {
		for i := range 4 * capacity {
			junk := r.order(0, i, func(p *ledger.Payment) { p.Since = 1 << 40 })
			r.gateways[0].SubmitFrom(r.Context(), []ledger.Transfer{junk}, []Client{{ID: 1}})
			r.inject(0, junk)
		}
		require.Equal(r, []int{capacity / 2, capacity / 2}, []int{r.gateways[0].Len(), r.pool.Len()})
		good := r.orders(1, capacity*3/4)
		require.Equal(r, make([]error, len(good)), r.gateways[0].SubmitFrom(r.Context(), good, slices.Repeat([]Client{{ID: 2}}, len(good))))
		require.ElementsMatch(r, good, r.block())
	})
}
