package wan

import (
	"bytes"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"
)

const (
	// windowBytes is how much may be on its way before Write waits, as with Linux's send buffer.
	windowBytes = 4 << 20
	// limitedWindowBytes is the same under Memory.LimitUnsent: a write that waits, and a round trip's share of a busy uplink.
	limitedWindowBytes = 256 << 10
	packetBytes        = 1448
	// minRetransmit is what Linux adds to the round trip before it sends a packet again.
	minRetransmit = 200 * time.Millisecond
	// lingerLimit is how long a closed connection goes on trying to deliver.
	lingerLimit = time.Minute
	// maxLosses bounds how often in a row one packet is lost.
	maxLosses = 6
)

// stall draws the time that losses add to a write. A loss among the last few packets is found by a
// timeout. An earlier one is found after a round trip, when later packets arrive.
func (p path) stall(sizeBytes int) (total time.Duration) {
	const tailPackets = 3
	packets := (sizeBytes + packetBytes - 1) / packetBytes
	losesAny := func(n int) bool { return n > 0 && rand.Float64() >= math.Pow(1-p.loss, float64(n)) }

	timeout := p.roundTrip + minRetransmit
	switch {
	case losesAny(min(packets, tailPackets)):
		total, timeout = timeout, 2*timeout
	case losesAny(packets - tailPackets):
		total = p.roundTrip
	default:
		return 0
	}
	for losses := 1; losses < maxLosses && losesAny(1); losses++ {
		total, timeout = total+timeout, 2*timeout
	}
	return total
}

// A conn holds back what is written until it would have arrived. On a perfect path it holds
// nothing, copies nothing and has no goroutine.
type conn struct {
	net.Conn
	route   func() path
	writing sync.Mutex
	room    chan struct{} // holds a token when a waiting Write should look again

	mu       sync.Mutex
	flight   []delayedWrite // while it is not empty, carry is running or its timer is set
	timer    *time.Timer
	bytes    int
	deadline time.Time
	closedAt time.Time
	err      error
}

// A delayedWrite is one write on its way, or with nil data the end of the connection.
type delayedWrite struct {
	due  time.Time
	data []byte
}

func newConn(raw net.Conn, route func() path) *conn {
	return &conn{Conn: raw, route: route, room: make(chan struct{}, 1)}
}

func (c *conn) Write(data []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.mu.Lock()
	err := c.awaitRoom()
	p := c.route()
	direct := len(c.flight) == 0 && !p.cut && p.delay == 0 && p.loss == 0
	if err == nil && !direct && len(data) > 0 {
		c.post(delayedWrite{time.Now().Add(p.delay + p.stall(len(data))), bytes.Clone(data)})
	}
	c.mu.Unlock()
	switch {
	case err != nil:
		return 0, err
	case direct:
		return c.Conn.Write(data)
	}
	return len(data), nil
}

func window() int {
	if m := Simulated(); m != nil && m.limitsUnsent.Load() {
		return limitedWindowBytes
	}
	return windowBytes
}

// awaitRoom is called with c.mu held, and lets go of it while it waits.
func (c *conn) awaitRoom() error {
	for c.err == nil && c.bytes >= window() {
		var expired <-chan time.Time
		if !c.deadline.IsZero() {
			expired = time.After(time.Until(c.deadline))
		}
		c.mu.Unlock()
		select {
		case <-c.room:
			c.mu.Lock()
		case <-expired:
			c.mu.Lock()
			return os.ErrDeadlineExceeded
		}
	}
	return c.err
}

func (c *conn) wake() {
	select {
	case c.room <- struct{}{}:
	default:
	}
}

// post queues a write for delivery. The caller holds c.mu.
func (c *conn) post(p delayedWrite) {
	c.flight = append(c.flight, p)
	c.bytes += len(p.data)
	if len(c.flight) == 1 {
		c.carryAt(p.due)
	}
}

// carryAt uses a timer, and not a goroutine that sleeps, which would have to be woken twice. The caller holds c.mu.
func (c *conn) carryAt(due time.Time) {
	if c.timer == nil {
		c.timer = time.AfterFunc(time.Until(due), c.carry)
	} else {
		c.timer.Reset(time.Until(due))
	}
}

// carry delivers writes in order until none is due.
func (c *conn) carry() {
	c.mu.Lock()
	next := c.flight[0]
	c.mu.Unlock()
	for more := true; more; {
		err := c.awaitPath()
		if err == nil && next.data != nil {
			_, err = c.Conn.Write(next.data)
		}
		if err != nil || next.data == nil {
			c.fail(err)
			return
		}
		next, more = c.advance()
	}
}

// awaitPath waits out a partition, looking only when TCP would retransmit.
func (c *conn) awaitPath() error {
	for p, timeout := c.route(), minRetransmit; p.cut; p, timeout = c.route(), min(2*timeout, lingerLimit) {
		c.mu.Lock()
		abandoned := !c.closedAt.IsZero() && time.Since(c.closedAt) > lingerLimit
		c.mu.Unlock()
		if abandoned {
			return os.ErrDeadlineExceeded
		}
		time.Sleep(p.roundTrip + timeout)
	}
	return nil
}

// advance returns the next write if that is due too.
func (c *conn) advance() (next delayedWrite, more bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bytes -= len(c.flight[0].data)
	c.flight[0] = delayedWrite{}
	c.flight = c.flight[1:]
	c.wake()
	switch {
	case len(c.flight) == 0:
	case time.Now().Before(c.flight[0].due):
		c.carryAt(c.flight[0].due)
	default:
		return c.flight[0], true
	}
	return delayedWrite{}, false
}

func (c *conn) fail(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == nil {
		c.err = err
	}
	c.flight, c.bytes = nil, 0
	c.wake()
	_ = c.Conn.Close()
}

// Close takes effect here at once, and at the other end when the news would get there.
func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return c.err
	}
	c.err, c.closedAt = net.ErrClosed, time.Now()
	c.wake()
	p := c.route()
	if len(c.flight) == 0 && !p.cut && p.delay == 0 {
		return c.Conn.Close()
	}
	c.post(delayedWrite{due: c.closedAt.Add(p.delay)})
	if err := c.Conn.SetWriteDeadline(c.closedAt.Add(lingerLimit)); err != nil {
		return err
	}
	return c.Conn.SetReadDeadline(c.closedAt)
}

func (c *conn) SetDeadline(t time.Time) error {
	if err := c.SetReadDeadline(t); err != nil {
		return err
	}
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return c.err
	}
	return c.Conn.SetReadDeadline(t)
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return c.err
	}
	c.deadline = t
	c.wake()
	return c.Conn.SetWriteDeadline(t)
}
