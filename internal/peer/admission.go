package peer

import (
	"container/list"
	"context"
	"errors"
	"hash/maphash"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/ledger"
)

// A link takes three handshakes.
const (
	// maxPendingConns bounds the connections that have shown no member's pass and are not yet a link.
	maxPendingConns = 1024

	memberHandshakesPerSecond = 30
	memberHandshakeBurst      = 60

	// Non-members' handshakes are limited by origin, and all together. The bursts let every node of a
	// network on one machine connect at once.
	originHandshakesPerSecond    = 150
	nonMemberHandshakesPerSecond = 600
	nonMemberHandshakeBurst      = 3 * maxNonMembers
	originBuckets                = 256
)

var errTurnedAway = errors.New("too many connections are waiting for a handshake")

// admission holds accepted connections until they are links. When it is full the oldest one is closed, and a
// member leaves the wait queue as soon as its first packet is read. So connections that are silent or slow
// keep nobody out.
type admission struct {
	nonMembers *rate.Limiter
	seed       maphash.Seed

	mu             sync.Mutex
	waitQueue      list.List // of *pendingConn, oldest first
	origins        [originBuckets]*rate.Limiter
	rendezvousByID map[rendezvousID]*rendezvous
}

type pendingConn struct {
	conn       net.Conn
	element    *list.Element
	turnedAway chan struct{}
	rendezvous *rendezvous
}

func newAdmission() *admission {
	return &admission{
		nonMembers:     rate.NewLimiter(nonMemberHandshakesPerSecond, 2*nonMemberHandshakeBurst),
		seed:           maphash.MakeSeed(),
		rendezvousByID: map[rendezvousID]*rendezvous{},
	}
}

func (a *admission) enter(conn net.Conn) *pendingConn {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.waitQueue.Len() == maxPendingConns {
		oldest := a.waitQueue.Remove(a.waitQueue.Front()).(*pendingConn)
		close(oldest.turnedAway)
		_ = oldest.conn.Close()
	}
	p := &pendingConn{conn: conn, turnedAway: make(chan struct{})}
	p.element = a.waitQueue.PushBack(p)
	return p
}

// favour takes a member out of the wait queue. Its own rate limit bounds how many it has waiting.
func (a *admission) favour(p *pendingConn) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.waitQueue.Remove(p.element)
}

func (a *admission) leave(p *pendingConn) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.waitQueue.Remove(p.element)
	if met := p.rendezvous; met != nil {
		met.pendingConns--
		if met.pendingConns == 0 {
			delete(a.rendezvousByID, met.id)
		}
	}
}

func (a *admission) allowNonMember(p *pendingConn) bool {
	bucket := maphash.Comparable(a.seed, originOf(p.conn.RemoteAddr())) % originBuckets
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.origins[bucket] == nil {
		a.origins[bucket] = rate.NewLimiter(originHandshakesPerSecond, nonMemberHandshakeBurst)
	}
	now := time.Now()
	return a.origins[bucket].AllowN(now, 1) && a.nonMembers.AllowN(now, 1)
}

// A rendezvous is where the connections of one bundle find each other.
type rendezvous struct {
	id           rendezvousID
	pendingConns int
	wires        [laneCount]chan *wire
}

type rendezvousID struct {
	key     ledger.Key
	attempt uint64
}

func (a *admission) meet(p *pendingConn, key ledger.Key, attempt uint64) *rendezvous {
	a.mu.Lock()
	defer a.mu.Unlock()
	id := rendezvousID{key, attempt}
	if a.rendezvousByID[id] == nil {
		a.rendezvousByID[id] = &rendezvous{id: id, wires: [laneCount]chan *wire{Bulk: make(chan *wire), calls: make(chan *wire)}}
	}
	p.rendezvous = a.rendezvousByID[id]
	p.rendezvous.pendingConns++
	return p.rendezvous
}

// hand passes a bulk or calls connection to the goroutine of the votes connection, which gathers the bundle.
func (r *rendezvous) hand(ctx context.Context, p *pendingConn, lane Lane, w *wire) error {
	select {
	case r.wires[lane] <- w:
		return nil
	case <-p.turnedAway:
		return errTurnedAway
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *rendezvous) gather(ctx context.Context, p *pendingConn, votes *wire) (wires bundle, err error) {
	wires[Votes] = votes
	for lane := Bulk; lane < laneCount && err == nil; lane++ {
		select {
		case wires[lane] = <-r.wires[lane]:
		case <-p.turnedAway:
			err = errTurnedAway
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if err != nil {
		wires.close()
	}
	return wires, err
}
