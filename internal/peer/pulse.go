package peer

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/internal/sys/wait"
)

// Time on a link is counted in beats and not by the clock, so that a node which was itself frozen
// or starved blames nobody.
const (
	beatInterval = time.Second
	// quietBeats is how long a link that was in use may be silent before it is pinged.
	quietBeats = 2
	// answerBeats is how long it may then stay silent before it is dropped.
	answerBeats = 3
	// Every link is pinged now and then besides: about routinePings of them in each beat, and none
	// more seldom than once in maxRoutineBeats. Most links of a large mesh are idle, and a message
	// that wakes a process is dear.
	routinePings    = 16
	maxRoutineBeats = 16

	// roundTripSamples is how many samples the least is taken from: queues only ever add to one.
	roundTripSamples = 8

	pingBytes = 16
)

var errSilent = errors.New("the peer fell silent")

// A pulse decides when a link is pinged and when it is dead, and measures its round trip.
//
// A ping, and the pong that answers it, holds the sender's clock and the last reading it got of the
// receiver's, advanced by how long it has held that reading. The receiver's clock is ahead of the
// latter by one round trip, so both ends get a sample from each exchange.
type pulse struct {
	used atomic.Bool // something has gone either way since the last ping that silence called for

	mu         sync.Mutex
	theirs     time.Duration // the peer's clock when it last told it; 0 before that
	heardAt    time.Duration // our clock then
	samples    []time.Duration
	least      time.Duration
	silent     int // beats since anything came
	unanswered int // beats since the first ping after that, counting its own
	stale      int // beats since the last ping or pong
}

// newPulse starts from the handshake's round trip. Links that come up together get their first
// pings in different beats.
func newPulse(roundTrip time.Duration) *pulse {
	return &pulse{least: roundTrip, stale: rand.N(maxRoutineBeats)}
}

// beat says what is due, given whether anything has come since the last beat.
func (p *pulse) beat(heard bool, routineBeats int) (ping, dead bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stale++
	if p.silent++; heard {
		p.silent, p.unanswered = 0, 0
	}
	if p.unanswered > 0 {
		p.unanswered++
		return false, p.unanswered > answerBeats
	}
	if p.silent >= quietBeats && p.used.Swap(false) || p.stale >= routineBeats {
		p.stale, p.unanswered = 0, 1
	}
	return p.unanswered > 0, false
}

func (p *pulse) clocks(now time.Duration) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	var echo time.Duration
	if p.theirs != 0 {
		echo = p.theirs + now - p.heardAt
	}
	body := binary.BigEndian.AppendUint64(make([]byte, 0, pingBytes), uint64(now))
	return binary.BigEndian.AppendUint64(body, uint64(echo))
}

func (p *pulse) hear(now time.Duration, clocks [pingBytes]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.theirs, p.heardAt, p.stale = time.Duration(binary.BigEndian.Uint64(clocks[:])), now, 0
	echo := time.Duration(binary.BigEndian.Uint64(clocks[8:]))
	if echo <= 0 {
		return
	}
	if len(p.samples) == roundTripSamples {
		p.samples = slices.Delete(p.samples, 0, 1)
	}
	p.samples = append(p.samples, max(now-echo, time.Microsecond))
	p.least = slices.Min(p.samples)
}

func (p *pulse) roundTrip() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.least
}

func (l *link) hearClocks(m message) error {
	if len(m.body) != pingBytes {
		return errors.New("the peer sent a short ping")
	}
	l.pulse.hear(time.Since(l.born), [pingBytes]byte(m.body))
	if m.kind == kindPing {
		l.send(Votes, message{kind: kindPong, body: l.pulse.clocks(time.Since(l.born))})
	}
	return nil
}

func (l *link) beat(routineBeats int) {
	// While the handler holds up the votes lane, pings lie unread: so the peer is not blamed for
	// silence, and is shown unasked that this node lives.
	busy := l.delivering.Load()
	heard := busy
	for _, w := range l.wires {
		heard = w.socket.heard.Swap(false) || heard
	}
	switch ping, dead := l.pulse.beat(heard, routineBeats); {
	case dead:
		l.drop(errSilent)
	case ping || busy:
		l.send(Votes, message{kind: kindPing, body: l.pulse.clocks(time.Since(l.born))})
	}
}

// keepBeating serves all links from one timer, so that an idle node wakes seldom.
func (m *Mesh) keepBeating() {
	for wait.For(m.ctx, beatInterval) {
		links := m.liveLinks()
		for _, l := range links {
			l.beat(min(1+len(links)/routinePings, maxRoutineBeats))
		}
		m.shed()
	}
}
