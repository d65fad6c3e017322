package wait

import "time"

// Pin adds a reading of the monotonic clock to a time of the wall clock, for Aged.
func Pin(t time.Time) time.Time {
	now := time.Now()
	return now.Add(t.Sub(now))
}

// Aged returns a time as today's wall clock would name it, by whichever clock says that it is older. The monotonic
// clock stands still while a machine is suspended, and the wall clock can be set back.
func Aged(t time.Time) time.Time {
	now := time.Now()
	return now.Round(0).Add(-max(now.Sub(t), now.Round(0).Sub(t)))
}
