package fair

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *Census) countAccounts(client Client, first, count uint64) {
	for account := range count {
		c.Count(client, binary.BigEndian.AppendUint64(nil, first+account))
	}
}

// A few accounts may go uncounted, so these are half a share more than earns a weight of 11.
const crowd = 10*WalletsPerShare + WalletsPerShare/2

func TestAnAddressEarnsWeightOnlyByAccountsThatNoOtherHasCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Census
		carrier, copier := Client{1, 1}, Client{2, 1}
		for _, client := range []Client{carrier, carrier, copier} {
			c.countAccounts(client, 0, crowd)
		}
		require.EqualValues(t, 11, c.weight(carrier, 100))
		require.EqualValues(t, 1, c.weight(copier, 100))
		require.EqualValues(t, 3, c.weight(carrier, 3), "no more than all its rivals")
		require.EqualValues(t, 50, c.weight(Client{1, 50}, 100), "no less than its operator gave it")

		for _, weight := range []int64{11, 1} {
			time.Sleep(censusPeriod)
			c.countAccounts(copier, 0, 1)
			require.Equal(t, weight, c.weight(carrier, 100))
		}
	})
}

func TestACarrierKeepsAnEighthOfAFullLimitAndNoMore(t *testing.T) {
	const most, attackers = 8000, 40
	limit, carrier := NewLimit(most), Client{attackers, 1}
	limit.Census = new(Census)
	limit.Census.countAccounts(carrier, 0, crowd)
	for range most / 2 {
		for id := range uint64(attackers + 1) {
			limit.Set(&Holding{Evict: func() {}}, Client{id, 1}, 1, 0)
		}
	}
	held := limit.active.holders[carrier].used
	require.GreaterOrEqual(t, held, most/8)
	require.LessOrEqual(t, held, most/8+most/attackers)
}
