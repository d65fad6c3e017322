// Package wan makes loopback behave like a wide-area network, with no need for root: delays
// between regions, partitions, and slow or lossy nodes. It stands in for a node's sockets, and acts
// on what that node sends.
//
// It imitates what TCP makes of such a network. Nothing is lost or reordered on a connection;
// data is late, and what a partition held back arrives at the next retransmission, which backs off.
// It does not imitate congestion control. Uplinks are limited only in simulated time, where a Memory
// takes the place of loopback.
package wan

import (
	"context"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// Sockets are one lab node's way to the others. They add nothing to the bytes sent, so the other end
// may be an ordinary node.
type Sockets struct {
	name     string
	under    peer.Sockets
	routes   atomic.Pointer[routes]
	forget   atomic.Int64                 // the last Conditions.Forget
	downlink atomic.Pointer[rate.Limiter] // of bytes; nil for no limit
}

var _ peer.Sockets = (*Sockets)(nil)

// routes hold the path to each other node. The path to an unknown one is perfect.
type routes struct {
	byAddress map[string]path
	byKey     map[ledger.Key]path
}

// New returns the sockets of the node with this name. Until Set is called, they change nothing.
func New(name string, under peer.Sockets) *Sockets {
	s := &Sockets{name: name, under: under}
	s.routes.Store(&routes{})
	return s
}

// Set replaces the conditions, for connections that are open too.
func (s *Sockets) Set(conditions Conditions) {
	self := Node{Name: s.name}
	for _, node := range conditions.Nodes {
		if node.Name == s.name {
			self = node
		}
	}
	r := &routes{byAddress: map[string]path{}, byKey: map[ledger.Key]path{}}
	for _, node := range conditions.Nodes {
		p := conditions.path(self, node)
		r.byAddress[node.Address], r.byKey[node.Key] = p, p
	}
	s.routes.Store(r)
	s.downlink.Store(conditions.downlinkOf(s.name))
	if conditions.Forget > 0 {
		s.forget.Store(int64(conditions.Forget))
	}
}

// wrap puts a new connection under the conditions.
func (s *Sockets) wrap(raw net.Conn, route func() path) net.Conn {
	opened, doomed := s.forget.Load(), rand.IntN(2) == 0
	forgotten := func() bool { return doomed && s.forget.Load() != opened }
	return newConn(forgettable{capped{raw, &s.downlink}, forgotten}, func() path {
		p := route()
		p.cut = p.cut || forgotten()
		return p
	})
}

// A forgettable connection drops what arrives, once the network has forgotten it.
type forgettable struct {
	net.Conn
	forgotten func() bool
}

func (f forgettable) Read(p []byte) (int, error) {
	for {
		n, err := f.Conn.Read(p)
		if !f.forgotten() {
			return n, err
		}
		if err != nil {
			return 0, err
		}
	}
}

// Dial implements peer.Sockets. Across a partition it hears nothing, and tries again as TCP does.
func (s *Sockets) Dial(ctx context.Context, address string) (net.Conn, error) {
	route := func() path { return s.routes.Load().byAddress[address] }
	for retry := time.Second; route().cut; retry *= 2 {
		if !wait.For(ctx, retry) {
			return nil, ctx.Err()
		}
	}
	if p := route(); p.roundTrip > 0 || p.loss > 0 {
		if !wait.For(ctx, p.roundTrip+p.stall(1)) {
			return nil, ctx.Err()
		}
	}
	raw, err := s.under.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return s.wrap(raw, route), nil
}

// Listen implements peer.Sockets.
func (s *Sockets) Listen(address string) (net.Listener, error) {
	raw, err := s.under.Listen(address)
	if err != nil {
		return nil, err
	}
	return listener{raw, s}, nil
}

type listener struct {
	net.Listener
	sockets *Sockets
}

func (l listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	caller := &caller{Conn: raw}
	return l.sockets.wrap(caller, func() path {
		if key := caller.key.Load(); key != nil {
			return l.sockets.routes.Load().byKey[*key]
		}
		return path{}
	}), nil
}

// A caller is an accepted connection. A peer that dials begins by saying its key, which tells whose
// it is.
type caller struct {
	net.Conn
	opening []byte
	key     atomic.Pointer[ledger.Key]
}

func (c *caller) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if missing := len(ledger.Key{}) - len(c.opening); missing > 0 {
		c.opening = append(c.opening, p[:min(n, missing)]...)
		if n >= missing {
			c.key.Store((*ledger.Key)(c.opening))
		}
	}
	return n, err
}
