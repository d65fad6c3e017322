package tenure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestAnotherProducersDistanceIsNotTakenForAQueue(t *testing.T) {
	var c congestion
	near, far, now := ledger.Key{1}, ledger.Key{2}, time.Unix(0, 0)
	c.sample(now, near, 200*time.Millisecond)
	c.sample(now, far, 400*time.Millisecond)
	require.Zero(t, c.delay(0))
	c.sample(now, near, 320*time.Millisecond)
	require.Equal(t, 10*time.Millisecond, c.delay(0))
}
