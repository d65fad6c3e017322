package blocks

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// The window's pace is the best that reports have lately shown, and they come in bursts. So signers that have no time to spare
// get a window of twice what they can check, blocks take longer than the slack, and turns fail one after another. A signer
// can tell its speed better, by timing itself, and the window is held to what a quorum says. See journal/carrying-over.md.

// speedSpan is about how much of the time spent on checks is remembered.
const speedSpan = 2 * time.Second

// A speedometer times a node's checks of signatures. It is safe for concurrent use.
type speedometer struct {
	mu      sync.Mutex
	running int
	at      time.Time     // when that last changed
	busy    time.Duration // while any ran
	weight  float64       // that they checked
}

func (s *speedometer) begin()         { s.note(1, 0, time.Now()) }
func (s *speedometer) end(weight int) { s.note(-1, weight, time.Now()) }

func (s *speedometer) note(change, weight int, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running > 0 {
		s.busy += min(now.Sub(s.at), speedSpan/4) // a longer gap is a pause of the whole process
	}
	s.running, s.at, s.weight = s.running+change, now, s.weight+float64(weight)
	if s.busy > speedSpan {
		s.busy, s.weight = s.busy/2, s.weight/2
	}
}

// perSecond is never less than the load, and is the node's limit once it has no time to spare. It is 0 until there is enough to go by.
func (s *speedometer) perSecond() uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.busy < speedSpan/8 {
		return 0
	}
	return uint32(s.weight / s.busy.Seconds())
}

// checkable is the most that may be unchecked, by a quorum's word. It is never less than a peak block. The caller holds b.mu.
func (b *Builder) checkable(tip *ledger.Tip) int {
	speeds := make(map[ledger.Key]int, len(tip.Signers.Signers))
	for _, signer := range tip.Signers.Signers {
		if h, heard := b.holdings[signer.Key]; heard {
			speeds[signer.Key] = int(cmp.Or(h.speed, math.MaxUint32))
		}
	}
	speed := cmp.Or(checkedByQuorum(speeds, tip.Signers), math.MaxUint32)
	return max(int(float64(speed)*b.window.span(longestLead).Seconds()), peakWindow)
}
