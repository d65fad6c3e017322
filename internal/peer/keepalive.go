package peer

import (
	"encoding/binary"
	"errors"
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
	// quietBeats is how long a lane that was in use may be silent before it is pinged.
	quietBeats = 2
	// answerBeats is how long it may then stay silent before the link is dropped.
	answerBeats = 3
	// While another lane is heard, the peer is there, and the silent lane may only be losing packets. It then has
	// lossRoundTrips more, with which TCP gets over four losses in a row, up to maxLossBeats.
	lossRoundTrips = 15
	maxLossBeats   = 15
	// Every lane is pinged now and then besides: those of about routinePings links in each beat, and none
	// more seldom than once in maxRoutineBeats. Most links of a large mesh are idle, and a message
	// that wakes a process is dear.
	routinePings    = 16
	maxRoutineBeats = 16

	// roundTripSamples is how many samples the least is taken from: queues only ever add to one.
	roundTripSamples = 8

	pingBytes = 16
	// pongsPerSecond bounds the pings and probes that are answered on one link. An honest peer sends under half as many.
	pongsPerSecond = 64
)

var errSilent = errors.New("the peer fell silent")

// A keepalive decides when one lane of a link is pinged and when it is dead, and measures its round trip.
//
// A ping, and the pong that answers it, holds the sender's clock and the last reading it got of the
// receiver's, advanced by how long it has held that reading. The receiver's clock is ahead of the
// latter by one round trip, so both ends get a sample from each exchange.
type keepalive struct {
	used       atomic.Bool  // a message has gone either way since the lane was last pinged for being quiet
	delivering atomic.Bool  // the lane's reader is not listening, through no fault of the peer
	mute       atomic.Int32 // beats since this node sent anything

	mu         sync.Mutex
	theirs     time.Duration // the peer's clock when it last told it; 0 before that
	heardAt    time.Duration // our clock then
	samples    []time.Duration
	least      time.Duration
	silent     int // beats since anything came
	unanswered int // beats since the first ping after that, counting its own
	stale      int // beats since the last ping or pong
}

// newKeepalive starts from the handshake's round trip. Links that come up together get their first
// pings in different beats, by their phase. The lanes of one link share it, and so wake the peer once.
func newKeepalive(roundTrip time.Duration, phase int) *keepalive {
	return &keepalive{least: roundTrip, stale: phase}
}

// beat advances the keepalive by one beat, given whether anything has come since the last, and whether any lane
// has been heard lately. It reports whether to send a ping, and whether the lane is dead.
func (k *keepalive) beat(heard, peerIsThere bool, routineBeats int) (ping, dead bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.stale++
	k.silent++
	if heard {
		k.silent, k.unanswered = 0, 0
	}
	if k.unanswered > 0 {
		k.unanswered++
		patience := answerBeats
		if peerIsThere {
			patience += int(min(k.least/(beatInterval/lossRoundTrips), maxLossBeats))
		}
		return false, k.unanswered > patience
	}
	if k.silent >= quietBeats && k.used.Swap(false) || k.stale >= routineBeats {
		k.stale, k.unanswered = 0, 1
	}
	return k.unanswered > 0, false
}

func (k *keepalive) clocks(now time.Duration) []byte {
	k.mu.Lock()
	defer k.mu.Unlock()
	var echo time.Duration
	if k.theirs != 0 {
		echo = k.theirs + now - k.heardAt
	}
	body := binary.BigEndian.AppendUint64(make([]byte, 0, pingBytes), uint64(now))
	return binary.BigEndian.AppendUint64(body, uint64(echo))
}

func (k *keepalive) hear(now time.Duration, clocks [pingBytes]byte) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.theirs, k.heardAt, k.stale = time.Duration(binary.BigEndian.Uint64(clocks[:])), now, 0
	echo := time.Duration(binary.BigEndian.Uint64(clocks[8:]))
	if echo <= 0 {
		return
	}
	if len(k.samples) == roundTripSamples {
		k.samples = slices.Delete(k.samples, 0, 1)
	}
	k.samples = append(k.samples, max(now-echo, time.Microsecond))
	k.least = slices.Min(k.samples)
}

func (k *keepalive) roundTrip() time.Duration {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.least
}

func (l *link) hearClocks(lane Lane, m message) error {
	if len(m.body) != pingBytes {
		return errors.New("the peer sent a short ping")
	}
	l.keepalives[lane].hear(time.Since(l.born), [pingBytes]byte(m.body))
	if m.kind == kindPing && l.pongs.Allow() {
		l.sendClocks(lane, kindPong)
	}
	return nil
}

func (l *link) sendClocks(lane Lane, kind kind) {
	l.send(lane, message{kind: kind, body: l.keepalives[lane].clocks(time.Since(l.born))})
}

func (l *link) beat(routineBeats int) {
	silent := l.silent.Add(1)
	if slices.ContainsFunc(l.wires[:], func(w *wire) bool { return w.socket.heard.Load() }) {
		silent = 0
		l.silent.Store(0)
	}
	for lane := range laneCount {
		// While the handler holds up a lane, pings lie unread: so the peer is not blamed for
		// silence, and is pinged so that it knows this node is alive. A node that is too busy for votes blames no lane.
		k := l.keepalives[lane]
		busy, mute := k.delivering.Load() || l.keepalives[Votes].delivering.Load(), k.mute.Add(1)
		heard := l.wires[lane].socket.heard.Swap(false) || busy
		switch ping, dead := k.beat(heard, silent < answerBeats, routineBeats); {
		case dead:
			l.drop(errSilent)
		case ping || busy:
			l.sendClocks(lane, kindPing)
		case heard && mute > quietBeats: // on a slow link the peer's ping may be far behind what it is sending
			l.sendClocks(lane, kindPong)
		}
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
		m.uplink.change(func() { m.uplink.capacity.beat(m.uplink.frameBytes.Load()) })
	}
}
