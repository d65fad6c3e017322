package gateway

import (
	"encoding/json"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"

	"golang.org/x/net/http2/hpack"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/gateway/door"
	"github.com/tallyport/quillway/internal/gateway/h2"
)

// What work costs at the door, where a plain request costs 1.
const (
	bodyBytesPerCost = 1 << 10
	unknownBodyCost  = 16
	// An HTTP/1.1 refusal takes about as long as an answer, so refusals must get the smaller share.
	slowRefusalCost = 4
	connectionCost  = 4
	turnConnections = 16 // accepted between two turns

	// Reading is cheap on purpose. What is left in a socket cannot be refused, and by the time it is
	// answered its client has gone. Each read and each stream counts as some bytes more.
	socketBytesPerCost  = 32 << 10
	readOverheadBytes   = 2 << 10
	streamOverheadBytes = 512 // and its headers, as decoded, come to about as much again
	// How much a connection reads between two turns. With thousands of them it must be little.
	calmTurnBytes    = 8 * socketBytesPerCost
	crowdedTurnBytes = socketBytesPerCost
)

// lanes are all the ways in which clients can make the process work. No flood shuts out another lane.
type lanes struct {
	door.Door
	probes, checks, submissions, reads *door.Lane // requests
	slowRefusals                       *door.Lane
	connections, sockets               *door.Lane // a client that waits here is held back by TCP
}

func newLanes() *lanes {
	l := new(lanes)
	l.probes, l.checks, l.submissions, l.reads = l.NewLane(), l.NewLane(), l.NewLane(), l.NewLane()
	l.slowRefusals, l.connections, l.sockets = l.NewLane(), l.NewLane(), l.NewLane()
	return l
}

// enter queues a request. Those that ask how the gateway is doing get an answer when it is doing worst.
func (l *lanes) enter(method, target string, bodyBytes int64, t door.Ticket) bool {
	lane, cost := l.reads, 1+int(min(bodyBytes, maxBodyBytes)/bodyBytesPerCost)
	switch {
	case method == http.MethodPost:
		lane = l.submissions
	case bodyBytes == 0 && isProbe(method, target):
		lane = l.probes
	case bodyBytes == 0 && (target == "/v1/status" || target == "/metrics"):
		lane = l.checks
	}
	if bodyBytes < 0 {
		cost = unknownBodyCost
	}
	t.Cost = cost
	return lane.Enter(t)
}

// isProbe picks out the requests whose refusal would have a busy gateway taken for a dead one. They
// wait for nothing, so they need no place among the requests.
func isProbe(method, target string) bool {
	return (method == http.MethodGet || method == http.MethodHead) && (target == "/healthz" || target == "/readyz")
}

// admitStream decides on an HTTP/2 request, which has no goroutine until it is let in.
func (g *Gateway) admitStream(s *h2.Stream) {
	if g.answerBalance(s) {
		return
	}
	x := &exchange{gateway: g}
	refuse := func() { g.refuseStream(s) }
	admit := func() {
		if !s.Start(x) {
			x.place.Leave()
		}
	}
	if runtime.NumGoroutine() > maxGoroutines {
		refuse()
	} else if g.lanes.enter(s.Method, s.Target, s.Length, door.Ticket{Admit: admit, Refuse: refuse, Place: &x.place}) {
		return
	}
	// A client that asks again at once would otherwise have the process do little but refuse it.
	g.lanes.slowRefusals.Wait(1)
}

func (g *Gateway) refuseStream(s *h2.Stream) {
	g.metrics.shed.Inc()
	switch {
	case s.Reply(errOverloaded.Status, []hpack.HeaderField{
		{Name: "content-type", Value: errOverloaded.ContentType("")},
		{Name: "retry-after", Value: retryAfterSeconds},
		{Name: "access-control-allow-origin", Value: anyOrigin[0]},
		{Name: "access-control-expose-headers", Value: exposedHeaders[0]},
		{Name: seenField, Value: g.stamp(s.Header(seenField))[0]},
	}, overloadedBody):
	case runtime.NumGoroutine() > maxGoroutines:
		s.Refuse()
	default: // other replies have used up the client's window, and it takes a goroutine to wait for more
		g.lanes.slowRefusals.Enter(door.Ticket{
			Cost: slowRefusalCost, Admit: func() { s.Start(http.HandlerFunc(g.writeOverloaded)) }, Refuse: s.Refuse,
		})
	}
}

var (
	seenField         = strings.ToLower(api.SeenHeader)
	overloadedBody, _ = json.Marshal(errOverloaded)
)

// admitRequest decides on an HTTP/1.1 request. Its connection brings no other until it is answered,
// so a refusal that has to wait for its turn also slows the client down.
func (g *Gateway) admitRequest(w http.ResponseWriter, r *http.Request) {
	x, admitted := &exchange{gateway: g}, make(chan bool, 1)
	refuse := func() {
		g.lanes.slowRefusals.Enter(door.Ticket{Cost: slowRefusalCost, Admit: func() { admitted <- false }})
	}
	g.lanes.enter(r.Method, r.RequestURI, r.ContentLength, door.Ticket{Admit: func() { admitted <- true }, Refuse: refuse, Place: &x.place})
	if <-admitted {
		x.ServeHTTP(w, r)
		return
	}
	g.metrics.shed.Inc()
	g.writeOverloaded(w, r)
}

func (g *Gateway) writeOverloaded(w http.ResponseWriter, r *http.Request) {
	allowAnyOrigin(w.Header())
	writeProblem(&exchange{ResponseWriter: w, gateway: g, seen: r.Header.Get(api.SeenHeader)}, errOverloaded)
}

// A pacedListener takes turns at the door, and bounds the connections that are open.
type pacedListener struct {
	net.Listener
	lanes    *lanes
	open     quota
	accepted int
}

func (l *pacedListener) Accept() (net.Conn, error) {
	for {
		if l.accepted++; l.accepted%turnConnections == 0 {
			l.lanes.connections.Wait(turnConnections * connectionCost)
		}
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.open.take(1) {
			return &pacedConn{Conn: conn, listener: l}, nil
		}
		_ = conn.Close()
	}
}

// A pacedConn pays at the door for what it reads. That covers every flood that makes no request:
// pings, settings, endless headers, and streams that are reset as soon as they are opened.
type pacedConn struct {
	net.Conn
	listener  *pacedListener
	owedBytes int
	closed    sync.Once
}

func (c *pacedConn) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer)
	if n > 0 {
		c.pay(n + readOverheadBytes)
	}
	return n, err
}

// pay is for the goroutine that reads, and holds it back once it owes a turn.
func (c *pacedConn) pay(bytes int) {
	c.owedBytes += bytes
	if l := c.listener.lanes; c.owedBytes >= calmTurnBytes || c.owedBytes >= crowdedTurnBytes && l.Crowded() {
		l.sockets.Wait(c.owedBytes / socketBytesPerCost)
		c.owedBytes %= socketBytesPerCost
	}
}

func (c *pacedConn) Close() error {
	c.closed.Do(func() { c.listener.open.give(1) })
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver its refusal of a body that it has not read.
func (c *pacedConn) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}
