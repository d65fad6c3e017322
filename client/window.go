package client

import "time"

const (
	leastWindow = 512
	// windowLife is how long a window outlasts the last sign of overload.
	windowLife = time.Minute
)

// A window bounds the weight of the transfers that a client has open at a gateway, as TCP's congestion window does. A
// gateway's credit counts requests, and a batch can be seconds of its work. Batches that time out in its queue are sent
// again, larger, and then nobody is told anything. So the window halves when the gateway refuses a batch or answers late,
// and doubles with each block that is answered in time. The zero window bounds nothing.
type window struct {
	flying   int
	most     int
	halvedAt time.Time
}

func (w *window) isOpen() bool { return time.Since(w.halvedAt) > windowLife }

func (w *window) fits(weight int) bool { return w.flying+weight <= w.most || w.isOpen() }

// halve counts once for all the batches that were open together.
func (w *window) halve(sentAt time.Time) {
	if !sentAt.Before(w.halvedAt) {
		w.most, w.halvedAt = max(w.flying/2, leastWindow), time.Now()
	}
}

func (w *window) grow(weight int) { w.most += weight }
