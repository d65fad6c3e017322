package pool

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/budget"
	"github.com/tallyport/quillway/ledger"
)

const capacity = 3 * fullBlock // of the chain, in each block

// withFlood runs a test once client 1 has overloaded the first gateway for some blocks. Each call of block goes on with that.
func withFlood(t *testing.T, test func(r *rig, block func())) {
	withRig(t, options{}, func(r *rig) {
		r.promise(promisedRate)
		r.blockSize = capacity
		var next uint64
		offer := func() { next = r.offer(1, 0, next, 2*capacity) }
		block := func() {
			require.Len(r, r.block(), capacity)
			offer()
		}
		for offer(); !r.gateways[0].Shedding(); {
			require.Less(r, next, uint64(20*capacity))
			block()
		}
		test(r, block)
	})
}

func TestInFullBlocksAnOutboxHoldsThreeBlocksWorthAndStillFillsThem(t *testing.T) {
	withFlood(t, func(r *rig, block func()) {
		for range 10 {
			block()
		}
		require.Equal(r, 3*capacity, r.gateways[0].Len())
	})
}

func TestAFloodIsRefusedBeforeItsSignaturesAreChecked(t *testing.T) {
	withFlood(t, func(r *rig, _ func()) {
		require.ErrorIs(r, r.submitAs(1, forged(pay(1, 0)))[0], ErrOverloaded)
	})
}

func TestNewAccountsWinAFloodNoMoreRoomAndOtherClientsAreNotRefused(t *testing.T) {
	withFlood(t, func(r *rig, _ func()) {
		for from := 1; from < 4; from++ {
			require.True(r, r.gateways[0].Refuses(pay(from, 0), Client{ID: 1}))
			require.Zero(r, r.offer(1, from, 0, 1))
		}
		for wallet := range uint64(50) {
			require.EqualValues(r, (wallet+1)*walletEntries, r.offer(2+wallet, 4, wallet*walletEntries, walletEntries))
		}
	})
}

func TestWhatIsHeldOrSpentIsNeverRefusedForLoad(t *testing.T) {
	withFlood(t, func(r *rig, _ func()) {
		account, _ := r.Account(key(0))
		for _, nonce := range []uint64{account.Nonce - 1, account.Nonce} {
			require.False(r, r.gateways[0].Refuses(pay(0, nonce), Client{ID: 1}))
			require.NotErrorIs(r, r.submitAs(1, pay(0, nonce))[0], ErrOverloaded)
		}
	})
}

func TestAHoleInASendersNoncesCanBeFilledButWinsNoMoreThanASecondShare(t *testing.T) {
	withFlood(t, func(r *rig, _ func()) {
		require.NoError(r, r.submitAs(2, pay(1, 10*capacity))[0])
		tail, middle := r.offer(3, 2, 0, 3*capacity), r.offer(2, 1, 0, 3*capacity)
		require.Greater(r, middle, tail)
		require.LessOrEqual(r, middle, 2*tail)
	})
}

func TestWhatCannotExecuteCountsOnlyAgainstItsOwnClient(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.promise(promisedRate)
		r.blockOf(payments(7, 0, fullBlock)...)
		const room = 8 * promisedRate
		for client := range uint64(10) {
			first := 1 + client*1000
			require.EqualValues(r, int(first)+room, r.offer(10+client, 1, first, 2*room))
		}
		require.EqualValues(r, room, r.offer(1, 0, 0, room))
	})
}

func TestUnlessBlocksAreFullOnlyMemoryBoundsAnOutbox(t *testing.T) {
	withFlood(t, func(r *rig, _ func()) {
		r.blockOf()
		require.Zero(r, r.offer(1, 1, 0, 1))
		r.blockOf()
		require.False(r, r.gateways[0].Shedding())
		require.EqualValues(r, 10*capacity, r.offer(1, 1, 0, 10*capacity))
	})
}

func TestAStepFromRestToTwoThirdsOfCapacityIsNotRefused(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.promise(promisedRate)
		const rate = 4 * fullBlock
		for block, size := uint64(0), fullBlock; block < 10; block, size = block+1, min(3*size, rate*3/2) { // the window opens
			require.Equal(r, (block+1)*rate, r.offer(1, 0, block*rate, rate))
			r.blockSize = size
			r.block()
		}
		require.Zero(r, r.gateways[0].Len())
	})
}

func TestAMinutesOutageAtThePromisedRateIsNotRefused(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.promise(promisedRate)
		r.blockSize = fullBlock
		r.blockOf(payments(7, 0, fullBlock)...)
		for period := range uint64(45) {
			require.Equal(r, (period+1)*promisedEach, r.offer(1, 0, period*promisedEach, promisedEach))
			if period < 30 {
				r.pass(r.interval)
			} else {
				r.block()
				require.Less(r, r.overdue(), waitLimit)
			}
		}
		require.Zero(r, r.gateways[0].Len())
	})
}

func TestASenderWhoseNoncesAreSpreadIsPaidThroughAFlood(t *testing.T) {
	withFlood(t, func(r *rig, block func()) {
		const runs, run = 5, 4 // in each interval
		for round := range uint64(10) {
			for i := range uint64(runs) {
				transfers := payments(1, (round*runs+i)*run, run)
				errs := r.gateways[i%2].SubmitFrom(r.Context(), transfers, slices.Repeat([]Client{{ID: 2}}, run))
				require.Equal(r, make([]error, run), errs)
			}
			block()
		}
		account, _ := r.Account(key(1))
		require.EqualValues(r, 10*runs*run, account.Nonce)
	})
}

func TestOwedTransfersPassSpareOnesOnTheLinkAndInTheChecks(t *testing.T) {
	var owed, spare, none list[entry]
	owner := new(sender)
	f := newForwarder(ledger.Key{'p'}, [...]*list[entry]{new(list[entry]), &owed, &spare, &none}, moment{})
	for range 2 * window {
		e := &entry{sender: owner, executable: true}
		spare.pushBack(&e.state, e)
	}
	fq := newFairQueue()
	for batch := f.nextBatch(moment{}, budget.Gateway{}); len(batch.transfers) > 0; batch = f.nextBatch(moment{}, budget.Gateway{}) {
		fq.put(f.peer, batch, 2*window)
	}
	picked := spare.last.owner
	owed.pushBack(&picked.ordered, picked)
	fq.put(f.peer, f.nextBatch(moment{time: time.Millisecond}, budget.Gateway{}), 2*window)
	_, first := fq.take()
	require.Len(t, first, 1)
	require.True(t, first[0].owed)
}

func TestAFloodThatBeginsInAStallIsRefusedToo(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		const rate, stall = 10, 10 * time.Second
		r.promise(rate)
		r.block()
		r.pass(stall)
		r.submitAs(1, payments(0, 0, 100*rate)...)
		require.Equal(r, rate*int((budget.LeastRoom+stall-r.interval).Seconds()), r.gateways[0].Len())
		require.Equal(r, []error{nil}, r.submitAs(2, pay(1, 0)), "a wallet is never refused for load")
	})
}

// A simple client sends each refused batch again by itself, so its backlog comes in no order, and its share fills with nonces that cannot execute.
func TestABacklogThatIsRetriedInAnyOrderStillDrains(t *testing.T) {
	withFlood(t, func(r *rig, block func()) {
		const size, rounds = 5, 20
		batches, random := slices.Collect(slices.Chunk(payments(1, 0, rounds*capacity), size)), rand.New(rand.NewPCG(1, 0))
		for range rounds {
			random.Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })
			for _, batch := range batches {
				r.submitAs(2, batch...)
			}
			block()
		}
		account, _ := r.Account(key(1))
		const fairPart = rounds * capacity / 2
		require.Greater(r, account.Nonce, uint64(fairPart*2/3), "it was held to a trickle")
	})
}

func TestNoncesNearARunWinOneMoreShareHoweverManyAccountsTheyAreOf(t *testing.T) {
	withFlood(t, func(r *rig, _ func()) {
		const senders, far = 6, 10 * capacity
		for from := 1; from <= senders; from++ {
			require.NoError(r, r.submitAs(2, pay(from, 2*far))[0])
		}
		taken := func(first uint64) (count int) {
			for from := 1; from <= senders; from++ {
				for _, transfer := range payments(from, first, 2*capacity) {
					if r.submitAs(2, transfer)[0] == nil {
						count++
					}
				}
			}
			return count
		}
		const share = 3 * capacity / 2
		require.Equal(r, 2*share, senders+taken(far))
		near := taken(1)
		require.Greater(r, near, share/2)
		require.LessOrEqual(r, near, share)
	})
}

func TestThePromisedRateIsNotRefusedAtAnyBlockInterval(t *testing.T) {
	slow := priced(signers.Genesis())
	slow.BlockIntervalMillis = 10_000
	withRig(t, options{genesis: slow}, func(r *rig) {
		r.promise(promisedRate)
		r.blockOf(payments(7, 0, r.settings.Load().PromisedPerBlock(slow.BlockInterval()))...)
		for nonce := range uint64(10 * promisedRate) {
			r.pass(time.Second / promisedRate)
			require.NoError(r, r.submitAs(1, ledger.Payment{Amount: 1, Fee: leastFee, Nonce: nonce}.Sign(slow.ChainID(), devKeys[0]))[0])
		}
	})
}

// Another address has brought the sender's last nonce, so that all the rest are in the middle.
func TestAClientThatHoldsNothingYetQueuesNoMoreThanThreeSharesInOneBatch(t *testing.T) {
	withFlood(t, func(r *rig, _ func()) {
		const share, senders = 3 * capacity / 2, 6
		var batch []ledger.Transfer
		for from := 1; from <= senders; from++ {
			require.NoError(r, r.submitAs(2, pay(from, 2*share))[0])
			batch = append(batch, payments(from, 1, share-1)...)
		}
		before := r.gateways[0].Len()
		r.submitAs(3, batch...)
		require.LessOrEqual(r, r.gateways[0].Len()-before, 3*share)
	})
}

// While its outbox is shedding, a gateway turns whole batches away by their first transfer.
func TestALateBlockIsNoReasonToTurnWholeBatchesAway(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.promise(10)
		r.block()
		r.pass(3 * r.interval)
		require.Contains(r, r.submitAs(1, payments(0, 0, 1000)...), ErrOverloaded)
		require.False(r, r.gateways[0].Shedding())
	})
}
