package resume

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// stepped returns what time.Now would give if the wall clock were set forward, and the monotonic one were not. A test may
// not set the machine's clock, and package time offers no way to part the two, so this edits the seconds in a Time's first word.
func stepped(t *testing.T, now time.Time, seconds int64) time.Time {
	after := now
	*(*int64)(unsafe.Pointer(&after)) += seconds << 30
	require.Equal(t, now.Unix()+seconds, after.Unix())
	require.Zero(t, after.Sub(now))
	return after
}

func TestAStepOfTheWallClockIsReportedOnceAndAPauseOrALeapSecondNever(t *testing.T) {
	d := NewDetector(nil)
	now := d.began.Add(time.Hour)
	require.False(t, d.Resumed(now), "a pause")
	require.False(t, d.Resumed(stepped(t, now, -1)), "a leap second")
	require.True(t, d.Resumed(stepped(t, now, 1)))
	require.False(t, d.Resumed(stepped(t, now, 1)))
	require.True(t, d.Resumed(stepped(t, now, -9)))
}

func TestANewGenerationIsReportedOnceIfTheHypervisorKeepsACounter(t *testing.T) {
	for _, keeps := range []bool{true, false} {
		page := make([]byte, 4096)
		if keeps {
			page[25] = 1
		}
		page[104] = 7
		d := NewDetector(bytes.NewReader(page))
		page[16]++ // a live migration, which loses nothing
		require.False(t, d.Resumed(d.began))
		page[104]++
		require.Equal(t, keeps, d.Resumed(d.began))
		require.False(t, d.Resumed(d.began))
	}
}

func BenchmarkResumed(b *testing.B) {
	path := filepath.Join(b.TempDir(), "vmclock")
	require.NoError(b, os.WriteFile(path, make([]byte, 4096), 0o600))
	file, err := os.Open(path)
	require.NoError(b, err)
	defer file.Close()
	for name, d := range map[string]*Detector{"clocks": NewDetector(nil), "clocks and counter": NewDetector(file)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				d.Resumed(d.began)
			}
		})
	}
}
