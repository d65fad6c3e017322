package relay

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

const (
	maxEarlyBytes  = 16 << 20
	maxEarlyFrames = 256
	earlyLimit     = 3 * time.Second
)

// A waitingRoom holds frames that arrived before this node heard of their turn or height. They cannot be
// checked yet, so when it is full the sender with the most in it loses its oldest. What is lost here is
// repaired.
type waitingRoom struct {
	arrivals []arrival
	bytes    int
}

type arrival struct {
	from   ledger.Key
	stream Stream
	frame  []byte
	at     time.Time
}

// cost has a minimum, so that maxEarlyBytes bounds the number of frames too.
func (a arrival) cost() int { return max(len(a.frame), maxEarlyBytes/maxEarlyFrames) }

func (w *waitingRoom) add(a arrival) {
	w.arrivals = append(w.arrivals, a)
	for w.bytes += a.cost(); w.bytes > maxEarlyBytes; {
		i := w.oldestOfGreediest()
		w.bytes -= w.arrivals[i].cost()
		w.arrivals = slices.Delete(w.arrivals, i, i+1)
	}
}

func (w *waitingRoom) oldestOfGreediest() (oldest int) {
	shares := map[ledger.Key]int{}
	for _, a := range w.arrivals {
		shares[a.from] += a.cost()
	}
	most := 0
	for i, a := range w.arrivals {
		if share := shares[a.from]; share > most {
			most, oldest = share, i
		}
	}
	return oldest
}

// take removes and returns what is now wanted, and drops what never will be or has waited too long.
func (w *waitingRoom) take(v turnView, now time.Time) (due []arrival) {
	w.arrivals = slices.DeleteFunc(w.arrivals, func(a arrival) bool {
		if v.wants(a.stream) {
			due = append(due, a)
		} else if !v.passed(a.stream) && now.Sub(a.at) < earlyLimit {
			return false
		}
		w.bytes -= a.cost()
		return true
	})
	return due
}
