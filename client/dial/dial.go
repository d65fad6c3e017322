// Package dial makes the TCP connections of every node and client. It knows nothing of what they carry.
//
// Go's own dialer tries a name's addresses one after another, so a dead first address takes seconds at best, and it has
// no answer while DNS is down. This one overlaps its attempts, as RFC 8305 does, and remembers each name's addresses.
package dial

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"
)

const (
	// limit bounds a whole dial, and a TLS handshake.
	limit = 10 * time.Second
	// stagger is how long one address has to itself. A name's remembered addresses wait as long for DNS.
	stagger = 250 * time.Millisecond
)

// A Dialer is safe for concurrent use.
type Dialer struct {
	connect func(ctx context.Context, network, address string) (net.Conn, error)
	names   *names
}

// New returns a Dialer whose connections have the options of under.
func New(under *net.Dialer) *Dialer {
	if under.Resolver != nil {
		return &Dialer{connect: under.DialContext, names: newNames(under.Resolver.LookupHost)}
	}
	return &Dialer{connect: under.DialContext, names: systemNames}
}

// systemNames are shared by every Dialer that has no resolver of its own.
var systemNames = newNames(net.DefaultResolver.LookupHost)

// Known returns the addresses that the system's resolver last gave for each name, for a program to save.
func Known() map[string][]string { return systemNames.all() }

// Recall takes what Known returned in an earlier run, for use while DNS is down. Call it before the first dial.
func Recall(known map[string][]string) { systemNames.recall(known) }

// Default is for connections that send no pings of their own.
var Default = New(&net.Dialer{KeepAliveConfig: keepAlive, Control: GiveUpAfter(goneAfter)})

// Transport returns an HTTP transport that dials with Default, uses no proxy, and keeps so many idle connections for so long.
func Transport(idle int, idleFor time.Duration) *http.Transport {
	return &http.Transport{
		DialContext: Default.DialContext, ForceAttemptHTTP2: true, TLSHandshakeTimeout: limit, MaxIdleConnsPerHost: idle, IdleConnTimeout: idleFor,
		HTTP2: Pings(),
	}
}

// DialContext connects to whichever of a host's addresses answers first.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	host, port, _ := net.SplitHostPort(address) // connect says what is wrong with it
	if _, err := netip.ParseAddr(host); err == nil || host == "" || network != "tcp" {
		return d.connect(ctx, network, address)
	}
	ips, err := d.names.resolve(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	won := race(ctx, ips, func(ip string) (net.Conn, error) { return d.connect(ctx, network, net.JoinHostPort(ip, port)) })
	if won.err != nil {
		return nil, won.err
	}
	d.names.prefer(host, won.ip)
	return &trial{Conn: won.conn, failed: func() { d.names.demote(host, won.ip) }}, nil
}

type outcome struct {
	ip   string
	conn net.Conn
	err  error
}

// race begins the next attempt whenever one fails, or has had its time alone. It returns the first connection, or else the
// first error. Its caller must then end ctx.
func race(ctx context.Context, ips []string, connect func(ip string) (net.Conn, error)) outcome {
	outcomes := make(chan outcome)
	var first error
	for begun, failed := 0, 0; failed < len(ips); {
		if begun < len(ips) {
			ip := ips[begun]
			begun++
			go func() {
				conn, err := connect(ip)
				select {
				case outcomes <- outcome{ip, conn, err}:
				case <-ctx.Done():
					if err == nil {
						_ = conn.Close() // nothing was sent on it
					}
				}
			}()
		}
		select {
		case o := <-outcomes:
			if o.err == nil {
				return o
			}
			first, failed = cmp.Or(first, o.err), failed+1
		case <-time.After(stagger):
		case <-ctx.Done():
			return outcome{err: fmt.Errorf("no answer from %v: %w", ips, ctx.Err())}
		}
	}
	return outcome{err: first}
}

// Wrapping returns a Dialer that gives each connection to wrap while that is still the system's own, as it may not be once
// DialContext returns it.
func (d *Dialer) Wrapping(wrap func(net.Conn) net.Conn) *Dialer {
	return &Dialer{names: d.names, connect: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := d.connect(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return wrap(conn), nil
	}}
}

// A trial is a connection that counts against its address if it ends with nothing heard. A frozen server's kernel
// still accepts connections, and would otherwise win every race.
type trial struct {
	net.Conn
	failed func()
	judged atomic.Bool
}

func (t *trial) Read(p []byte) (int, error) {
	n, err := t.Conn.Read(p)
	if n > 0 {
		t.judged.Store(true)
	}
	return n, err
}

func (t *trial) Close() error {
	if !t.judged.Swap(true) {
		t.failed()
	}
	return t.Conn.Close()
}
