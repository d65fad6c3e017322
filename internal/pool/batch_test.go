package pool

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestATransferWhoseBlockCameWhileItWaitedForTheLockIsNotHeld(t *testing.T) {
	s := newStage(t, 0)
	arrivals := prepare(s, run(0, 1, 0))
	s.block(run(0, 1, 0)...)
	s.outbox.mu.Lock()
	defer s.outbox.mu.Unlock()
	require.ErrorIs(t, s.outbox.admit(&arrivals[0], Client{}, moment{}), ErrNonceUsed)
}

func TestAnOldReadingDoesNotUndoWhatWasLearntAfterAGapInTheBlocks(t *testing.T) {
	s := newStage(t, 0)
	s.add(run(0, 1, 0)...)
	s.commit(t)
	afterGap := s.commit(t)
	arrivals := prepare(s, run(0, 1, 0))
	s.commit(t, run(0, 1, 0)...)
	s.outbox.Committed(afterGap)
	s.outbox.mu.Lock()
	defer s.outbox.mu.Unlock()
	require.ErrorIs(t, s.outbox.admit(&arrivals[0], Client{}, moment{}), ErrNonceUsed)
}

// The sender's run is worked out in pieces, and the block that pays it is settled between two of them.
func TestAPaymentThatComesWhileARunIsWorkedOutIsNotMissed(t *testing.T) {
	const depth = 3 * pieceSteps
	s := newStage(t, 0)
	s.pool.add(ledger.Key{'g'}, false, append(run(1, depth, 0), unsigned(key(0), key(1), spendable, depth, 0)))
	s.pool.pending.mu = &interruptedLock{&s.pool.mu, func() { s.pool.Committed(s.commit(t, unsigned(key(2), key(0), depth*(1+leastFee), 0, 0))) }}
	s.pool.add(ledger.Key{'g'}, false, run(0, 1, 0))
	require.Equal(t, depth+1, s.pool.Executable())
}

// An interruptedLock lets something happen the first time that it is let go.
type interruptedLock struct {
	sync.Locker
	meanwhile func()
}

func (l *interruptedLock) Unlock() {
	l.Locker.Unlock()
	if meanwhile := l.meanwhile; meanwhile != nil {
		l.meanwhile = nil
		meanwhile()
	}
}
