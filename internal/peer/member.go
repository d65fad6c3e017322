package peer

import (
	"context"
	"crypto/subtle"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// What one member may have. A place in the ranking can be bought and a signer may lie, so members
// too are held to several times what an honest one needs.
const (
	// A message counts as messageBytes besides its size.
	messageBytes     = 8 << 10
	memberBurstBytes = 32 << 20
	// maxMemberReplyBytes is for all members together: the replies that they have not read.
	maxMemberReplyBytes = 512 << 20
)

// memberBytesPerSecond is what a member may send on each lane, apart from replies.
var memberBytesPerSecond = [laneCount]rate.Limit{Votes: 8 << 20, Bulk: 256 << 20, calls: 32 << 20}

// A member is a peer that this node keeps a link to.
type member struct {
	Member
	passes     func() (passes, error) // computed on first use
	handshakes *rate.Limiter
	dismiss    context.CancelFunc
	failure    atomic.Pointer[error] // of the last attempt since it had a link
	absent     atomic.Pointer[error] // why, once it has long been out of reach
	// lastTurnAt is when dialInTurn last dialled it, in Unix nanoseconds, or 0. A turn that made a link counts too, or a
	// member could get ahead of others again and again by linking slowly.
	lastTurnAt atomic.Int64
	silent     atomic.Bool // it did not answer the last knock
	search     search

	// Handshakes are most of what it costs to form a mesh, so two members avoid making them both ways
	// at once. This only saves work: join settles the crossings that remain.
	mu       sync.Mutex
	incoming int       // its connections to us that are in their handshake
	outgoing time.Time // when our handshakes with it began; zero if none is under way
}

// isDialled is false for a member that only has room kept for it, and for nil.
func (m *member) isDialled() bool { return m != nil && (m.Address != "" || m.Fallback != "") }

// beginOutgoing reports whether this node may start its handshakes: not while the member's are under way.
func (m *member) beginOutgoing() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.incoming == 0 {
		m.outgoing = time.Now()
	}
	return m.incoming == 0
}

func (m *member) endOutgoing() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.outgoing = time.Time{}
}

// beginIncoming reports whether to accept the member's handshake. The end that decides (see join) prefers its
// own handshakes, unless they have stalled.
func (m *member) beginIncoming(decides bool) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if decides && time.Since(m.outgoing) < crossingWindow {
		return false
	}
	m.incoming++
	return true
}

func (m *member) endIncoming() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.incoming--
}

func (m *member) shows(shown []byte) bool {
	passes, err := m.passes()
	return err == nil && subtle.ConstantTimeCompare(shown, passes.theirs[:]) == 1
}
