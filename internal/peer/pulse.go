package peer

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// beatInterval is how often each link is pinged and looked at.
	beatInterval = time.Second
	// maxSilentBeats is how many beats in a row may find that nothing came. Silence is counted in
	// beats and not by the clock, so that a node which was itself frozen or starved blames nobody.
	maxSilentBeats = 4
	// roundTripSamples is how many samples the least is taken from: queues only ever add to one.
	roundTripSamples = 8

	pingBytes = 16
)

var errSilent = errors.New("the peer fell silent")

// A pulse measures a link's round trip with no message but the pings that go each way anyhow. A
// ping holds the sender's clock, and the last reading it got of the receiver's, advanced by how long
// it has held that reading. The receiver's clock is ahead of the latter by one round trip.
type pulse struct {
	mu      sync.Mutex
	theirs  time.Duration // the peer's clock in its last ping; 0 before the first
	heardAt time.Duration // our clock when that came
	samples []time.Duration
	least   time.Duration

	silentBeats atomic.Int32
}

func (p *pulse) ping(now time.Duration) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	var echo time.Duration
	if p.theirs != 0 {
		echo = p.theirs + now - p.heardAt
	}
	body := binary.BigEndian.AppendUint64(make([]byte, 0, pingBytes), uint64(now))
	return binary.BigEndian.AppendUint64(body, uint64(echo))
}

func (p *pulse) hear(now time.Duration, ping [pingBytes]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.theirs, p.heardAt = time.Duration(binary.BigEndian.Uint64(ping[:])), now
	echo := time.Duration(binary.BigEndian.Uint64(ping[8:]))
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

func (l *link) hearPing(body []byte) error {
	if len(body) != pingBytes {
		return errors.New("the peer sent a short ping")
	}
	l.pulse.hear(time.Since(l.born), [pingBytes]byte(body))
	return nil
}

// beat pings the peer, or drops it if it has been silent for too long.
func (l *link) beat() {
	silent := l.pulse.silentBeats.Add(1)
	for _, w := range l.wires {
		if w.socket.heard.Swap(false) || l.delivering.Load() {
			silent = 0
			l.pulse.silentBeats.Store(0)
		}
	}
	if silent >= maxSilentBeats {
		l.drop(errSilent)
		return
	}
	l.send(Votes, message{kind: kindPing, body: l.pulse.ping(time.Since(l.born))})
}

// keepBeating serves all links from one timer, so that an idle node wakes seldom.
func (m *Mesh) keepBeating() {
	for sleep(m.ctx, beatInterval) {
		for _, l := range m.liveLinks() {
			l.beat()
		}
		m.shedStrangers()
	}
}
