package wan

import (
	"context"
	"math"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tallyport/quillway/client/dial"
	"github.com/tallyport/quillway/internal/lab/ports"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/sys/wait"
)

const (
	// hopDelay lets time pass in every exchange, so that no loop of requests can stop a simulated clock.
	hopDelay = 250 * time.Microsecond
	// unreadBytes may be written and not yet read before Write waits. What is on its way over a long
	// path waits in a conn, on top of this.
	unreadBytes = 256 << 10
	// segmentBytes is what one connection sends before the next has its turn.
	segmentBytes = 16 << 10
	// strangerMbit is the link of each address that DialFrom is given.
	strangerMbit = 2
)

// A Memory is loopback with no kernel, for simulated time, in which a real socket would stop the clock.
// Each of its hosts has a link of limited bandwidth. Distance, loss and partitions are added by Sockets.
type Memory struct {
	mu        sync.Mutex // guards every host and stream, and is never held while waiting
	listeners map[string]*memoryListener
	hosts     []*Host
	strangers map[netip.Addr]*Host
	lab       *Host

	limitsUnsent atomic.Bool
}

// LimitUnsent makes the nodes' connections hold little that their links have yet to carry. That is what peer.TCP asks of
// Linux, with TCP_NOTSENT_LOWAT. Without it each takes megabytes, as on other systems.
func (m *Memory) LimitUnsent() { m.limitsUnsent.Store(true) }

// NewMemory returns a network with no hosts yet.
func NewMemory() *Memory {
	m := &Memory{listeners: map[string]*memoryListener{}, strangers: map[netip.Addr]*Host{}}
	m.lab = m.Host(netip.AddrFrom4([4]byte{127, 0, 0, 1}), 0)
	// net/http writes with a mutex held, and simulated time stands still while anyone waits for a mutex.
	m.lab.window = math.MaxInt
	return m
}

var simulated atomic.Pointer[Memory]

// Simulate makes a Memory the loopback of this whole process, so that the lab's clients and every devnet
// started from now on use it. Call it inside a synctest bubble, and call end before leaving that.
func Simulate() (end func()) {
	m := NewMemory()
	simulated.Store(m)
	ports.Simulated.Store(true)
	return func() {
		m.mu.Lock()
		hosts := slices.Clone(m.hosts)
		m.mu.Unlock()
		for _, h := range hosts {
			h.Kill()
		}
		time.Sleep(5 * lingerLimit) // a bubble may not be left while anything in it still sleeps
		simulated.Store(nil)
		ports.Simulated.Store(false)
	}
}

// Simulated returns the process's Memory, or nil if it uses real sockets.
func Simulated() *Memory { return simulated.Load() }

// Dial is how the lab's clients connect: wallets, the audit and the drills.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	if m := Simulated(); m != nil {
		return m.lab.Dial(ctx, address)
	}
	return dial.Default.DialContext(ctx, network, address)
}

// DialFrom is Dial for an attacker, which has a loopback address of its own.
func DialFrom(ctx context.Context, from net.IP, address string) (net.Conn, error) {
	if m := Simulated(); m != nil {
		return m.stranger(netip.AddrFrom4([4]byte(from.To4()))).Dial(ctx, address)
	}
	return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}).DialContext(ctx, "tcp", address)
}

// Loopback returns sockets for a peer that the lab plays itself.
func Loopback() peer.Sockets {
	if m := Simulated(); m != nil {
		return m.lab
	}
	return peer.TCP{}
}

func (m *Memory) stranger(ip netip.Addr) *Host {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.strangers[ip] == nil {
		m.strangers[ip] = m.host(ip, strangerMbit)
	}
	return m.strangers[ip]
}

// A Host is one life of one machine. Its uplink is shared evenly between its connections.
type Host struct {
	memory         *Memory
	ip             netip.Addr
	bytesPerSecond int64 // each way; 0 is unlimited
	window         int

	streams          []*stream // that are open, oldest first; a map of pointers has no order that a seed could repeat
	sending          []*stream // that have bytes for the uplink, in turn
	upFree, downFree time.Time
	pumping          bool
	frozen, dead     bool
}

var _ peer.Sockets = (*Host)(nil)

// Host adds a machine whose link carries so many megabits a second each way, or any number if that is 0.
// It may listen on any address; ip is only where its own connections come from.
func (m *Memory) Host(ip netip.Addr, mbit int) *Host {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.host(ip, mbit)
}

func (m *Memory) host(ip netip.Addr, mbit int) *Host {
	h := &Host{memory: m, ip: ip, bytesPerSecond: int64(mbit) * 1e6 / 8, window: unreadBytes}
	m.hosts = append(m.hosts, h)
	return h
}

// Freeze has the host send nothing and read nothing, or carry on. Its connections stay open.
func (h *Host) Freeze(frozen bool) {
	h.memory.mu.Lock()
	defer h.memory.mu.Unlock()
	h.frozen = frozen
	h.pump()
	for _, s := range slices.Clone(h.streams) {
		s.readable.cond.Broadcast()
	}
}

// Kill drops what the host has not sent yet, and ends its connections as the kernel would.
func (h *Host) Kill() {
	h.memory.mu.Lock()
	defer h.memory.mu.Unlock()
	for _, s := range h.sending {
		s.unsent = nil
		s.peer.arrive(nil, time.Now())
	}
	h.dead, h.frozen, h.sending = true, false, nil
	for address, l := range h.memory.listeners {
		if l.host == h {
			delete(h.memory.listeners, address)
		}
	}
	for _, s := range slices.Clone(h.streams) {
		s.close()
	}
}

func (h *Host) timeFor(bytes int) time.Duration {
	if h.bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(int64(bytes) * int64(time.Second) / h.bytesPerSecond)
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// pump puts segments on the wire until the uplink is a millisecond ahead of the clock.
func (h *Host) pump() {
	if h.frozen {
		return
	}
	now := time.Now()
	for len(h.sending) > 0 && h.upFree.Sub(now) < time.Millisecond {
		s := h.sending[0]
		h.sending = h.sending[1:]
		data, to := s.nextSegment(), s.peer.host
		if len(s.unsent) > 0 {
			h.sending = append(h.sending, s)
		}
		h.upFree = later(h.upFree, now).Add(h.timeFor(len(data)))
		to.downFree = later(to.downFree, now).Add(to.timeFor(len(data)))
		s.peer.arrive(data, later(h.upFree, to.downFree).Add(hopDelay))
	}
	if len(h.sending) > 0 && !h.pumping {
		h.pumping = true
		time.AfterFunc(h.upFree.Sub(now), func() {
			h.memory.mu.Lock()
			defer h.memory.mu.Unlock()
			h.pumping = false
			h.pump()
		})
	}
}

// Dial implements peer.Sockets.
func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	if !wait.For(ctx, 2*hopDelay) {
		return nil, ctx.Err()
	}
	h.memory.mu.Lock()
	defer h.memory.mu.Unlock()
	l := h.memory.listeners[address]
	if l == nil || h.dead || h.frozen || len(l.queue) == cap(l.queue) {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	near, far := h.newStream(), l.host.newStream()
	near.peer, far.peer = far, near
	l.queue <- far
	return near, nil
}

// Listen implements peer.Sockets.
func (h *Host) Listen(address string) (net.Listener, error) {
	const backlog = 1024
	h.memory.mu.Lock()
	defer h.memory.mu.Unlock()
	if h.memory.listeners[address] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: syscall.EADDRINUSE}
	}
	l := &memoryListener{host: h, address: address, queue: make(chan *stream, backlog)}
	if !h.dead {
		h.memory.listeners[address] = l
	}
	return l, nil
}

func (h *Host) addr() net.Addr { return net.TCPAddrFromAddrPort(netip.AddrPortFrom(h.ip, 1)) }

type memoryListener struct {
	host    *Host
	address string
	queue   chan *stream // closed with the listener
	closed  bool
}

func (l *memoryListener) Accept() (net.Conn, error) {
	if s, open := <-l.queue; open {
		return s, nil
	}
	return nil, net.ErrClosed
}

func (l *memoryListener) Addr() net.Addr { return l.host.addr() }

func (l *memoryListener) Close() error {
	m := l.host.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.listeners[l.address] == l {
		delete(m.listeners, l.address)
	}
	if !l.closed {
		l.closed = true
		close(l.queue)
		for s := range l.queue {
			s.close()
		}
	}
	return nil
}
