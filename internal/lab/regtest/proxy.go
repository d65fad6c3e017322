package regtest

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"
)

const maxRequestBytes = 1 << 20

// sourceMethods is all that a bitcoin.Source, a wallet and the audit call. The rest of btcd's RPC would control the chain.
var sourceMethods = []string{
	"getblockchaininfo", "getblockhash", "getblock", "getrawmempool", "getrawtransaction", "sendrawtransaction", "getbestblockhash", "getblockheader",
	"getmempoolinfo", "estimatesmartfee",
}

// proxy stands between the nodes and btcd. While it is broken, btcd still acts on each call, but
// the connection is cut halfway through the reply: the worst case, as the caller cannot know.
type proxy struct {
	target string

	mu          sync.Mutex
	brokenUntil time.Time
	trap        *trap
	cut         int // replies, since the proxy was last whole
}

// trap breaks the proxy when someone fetches a fork's second block, but
// not before the first has been served: a node may ask for both at once.
type trap struct {
	first, second string // their hashes, as Bitcoin's RPC writes them
	d             time.Duration
	armed         chan struct{}
	arm           func()
	sprung        chan struct{}
}

func newTrap(d time.Duration) *trap {
	armed := make(chan struct{})
	return &trap{d: d, armed: armed, arm: sync.OnceFunc(func() { close(armed) }), sprung: make(chan struct{})}
}

func (p *proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var call struct {
		Method string `json:"method"`
		Params []any  `json:"params"`
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequestBytes))
	if err != nil || json.Unmarshal(body, &call) != nil || !slices.Contains(sourceMethods, call.Method) {
		http.Error(w, "not a call that a Quillway node makes", http.StatusForbidden)
		return
	}
	reply, err := p.forward(r, body)
	if err != nil {
		http.Error(w, "btcd does not answer", http.StatusBadGateway)
		return
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(reply)))
	var block any
	if call.Method == "getblock" && len(call.Params) > 0 {
		block = call.Params[0]
	}
	if !p.awaitTurn(r.Context(), block) {
		return
	}
	if p.broken(block) {
		reply = reply[:len(reply)/2] // the server closes a connection whose reply is short
	}
	_, _ = w.Write(reply) // only the caller can be at fault
}

func (p *proxy) forward(r *http.Request, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(r.Context(), http.MethodPost, p.target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// awaitTurn holds back a trap's second block, and reports false if its caller gives up.
func (p *proxy) awaitTurn(ctx context.Context, block any) bool {
	p.mu.Lock()
	t := p.trap
	p.mu.Unlock()
	if t == nil || block != t.second {
		return true
	}
	select {
	case <-t.armed:
		return true
	case <-ctx.Done():
		return false
	}
}

func (p *proxy) broken(block any) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if t := p.trap; t != nil && block == t.first {
		t.arm()
	} else if t != nil && block == t.second {
		p.brokenUntil, p.trap = time.Now().Add(t.d), nil
		close(t.sprung)
	}
	if !time.Now().Before(p.brokenUntil) {
		p.cut = 0
		return false
	}
	p.cut++
	return true
}
