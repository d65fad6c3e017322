package client

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/tallyport/quillway/client/dial"
)

// maxRetryAfter bounds how long one gateway's word can keep a client away from it.
const maxRetryAfter = time.Minute

var defaultHTTP = sync.OnceValue(func() *http.Client {
	transport, ok := http.DefaultTransport.(*http.Transport)
	if !ok {
		return http.DefaultClient
	}
	transport = transport.Clone()
	if config := transport.TLSClientConfig; config != nil && config.ClientSessionCache == nil {
		config.ClientSessionCache = tls.NewLRUClientSessionCache(0) // so a gateway sends its certificates only once
	}
	if transport.DialContext != nil { // in a browser it is nil, and must stay so
		transport.DialContext = dial.Default.DialContext
	}
	return NewHTTP(transport)
})

// withinCredit marks the context of a request that must wait for room on the connections that are open.
type withinCredit struct{}

// ErrNoCredit is what the transport of NewHTTP gives in place of a new connection. No call of a Client returns it.
var ErrNoCredit = errors.New("the gateway allows no more streams for now")

// NewHTTP makes a Config.HTTP from a copy of a transport, such as one with your own roots or dialer.
//
// The copy pings connections that fall silent, or every later request would be sent down a dead one. And it
// respects a gateway's credit: when a gateway lowers its limit on HTTP/2 streams, transfers wait in the client's
// queue, where a plain transport would open another connection for them.
func NewHTTP(transport *http.Transport) *http.Client {
	transport = transport.Clone()
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: defaultPatience, PingTimeout: 2 * defaultPatience}
	// StrictMaxConcurrentRequests would hold reads up too, and deadlocks once more requests wait than the limit allows.
	for _, field := range []*func(context.Context, string, string) (net.Conn, error){&transport.DialContext, &transport.DialTLSContext} {
		if connect := *field; connect != nil {
			*field = func(ctx context.Context, network, address string) (net.Conn, error) {
				if ctx.Value(withinCredit{}) != nil {
					return nil, ErrNoCredit
				}
				return connect(ctx, network, address)
			}
		}
	}
	return &http.Client{Transport: transport}
}

// A laterError is a refusal that says when to come back.
type laterError struct {
	error
	at time.Time
}

func (e laterError) Unwrap() error { return e.error }

// later adds up to a quarter to the time, so that the clients who were refused together do not return together.
func later(err error, after time.Duration) error {
	return laterError{err, time.Now().Add(after + rand.N(after/4+1))}
}

// retryAt returns the zero time for an error that does not say when to come back.
func retryAt(err error) time.Time {
	refusal, _ := errors.AsType[laterError](err)
	return refusal.at
}

// withRetryAfter adds a response's Retry-After, which is in seconds or a date, to its error.
func withRetryAfter(err error, response *http.Response) error {
	text := response.Header.Get("Retry-After")
	if seconds, failure := strconv.ParseUint(text, 10, 32); failure == nil {
		return later(err, min(time.Duration(seconds)*time.Second, maxRetryAfter))
	}
	if date, failure := http.ParseTime(text); failure == nil {
		return later(err, min(max(time.Until(date), 0), maxRetryAfter))
	}
	return err
}
