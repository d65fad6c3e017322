package wait

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// skewed moves only a time's monotonic reading. A test cannot set the machine's clock.
func skewed(t time.Time, by time.Duration) time.Time {
	(*struct {
		wall      uint64
		monotonic time.Duration
	})(unsafe.Pointer(&t)).monotonic += by
	return t
}

func TestATimeAgesWhenEitherClockGoesOn(t *testing.T) {
	now := time.Now()
	setBack, suspended := skewed(Pin(now.Round(0)), -time.Hour), skewed(now.Add(-time.Hour), time.Hour)
	for _, anHourAgo := range []time.Time{setBack, suspended} {
		require.WithinDuration(t, now.Add(-time.Hour), Aged(anHourAgo), time.Minute)
	}
}
