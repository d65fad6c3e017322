package gateway

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/segmentio/encoding/json"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/ledger"
)

// The bounds on requests' bodies.
const (
	maxBodyBytes   = 16 << 10
	maxSwitchBytes = 1 << 20
	maxEventsBytes = 96 * maxStreamAccounts
	// A batch has room for its largest transfers in hex, each with quotes, a comma and a line of its own.
	maxBatchBytes = api.MaxBatch * (2*ledger.MaxTransferBytes + 32)
)

const (
	jsonType     = "application/json"
	devnetPrefix = "/v1/devnet/"
)

var seenField, staleField = strings.ToLower(api.SeenHeader), strings.ToLower(api.StaleHeader)

// Server returns what serves the gateway to its clients.
func (g *Gateway) Server() *front.Server { return g.front }

// handler is a gateway as its front sees it.
type handler Gateway

func (*handler) MaxBodyBytes(r *front.Request) int {
	switch path, _, _ := strings.Cut(r.Target, "?"); path {
	case "/v1/transfers":
		return maxSubmitBytes
	case "/v1/transfers/batch":
		return maxBatchBytes
	case "/v1/signers/switch":
		return maxSwitchBytes
	case "/v1/events":
		return maxEventsBytes
	}
	return maxBodyBytes
}

// Serve routes a request. Those that may wait or stream have handlers of their own, and so does the
// read of a balance, which is most of all requests. Huma serves the rest.
func (h *handler) Serve(r *front.Request) front.Result {
	req := (*Gateway)(h).newRequest(r)
	req.inline = true
	path, query, _ := strings.Cut(r.Target, "?")
	reads := r.Method == http.MethodGet || r.Method == http.MethodHead
	for _, route := range h.ownRoutes {
		parameter, ok := route.match(path)
		if !ok || route.op.Method != r.Method && (route.op.Method != http.MethodGet || !reads) {
			continue
		}
		req.own, req.route, req.wantsBytes = route, route.pattern, wantsBytes(r.Get("accept"))
		values, refusal := route.parseQuery(query)
		if refusal != nil {
			return req.refuse(refusal)
		}
		err := req.parseAllowStale(values)
		if err == nil {
			err = req.begin(r.Get(seenField))
		}
		if err != nil {
			return req.refuse(err)
		}
		if req.privacy != nil {
			return req.serveGuarded(route, parameter, values)
		}
		return route.handle(req, parameter, values)
	}
	class := front.Reads
	switch {
	case r.Method == http.MethodPost:
		class = front.Submissions
	case slices.Contains([]string{"/healthz", "/readyz", "/v1/status", "/metrics"}, path):
		class = front.Checks
	}
	return req.inSlot(class, req.serveOrdinary)
}

const genesisRoute = "GET /v1/genesis"

type requestKey struct{}

func (req *request) serveOrdinary() front.Result {
	response, pattern, ok := req.raw.Call(context.WithValue(req.ctx, requestKey{}, req), req.mux)
	if !ok {
		return req.refuse(malformed("the request's target is not a URL"))
	}
	req.route = pattern
	return front.Result{Response: req.complete(response)}
}

func (h *handler) Refuse(r *front.Request, reason front.Reason) front.Response {
	refusal := errOverloaded
	switch reason {
	case front.TooLarge:
		refusal = api.NewProblem(api.CodeTooLarge, "the request is larger than this call takes; /openapi.json says what it does")
		if r.TooLarge {
			refusal.Status, refusal.Detail = http.StatusRequestHeaderFieldsTooLarge, "the request's URL and headers are too long, or too many"
			refusal.Title = http.StatusText(refusal.Status)
		}
	case front.Malformed:
		refusal = malformed("this is not an HTTP request, or its body's chunks are not well formed")
	case front.TooSlow:
		refusal = api.NewProblem(api.CodeUnavailable, "the request's body took too long to arrive; try again")
	case front.Failed:
		refusal = errFailed
	}
	req := request{Gateway: (*Gateway)(h), raw: r}
	return req.refuse(refusal).Response
}

// reply makes the whole response to a request.
func (req *request) reply(body any, err error) front.Result {
	if err := cmp.Or(req.stillAdmitted(), err); err != nil {
		return req.refuse(err)
	}
	if p, ok := body.(proven); ok {
		return req.replyProven(p)
	}
	return req.respond(http.StatusOK, jsonType, encode(body))
}

var overloadedBody = encode(errOverloaded)

func (req *request) refuse(err error) front.Result {
	p, body := req.explain(err), overloadedBody
	if p != errOverloaded {
		body = encode(p)
	}
	if p.Retry && isEventSource(req.raw) {
		return req.putOffStream(p.Status, body)
	}
	return req.respond(p.Status, p.ContentType(""), body)
}

func (req *request) respond(status int, contentType string, body []byte) front.Result {
	const usualFields = 8
	header := append(make([]front.Field, 0, usualFields), front.Field{Name: "content-type", Value: contentType})
	return front.Result{Response: req.complete(front.Response{Status: status, Header: header, Body: body})}
}

// complete adds what every response has in common, and counts it.
func (req *request) complete(response front.Response) front.Response {
	showsNothing := response.Status >= http.StatusTooManyRequests || req.route == genesisRoute
	header := append(response.Header, front.Field{Name: seenField, Value: req.stamp(tokenSentWith(req.raw), showsNothing)})
	if req.stale != nil && !showsNothing {
		header = append(header, front.Field{Name: staleField, Value: req.stale.String()})
	}
	// A cache on the way would serve an old balance whatever the token. The explorer's files have a rule of their own.
	if !slices.ContainsFunc(header, func(f front.Field) bool { return f.Name == "cache-control" }) {
		header = append(header, front.Field{Name: "cache-control", Value: "no-store"})
	}
	// The API takes no cookie, and a page must have a pass to show one. A devnet's controls are for its own pages only.
	if !strings.HasPrefix(req.raw.Target, devnetPrefix) {
		header = append(header,
			front.Field{Name: "access-control-allow-origin", Value: "*"},
			front.Field{Name: "access-control-expose-headers", Value: api.SeenHeader + ", " + api.StaleHeader + ", Retry-After, Date"})
	}
	if response.Status == http.StatusTooManyRequests || response.Status == http.StatusServiceUnavailable {
		header = append(header, front.Field{Name: "retry-after", Value: "1"})
	}
	req.timesOf(response.Status).Observe(time.Since(req.raw.Began).Seconds())
	response.Header = header
	return response
}

// encode writes JSON as huma does.
func encode(body any) []byte {
	const usualBytes = 256
	return append(appendJSON(make([]byte, 0, usualBytes), body), '\n')
}

func appendJSON(buffer []byte, value any) []byte {
	if batch, ok := value.(*api.BatchReply); ok { // to grow by steps would copy a large one five times over
		const resultBytes = 224
		buffer = slices.Grow(buffer, resultBytes*len(batch.Results))
	}
	buffer, _ = json.Append(buffer, value, json.SortMapKeys) // replies have only numbers, strings and lists
	return buffer
}
