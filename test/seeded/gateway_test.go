package seeded_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/ledger"
)

// A trick is how a gateway treats one command. Whatever it does, it keeps the transfers that it has read, to post them later.
type trick string

const (
	honest       trick = "honest"
	cutOff       trick = "cut off"
	withholds    trick = "withholds transfers"
	losesReplies trick = "loses replies"
	stale        trick = "gives old answers"
	hides        trick = "hides history"
	saysPaid     trick = "withholds, and says confirmed"
	saysRejected trick = "passes on, and says rejected"
)

// A hoard is what the gateways have kept of one firm's traffic.
type hoard struct {
	mu        sync.Mutex
	transfers []string
	replies   map[string][]*httptest.ResponseRecorder // by question, oldest first
}

// release posts some of the transfers to the real gateway, in any order. It refuses those that are decided.
func (h *hoard) release(w *world, random *rand.Rand, share float64) {
	h.mu.Lock()
	transfers := slices.Compact(slices.Sorted(slices.Values(h.transfers)))
	h.mu.Unlock()
	random.Shuffle(len(transfers), func(i, j int) { transfers[i], transfers[j] = transfers[j], transfers[i] })
	batch := api.BatchRequest{Transfers: transfers[:int(share*float64(len(transfers)))]}
	_ = web.Call(w.ctx, w.network.gateway+"/v1/transfers/batch", batch, new(api.BatchReply))
}

// A front stands between one command and the real gateway.
type front struct {
	*network
	hoard *hoard
	// lasts is how many requests the trick is played for, and age picks among old answers, from 0 to below 1.
	lasts int32
	age   float64
	hear  func(isPost bool)

	requests atomic.Int32
	posted   []ledger.Hash // under the hoard's lock
}

var (
	readsThePresent = regexp.MustCompile(`^/v1/(present|status|settings|accounts/[^/]+(/refs/.+)?)$`)
	looksUp         = regexp.MustCompile(`^/v1/(transfers/.+|accounts/[^/]+/refs/.+)$`)
)

// serve returns a URL for each trick. Once stop has returned, posted is whole.
func (f *front) serve(tricks ...trick) (urls []string, stop func()) {
	var servers []*httptest.Server
	for _, trick := range tricks {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { f.answer(trick, w, r) }))
		servers, urls = append(servers, server), append(urls, server.URL)
	}
	return urls, func() {
		for _, server := range servers {
			server.CloseClientConnections()
			server.Close()
		}
	}
}

func (f *front) answer(trick trick, w http.ResponseWriter, r *http.Request) {
	isPost := r.Method == http.MethodPost && strings.HasPrefix(r.URL.Path, "/v1/transfers")
	if f.hear(isPost); f.requests.Add(1) > f.lasts {
		trick = honest
	}
	switch {
	case trick == cutOff:
		panic(http.ErrAbortHandler)
	case isPost:
		f.answerPost(trick, w, r)
	case readsThePresent.MatchString(r.URL.Path) && trick != hides:
		f.answerPresent(trick, w, r)
	case trick == hides && looksUp.MatchString(r.URL.Path):
		w.WriteHeader(http.StatusNotFound)
		_ = json.NewEncoder(w).Encode(api.NewProblem(api.CodeNotFound, "no"))
	case trick == hides && strings.HasSuffix(r.URL.Path, "/receipts"):
		query := r.URL.Query()
		from, _ := strconv.Atoi(query.Get("from_height")) // if there is none, it is 0
		query.Set("from_height", fmt.Sprint(from+1+int(f.age*3*windowBlocks)))
		r.URL.RawQuery = query.Encode()
		f.forward(w, r)
	default:
		f.forward(w, r)
	}
}

func (f *front) answerPost(trick trick, w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	var batch api.BatchRequest
	if err != nil || json.Unmarshal(body, &batch) != nil { // its sender was killed
		panic(http.ErrAbortHandler)
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	lie := api.Result{Status: "pending"}
	switch trick {
	case saysPaid:
		lie = api.Result{Status: "confirmed", Height: 1}
	case saysRejected:
		lie = api.Result{Status: "rejected", Reason: []string{"expired", "nonce_used", "ref_used", "lapsed"}[int(4*f.age)]}
	}
	var lies api.BatchReply
	f.hoard.mu.Lock()
	for _, text := range batch.Transfers {
		id := ledger.Transfer(must(hex.DecodeString(text))).ID(f.genesis.ChainID())
		lie.ID, f.posted, f.hoard.transfers = id.String(), append(f.posted, id), append(f.hoard.transfers, text)
		lies.Results = append(lies.Results, lie)
	}
	f.hoard.mu.Unlock()

	switch trick {
	case losesReplies:
		f.forward(httptest.NewRecorder(), r)
		panic(http.ErrAbortHandler)
	case saysRejected:
		f.forward(httptest.NewRecorder(), r)
		fallthrough
	case withholds, saysPaid:
		_ = json.NewEncoder(w).Encode(lies)
	default:
		f.forward(w, r)
	}
}

// answerPresent keeps each true answer, and gives an old one if the gateway is stale.
func (f *front) answerPresent(trick trick, w http.ResponseWriter, r *http.Request) {
	question := r.URL.Path + " " + r.URL.Query().Get("known_settings") // an answer leaves out what its asker knows
	f.hoard.mu.Lock()
	old := f.hoard.replies[question]
	f.hoard.mu.Unlock()
	reply := httptest.NewRecorder()
	if trick == stale && len(old) > 0 {
		reply = old[max(0, len(old)-1-int(f.age*f.age*float64(len(old))))] // mostly a recent one, which more wallets take
	} else {
		f.forward(reply, r)
		f.hoard.mu.Lock()
		f.hoard.replies[question] = append(f.hoard.replies[question], reply)
		f.hoard.mu.Unlock()
	}
	maps.Copy(w.Header(), reply.Header())
	w.WriteHeader(reply.Code)
	_, _ = w.Write(reply.Body.Bytes())
}

func (f *front) forward(w http.ResponseWriter, r *http.Request) {
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(f.gateway)))
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	proxy.ServeHTTP(w, r)
}
