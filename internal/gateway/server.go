package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/gateway/front"
)

// The bounds on requests' bodies.
const (
	maxBodyBytes   = 16 << 10
	maxBatchBytes  = 8 << 20
	maxSwitchBytes = 1 << 20
)

const (
	jsonType     = "application/json"
	devnetPrefix = "/v1/devnet/"
)

var seenField = strings.ToLower(api.SeenHeader)

// Server returns what serves the gateway to its clients.
func (g *Gateway) Server() *front.Server { return g.front }

// handler is a gateway as its front sees it.
type handler Gateway

func (*handler) MaxBodyBytes(r *front.Request) int {
	switch path, _, _ := strings.Cut(r.Target, "?"); path {
	case "/v1/transfers/batch":
		return maxBatchBytes
	case "/v1/signers/switch":
		return maxSwitchBytes
	}
	return maxBodyBytes
}

// Serve routes a request. Those that may wait or stream have handlers of their own, and so does the
// read of a balance, which costs no more than a refusal. Huma serves the rest.
func (h *handler) Serve(r *front.Request) front.Result {
	c := &call{Gateway: (*Gateway)(h), request: r, ctx: r, inline: true}
	path, query, _ := strings.Cut(r.Target, "?")
	reads := r.Method == http.MethodGet || r.Method == http.MethodHead
	if address, ok := strings.CutPrefix(r.Target, accountPrefix); ok && reads && len(address) <= maxAddressBytes {
		if account, ok := c.plainBalance(address); ok {
			return c.reply(account, nil)
		}
	}
	for _, route := range h.ownRoutes {
		parameter, ok := route.match(path)
		if !ok || route.op.Method != r.Method && (route.op.Method != http.MethodGet || !reads) {
			continue
		}
		c.route = route.pattern
		values, refusal := route.parseQuery(query)
		if refusal != nil {
			return c.refuse(refusal)
		}
		err := c.begin(r.Get(seenField))
		if err != nil {
			return c.refuse(err)
		}
		return route.handle(c, parameter, values)
	}
	class := front.Reads
	switch {
	case r.Method == http.MethodPost:
		class = front.Submissions
	case slices.Contains([]string{"/healthz", "/readyz", "/v1/status", "/metrics"}, r.Target):
		class = front.Checks
	}
	return c.inSlot(class, c.serveOrdinary)
}

const (
	accountRoute    = "GET /v1/accounts/{address}"
	accountPrefix   = "/v1/accounts/"
	maxAddressBytes = 90 // bech32m's limit
)

// plainBalance reports false for a read that needs a proof, a wait or a refusal.
func (c *call) plainBalance(address string) (api.Account, bool) {
	if strings.ContainsAny(address, "/?") || c.begin(c.request.Get(seenField)) != nil {
		return api.Account{}, false
	}
	account, err := c.account(&accountInput{Address: address})
	c.route = accountRoute
	return account, err == nil
}

type callKey struct{}

func (c *call) serveOrdinary() front.Result {
	response, pattern, ok := c.request.Call(context.WithValue(c.ctx, callKey{}, c), c.mux)
	if !ok {
		return c.refuse(malformed("the request's target is not a URL"))
	}
	c.route = pattern
	return front.Result{Response: c.complete(response)}
}

func (h *handler) Refuse(r *front.Request, reason front.Reason) front.Response {
	refusal := errOverloaded
	switch reason {
	case front.TooLarge:
		refusal = api.NewProblem(api.CodeTooLarge, "the request is larger than this call takes; /openapi.json says what it does")
	case front.Malformed:
		refusal = malformed("this is not an HTTP request")
	case front.TooSlow:
		refusal = api.NewProblem(api.CodeUnavailable, "the request's body took too long to arrive; try again")
	case front.Failed:
		refusal = api.NewProblem(api.CodeUnavailable, "this gateway failed on the request; ask another")
	}
	c := call{Gateway: (*Gateway)(h), request: r}
	return c.refuse(refusal).Response
}

// reply makes the whole response to a call.
func (c *call) reply(body any, err error) front.Result {
	if err != nil {
		return c.refuse(err)
	}
	return c.respond(http.StatusOK, jsonType, encode(body))
}

var overloadedBody = encode(errOverloaded)

func (c *call) refuse(err error) front.Result {
	p, body := problem(err), overloadedBody
	if p != errOverloaded {
		body = encode(p)
	}
	return c.respond(p.Status, p.ContentType(""), body)
}

func (c *call) respond(status int, contentType string, body []byte) front.Result {
	const usualFields = 7
	header := append(make([]front.Field, 0, usualFields), front.Field{Name: "content-type", Value: contentType})
	return front.Result{Response: c.complete(front.Response{Status: status, Header: header, Body: body})}
}

// complete adds what every response has in common, and counts it.
func (c *call) complete(response front.Response) front.Response {
	header := append(response.Header, front.Field{Name: seenField, Value: c.stamp(c.request.Get(seenField))})
	// The API holds no secret and takes no cookie. A devnet's controls are for its own pages only.
	if !strings.HasPrefix(c.request.Target, devnetPrefix) {
		header = append(header,
			front.Field{Name: "access-control-allow-origin", Value: "*"},
			front.Field{Name: "access-control-expose-headers", Value: api.SeenHeader + ", Retry-After"})
	}
	if response.Status == http.StatusTooManyRequests || response.Status == http.StatusServiceUnavailable {
		header = append(header, front.Field{Name: "retry-after", Value: "1"})
	}
	c.metrics.requests.WithLabelValues(c.route, statusText(response.Status)).Observe(time.Since(c.request.Began).Seconds())
	response.Header = header
	return response
}

func statusText(status int) string {
	if status == http.StatusOK {
		return "200"
	}
	return strconv.Itoa(status)
}

// encode writes JSON as huma does.
func encode(body any) []byte {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(body) // replies have only numbers, strings and lists
	return encoded.Bytes()
}
