// Package mux is an HTTP/2 client for a load: it makes whole requests, and takes whole replies.
//
// A load must cost far less than the server that it measures, and net/http's client costs more: each request takes
// two goroutines, maps of headers, and two writes to the socket. Here a request that waits is only data. A connection
// has one writer, which sends all that is ready in one write, and one reader, which hands over each reply uncopied.
package mux

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2/hpack"
)

// MaxReplyBytes bounds a reply's body.
const MaxReplyBytes = 16 << 20

// A Field is one header, with its name in lower case.
type Field = hpack.HeaderField

// A Request is a POST if it has a body, and otherwise a GET.
type Request struct {
	Path   string
	Header []Field
	Body   []byte
}

// A Reply is valid only during the call that is given it, except for its strings.
type Reply struct {
	Status int
	Header []Field
	Body   []byte
}

// Get returns the value of a header, whose name must be in lower case.
func (r *Reply) Get(name string) string {
	for _, field := range r.Header {
		if field.Name == name {
			return field.Value
		}
	}
	return ""
}

// A Pool is connections to one server. It dials one at a time, and only when all are full. Once it may dial no
// more, requests queue on those that it has.
type Pool struct {
	scheme, host string
	most         int // connections
	dial         func(context.Context) (net.Conn, error)

	last  atomic.Pointer[conn]    // that had room; most requests need look no further
	full  atomic.Pointer[[]*conn] // all of them, once it has had as many as it may
	guard chan struct{}           // a lock that a request can give up on
	conns []*conn
	next  int // where there was room last
}

// NewPool returns a pool with no connection yet. Any TLS is the business of dial.
func NewPool(scheme, host string, most int, dial func(context.Context) (net.Conn, error)) *Pool {
	return &Pool{scheme: scheme, host: host, most: most, dial: dial, guard: make(chan struct{}, 1)}
}

// Start begins a request, and never blocks. It calls done once, on another goroutine, with either a reply or an error.
// That may be the goroutine that reads the connection, so done must not block either.
//
// After the timeout the error is context.DeadlineExceeded. A request that the server's limit on streams has held back gets
// its whole timeout again when it is sent, and so does one that has waited for a new connection.
// The context bounds only the wait for a connection: to end requests early, close the pool.
func (p *Pool) Start(ctx context.Context, request Request, timeout time.Duration, done func(*Reply, error)) {
	s := &stream{Request: request, done: done}
	if c := p.reserveAtOnce(); c != nil {
		c.start(s, timeout)
		return
	}
	deadline := time.Now().Add(timeout)
	go func() {
		if c, err := p.reserve(ctx, deadline); err != nil {
			done(nil, err)
		} else {
			c.start(s, timeout)
		}
	}()
}

// reserveAtOnce returns nil if the request needs a search, or a new connection.
func (p *Pool) reserveAtOnce() *conn {
	if c := p.last.Load(); c != nil && c.reserve() {
		return c
	}
	if all := p.full.Load(); all != nil {
		c, other := (*all)[rand.N(len(*all))], (*all)[rand.N(len(*all))]
		if other.excess() < c.excess() {
			c = other
		}
		if c.overbook() {
			return c
		}
	}
	return nil
}

// Do is Start for a caller that can wait. It cancels the request if the context ends, and returns once done has.
func (p *Pool) Do(ctx context.Context, request Request, timeout time.Duration, done func(*Reply, error)) {
	c, deadline := p.last.Load(), time.Now().Add(timeout)
	if c == nil || !c.reserve() {
		var err error
		if c, err = p.reserve(ctx, deadline); err != nil {
			done(nil, err)
			return
		}
	}
	ended := make(chan struct{})
	s := &stream{Request: request, done: func(reply *Reply, err error) {
		done(reply, err)
		close(ended)
	}}
	c.start(s, timeout)
	defer context.AfterFunc(ctx, func() { c.cancel(s, ctx.Err()) })()
	<-ended
}

// Connect opens a connection ahead of the first request.
func (p *Pool) Connect(ctx context.Context, timeout time.Duration) error {
	c, err := p.reserve(ctx, time.Now().Add(timeout))
	if err == nil {
		c.reserved.Add(-1)
	}
	return err
}

// reserve returns a connection on which one request has been reserved.
func (p *Pool) reserve(ctx context.Context, deadline time.Time) (*conn, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case p.guard <- struct{}{}:
		defer func() { <-p.guard }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	c, err := p.findRoom(ctx)
	if err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	p.last.Store(c)
	return c, nil
}

func (p *Pool) findRoom(ctx context.Context) (*conn, error) {
	for range p.conns {
		p.next %= len(p.conns)
		if c := p.conns[p.next]; c.reserve() {
			return c, nil
		}
		p.next++
	}
	p.conns = slices.DeleteFunc(p.conns, (*conn).hasEnded)
	if staying := slices.DeleteFunc(slices.Clone(p.conns), func(c *conn) bool { return c.leaving.Load() }); len(staying) >= p.most {
		p.full.Store(&staying)
		c := slices.MinFunc(staying, func(a, b *conn) int { return cmp.Compare(a.excess(), b.excess()) })
		c.reserved.Add(1)
		return c, nil
	}
	socket, err := p.dial(ctx)
	if err != nil {
		return nil, err
	}
	c := newConn(socket, p.scheme, p.host)
	c.reserved.Add(1)
	p.next, p.conns = len(p.conns), append(p.conns, c)
	return c, nil
}

// Close ends the connections, and any request that is still on them.
func (p *Pool) Close() {
	p.guard <- struct{}{}
	defer func() { <-p.guard }()
	for _, c := range p.conns {
		c.end(net.ErrClosed)
	}
	p.conns = nil
}
