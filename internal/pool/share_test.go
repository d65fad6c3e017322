package pool

import (
	"slices"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/budget"
	"github.com/tallyport/quillway/ledger"
)

func TestAProducerTakesNothingFromAPeerThatIsNotListed(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.inject(listed, pay(0, 0))
		r.claim(listed, forged(pay(1, 0)))
		var checked dto.Metric
		require.NoError(r, r.pool.metrics.checked.Write(&checked))
		require.Zero(r, checked.GetCounter().GetValue())
		require.Zero(r, r.pool.Len())
	})
}

func TestWhatIsOwedGoesFirstAndGatewaysTakeTurns(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.inject(0, pay(0, 0), pay(1, 0))
		r.inject(1, pay(6, 0))
		r.claim(0, pay(2, 0), pay(3, 0), pay(4, 0))
		r.claim(1, pay(5, 0))
		require.Equal(r, []ledger.Transfer{pay(2, 0), pay(5, 0), pay(3, 0), pay(4, 0), pay(0, 0), pay(6, 0), pay(1, 0)}, r.block())
	})
}

func TestSpareTransfersLeaveRoomInTheBlockForOwedOnes(t *testing.T) {
	for _, spareRoom := range []Room{{20, ample}, {ample, 20 * ledger.MinTransferBytes}} {
		withRig(t, options{}, func(r *rig) {
			r.inject(0, payments(0, 0, 100)...)
			d := r.Draft()
			require.Len(r, r.takeWithin(d, Room{80, ample}, spareRoom), 20)
			r.claim(1, payments(2, 0, 10)...)
			r.claim(0, payments(0, 0, 22)...) // picked since they were first sent
			require.ElementsMatch(r, append(payments(2, 0, 10), payments(0, 20, 2)...), r.takeWithin(d, Room{60, ample}, Room{}))
		})
	}
}

func TestWhoeverComesFirstLeavesRoomInThePoolForAnotherGateway(t *testing.T) {
	withRig(t, options{pool: 80}, func(r *rig) {
		r.inject(0, payments(1, 0, 100)...)
		r.inject(1, payments(2, 0, 10)...)
		require.Equal(r, 80, r.pool.Len())
		r.claim(0, payments(3, 0, 10)...)
		require.Subset(r, r.block(), append(payments(2, 0, 10), payments(3, 0, 10)...))
	})
}

func TestAGatewaysJunkEvictsOnlyItsOwn(t *testing.T) {
	withRig(t, options{pool: 80}, func(r *rig) {
		r.inject(0, pay(0, 1))
		r.inject(1, payments(funded, 0, 200)...)
		r.inject(1, pay(1, 0))
		r.inject(0, pay(0, 0))
		require.ElementsMatch(r, []ledger.Transfer{pay(0, 0), pay(0, 1), pay(1, 0)}, r.block())
	})
}

// The gateway is a block ahead, and has seen the nonce that the producer has not.
func TestJunkNeverEvictsWhatIsOwed(t *testing.T) {
	withRig(t, options{pool: 80}, func(r *rig) {
		r.claim(0, payments(0, 1, 30)...)
		r.inject(1, payments(funded, 0, 200)...)
		r.inject(0, payments(funded+1, 0, 200)...)
		r.blockOf(pay(0, 0))
		require.Equal(r, payments(0, 1, 30), r.block())
	})
}

func TestALyingGatewayIsOwedNoMoreThanTwiceItsPromise(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		const rate = 10
		r.promise(rate)
		var next uint64
		for range 10 {
			r.pass(r.interval)
			r.claim(0, payments(0, next, 100)...)
			next += uint64(len(r.blockOf(r.takeWithin(r.Draft(), Room{ample, ample}, Room{})...)))
		}
		require.EqualValues(r, rate*budget.ClaimDepth.Seconds()+2*rate*9*r.interval.Seconds(), next)
	})
}

func TestWhatWasOwedAndNeverExecutesDoesNotPileUp(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		const rate = 10
		r.promise(rate)
		for round := range uint64(30) {
			r.claim(0, payments(funded, round*2*rate, 2*rate)...)
			r.block()
		}
		require.Equal(r, rate*12, r.pool.Len())
	})
}

// A listed gateway blames the producer for what waits, so a sender must have no way to make it wait.
func TestSendingElsewhereFirstCannotHoldBackAnOwedTransfer(t *testing.T) {
	replacements := func(amount uint64) (all []ledger.Transfer) {
		for i := range uint64(maxReplacements) {
			all = append(all, sign(1, ledger.Payment{Amount: amount + i}))
		}
		return all
	}
	for name, first := range map[string][]ledger.Transfer{"the same": {pay(1, 0)}, "rivals": replacements(2), "unfunded replacements": replacements(balance + 1)} {
		withRig(t, options{}, func(r *rig) {
			r.blockSize = 1
			r.inject(0, append(payments(0, 0, 10), first...)...)
			r.submit(0, pay(1, 0))
			require.Equal(r, key(1), r.block()[0].From(), name)
		})
		withRig(t, options{}, func(r *rig) { // at a lying gateway, behind all else that it calls owed
			r.blockSize = 2
			r.claim(0, append([]ledger.Transfer{pay(2, 0), pay(3, 0), pay(4, 0), pay(5, 0)}, first...)...)
			r.submit(0, pay(1, 0))
			require.Equal(r, key(1), r.block()[1].From(), name)
		})
	}
}

func TestReplacementsAtOneListedGatewayCannotHoldBackAnothersTransfer(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		for i := range uint64(maxReplacements) {
			r.submit(0, sign(0, ledger.Payment{Nonce: 1, Amount: spendable - i}))
		}
		r.settle()
		first := sign(0, ledger.Payment{Amount: 100})
		r.submit(1, first, pay(0, 1))
		require.Equal(r, []ledger.Transfer{first, pay(0, 1)}, r.block())
	})
}

func TestABusySendersOldTransfersDoNotWaitForAWholeBacklog(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		old := payments(0, 0, 100)
		r.inject(0, old...)
		for from := 1; from < funded; from++ {
			r.inject(0, payments(from, 0, 200)...)
		}
		r.blockSize = 2 * len(old)
		block := r.block()
		require.Subset(r, block, old)
		require.Contains(r, block, pay(funded-1, 0))
	})
}

func TestABusyGatewaysOldBacklogGoesFirstAndStillLeavesTheOthersAShare(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.claim(0, payments(0, 0, 700)...)
		r.claim(0, payments(0, 700, 700)...)
		r.pass(time.Second)
		r.claim(1, payments(1, 0, 200)...)
		r.submit(0, payments(2, 0, 200)...)
		r.pass(time.Second)
		r.blockSize = 40
		require.ElementsMatch(r, slices.Concat(payments(0, 0, 20), payments(1, 0, 10), payments(2, 0, 10)), r.block())
	})
}

func (r *rig) submitAs(client uint64, transfers ...ledger.Transfer) []error {
	return r.gateways[0].SubmitFrom(r.Context(), transfers, slices.Repeat([]Client{{ID: client}}, len(transfers)))
}

func TestAClientThatFillsAnOutboxShutsOutOnlyItself(t *testing.T) {
	withRig(t, options{outbox: 80}, func(r *rig) {
		require.ErrorIs(r, r.submitAs(1, payments(0, 0, 100)...)[70], ErrOverloaded)
		require.NoError(r, r.submitAs(2, pay(1, 0))[0])
	})
}

func TestAClientsQueuedTransfersMakeWayAtOnceForASmallerClients(t *testing.T) {
	withRig(t, options{outbox: 80}, func(r *rig) {
		require.NoError(r, r.submitAs(2, pay(1, 1))[0])
		require.ErrorIs(r, r.submitAs(1, payments(0, 1, 100)...)[99], ErrOverloaded)
		require.NoError(r, r.submitAs(2, pay(1, 2))[0])
		_, kept := r.pending(0, pay(1, 1))
		require.True(r, kept)
		checkPendingSet(r, r.gateways[0].pending)
	})
}

// Replacements that come after a block's seal, and expire with that block, can never execute.
func TestExpiringReplacementsCannotMakeAListedGatewayComplain(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		for i := range uint64(maxReplacements) {
			r.submit(1, sign(0, ledger.Payment{Amount: 1 + i, ValidUntil: 1}))
		}
		r.settle()
		lasting := sign(0, ledger.Payment{Amount: 100})
		r.submit(0, lasting)
		r.settle()
		r.blockOf()
		require.Equal(r, []ledger.Transfer{lasting}, r.block())
	})
}

func TestAListedGatewayThatIsABlockAheadCanRenewItsExpiredReplacements(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		for i := range uint64(maxReplacements) {
			r.inject(0, sign(0, ledger.Payment{Amount: 1 + i, ValidUntil: 1}))
		}
		lasting := sign(0, ledger.Payment{Amount: 100})
		r.inject(0, lasting)
		r.blockOf()
		require.Equal(r, []ledger.Transfer{lasting}, r.block())
	})
}

func TestAListedGatewaysReplacementsAreBounded(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		for amount := range uint64(2 * maxSourceReplacements) {
			r.inject(0, sign(0, ledger.Payment{Amount: 1 + amount}))
		}
		require.Equal(r, maxSourceReplacements, r.pool.Len())
	})
}

// Transfers that were executable when they came can be stranded by a twin, and so fill more than the half that is for queued ones.
func TestStrandedTransfersDoNotShutOutABulkSender(t *testing.T) {
	const capacity = 4 * deepQueue
	withRig(t, options{outbox: capacity, pool: capacity}, func(r *rig) {
		var drains []ledger.Transfer
		for stranger := range 4 {
			r.submitAs(1, payments(stranger, 0, deepQueue*3/4)...)
			drains = append(drains, sign(stranger, ledger.Payment{Amount: spendable}))
		}
		r.settle()
		r.blockOf(drains...)
		bulk := payments(4, 0, 2*deepQueue)
		require.Equal(r, make([]error, len(bulk)), r.submitAs(2, bulk...))
		require.Len(r, r.block(), len(bulk))
	})
}

// A gateway counts again on transfers that a twin had stranded. The producer still holds them, as its oldest owed.
func TestWhatIsOwedAfreshIsNotTrimmedAsOld(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		const rate = 10
		r.promise(rate)
		stranded := payments(0, 1, 5)
		r.claim(0, stranded...)
		r.claim(0, payments(funded, 0, rate*12-len(stranded))...)
		r.pass(r.interval)
		r.claim(0, append(payments(0, 0, 1), stranded...)...)
		require.Equal(r, payments(0, 0, 6), r.block())
	})
}

// The gateway that had queued most has nothing left after a block, so the room must come from the next.
func TestAfterABlockAPoolStillMakesRoomAtTheCostOfWhoeverQueuesMost(t *testing.T) {
	withRig(t, options{pool: 100}, func(r *rig) {
		r.inject(0, payments(0, 1, 26)...)
		r.inject(1, payments(1, 1, 24)...)
		r.claim(1, payments(2, 1, 26)...) // owed, so these never make way
		r.blockOf(payments(0, 0, 27)...)
		r.pool.Receive(ledger.Key{'g', 0}, message{kind: kindBatch, transfers: payments(3, 1, 1)}.encode())
		r.settle()
		r.blockOf(pay(3, 0))
		require.Equal(r, payments(3, 1, 1), r.block())
	})
}
