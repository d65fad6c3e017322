package load

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// A fakeNetwork confirms each transfer in a block of its own, as soon as its nonce is next.
type fakeNetwork struct {
	genesis *ledger.Genesis
	prove   func(*http.Request) any // if not nil, answers the requests for a proof, under the lock

	mu      sync.Mutex
	changed *sync.Cond
	height  uint64
	nonces  map[ledger.Key]uint64
	heights map[ledger.Hash]uint64
}

func newFakeNetwork(accounts uint64) *fakeNetwork {
	n := &fakeNetwork{genesis: ledgertest.NewSigners(0, 1).Genesis(), nonces: map[ledger.Key]uint64{}, heights: map[ledger.Hash]uint64{}}
	n.genesis.Opening.Dev = &ledger.DevOpening{Keyed: accounts, Balance: 1e11}
	n.changed = sync.NewCond(&n.mu)
	return n
}

func (n *fakeNetwork) submit(text string, wait bool) api.Result {
	raw, _ := hex.DecodeString(text)
	t, err := ledger.ParseTransfer(raw)
	if err != nil {
		return api.Result{Code: api.CodeMalformed}
	}
	if !t.Verify(n.genesis.ChainID()) {
		return api.Result{Code: api.CodeBadSignature}
	}
	id := t.ID(n.genesis.ChainID())
	n.mu.Lock()
	defer n.mu.Unlock()
	for wait && t.SignedNonce() > n.nonces[t.From()] {
		n.changed.Wait()
	}
	if wait && t.SignedNonce() == n.nonces[t.From()] {
		n.height++
		n.nonces[t.From()]++
		n.heights[id] = n.height
		n.changed.Broadcast()
	}
	switch height := n.heights[id]; {
	case height != 0:
		return api.Result{ID: id.String(), Status: api.Confirmed, Height: height}
	case t.SignedNonce() < n.nonces[t.From()]:
		return api.Result{ID: id.String(), Status: api.Rejected}
	}
	return api.Result{ID: id.String(), Status: api.Pending}
}

func (n *fakeNetwork) answer(r *http.Request) any {
	if n.prove != nil && (r.URL.Query().Has("proof") || strings.HasSuffix(r.URL.Path, "/receipt")) {
		n.mu.Lock()
		defer n.mu.Unlock()
		return n.prove(r)
	}
	var body struct {
		api.SubmitRequest
		api.BatchRequest
	}
	_ = json.NewDecoder(r.Body).Decode(&body)
	wait := r.URL.Query().Has("wait")
	switch r.URL.Path {
	case "/v1/transfers":
		result := n.submit(body.Transfer, wait)
		if result.Code != "" {
			return api.NewProblem(result.Code, "")
		}
		return result
	case "/v1/transfers/batch":
		var reply api.BatchReply
		for _, text := range body.Transfers {
			reply.Results = append(reply.Results, n.submit(text, wait))
		}
		return reply
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	var address string
	if _, err := fmt.Sscanf(r.URL.Path, "/v1/accounts/%s", &address); err == nil {
		key, _ := ledger.ParseAddress(address)
		return api.Account{Nonce: n.nonces[key], Height: n.height}
	}
	if r.URL.Path == "/v1/status" {
		return api.Status{ChainID: n.genesis.ChainID().String(), Height: n.height, Hash: "00"}
	}
	return api.Block{StateRoot: ledger.Hash{byte(min(n.height, 1))}.String()}
}

// gateway serves the network. If interfere returns a problem, that is the answer.
func (n *fakeNetwork) gateway(t *testing.T, interfere func(*http.Request) *api.Problem) *httptest.Server {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var reply any
		if interfere != nil {
			if problem := interfere(r); problem != nil {
				reply = problem
			}
		}
		if reply == nil {
			reply = n.answer(r)
		}
		n.mu.Lock()
		w.Header().Set(api.SeenHeader, fmt.Sprintf("%016x-1", n.height))
		n.mu.Unlock()
		if problem, ok := reply.(*api.Problem); ok {
			w.WriteHeader(problem.Status)
		}
		_ = json.NewEncoder(w).Encode(reply)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Config.ReadHeaderTimeout = time.Minute
	server.Start()
	t.Cleanup(server.Close)
	return server
}
