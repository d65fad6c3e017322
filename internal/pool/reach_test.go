package pool

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// withLittleRoom runs a test once client 1 has queued all that an outbox may, and 2,000 of those have left.
func withLittleRoom(t *testing.T, test func(r *rig)) {
	const room, far = 8000, 50_000
	withRig(t, options{outbox: 2 * room}, func(r *rig) {
		o := r.gateways[0]
		o.mu.Lock()
		unlock := sync.OnceFunc(o.mu.Unlock)
		defer unlock() // or a failure would hang the rig
		for nonce := range uint64(room) {
			junk := unsigned(key(0), key(1), 1, far+nonce, 0)
			require.False(r, o.outOfReach(junk, 0, Client{ID: 1}), "while there is room, nothing is refused")
			require.NoError(r, o.admitUnsigned(junk, Client{ID: 1}))
		}
		require.True(r, o.outOfReach(pay(1, far), 0, Client{ID: 1}))
		for range 2000 {
			o.pending.evict(o.pending.queued.front())
		}
		unlock()
		test(r)
	})
}

func TestTheLastRoomForQueuedTransfersGoesToTheNearestNonces(t *testing.T) {
	withLittleRoom(t, func(r *rig) {
		require.ErrorIs(r, r.submitAs(1, forged(pay(1, 2000)))[0], ErrOverloaded, "before its signature is checked")
		require.False(r, r.gateways[0].Shedding())
		r.submitAs(1, slices.Repeat([]ledger.Transfer{pay(1, 2000)}, 16_000)...)
		require.True(r, r.gateways[0].Shedding())
		require.NoError(r, r.submitAs(1, pay(1, 1999))[0])

		require.EqualValues(r, 100, r.offer(1, 2, 0, 100))
		require.NoError(r, r.submitAs(1, pay(2, 2050))[0], "it is counted from the end of the run")
	})
}

func TestAStrangersJunkShortensNobodyElsesReach(t *testing.T) {
	withLittleRoom(t, func(r *rig) { require.NoError(r, r.submitAs(2, pay(1, 5000))[0]) })
}

func TestAClientsOwnJunkShortensItsReachOnlyUntilThatIsStale(t *testing.T) {
	withLittleRoom(t, func(r *rig) {
		for range queuedBlocks {
			require.ErrorIs(r, r.submitAs(1, pay(1, 5000))[0], ErrOverloaded)
			r.blockOf()
		}
		r.pass(queuedWait)
		require.NoError(r, r.submitAs(1, pay(1, 5000))[0])
	})
}

func TestANonceThatIsTooFarCostsNoSignatureCheck(t *testing.T) {
	withRig(t, options{}, func(r *rig) { require.ErrorIs(r, r.submitAs(1, forged(pay(1, MaxNonceAhead)))[0], ErrNonceTooFar) })
}
