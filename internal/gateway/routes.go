package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/gateway/explorer"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/ledger/codec"
)

const overview = `Fast confirmations that settle on a base chain. Hashes, keys and raw bytes are hex; amounts are decimal strings.

Every reply has the header Quillway-Seen. A request that sends it back is never answered from an older state, on any gateway: it waits briefly or gets 503 behind. The id of an event may be sent in its place.

A read of the present, such as a balance, the status, a list or not_found, is answered only while signers with 70% of the weight vouch that the gateway has missed no block. Otherwise it gets 503 behind, unless it has allow_stale=true. Blocks, receipts and confirmed transfers are served all the same, and transfers are still taken. But from rule version 4, a status below final then needs a token or allow_stale=true, since it may have risen.

On a private network, a call that shows accounts or transfers needs a pass in the header Quillway-Pass. Without one it gets 403 needs_pass, which says nothing of what was asked for.

A query parameter that a call does not have gets malformed, and so does such a field in a body, or one that is given twice.

Errors are RFC 9457 problem documents with a code, and with retry saying whether the same request may succeed later.`

// Huma makes its own errors, such as for a parameter out of range, through this one variable.
func init() {
	huma.NewError = func(status int, message string, causes ...error) huma.StatusError {
		if p, ok := errors.AsType[*api.Problem](errors.Join(causes...)); ok {
			return p
		}
		for _, cause := range causes {
			if detail, ok := errors.AsType[*huma.ErrorDetail](cause); ok { // its Error would echo the whole body
				if detail.Message == errTooMany.Error() {
					return errTooMany
				}
				message += "; " + detail.Location + ": " + detail.Message
			}
		}
		switch status {
		case http.StatusRequestEntityTooLarge:
			return api.NewProblem(api.CodeTooLarge, message)
		case http.StatusRequestTimeout, http.StatusInternalServerError:
			return api.NewProblem(api.CodeUnavailable, message)
		}
		return malformed("%.500s", message)
	}
}

// decode counts values before it decodes them: millions of empty strings take far more memory than
// the bytes that a request is charged for.
func decode(data []byte, v any) error {
	if separators(data) > 2*api.MaxBatch {
		return errTooMany
	}
	return codec.DecodeJSON(data, v)
}

// separators counts the commas of some JSON that are in no string.
func separators(data []byte) (count int) {
	for i, inString := 0, false; i < len(data); i++ {
		switch c := data[i]; {
		case c == '\\' && inString:
			i++
		case c == '"':
			inString = !inString
		case c == ',' && !inString:
			count++
		}
	}
	return count
}

func (g *Gateway) routes() *http.ServeMux {
	mux := http.NewServeMux()
	config := huma.DefaultConfig("Quillway", "1")
	config.Info.Description = overview
	config.DocsPath, config.SchemasPath, config.CreateHooks = "", "", nil // no outside host, and no $schema in replies
	config.OpenAPIPath = ""                                               // see serveDescription
	config.AllowAdditionalPropertiesByDefault = true
	format := huma.Format{Marshal: huma.DefaultJSONFormat.Marshal, Unmarshal: decode}
	config.Formats = map[string]huma.Format{jsonType: format, "json": format}
	r := router{gateway: g, api: humago.New(mux, config), describer: humago.New(http.NewServeMux(), config)}
	r.api.UseMiddleware(requireKnownQuery)
	if g.privacy != nil {
		r.api.UseMiddleware(requirePass)
	}

	attaches(own[accountInput, api.Account](r, "GET /v1/accounts/{address}", "getAccount", "A balance and nonce. An unknown account has zeros.", (*request).account), "proof")
	attaches(own[submitInput, api.Result](r, "POST /v1/transfers", "submit", "Submit a transfer. Sending it again, anywhere, is always safe.", (*request).submit), "receipt")
	attaches(own[batchInput, api.BatchReply](r, "POST /v1/transfers/batch", "submitBatch", "Submit up to 8,192 transfers.", (*request).submitBatch), "bundle")
	own[transferInput, api.Transfer](r, "GET /v1/transfers/{id}", "getTransfer", "A transfer and its status.", (*request).transfer)
	own[receiptInput, api.Receipt](r, "GET /v1/transfers/{id}/receipt", "getReceipt", "A proof of a transfer that can be checked offline.", (*request).receipt)
	route(r, "GET /v1/accounts/{address}/opening", "getOpening", "The balance that the genesis gave an account, with a proof.", (*request).opening)
	route(r, "GET /v1/accounts/{address}/payable", "getPayable", "Whether an account is open, and whether it is frozen: all that a payer needs to know.", (*request).payable)
	route(r, "GET /v1/accounts/{address}/transfers", "getHistory", "What an account sent and received.", (*request).accountHistory)
	route(r, "GET /v1/accounts/{address}/receipts", "listReceipts", "The receipts of an account's transfers, thousands at a time, from a place in the chain on.", (*request).bundle)
	route(r, "GET /v1/accounts/{address}/refs/{ref}", "getRef", "The receipt of the transfer that paid or closed one of an account's refs.", (*request).refReceipt)
	route(r, "GET /v1/status", "getStatus", "The tip, what is anchored and final, and any alarm.", (*request).status)
	route(r, "GET /v1/present", "getPresent", "A proof of which block is the newest, which rests on no clock.", (*request).proveThePresent)
	route(r, "GET /v1/blocks", "listBlocks", "Recent blocks, without their transfers.", (*request).listBlocks)
	own[blockInput, api.Block](r, "GET /v1/blocks/{height}", "getBlock", "A block.", (*request).block)
	route(r, "GET /v1/blocks/{height}/transfers", "listBlockTransfers", "A page of a block's transfers, with their fields.", (*request).blockTransfers)
	route(r, "GET /v1/blocks/{height}/path", "getBlockPath", "The proof that a later block descends from this one.", (*request).blockPath)
	route(r, "GET /v1/blocks/{height}/settlement", "getBlockSettlement", "The proof that a block is anchored or final, even if it has no transfer.", (*request).blockSettlement)
	route(r, "GET /v1/signers", "getSigners", "A signer set, and the switches that lead to it from the genesis.", (*request).signers)
	route(r, "GET /v1/lineage", "getLineage", "The next changes of signers, for a client that has missed more than one proof can carry.", (*request).lineage)
	route(r, "GET /v1/settings", "getSettings", "The network's settings, and the switches that lead to them from the genesis.", (*request).settings)
	route(r, "GET /v1/currencies", "getCurrencies", "Each currency, and how much of it is in circulation.", (*request).currencies)
	route(r, "POST /v1/signers/switch", "offerSwitch", "Offer an approved change of the signers or the settings.", (*request).offerSwitch, checksOwnBody)
	route(r, "GET /v1/tenures", "listTenures", "The turns that made blocks.", (*request).listTenures)
	route(r, "GET /v1/hand-offs", "listHandOffs", "Whose turns have failed in the last hour, and whose complaints ended them.", (*request).listHandOffs)
	route(r, "GET /v1/evidence", "listEvidence", "Proofs of lying.", (*request).listEvidence)
	route(r, "GET /v1/base", "getBase", "Recent base blocks, with their forks.", (*request).baseBlocks)
	r.events()
	r.genesis()
	describeAmounts(config.Components.Schemas)
	for _, body := range []string{"SubmitRequest", "BatchRequest", "SwitchRequest", "EventsRequest"} {
		config.Components.Schemas.Map()[body].AdditionalProperties = false // only replies may gain fields
	}
	serveDescription(mux, config.OpenAPI)

	explorer.Mount(mux)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok\n") })
	mux.HandleFunc("GET /readyz", g.ready)
	if g.config.Extra != nil {
		mux.Handle("GET /metrics", promhttp.HandlerFor(g.config.Metrics, promhttp.HandlerOpts{}))
		mux.HandleFunc(devnetPrefix, func(w http.ResponseWriter, r *http.Request) {
			requestOf(r.Context()).blocked(func() { g.config.Extra.ServeHTTP(w, r) })
		})
	}
	mux.HandleFunc("/", unrouted)
	return mux
}

// serveDescription stands in for Huma's own routes, which store each form at its first request with no lock.
func serveDescription(mux *http.ServeMux, description *huma.OpenAPI) {
	for name, encode := range map[string]func() ([]byte, error){
		"openapi.json": func() ([]byte, error) { return json.Marshal(description) }, "openapi-3.0.json": description.Downgrade,
		"openapi.yaml": description.YAML, "openapi-3.0.yaml": description.DowngradeYAML,
	} {
		encoded := sync.OnceValues(encode)
		mux.HandleFunc("GET /"+name, func(w http.ResponseWriter, _ *http.Request) {
			body, _ := encoded() // it is the same at every gateway, and a test reads it
			w.Header().Set("Content-Type", "application/openapi+"+path.Ext(name)[1:])
			_, _ = w.Write(body)
		})
	}
}

// SeenParam is part of every input. Huma sees only exported fields.
type SeenParam struct {
	Seen string `header:"Quillway-Seen" doc:"The token of the last reply. The answer is never from an older state."`
}

func (p *SeenParam) token() string { return p.Seen }

type output[T any] struct{ Body T }

type router struct {
	gateway   *Gateway
	api       huma.API
	describer huma.API // shares the description, and is never sent a request
}

func requestOf(ctx context.Context) *request { return ctx.Value(requestKey{}).(*request) }

// route serves and describes an operation that answers at once. Its handler is a method of request, which
// runs in a slot.
func route[In, Out any, P interface {
	*In
	token() string
}](r router, pattern, id, summary string, handle func(*request, P) (Out, error), options ...func(*huma.Operation)) {
	register(r.api, pattern, id, summary, func(ctx context.Context, in *In) (*output[Out], error) {
		req := requestOf(ctx)
		err := req.begin(P(in).token())
		if err != nil {
			return nil, req.explain(err)
		}
		body, err := handle(req, in)
		if err := cmp.Or(req.stillAdmitted(), err); err != nil {
			return nil, req.explain(err)
		}
		return &output[Out]{body}, nil
	}, options...)
}

// An ownRoute is an operation that huma cannot serve, since it may wait or stream or must be cheap. Its handler is given the one
// parameter of its path, if it has one. It begins on the goroutine that reads the connection.
type ownRoute struct {
	pattern string
	op      *huma.Operation
	handle  func(req *request, parameter string, query url.Values) front.Result

	times func() prometheus.Observer // of its answers with status 200

	last atomic.Pointer[parsedQuery] // a cache of one, since nearly all wallets send the same query
}

type parsedQuery struct {
	text   string
	values url.Values
}

func (o *ownRoute) parseQuery(text string) (url.Values, *api.Problem) {
	const shortBytes = 256
	if last := o.last.Load(); last != nil && last.text == text {
		return last.values, nil
	}
	values, refusal := parseQuery(o.op, text)
	if refusal == nil && values != nil && len(text) <= shortBytes {
		o.last.Store(&parsedQuery{text, values})
	}
	return values, refusal
}

// own serves such an operation, and has huma describe it as taking In and giving Out.
func own[In, Out any](r router, pattern, id, summary string, handle func(*request, string, url.Values) front.Result) *huma.Operation {
	op := register(r.describer, pattern, id, summary, func(context.Context, *In) (*output[Out], error) { return nil, nil })
	r.serve(pattern, op, handle)
	return op
}

func (r router) serve(pattern string, op *huma.Operation, handle func(*request, string, url.Values) front.Result) {
	times := sync.OnceValue(func() prometheus.Observer { return r.gateway.metrics.requests.WithLabelValues(pattern, "200") })
	r.gateway.ownRoutes = append(r.gateway.ownRoutes, &ownRoute{pattern: pattern, op: op, handle: handle, times: times})
}

func (o *ownRoute) match(path string) (parameter string, ok bool) {
	prefix, rest, hasParameter := strings.Cut(o.op.Path, "{")
	if !hasParameter {
		return "", path == prefix
	}
	_, suffix, _ := strings.Cut(rest, "}")
	parameter, hasPrefix := strings.CutPrefix(path, prefix)
	parameter, hasSuffix := strings.CutSuffix(parameter, suffix)
	return parameter, hasPrefix && hasSuffix && parameter != "" && !strings.Contains(parameter, "/")
}

// register returns the operation as huma has described it.
func register[In, Out any](to huma.API, pattern, id, summary string, handle func(context.Context, *In) (*Out, error), options ...func(*huma.Operation)) *huma.Operation {
	method, path, _ := strings.Cut(pattern, " ")
	op := huma.Operation{Method: method, Path: path, OperationID: id, Summary: summary}
	for _, option := range options {
		option(&op)
	}
	huma.Register(to, op, handle)
	described := to.OpenAPI().Paths[path].Get
	if method == http.MethodPost {
		described = to.OpenAPI().Paths[path].Post
	}
	for _, response := range described.Responses {
		response.Headers = map[string]*huma.Param{api.SeenHeader: {Description: "Send it with the next request.", Schema: &huma.Schema{Type: huma.TypeString}}}
	}
	describeStale(described)
	describeAccess(described)
	return described
}

// checksOwnBody turns off huma's validation, so that a body is parsed only once. Package front has bounded its
// size. It is read as JSON whatever its Content-Type, since curl -d sends another.
func checksOwnBody(op *huma.Operation) {
	op.MaxBodyBytes, op.BodyReadTimeout, op.SkipValidateBody = -1, -1, true
	op.Middlewares = append(op.Middlewares, func(ctx huma.Context, next func(huma.Context)) {
		r, _ := humago.Unwrap(ctx)
		r.Header.Set("Content-Type", jsonType)
		next(ctx)
	})
}

// genesis is served while catching up too: it is the one thing that cannot be out of date.
func (r router) genesis() {
	huma.Register(r.api, huma.Operation{
		Method: http.MethodGet, Path: "/v1/genesis", OperationID: "getGenesis",
		Summary: "The genesis file. Compare its chain id with one that you trust.",
	}, func(context.Context, *struct{}) (*output[any], error) {
		return &output[any]{r.gateway.config.Genesis}, nil
	})
}

// describeAmounts corrects huma, which overlooks the string option of a json tag.
func describeAmounts(registry huma.Registry) {
	for name, schema := range registry.Map() {
		for field := range registry.TypeFromRef("#/components/schemas/" + name).Fields() {
			if tag := field.Tag.Get("json"); strings.HasSuffix(tag, ",string") {
				property, _, _ := strings.Cut(tag, ",")
				schema.Properties[property] = &huma.Schema{Type: huma.TypeString, Pattern: "^[0-9]+$", Description: strings.TrimSpace("An amount, in decimal. " + field.Tag.Get("doc"))}
			}
		}
	}
}

// unrouted answers a browser's preflight for any route, and refuses all else.
func unrouted(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodOptions {
		writeProblem(w, notFound("there is no %.10s %.100s; /openapi.json lists the routes", r.Method, r.URL.Path))
		return
	}
	w.Header().Set("Access-Control-Allow-Methods", "GET, POST")
	w.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type, Last-Event-ID, Prefer, "+api.PassHeader+", "+api.SeenHeader)
	w.Header().Set("Access-Control-Max-Age", "86400")
	w.WriteHeader(http.StatusNoContent)
}

func writeProblem(w http.ResponseWriter, p *api.Problem) {
	w.Header().Set("Content-Type", p.ContentType(""))
	w.WriteHeader(p.Status)
	_ = json.NewEncoder(w).Encode(p) // the client has gone
}
