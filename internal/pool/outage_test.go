package pool

import (
	"testing"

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
