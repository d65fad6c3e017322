package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// UplinkEstimate is for the tests outside the package.
func (m *Mesh) UplinkEstimate() float64 { return m.uplink.bytesPerSecond() }

func TestNoRunOfFallsTakesTheEstimateBelowWhatFramesTake(t *testing.T) {
	const framesPerBeat = 2 << 20
	c := newCapacity()
	for beat := range int64(20) {
		c.beat(beat * framesPerBeat)
		c.fall(0, time.Second)
	}
	require.Greater(t, c.bytesPerSecond(), framesPerBeat/beatInterval.Seconds())
}

func TestAPresumedUplinkRaisesOnlyAnEstimateThatHasNeverFallen(t *testing.T) {
	const presumed = 100 * firstBytesPerSecond
	c := newCapacity()
	c.presume(presumed)
	require.EqualValues(t, presumed, c.bytesPerSecond())
	c.fall(firstBytesPerSecond, time.Second)
	shown := c.bytesPerSecond()
	require.Less(t, shown, float64(presumed))
	c.presume(presumed)
	require.Equal(t, shown, c.bytesPerSecond())
}
