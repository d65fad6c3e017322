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
	// maxGuests bounds the connections that have shown no member's pass and are not yet a link.
	maxGuests = 1024

	memberHandshakesPerSecond = 30
	memberHandshakeBurst      = 60

	// Strangers' handshakes are limited by origin, and all together. The bursts let every node of a
	// network on one machine connect at once.
	originHandshakesPerSecond   = 150
	strangerHandshakesPerSecond = 600
	strangerHandshakeBurst      = 3 * maxStrangers
	originBuckets               = 256
)

var errTurnedAway = errors.New("too many connections are waiting for a handshake")

// The door holds accepted connections until they are links. When it is full the oldest guest makes
// way, and a member leaves the line as soon as its first packet is read: so connections that say
// nothing, or dawdle, keep nobody out.
type door struct {
	strangers *rate.Limiter
	seed      maphash.Seed

	mu       sync.Mutex
	line     list.List // of *guest, oldest first
	origins  [originBuckets]*rate.Limiter
	meetings map[meetingID]*meeting
}

type guest struct {
	conn       net.Conn
	place      *list.Element
	turnedAway chan struct{}
	meeting    *meeting
}

func newDoor() *door {
	return &door{
		strangers: rate.NewLimiter(strangerHandshakesPerSecond, 2*strangerHandshakeBurst),
		seed:      maphash.MakeSeed(),
		meetings:  map[meetingID]*meeting{},
	}
}

func (d *door) enter(conn net.Conn) *guest {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.line.Len() == maxGuests {
		oldest := d.line.Remove(d.line.Front()).(*guest)
		close(oldest.turnedAway)
		_ = oldest.conn.Close()
	}
	g := &guest{conn: conn, turnedAway: make(chan struct{})}
	g.place = d.line.PushBack(g)
	return g
}

// favour takes a member out of the line. Its own rate limit bounds how many it has waiting.
func (d *door) favour(g *guest) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.line.Remove(g.place)
}

func (d *door) leave(g *guest) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.line.Remove(g.place)
	if met := g.meeting; met != nil {
		if met.guests--; met.guests == 0 {
			delete(d.meetings, met.id)
		}
	}
}

func (d *door) allowStranger(g *guest) bool {
	bucket := maphash.Comparable(d.seed, originOf(g.conn.RemoteAddr())) % originBuckets
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.origins[bucket] == nil {
		d.origins[bucket] = rate.NewLimiter(originHandshakesPerSecond, strangerHandshakeBurst)
	}
	now := time.Now()
	return d.origins[bucket].AllowN(now, 1) && d.strangers.AllowN(now, 1)
}

// A meeting is where the connections of one bundle find each other.
type meeting struct {
	id     meetingID
	guests int
	wires  [laneCount]chan *wire
}

type meetingID struct {
	key     ledger.Key
	attempt uint64
}

func (d *door) meet(g *guest, key ledger.Key, attempt uint64) *meeting {
	d.mu.Lock()
	defer d.mu.Unlock()
	id := meetingID{key, attempt}
	if d.meetings[id] == nil {
		d.meetings[id] = &meeting{id: id, wires: [laneCount]chan *wire{Bulk: make(chan *wire), calls: make(chan *wire)}}
	}
	g.meeting = d.meetings[id]
	g.meeting.guests++
	return g.meeting
}

// hand gives a connection to the one that gathers its bundle.
func (m *meeting) hand(ctx context.Context, g *guest, lane Lane, w *wire) error {
	select {
	case m.wires[lane] <- w:
		return nil
	case <-g.turnedAway:
		return errTurnedAway
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (m *meeting) gather(ctx context.Context, g *guest, votes *wire) (wires bundle, err error) {
	wires[Votes] = votes
	for lane := Bulk; lane < laneCount && err == nil; lane++ {
		select {
		case wires[lane] = <-m.wires[lane]:
		case <-g.turnedAway:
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
