package simchain

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	maxRequestBytes = 64 << 10
	maxNameBytes    = 128
)

type posting struct {
	Op    Bytes  `json:"op"`
	Burn  uint64 `json:"burn,string"`
	Input Bytes  `json:"input,omitempty"` // the script of the transaction's input
}

// Order is the body of every control call; each reads the fields that it needs.
type Order struct {
	Blocks    int               `json:"blocks,omitempty"`
	Sides     [][]string        `json:"sides,omitempty"`
	Outages   map[string]Outage `json:"outages,omitempty"`
	ForMillis int64             `json:"for_ms,omitempty"`
}

// Duration is how long the fault lasts.
func (o Order) Duration() time.Duration { return time.Duration(o.ForMillis) * time.Millisecond }

// Handler serves nodes and auditors; README.md lists its calls. It has no controls.
func (c *Chain) Handler() http.Handler {
	mux := http.NewServeMux()
	handle := func(pattern string, serve func(*http.Request, clientView) (any, error)) {
		mux.Handle(pattern, Endpoint(func(r *http.Request) (any, error) {
			client := r.URL.Query().Get("client")
			if len(client) > maxNameBytes {
				return nil, errors.New("the client's name is too long")
			}
			return serve(r, clientView{c, client})
		}))
	}
	handle("GET /v1/tip", serveTip)
	handle("GET /v1/heights/{height}", serveHashAt)
	handle("GET /v1/blocks/{hash}", serveBlock)
	handle("POST /v1/ops", servePost)
	mux.HandleFunc("GET /v1/history", c.serveHistory)
	mux.HandleFunc("POST /{$}", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*") // for wallets in browsers
		Endpoint(c.serveRPC).ServeHTTP(w, r)
	})
	return mux
}

// Endpoint replies with JSON, or with an error in plain text.
type Endpoint func(*http.Request) (any, error)

func (e Endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	r.Body = http.MaxBytesReader(w, r.Body, maxRequestBytes)
	reply, err := e(r)
	switch {
	case err == nil:
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(reply) // only the client can be at fault
	case errors.Is(err, errNoBlock):
		http.Error(w, err.Error(), http.StatusNotFound)
	case errors.Is(err, ErrFull):
		http.Error(w, err.Error(), http.StatusTooManyRequests)
	default:
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
}

func serveTip(r *http.Request, source clientView) (any, error) {
	var known ledger.Hash
	if text := r.URL.Query().Get("known"); text != "" {
		if err := known.UnmarshalText([]byte(text)); err != nil {
			return nil, err
		}
	}
	height, hash, err := source.Tip(r.Context(), known)
	return source.signed(height, hash, r.URL.Query().Get("fresh")), err
}

func serveHashAt(r *http.Request, source clientView) (any, error) {
	height, err := strconv.ParseUint(r.PathValue("height"), 10, 64)
	if err != nil {
		return nil, err
	}
	hash, err := source.HashAt(r.Context(), height)
	return source.signed(height, hash, ""), err
}

func serveBlock(r *http.Request, source clientView) (any, error) {
	var hash ledger.Hash
	if err := hash.UnmarshalText([]byte(r.PathValue("hash"))); err != nil {
		return nil, err
	}
	raw, err := source.Block(r.Context(), hash)
	return Bytes(raw), err
}

func decodeBody(r *http.Request, v any) error {
	body, err := io.ReadAll(r.Body) // Endpoint has bounded it
	return cmp.Or(err, codec.DecodeJSON(body, v))
}

func servePost(r *http.Request, source clientView) (any, error) {
	var p posting
	if err := decodeBody(r, &p); err != nil {
		return nil, err
	}
	return nil, source.post(p)
}

func (c *Chain) serveHistory(w http.ResponseWriter, r *http.Request) {
	skip, _ := strconv.Atoi(r.URL.Query().Get("skip")) // anything else means 0
	w.Header().Set("Content-Type", "application/jsonl")
	lines := json.NewEncoder(w)
	for _, shown := range c.History(skip) {
		if lines.Encode(shown) != nil {
			return
		}
	}
}

// ControlHandler serves a Control. It asks for no credentials: serve it on a unix socket that only
// its owner can reach.
func (c *Chain) ControlHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST /{fault}", Endpoint(c.obey))
	return mux
}

func (c *Chain) obey(r *http.Request) (any, error) {
	var o Order
	if err := decodeBody(r, &o); err != nil {
		return nil, err
	}
	ctx, d := r.Context(), o.Duration()
	switch r.PathValue("fault") {
	case "reorg":
		return c.Reorg(ctx, o.Blocks)
	case "withhold":
		return nil, c.Withhold(ctx, o.Blocks)
	case "late_commit":
		return nil, c.LateCommit(ctx, o.Blocks)
	case "split_base":
		return nil, c.Split(ctx, o.Sides, d)
	case "halt":
		return nil, c.Halt(ctx, d)
	case "fail":
		return nil, c.Fail(ctx, o.Outages)
	case "mine":
		return nil, c.Mine(ctx)
	}
	return nil, errors.New("the base chain has no such fault")
}
