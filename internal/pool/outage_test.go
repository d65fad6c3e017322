package pool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyWhatAnOutageAccountsForCountsAsHeldUp(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.promise(promisedRate)
		r.block()
		r.offer(1, 0, 0, 3*promisedEach)
		for _, intervals := range []int{0, 0, 1, 2, 3, 3} {
			require.InDelta(r, intervals*promisedEach, r.gateways[0].HeldUp(), promisedEach/4)
			r.pass(r.interval)
		}
	})
}

func TestSendersThatBringAnotherGatewaysBacklogAfterAnOutageAreNotRefused(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		const held = 25 * promisedRate
		r.promise(promisedRate)
		r.block()
		r.pass(time.Minute)
		require.EqualValues(r, held, r.offer(1, 0, 0, held))
		r.settle()
		r.blockOf(append(take(r.pool, r.Draft(), promisedRate), payments(3, 0, fullBlock)...)...)
		require.EqualValues(r, held, r.offer(1, 1, 0, held))
		require.Less(r, r.offer(1, 2, 0, held), uint64(held), "more is a flood")
	})
}
