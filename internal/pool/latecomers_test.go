package pool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// afterAnOutage plays one in which account 0 pays at the promised rate after the first quarter, and some accounts' reads are refused
// before that. When it is over, account 1 floods and account 2 pays once. It returns what each has had confirmed two blocks later.
func afterAnOutage(t *testing.T, length time.Duration, refused ...int) (paid [3]int) {
	lead := length / 4
	withRig(t, options{}, func(r *rig) {
		r.promise(promisedRate)
		r.block()
		for _, account := range refused {
			r.gateways[0].KeepPlace(key(account))
			r.pass(time.Second)
		}
		r.pass(lead)
		for next := uint64(0); next < uint64((length-lead)/time.Second)*promisedRate; r.pass(time.Second) {
			next = r.offer(1, 0, next, promisedRate)
		}
		takeOwed := func() { r.blockOf(r.takeWithin(r.Draft(), Room{Transfers: fullBlock, Bytes: 1 << 20}, Room{})...) }
		takeOwed()
		r.offer(1, 1, 0, fullBlock)
		r.offer(1, 2, 0, 1)
		for range 2 {
			r.pass(r.interval)
			takeOwed()
		}
		for i := range paid {
			account, _ := r.Account(key(i))
			paid[i] = int(account.Nonce)
		}
	})
	return paid
}

func TestARefusedReadKeepsAWalletsPlaceInAnOutagesBacklog(t *testing.T) {
	require.Zero(t, afterAnOutage(t, time.Minute)[2], "without one it goes last")
	paid := afterAnOutage(t, time.Minute, 2)
	require.Equal(t, []int{0, 1}, paid[1:])
	require.Zero(t, afterAnOutage(t, longOutage-2*time.Second, 1)[1], "a producer could cause a stop that is so short")
}

func TestAFloodThatKeptAPlaceStopsNeitherTheBacklogNorALaterWallet(t *testing.T) {
	calm, paid := afterAnOutage(t, time.Minute), afterAnOutage(t, time.Minute, 1, 2)
	require.Equal(t, 1, paid[2])
	require.InDelta(t, promisedEach, paid[1], 2, "it gets half of two blocks' promise")
	require.InDelta(t, calm[0]-promisedEach, paid[0], 2)
}
