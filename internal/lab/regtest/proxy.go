package regtest

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"
)

const maxRequestBytes = 1 << 20

// sourceMethods is all that a bitcoin.Source and the audit call. The rest of btcd's RPC would control the chain.
var sourceMethods = []string{
	"getblockchaininfo", "getblockhash", "getblock", "getrawmempool", "getrawtransaction", "sendrawtransaction", "getbestblockhash",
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

// trap breaks the proxy when someone fetches the block that it waits for.
type trap struct {
	block  string // its hash, as Bitcoin's RPC writes it
	d      time.Duration
	sprung chan struct{}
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
	if p.broken(call.Method, call.Params) {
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

func (p *proxy) broken(method string, params []any) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if t := p.trap; t != nil && method == "getblock" && len(params) > 0 && params[0] == t.block {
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
