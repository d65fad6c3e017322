package simchain

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/tallyport/quillway/client/dial"
	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/ledger"
)

const (
	callTimeout   = 2 * longPoll
	maxReplyBytes = 2*base.MaxBlockBytes + 1024
	maxErrorBytes = 512
)

// Client is the base.Source for a Chain's Handler.
type Client struct {
	url, name string
	http      *http.Client
	chainID   ledger.Hash
	key       func() ledger.Key // see SignedBy
}

// NewClient reaches the simulator at a URL such as http://127.0.0.1:7000. A split picks its sides
// by name.
func NewClient(address, name string) *Client {
	transport := dial.Transport(base.BlocksAtOnce, time.Minute)
	return &Client{
		url: strings.TrimSuffix(address, "/"), name: name, http: &http.Client{Transport: transport, Timeout: callTimeout},
		key: func() ledger.Key { return ledger.Key{} },
	}
}

// Via has a new client make its connections with connect, and returns the client.
func (c *Client) Via(connect func(ctx context.Context, address string) (net.Conn, error)) *Client {
	c.http.Transport.(*http.Transport).DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return connect(ctx, address) }
	return c
}

func (c *Client) at(path string) string { return c.url + path + "?client=" + url.QueryEscape(c.name) }

// Tip implements base.Source. Each call has a new challenge, so that no cache or stranger on the way can repeat an old answer.
func (c *Client) Tip(ctx context.Context, known ledger.Hash) (uint64, ledger.Hash, error) {
	challenge := rand.Text()
	tip, err := c.askPosition(ctx, c.at("/v1/tip")+"&known="+known.String()+"&fresh="+challenge, challenge)
	return tip.Height, tip.Hash, err
}

// HashAt implements base.Source.
func (c *Client) HashAt(ctx context.Context, height uint64) (ledger.Hash, error) {
	p, err := c.askPosition(ctx, c.at(fmt.Sprint("/v1/heights/", height)), "")
	return p.Hash, err
}

// Block implements base.Source.
func (c *Client) Block(ctx context.Context, hash ledger.Hash) ([]byte, error) {
	var raw Bytes
	err := call(ctx, c.http, c.at("/v1/blocks/"+hash.String()), nil, &raw)
	return raw, err
}

// Post implements base.Source.
func (c *Client) Post(ctx context.Context, op []byte, burn uint64) error {
	return call(ctx, c.http, c.at("/v1/ops"), posting{Op: op, Burn: burn}, new(any))
}

// Mines implements base.Source.
func (*Client) Mines() bool { return true }

// PostWithInput chooses the script of the transaction's input too, as anyone can on Bitcoin.
func (c *Client) PostWithInput(ctx context.Context, op, script []byte) error {
	return call(ctx, c.http, c.at("/v1/ops"), posting{Op: op, Input: script}, new(any))
}

// Control is the Controller for a Chain's ControlHandler.
type Control struct{ http *http.Client }

// NewControl reaches a ControlHandler through a transport that ignores the URL's host.
func NewControl(transport http.RoundTripper) *Control {
	return &Control{&http.Client{Transport: transport, Timeout: time.Minute}}
}

// Send makes a control call by name.
func (c *Control) Send(ctx context.Context, fault string, o Order, reply any) error {
	return call(ctx, c.http, "http://base/"+fault, o, reply)
}

// Reorg calls Chain.Reorg.
func (c *Control) Reorg(ctx context.Context, depth int) (reorg Reorg, err error) {
	err = c.Send(ctx, "reorg", Order{Blocks: depth}, &reorg)
	return reorg, err
}

// Withhold calls Chain.Withhold.
func (c *Control) Withhold(ctx context.Context, blocks int) error {
	return c.Send(ctx, "withhold", Order{Blocks: blocks}, new(any))
}

// LateCommit calls Chain.LateCommit.
func (c *Control) LateCommit(ctx context.Context, blocks int) error {
	return c.Send(ctx, "late_commit", Order{Blocks: blocks}, new(any))
}

// Split calls Chain.Split.
func (c *Control) Split(ctx context.Context, sides [][]string, d time.Duration) error {
	return c.Send(ctx, "split_base", Order{Sides: sides, ForMillis: d.Milliseconds()}, new(any))
}

// Halt calls Chain.Halt.
func (c *Control) Halt(ctx context.Context, d time.Duration) error {
	return c.Send(ctx, "halt", Order{ForMillis: d.Milliseconds()}, new(any))
}

// Fail calls Chain.Fail.
func (c *Control) Fail(ctx context.Context, outages map[string]Outage) error {
	return c.Send(ctx, "fail", Order{Outages: outages}, new(any))
}

// Mine calls Chain.Mine.
func (c *Control) Mine(ctx context.Context) error { return c.Send(ctx, "mine", Order{}, new(any)) }

// call makes a POST if there is a body, and otherwise a GET.
func call(ctx context.Context, client *http.Client, address string, body, reply any) error {
	method, encoded := http.MethodGet, new(bytes.Buffer)
	if body != nil {
		method = http.MethodPost
		if err := json.NewEncoder(encoded).Encode(body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, address, encoded)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		if ctx.Err() == nil {
			client.CloseIdleConnections() // each may be as dead, and would cost a timeout of its own
		}
		return err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("the base chain refused: %s", bytes.TrimSpace(data[:min(len(data), maxErrorBytes)]))
	}
	return json.Unmarshal(data, reply)
}
