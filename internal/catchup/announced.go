package catchup

import (
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// Under a window of heights the producer sends every node each head, and then its certificate. A node that was paused or is short
// of time therefore has the heads that it needs, and learns at once that it is behind. They are checked as any peer's are.

const (
	// announcedHeights bounds those that are kept above the tip.
	announcedHeights = 512
	// A node is behind once it lacks fewestLacked certified blocks in a row. Fewer may only be late.
	fewestLacked = 3
)

type announcements struct {
	mu       sync.Mutex
	byHeight map[uint64]announcement
	top      uint64 // the last to be certified
	// leftUpTo is the top when the last replay ended. Those came while the rules had to wait, and they get their chance.
	leftUpTo uint64
}

type announcement struct {
	ledger.Signed
	hash ledger.Hash
	from ledger.Key // who sent its certificate; zero until then
}

// Proposed notes an unproven head from the acting producer. It never blocks.
func (s *Syncer) Proposed(head *ledger.Head) {
	a, tip, hash := &s.announced, s.chain.Tip().Height, head.Hash()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.byHeight == nil {
		a.byHeight = map[uint64]announcement{}
	}
	maps.DeleteFunc(a.byHeight, func(height uint64, _ announcement) bool { return height <= tip })
	if head.Height <= tip+announcedHeights && head.Switch == nil && a.byHeight[head.Height].hash != hash { // a switch may be large
		a.byHeight[head.Height] = announcement{Signed: ledger.Signed{Head: *head}, hash: hash}
	}
}

// Certified notes an unproven certificate from the acting producer. It never blocks.
func (s *Syncer) Certified(from ledger.Key, block ledger.Anchor) {
	a := &s.announced
	a.mu.Lock()
	defer a.mu.Unlock()
	if known, ok := a.byHeight[block.Height]; ok && known.hash == block.Hash && !s.peers.hasLied(from) {
		known.Certificate, known.from = block.Certificate, from
		a.byHeight[block.Height], a.top, a.leftUpTo = known, block.Height, min(a.leftUpTo, block.Height)
		s.wake()
	}
}

// leaveToRules follows a replay that has caught up.
func (a *announcements) leaveToRules() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.leftUpTo = a.top
}

// behind returns the unchecked heads that follow a tip, and who vouches for the last. It returns none unless so many
// of them are new since the last replay.
func (a *announcements) behind(after *ledger.Tip, fewest uint64) (heads []ledger.Signed, from ledger.Key) {
	a.mu.Lock()
	defer a.mu.Unlock()
	last, parent := after.Height, after.Hash
	for next := a.byHeight[last+1]; next.from != (ledger.Key{}) && next.Parent == parent; next = a.byHeight[last+1] {
		heads, from, last, parent = append(heads, next.Signed), next.from, next.Height, next.hash
	}
	if last < max(after.Height, a.leftUpTo)+fewest {
		return nil, from
	}
	return heads, from
}

// announcedAfter returns the announced heads by which the node is behind, checked. A producer whose heads
// fail is not heard again for long.
func (s *Syncer) announcedAfter(after *ledger.Tip, fewest uint64) []*ledger.Tip {
	heads, from := s.announced.behind(after, fewest)
	if heads == nil {
		return nil
	}
	tips, err := s.checkHeads(from, after, heads)
	if err != nil {
		s.announced.mu.Lock()
		defer s.announced.mu.Unlock()
		clear(s.announced.byHeight)
	}
	if errors.Is(err, errLie) {
		s.count("false", 0)
		s.peers.rest(from, restAfterLying)
	}
	return tips
}

func (sel *peerSelector) hasLied(key ledger.Key) bool {
	sel.mu.Lock()
	defer sel.mu.Unlock()
	return time.Until(sel.scores[key].resting) > restAfterFailing
}
