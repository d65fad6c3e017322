package pool

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/budget"
	"github.com/tallyport/quillway/ledger"
)

// pending leaves out the age.
func (r *rig) pending(gateway int, t ledger.Transfer) (p Pending, held bool) {
	defer func() { p.Age = 0 }()
	return r.gateways[gateway].Lookup(t.ID(r.genesis.ChainID()))
}

func TestEachRefusalHasItsError(t *testing.T) {
	g := signers.Genesis()
	g.Settings.MinFee = 1
	withRig(t, options{genesis: g}, func(r *rig) {
		sign := func(from int, p ledger.Payment) ledger.Transfer {
			p.Amount = max(p.Amount, 1)
			return p.Sign(g.ChainID(), devKeys[from])
		}
		confirmed := sign(0, ledger.Payment{Fee: 1, ValidUntil: 1})
		r.blockOf(confirmed)
		require.ErrorIs(r, r.refusal(confirmed), ErrNonceUsed)
		require.ErrorIs(r, r.refusal(forged(confirmed)), ErrBadSignature)
		require.ErrorIs(r, r.refusal(pay(1, 0)), ErrBadSignature, "signed for another chain")
		require.ErrorIs(r, r.refusal(sign(1, ledger.Payment{})), ErrFeeTooLow)
		require.ErrorIs(r, r.refusal(sign(1, ledger.Payment{Fee: 1, ValidUntil: 1})), ErrExpired)
		require.ErrorIs(r, r.refusal(sign(1, ledger.Payment{Fee: 1, Nonce: MaxNonceAhead})), ErrNonceTooFar)
		require.ErrorIs(r, r.refusal(sign(1, ledger.Payment{Fee: 1, Amount: balance})), ErrInsufficientFunds)
		require.ErrorIs(r, r.refusal(sign(1, ledger.Payment{Fee: 1 << 63, Amount: 1 << 63})), ErrInsufficientFunds)
		require.NoError(r, r.refusal(sign(1, ledger.Payment{Fee: 1, Amount: balance - 1, ValidUntil: 2})))
		require.ErrorIs(r, r.refusal(sign(1, ledger.Payment{Fee: 1, Nonce: 1})), ErrInsufficientFunds)
	})
}

func TestAPendingTransferSaysWhatItWaitsFor(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		last, all := pay(0, 2), sign(0, ledger.Payment{Nonce: 1, Amount: spendable})
		expect := func(wait Wait, nonce uint64) {
			pending, _ := r.pending(0, last)
			require.Equal(r, Pending{Transfer: last, Wait: wait, Nonce: nonce}, pending)
		}
		r.submit(0, last, all)
		expect(WaitNonce, 0)
		r.submit(0, pay(0, 0))
		expect(WaitFunds, 1)
		r.blockOf(sign(1, ledger.Payment{To: key(0), Amount: 2 * (1 + leastFee)}))
		expect(WaitBlock, 0)
		require.Len(r, r.block(), 3)
	})
}

func TestOnlyWhatCanNeverBeConfirmedIsRejected(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		o := r.gateways[0]
		winner, loser := pay(0, 0), sign(0, ledger.Payment{Amount: 2})
		justInTime, late := sign(1, ledger.Payment{ValidUntil: 2}), sign(2, ledger.Payment{ValidUntil: 2})
		unseen := sign(3, ledger.Payment{ValidUntil: 3})
		r.submit(0, loser, winner, justInTime, late, unseen)

		// The ledger is ahead of every block by the time the outbox hears of it, and block 3 is skipped.
		blocks := []*ledger.Block{r.commit(r, winner), r.commit(r, justInTime), r.commit(r, unseen), r.commit(r)}
		for _, block := range slices.Delete(blocks, 2, 3) {
			o.Committed(block)
		}
		for _, t := range []ledger.Transfer{loser, late} {
			require.Equal(r, t, o.Rejected(t.ID(genesis.ChainID())))
		}
		for _, t := range []ledger.Transfer{winner, justInTime, unseen} {
			require.Nil(r, o.Rejected(t.ID(genesis.ChainID())))
		}
		require.Zero(r, o.Len())
	})
}

func TestInCalmRunningEachTransferIsSentOnce(t *testing.T) {
	for _, interval := range []time.Duration{100 * time.Millisecond, 2 * time.Second} {
		withRig(t, options{}, func(r *rig) {
			r.interval = interval
			r.setDelay(120 * time.Millisecond)
			var again atomic.Int32
			var unowed sync.Map
			r.setTamper(func(frame []byte) []byte {
				m, _ := decode(frame)
				for _, t := range m.transfers {
					if !m.owed {
						unowed.Store(string(t), true)
					} else if _, sent := unowed.LoadAndDelete(string(t)); sent {
						again.Add(1)
					}
				}
				return frame
			})
			r.submit(0, pay(1, 7)) // queued for good
			const rounds = 30
			for nonce := uint64(0); nonce < 2*rounds; nonce += 2 {
				r.submit(0, pay(0, nonce+1))
				r.submit(1, pay(0, nonce))
				r.block()
			}
			r.block()
			require.Equal(r, 1, r.gateways[0].Len()+r.gateways[1].Len())
			// Blocks that come faster than a frame leave a transfer queued, and it is sent once more when it is owed.
			require.Equal(r, 2*rounds+1, r.sent()-int(again.Load()))
			require.True(r, again.Load() == 0 || interval < time.Second && again.Load() < rounds)
		})
	}
}

func TestAfterAHandOffEverythingArrivesAtOnceOldestFirstAndWhatCannotExecuteLast(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		junk, honest := pay(7, 5), []ledger.Transfer{pay(3, 0), pay(1, 0), pay(2, 0), pay(0, 0)}
		r.submit(0, junk)
		for range 3 {
			r.block()
		}
		r.submit(0, honest...)
		r.settle()
		var arrived []ledger.Transfer
		r.setTamper(func(frame []byte) []byte {
			m, _ := decode(frame)
			arrived = append(arrived, m.transfers...)
			return frame
		})
		r.handOff(0)
		r.settle()
		require.Equal(r, append(honest, junk), arrived)
		require.Equal(r, 5, r.pool.Len())
	})
}

func TestEveryProducerOnStandbyHoldsEverythingBeforeItsTurn(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.submit(0, payments(0, 0, 3)...)
		r.settle()
		names := []ledger.Key{{'h', 0}, {'h', 1}, {'h', 2}, {'h', 3}, {'h', 4}}
		pools := append(r.standBy(names...), r.pool)
		r.submit(0, pay(1, 0))
		r.settle()
		require.Equal(r, len(pools)*4, r.sent())

		r.turn.Attempt++
		r.gateways[0].Direct(r.turn, names[2], append(names, r.producer)...)
		r.submit(0, pay(2, 0))
		r.settle()
		require.Equal(r, len(pools)*5, r.sent(), "a hand-off sends nothing twice")
		for _, pool := range pools {
			require.Equal(r, 5, pool.Len())
		}
	})
}

func TestAHandOffRepeatsTheBacklogOnlyAfterItsFirstBlock(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		next := ledger.Key{'h'}
		r.standBy(next)
		r.submit(0, payments(0, 0, 3)...)
		r.settle()
		forgetful := r.standBy(next)[0]
		before := r.sent()
		r.turn.Attempt++
		r.gateways[0].Direct(r.turn, next, r.producer)
		r.settle()
		require.Equal(r, before, r.sent())
		r.blockOf()
		r.settle()
		require.Equal(r, 3, forgetful.Len())
	})
}

func TestQueuedTransfersThatAProducerDroppedAreSentAgainOnceInItsTurn(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		const spread = 20
		r.submit(0, pay(1, 1)) // which waits for ever
		for nonce := range uint64(spread) {
			r.submit(int(nonce%2), pay(0, nonce))
		}
		r.settle()
		r.restartProducer(ample)
		r.turn.Attempt++
		for _, gateway := range r.gateways {
			gateway.Direct(r.turn, r.producer)
		}
		require.Empty(r, r.block())
		require.Len(r, r.block(), spread)
		before := r.sent()
		for range 3 * overdueBlocks {
			r.block()
		}
		require.Equal(r, before, r.sent())
	})
}

func TestASilentStandbyHoldsUpNeitherTheProducerNorItsOwnTurn(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.gateways[0].Direct(r.turn, r.producer, ledger.Key{'h'})
		for nonce := range uint64(5) {
			r.submit(0, pay(0, nonce))
			r.settle()
			require.Equal(r, 1, r.pool.Len())
			r.block()
		}

		r.submit(0, payments(1, 0, 3)...)
		r.settle()
		next := r.standBy(ledger.Key{'h'})[0] // it wakes, and takes over
		r.turn.Attempt++
		r.gateways[0].Direct(r.turn, ledger.Key{'h'})
		r.settle()
		require.Equal(r, 3, next.Len())
	})
}

func TestAProducerThatReconnectsGetsEverythingAtOnce(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.submit(0, payments(0, 0, 3)...)
		r.settle()
		r.restartProducer(0)
		r.gateways[0].Up(r.producer)
		r.settle()
		require.Equal(r, 3, r.pool.Len())
	})
}

func TestALostFrameIsSentAgainWithoutWaitingForABlock(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.setTamper(func([]byte) []byte { return nil })
		r.submit(0, pay(0, 0))
		r.settle()
		r.setTamper(nil)
		r.submit(0, pay(1, 0))
		r.pass(ackWait + 2*reviewEvery)
		require.Equal(r, 2, r.pool.Len())
		require.Equal(r, 3, r.sent())
	})
}

func TestSeveralLostFramesDoNotSilenceAProducerThatHasAnsweredSince(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.setTamper(func([]byte) []byte { return nil })
		for nonce := range uint64(5) {
			r.submit(0, pay(0, nonce))
			r.pass(2 * reviewEvery)
		}
		r.setTamper(nil)
		r.submit(0, pay(1, 0))
		r.pass(ackWait + 2*reviewEvery)
		require.Equal(r, 6, r.pool.Len())
	})
}

func TestWhatTheProducerEvictedIsSentAgainOnceItCanExecute(t *testing.T) {
	withRig(t, options{pool: 20}, func(r *rig) {
		r.submit(0, payments(0, 1, 10)...)
		r.settle()
		r.inject(0, payments(funded, 0, 10)...)
		r.submit(1, pay(0, 0))
		require.Len(r, r.block(), 1)
		require.Len(r, r.block(), 10)
		require.Zero(r, r.gateways[0].Len())
	})
}

func TestABacklogGoesNoFasterThanItIsAcknowledged(t *testing.T) {
	var owed, none list[entry]
	const backlog = 5 * window
	owner := new(sender)
	for nonce := range uint64(backlog) {
		e := &entry{sender: owner, nonce: nonce}
		owed.pushBack(&e.ordered, e)
	}
	f := newForwarder(ledger.Key{'p'}, [...]*list[entry]{new(list[entry]), &owed, &none, &none}, moment{})
	send := func(now moment) (serials []uint64, count int) {
		for m := f.nextBatch(now, budget.Gateway{}); len(m.transfers) > 0; m = f.nextBatch(now, budget.Gateway{}) {
			serials, count = append(serials, m.serial), count+len(m.transfers)
		}
		return serials, count
	}
	_, count := send(moment{})
	require.Equal(t, window, count)

	now := moment{time: ackWait}
	f.expire(now)
	serials, count := send(now)
	require.Equal(t, maxBatchTransfers, count, "a silent producer is only probed")
	require.Zero(t, f.batches[0].entries[0].nonce)

	total := count
	for len(serials) > 0 {
		for _, serial := range slices.Backward(serials) {
			f.acknowledged(serial, false, now)
		}
		serials, count = send(now)
		require.LessOrEqual(t, count, window)
		total += count
	}
	require.Equal(t, backlog, total)
}

func TestJunkCannotShutOutHonestTransfers(t *testing.T) {
	withRig(t, options{outbox: 40}, func(r *rig) {
		r.submit(0, payments(0, 1, 20)...)
		require.ErrorIs(r, r.refusal(pay(0, 21)), ErrOverloaded)
		r.submit(0, payments(1, 0, 20)...)
		require.ErrorIs(r, r.refusal(pay(2, 0)), ErrOverloaded)
		r.blockSize = 0
		r.setTamper(func([]byte) []byte { return nil })
		for range queuedBlocks {
			r.block()
		}
		r.submit(0, payments(2, 0, 20)...) // in place of the junk, now that it is old
		require.ErrorIs(r, r.refusal(pay(3, 0)), ErrOverloaded)
		for _, t := range payments(1, 0, 20) {
			_, held := r.pending(0, t)
			require.True(r, held)
		}
	})
}

func TestBulkSendersCannotShutOutWallets(t *testing.T) {
	const capacity = deepQueue * 4 / 3
	withRig(t, options{outbox: capacity}, func(r *rig) {
		r.submit(0, payments(0, 0, deepQueue)...)
		require.ErrorIs(r, r.refusal(pay(0, deepQueue)), ErrOverloaded)
		r.submit(0, pay(1, 0))
	})
}

func TestConcurrentCallersGetTheirOwnVerdicts(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		var callers sync.WaitGroup
		errs := make([]error, 300)
		for i, t := range payments(0, 0, len(errs)) {
			if i%3 == 0 {
				t = forged(t)
			}
			callers.Go(func() { errs[i] = r.refusal(t) })
		}
		callers.Wait()
		for i, err := range errs {
			require.Equal(r, i%3 == 0, err != nil)
		}
	})
}

func TestNoAcceptedTransferIsDroppedOnTheWay(t *testing.T) {
	var transfers []ledger.Transfer
	for account := range 4 {
		transfers = append(transfers, payments(account, 0, 10<<account)...)
	}
	junk := payments(funded, 0, 30)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			const poolSize = 30
			withRig(t, options{pool: poolSize}, func(r *rig) {
				random, loss := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
				r.setDelay(100 * time.Millisecond)
				r.setTamper(func(frame []byte) []byte {
					if loss.IntN(4) == 0 {
						return nil
					}
					return frame
				})
				for _, i := range random.Perm(len(transfers)) {
					r.submit(random.IntN(2), transfers[i])
					switch random.IntN(30) {
					case 0:
						r.handOff(poolSize)
					case 1:
						r.restartProducer(poolSize)
					case 2:
						r.inject(0, junk...)
					case 3, 4:
						r.block()
					}
				}
				for blocks := 0; r.gateways[0].Len()+r.gateways[1].Len() > 0; blocks++ {
					require.Less(r, blocks, 300)
					r.block()
				}
				for account := range 4 {
					state, _ := r.Account(key(account))
					require.EqualValues(r, 10<<account, state.Nonce)
				}
			})
		})
	}
}

// A sponsor that is a block behind finds a transfer unfunded, and acknowledges it all the same. It must be sent again,
// however busy its own gateway is.
func TestWhatASponsorDroppedIsSentAgainByABusyGateway(t *testing.T) {
	for name, perSecond := range map[string]int{"at half of the promised rate": 200, "at twice the promised rate": 800} {
		t.Run(name, func(t *testing.T) {
			withRig(t, options{}, func(r *rig) {
				r.promise(400)
				name, behind := ledger.Key{'s', 0}, newLedger(r, genesis)
				defer behind.Close()
				behind.settings.Store(r.settings.Load())
				sponsor := NewOutbox(Config{Genesis: genesis, Ledger: behind, Network: port{r, name}})
				r.start(name, func(from ledger.Key, frame []byte) { sponsor.ReceiveDetoured(from, true, frame) }, func(ctx context.Context) error { return sponsor.Run(ctx) })
				sponsor.Direct(r.turn, r.producer)
				r.gateways[0].Direct(r.turn, ledger.Key{})
				r.gateways[0].Detour(name)

				funding, spending := sign(1, ledger.Payment{To: key(funded), Amount: 100}), pay(funded, 0)
				r.blockOf(funding)
				r.submit(0, spending)
				r.pass(37 * time.Millisecond)
				sponsor.Committed(behind.commit(r, funding))

				var next uint64
				busyFor := func(quarters int) {
					for range quarters {
						next = r.offer(1, 0, next, perSecond/4)
						r.pass(250 * time.Millisecond)
					}
				}
				for range 15 {
					busyFor(6)
					sealed := take(r.pool, r.Draft(), ample)
					if slices.ContainsFunc(sealed, func(t ledger.Transfer) bool { return t.From() == key(funded) }) {
						return
					}
					busyFor(2) // while the block is signed
					sponsor.Committed(behind.commit(r, r.blockOf(sealed...)...))
				}
				pending, _ := r.gateways[0].Lookup(spending.ID(genesis.ChainID()))
				require.Failf(r, "stranded", "after 15 blocks with room it still waits for a %v, %v after it was accepted", pending.Wait, pending.Age)
			})
		})
	}
}

func TestTheFarthestGatewaysLinkCarriesALargePromise(t *testing.T) {
	const rate = 150_000
	s := newStage(t, 0)
	next := *s.settings.Load()
	next.PromisedRate = rate
	s.settings.Store(&next)
	s.block()
	s.outbox.addAs(1, run(0, budget.MostWindow, 0))
	s.outbox.flush(false)
	require.GreaterOrEqual(t, s.outbox.forwarders[0].inFlight, int(rate*budget.WidestRoundTrip.Seconds()))
	require.Greater(t, s.outbox.pending.capacity, int(rate*budget.LeastRoom.Seconds()))
}

func TestAForgeryAnywhereInALargeCallSpoilsNoOtherTransfer(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		transfers := payments(0, 0, 2*ledger.BatchSize+3)
		want := make([]error, len(transfers))
		for _, place := range []int{pieceTransfers + 1, len(transfers) - 1} {
			transfers[place], want[place] = forged(transfers[place]), ErrBadSignature
		}
		require.Equal(r, want, r.gateways[0].Submit(r.Context(), transfers))
	})
}
