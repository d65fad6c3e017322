package load

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/internal/lab/load/mux"
	"github.com/tallyport/quillway/internal/lab/wan"
	"github.com/tallyport/quillway/internal/lab/web"
)

// A link is the network as one shipped client sees it. It adds the distance, and tells a call's meter of each request.
//
// People's wallets share the run's open connections, since one machine cannot hold one for each of them. A service
// has its own, made as the client makes them, so that a gateway's credit reaches its queue.
type link struct {
	*run
	from      *caller
	home      *gateway
	own       *http.Client // nil if it shares
	connected atomic.Bool
}

func (r *run) newLink(from *caller, home *gateway, own bool) *link {
	l := &link{run: r, from: from, home: home}
	if own {
		l.own = client.NewHTTP(&http.Transport{
			ForceAttemptHTTP2: true, DisableCompression: true, DialContext: wan.Dial, DialTLSContext: web.DialTLS(nil, "h2", "http/1.1"),
		})
	}
	return l
}

func (l *link) close() {
	if l.own != nil {
		l.own.CloseIdleConnections()
	}
}

func (l *link) travel(g *gateway) { time.Sleep(l.distance(l.from, l.home, g)) }

// RoundTrip implements http.RoundTripper.
func (l *link) RoundTrip(request *http.Request) (*http.Response, error) {
	g := l.gateways[slices.IndexFunc(l.gateways, func(g *gateway) bool { return g.host == request.URL.Host })]
	try := history.Try{Via: g.index, SentUs: l.nowUs(), IsRead: request.Method == http.MethodGet}
	l.travel(g)
	response, body, err := l.exchange(g, request)
	l.travel(g)
	var problem api.Problem
	switch try.AtUs = l.nowUs(); {
	case errors.Is(err, client.ErrNoCredit):
		return nil, err // nothing was sent
	case err != nil && request.Context().Err() != nil:
		try.Answer = history.Answer{Code: history.CodeTimeout, Retry: true}
	case err != nil || response.StatusCode != http.StatusOK && (json.Unmarshal(body, &problem) != nil || problem.Code == ""):
		try.Answer = history.Answer{Code: history.CodeBroken, Retry: true}
	case problem.Code != "":
		try.Answer = history.Answer{Code: problem.Code, Retry: true} // the client decides what is for good
	case request.Method == http.MethodPost && bytes.Contains(body, []byte(api.ReasonCutOff)):
		try.Answer = history.Answer{Status: api.Pending, CutOff: true}
	}
	if m, ok := request.Context().Value(meterKey{}).(*meter); ok {
		m.add(try, isSurvey(request), len(request.URL.RequestURI())+int(request.ContentLength)+len(body))
	}
	return response, err
}

func (l *link) exchange(g *gateway, request *http.Request) (response *http.Response, body []byte, err error) {
	if l.own == nil {
		response, body, err = sharedTrip(g, request)
	} else {
		if !l.connected.Swap(true) {
			for range handshakeTrips[request.URL.Scheme] * 2 {
				l.travel(g)
			}
		}
		response, body, err = wholeTrip(l.own.Transport, request)
	}
	if err != nil {
		return nil, nil, err
	}
	whole := *response
	whole.Body = io.NopCloser(bytes.NewReader(body))
	return &whole, body, nil
}

// sharedTrip is wholeTrip on the run's connections. The request's context holds its timeout.
func sharedTrip(g *gateway, request *http.Request) (response *http.Response, body []byte, err error) {
	l, q := laneRead, mux.Request{Path: strings.TrimPrefix(request.URL.RequestURI(), g.prefix), Header: fieldsOf(request.Header)}
	if request.Method == http.MethodPost {
		defer request.Body.Close()
		l = laneSubmit
		if q.Body, err = io.ReadAll(request.Body); err != nil {
			return nil, nil, err
		}
	}
	g.do(request.Context(), exchange{q, l, longestWait, func(r *mux.Reply, failure error) {
		if err = failure; err != nil {
			return
		}
		body = bytes.Clone(r.Body)
		response = &http.Response{
			StatusCode: r.Status, Status: http.StatusText(r.Status), Header: headerOf(r.Header), ContentLength: int64(len(body)), Request: request,
		}
	}})
	return response, body, err
}

// handshakeTrips is how many round trips a new connection takes: TCP's, and that of TLS 1.3.
var handshakeTrips = map[string]int{"http": 1, "https": 2}

// A meter counts the requests of one call of a client. One that several calls share counts for the oldest.
type meter struct {
	beganUs int64

	mu              sync.Mutex
	via             int // of the last request
	failed          []history.Try
	requests, bytes int
	surveyed        []int // the gateways that have had such a request; a second is a try
}

type meterKey struct{}

func (m *meter) watch(ctx context.Context) context.Context {
	return context.WithValue(ctx, meterKey{}, m)
}

// isSurvey reports whether a request is of the kind that a client sends to every gateway, to hear who the signers are. A new
// wallet asks each for its account instead of the settings. That costs the call time and bytes, but is no try at its own question.
func isSurvey(request *http.Request) bool {
	query := request.URL.Query()
	return query.Has(api.AllowStale) && (request.URL.Path == "/v1/settings" || query.Has("known_settings"))
}

func (m *meter) add(try history.Try, isSurvey bool, bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.requests, m.bytes = m.requests+1, m.bytes+bytes; isSurvey && !slices.Contains(m.surveyed, try.Via) {
		m.surveyed = append(m.surveyed, try.Via)
		return
	}
	m.via = try.Via
	if try.Answer != (history.Answer{}) && len(m.failed) < maxTries-1 {
		m.failed = append(m.failed, try)
	}
}

// fill gives a record the requests that failed, and then the call's outcome as one try that spans the call.
func (m *meter) fill(record *history.Record, outcome history.Answer, nowUs int64, withCost bool) *history.Record {
	m.mu.Lock()
	defer m.mu.Unlock()
	record.Tries = append(slices.Clone(m.failed), history.Try{Via: m.via, SentUs: m.beganUs, AtUs: nowUs, Answer: outcome})
	record.Tries[0].SentUs = m.beganUs
	if withCost {
		record.Requests, record.Surveys, record.Bytes = m.requests, len(m.surveyed), m.bytes
	}
	return record
}
