package pool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// withLittleRoom runs a test once client 1 has queued all but 2,000 of what an outbox may.
func withLittleRoom(t *testing.T, test func(r *rig)) {
	const room, far = 8000, 50_000
	withRig(t, options{outbox: 2 * room}, func(r *rig) {
		o := r.gateways[0]
		o.mu.Lock()
		for nonce := range uint64(room - 2000) {
			require.NoError(r, o.admitUnsigned(unsigned(key(0), key(1), 1, far+nonce, 0), Client{ID: 1}))
		}
		o.mu.Unlock()
		test(r)
	})
}

func TestTheLastRoomForQueuedTransfersGoesToTheNearestNonces(t *testing.T) {
	withLittleRoom(t, func(r *rig) {
		require.False(r, r.gateways[0].Shedding())
		require.ErrorIs(r, r.submitAs(1, forged(pay(1, 2000)))[0], ErrOverloaded, "before its signature is checked")
		require.True(r, r.gateways[0].Shedding())
		require.True(r, r.gateways[0].Refuses(pay(1, 2000), Client{ID: 1}))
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
			r.blockOf()
		}
		r.pass(queuedWait)
		require.NoError(r, r.submitAs(1, pay(1, 5000))[0])
	})
}

func TestANonceThatIsTooFarCostsNoSignatureCheck(t *testing.T) {
	withRig(t, options{}, func(r *rig) { require.ErrorIs(r, r.submitAs(1, forged(pay(1, MaxNonceAhead)))[0], ErrNonceTooFar) })
}
