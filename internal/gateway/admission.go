package gateway

import (
	"encoding/json"
	"io"
	"net/http"
	"runtime"
	"strings"

	"golang.org/x/net/http2/hpack"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/gateway/door"
	"github.com/tallyport/quillway/internal/gateway/h2"
)

// What requests cost at the door, where a plain one costs 1.
const (
	bodyBytesPerCost = 1 << 10
	unknownBodyCost  = 16
	// An HTTP/1.1 refusal takes about as long as an answer, so refusals must get the smaller share.
	slowRefusalCost = 4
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
	x, admitted := &exchange{gateway: g, http1Body: r.Body}, make(chan bool, 1)
	refuse := func() {
		g.lanes.slowRefusals.Enter(door.Ticket{Cost: slowRefusalCost, Admit: func() { admitted <- false }})
	}
	g.lanes.enter(r.Method, r.RequestURI, r.ContentLength, door.Ticket{Admit: func() { admitted <- true }, Refuse: refuse, Place: &x.place})
	if <-admitted {
		x.ServeHTTP(w, r)
		return
	}
	g.refuseRequest(w, r)
}

func (g *Gateway) refuseRequest(w http.ResponseWriter, r *http.Request) {
	g.metrics.shed.Inc()
	discard(r.Body)
	g.writeOverloaded(w, r)
}

// discard reads what is left of a refused HTTP/1.1 request. Otherwise the connection is closed on
// a client that is still sending, which then sees a broken pipe and not the refusal. It keeps
// nothing, pays at the door like any read, and ends with the body's timeout.
func discard(body io.Reader) {
	_, _ = io.CopyN(io.Discard, body, maxBodyBytes) // the refusal is tried either way
}

func (g *Gateway) writeOverloaded(w http.ResponseWriter, r *http.Request) {
	allowAnyOrigin(w.Header())
	writeProblem(&exchange{ResponseWriter: w, gateway: g, seen: r.Header.Get(api.SeenHeader)}, errOverloaded)
}
