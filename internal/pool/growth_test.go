package pool

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

// Simulated time cannot see processor time, so these tests play the orders that would cost most, at the limits.

// A stage is a pool and an outbox that are given the same transfers, with no signatures.
type stage struct {
	*testing.T
	testLedger
	pool   *Pool
	outbox *Outbox
	locks  [2]*watchedLock
	reads  int    // of accounts
	client uint64 // for orders that take many blocks, each of which costs a step for each client
}

func (s *stage) Account(key ledger.Key) (accounts.Account, uint64) {
	s.reads++
	return s.testLedger.Account(key)
}

func (s *stage) Senders(transfers []ledger.Transfer, into []accounts.Account) uint64 {
	s.reads += len(transfers)
	return s.testLedger.Senders(transfers, into)
}

// A watchedLock notes the most entries that left a set, or changed their state, without the lock being let go.
type watchedLock struct {
	sync.Locker
	set               *pendingSet
	count, executable int
	most              int
}

func (w *watchedLock) look() {
	w.most = max(w.most, w.count-w.set.count, w.executable-w.set.executables.length, w.set.executables.length-w.executable)
	w.count, w.executable = w.set.count, w.set.executables.length
}

func (w *watchedLock) Unlock() {
	w.look()
	w.Locker.Unlock()
}

func newStage(t *testing.T, senders int) *stage {
	state, err := accounts.Derive(uint64(senders)+funded, ledger.DevOpening{Keyed: funded, Balance: balance})
	require.NoError(t, err)
	t.Cleanup(state.Close)
	s := &stage{T: t, testLedger: ledgerOn(state, genesis)}
	config := Config{Genesis: genesis, Ledger: s, Network: nowhere{}}
	s.pool, s.outbox = NewPool(config), NewOutbox(config)
	s.outbox.Direct(ledger.Turn{}, ledger.Key{1}, ledger.Key{2}, ledger.Key{3}, ledger.Key{4}, ledger.Key{5}, ledger.Key{6})
	for i, set := range []*pendingSet{s.pool.pending, s.outbox.pending} {
		s.locks[i] = &watchedLock{Locker: set.mu, set: set}
		set.mu = s.locks[i]
	}
	return s
}

func (s *stage) look() {
	for _, lock := range s.locks {
		lock.look()
	}
}

// add gives each transfer a client of its own, unless the stage has only one.
func (s *stage) add(transfers ...ledger.Transfer) {
	for batch := range slices.Chunk(transfers, maxBatchTransfers) {
		s.pool.add(ledger.Key{'g'}, false, batch)
		s.outbox.mu.Lock()
		for _, t := range batch {
			_ = s.outbox.admitUnsigned(t, Client{ID: cmp.Or(s.client, uint64(1+s.outbox.pending.count))})
		}
		s.outbox.mu.Unlock()
		s.look()
	}
}

func (s *stage) block(transfers ...ledger.Transfer) {
	block := s.commit(s, transfers...)
	s.pool.Committed(block)
	s.outbox.Committed(block)
	s.look()
}

func (s *stage) holds(executable, queued int) {
	s.Helper()
	for _, lock := range s.locks {
		require.Equal(s, [2]int{executable, queued}, [2]int{lock.set.executables.length, lock.set.queued.length})
	}
}

// run returns one sender's nonces from first up to end.
func run(first, end int, validUntil uint64) (transfers []ledger.Transfer) {
	for nonce := first; nonce < end; nonce++ {
		transfers = append(transfers, unsigned(key(0), key(1), 1, uint64(nonce), validUntil))
	}
	return transfers
}

func falling(transfers []ledger.Transfer) []ledger.Transfer {
	slices.Reverse(transfers)
	return transfers
}

var hostileOrders = map[string]func(s *stage, n int){
	"falling nonces behind a gap expire together": func(s *stage, n int) {
		s.add(run(1, 2, 0)...)
		s.add(falling(run(2, n, 1))...)
		s.holds(0, n-1)
		s.block()
		s.holds(0, 1)
	},
	"one transfer frees a deep queue, and one twin strands it": func(s *stage, n int) {
		s.add(falling(run(0, n, 0))...)
		s.holds(n, 0)
		s.block(unsigned(key(0), key(1), spendable, 0, 0))
		s.holds(0, n-1)
		s.block(unsigned(key(1), key(0), balance, 0, 0))
		s.holds(n-1, 0)
	},
	"the head of a deep run expires": func(s *stage, n int) {
		s.add(append(run(0, 1, 1), run(1, n, 0)...)...)
		s.block()
		s.holds(0, n-1)
	},
	"a block that was never shown spends a deep run": func(s *stage, n int) {
		s.add(run(0, n, 0)...)
		s.commit(s, run(0, n, 0)...)
		s.block()
		s.holds(0, 0)
	},
	"many senders are taken, given back and confirmed": func(s *stage, n int) {
		transfers := make([]ledger.Transfer, n)
		for i := range transfers {
			transfers[i] = unsigned(ledger.IdleAccount(uint64(funded+i)), key(0), 1, 0, 0)
		}
		s.add(transfers...)
		require.Len(s, take(s.pool, s.Draft(), ample), n)
		s.pool.Rewind()
		s.block(take(s.pool, s.Draft(), ample)...)
		s.holds(0, 0)
	},
	"a sender's refs are taken, given back and confirmed": func(s *stage, n int) {
		s.block()
		s.add(refs(n, 1, func(int) claim { return claim{since: 1} })...)
		require.Len(s, take(s.pool, s.Draft(), ample), n)
		s.pool.Rewind()
		s.block(take(s.pool, s.Draft(), ample)...)
		s.holds(0, 0)
	},
	"refs are stranded, and many small payments free one each": func(s *stage, n int) {
		s.client = 1
		s.block()
		s.add(refs(n, 1, func(int) claim { return claim{since: 1} })...)
		s.block(unsigned(key(0), key(1), spendable, 0, 0))
		s.holds(0, n)
		for i := range n / 256 {
			s.block(unsigned(key(1), key(0), 1+leastFee, uint64(i), 0))
		}
		s.holds(n/256, n-n/256)
	},
	"claims of many heights and nonces come true one by one": func(s *stage, n int) {
		s.client = 1
		s.add(refs(n, 1, func(i int) claim { return claim{uint64(n - i), uint64(n - i - 1)} })...)
		for i := range n / 256 {
			s.block(unsigned(key(0), key(1), 1, uint64(i), 0))
		}
		s.holds(n/256, n-n/256)
	},
	"a deep queue of refs lapses in one block": func(s *stage, n int) {
		s.shrinkWindow(2)
		s.block()
		s.add(refs(n, 1, func(int) claim { return claim{since: 1} })...)
		s.block(withRef(key(0), key(1), 1, uint64(n), claim{since: 1}))
		s.block()
		s.holds(n, 0)
		s.block()
		s.holds(0, 0)
	},
}

// refs returns one sender's payments, each with a ref of its own.
func refs(count int, amount uint64, claimOf func(int) claim) (transfers []ledger.Transfer) {
	for i := range count {
		transfers = append(transfers, withRef(key(0), key(1), amount, uint64(i), claimOf(i)))
	}
	return transfers
}

func TestNoOrderOfTransfersHoldsALockForLongOrCostsMoreThanInProportion(t *testing.T) {
	const scale = 16 // by which the cost of each transfer would grow if it grew with the queue
	for name, play := range hostileOrders {
		t.Run(name, func(t *testing.T) {
			each := func(n int) time.Duration {
				s := newStage(t, n)
				spent := threadTime(t, func() { play(s, n) })
				for _, lock := range s.locks {
					require.LessOrEqual(t, lock.most, 2*pieceSteps)
				}
				return spent / time.Duration(n)
			}
			few := each(MaxNonceAhead / scale)
			if testing.Short() {
				return
			}
			many := each(MaxNonceAhead)
			t.Logf("%v for each transfer in a short queue, and %v in the longest", few, many)
			require.Less(t, many, few*scale/3)
		})
	}
}

// threadTime is the processor time of the calling goroutine, which other work on the machine does not stretch much.
func threadTime(t *testing.T, work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before))
	work()
	require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after))
	return time.Duration(after.Nano() - before.Nano())
}

func TestABlockCostsNothingForTheEntriesThatItLeavesAlone(t *testing.T) {
	s := newStage(t, 0)
	s.settings.Load().Reserve = 10 // so that judging any of these transfers reads its receiver's account
	s.block()
	s.add(run(0, 10*pieceSteps, 0)...)
	s.reads = 0
	s.block(append(run(0, 1, 0), unsigned(key(2), key(0), 1, 0, 0))...)
	s.holds(10*pieceSteps-1, 0)
	require.Less(t, s.reads, 10)
}
