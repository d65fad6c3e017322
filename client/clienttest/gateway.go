package clienttest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyport/quillway/client/api"
)

// A Trick answers a request in a gateway's place, or reports false to let the gateway answer. It may ask the
// honest gateway first.
type Trick func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool

// A Gateway is a URL that the network's HTTP client can reach.
type Gateway struct {
	URL string

	mu    sync.Mutex
	trick Trick
	heard []Exchange
}

// An Exchange is a request that a gateway got.
type Exchange struct {
	*http.Request
	At   time.Time
	Sent []byte // the request's body
	// Bytes counts the request's target and both bodies. It is 0 until the request has been answered.
	Bytes int
}

// Gateway adds a gateway. With no trick it is honest.
func (n *Network) Gateway(trick Trick) *Gateway {
	n.mu.Lock()
	defer n.mu.Unlock()
	host := fmt.Sprint("gateway-", len(n.gateways))
	n.gateways[host] = &Gateway{URL: "https://" + host, trick: trick}
	return n.gateways[host]
}

// Play replaces the gateway's trick.
func (g *Gateway) Play(trick Trick) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.trick = trick
}

// Heard returns every request so far, in order of arrival.
func (g *Gateway) Heard() []Exchange {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Clone(g.heard)
}

// HTTP returns a client whose requests go straight to the network's gateways.
func (n *Network) HTTP() *http.Client { return &http.Client{Transport: n} }

// RoundTrip implements http.RoundTripper.
func (n *Network) RoundTrip(request *http.Request) (_ *http.Response, err error) {
	n.mu.Lock()
	g := n.gateways[request.URL.Host]
	n.mu.Unlock()
	if g == nil {
		return nil, errors.New("connection refused")
	}
	exchange, w := Exchange{Request: request, At: time.Now()}, httptest.NewRecorder()
	if request.Body != nil {
		exchange.Sent, err = io.ReadAll(request.Body)
	}
	if err := errors.Join(err, request.Context().Err()); err != nil {
		return nil, err
	}
	g.mu.Lock()
	trick, i := g.trick, len(g.heard)
	g.heard = append(g.heard, exchange)
	g.mu.Unlock()
	request = request.Clone(request.Context())
	request.Body = io.NopCloser(bytes.NewReader(exchange.Sent))
	if trick == nil || !trick(w, request, n) {
		n.ServeHTTP(w, request)
	}
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.heard[i].Bytes = len(request.URL.RequestURI()) + len(exchange.Sent) + w.Body.Len()
	return w.Result(), nil
}

// Saying answers each path that ends in one of the keys with a fixed reply, which may be an *api.Problem.
func Saying(replies map[string]any) Trick {
	return func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		for suffix, reply := range replies {
			if strings.HasSuffix(request.URL.Path, suffix) {
				Reply(w, reply)
				return true
			}
		}
		return false
	}
}

// Editing changes the honest reply to each path that ends in a suffix.
func Editing[T any](suffix string, edit func(*T)) Trick {
	return func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
		if !strings.HasSuffix(request.URL.Path, suffix) {
			return false
		}
		truth, reply := httptest.NewRecorder(), new(T)
		honest.ServeHTTP(truth, request)
		if truth.Code == http.StatusOK && json.Unmarshal(truth.Body.Bytes(), reply) == nil {
			edit(reply)
			Reply(w, reply)
		} else {
			w.WriteHeader(truth.Code)
			_, _ = truth.Body.WriteTo(w) // a recorder takes everything
		}
		return true
	}
}

// Reply writes JSON as a gateway does, with the status of an *api.Problem.
func Reply(w http.ResponseWriter, reply any) {
	if problem, ok := reply.(*api.Problem); ok {
		w.WriteHeader(problem.Status)
	}
	_ = json.NewEncoder(w).Encode(reply) // the client has gone
}
