package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// baseTimeout bounds one call to a base node.
const baseTimeout = 10 * time.Second

// How base nodes deny a block. btcd has no code of its own for one that it has seen orphaned.
const (
	rpcNotFound = -5
	rpcOrphaned = "is not in the main chain"
)

// ErrNoBase is returned when a client with no Config.Base is asked to wait for anchored or final.
var ErrNoBase = errors.New("anchored and final are proven only against base blocks that you trust; set Config.Base")

// A BaseNode is a ledger.LinkedBaseChain that asks the user's own Bitcoin node, or a devnet's simulator.
type BaseNode struct {
	URL  string       // of its JSON-RPC, such as http://user:password@127.0.0.1:8332
	HTTP *http.Client // nil means the same as in Config
}

// Holds implements ledger.BaseChain.
func (n BaseNode) Holds(ctx context.Context, block ledger.Hash) (bool, error) {
	header, err := n.header(ctx, block)
	return header.Confirmations > 0, err
}

// From implements ledger.LinkedBaseChain.
func (n BaseNode) From(ctx context.Context, block ledger.Hash) (blocks []ledger.DatedBlock, _ error) {
	for len(blocks) < ledger.FinalDepth && block != (ledger.Hash{}) {
		header, err := n.header(ctx, block)
		if err != nil {
			return nil, err
		}
		// The node may change forks between two calls. A block with no date would pass for a very old one.
		follows := len(blocks) == 0 || header.PreviousBlockHash.Reversed() == blocks[len(blocks)-1].Hash
		if header.Confirmations <= 0 || !follows || header.Time == 0 {
			break
		}
		blocks, block = append(blocks, ledger.DatedBlock{Hash: block, Time: time.Unix(header.Time, 0)}), header.NextBlockHash.Reversed()
	}
	return blocks, nil
}

// HeightOf implements ledger.NumberedBaseChain.
func (n BaseNode) HeightOf(ctx context.Context, block ledger.Hash, _ ledger.BaseHeights) (uint64, error) {
	header, err := n.header(ctx, block)
	if header.Confirmations <= 0 {
		return 0, err
	}
	return header.Height, nil
}

// An rpcHeader is what getblockheader says of a block. It is zero for one that the node denies.
type rpcHeader struct {
	Height                           uint64
	Confirmations, Time              int64
	PreviousBlockHash, NextBlockHash ledger.Hash
}

func (n BaseNode) header(ctx context.Context, block ledger.Hash) (none rpcHeader, _ error) {
	ctx, cancel := context.WithTimeout(ctx, baseTimeout)
	defer cancel()
	body := fmt.Appendf(nil, `{"jsonrpc":"1.0","id":1,"method":"getblockheader","params":["%s",true]}`, block.Reversed())
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, n.URL, bytes.NewReader(body))
	if err != nil {
		return none, errors.New("the base node's URL is malformed") // the cause would show the password
	}
	response, err := cmp.Or(n.HTTP, defaultHTTP()).Do(request)
	if err != nil {
		return none, fmt.Errorf("the base node: %w", err)
	}
	defer response.Body.Close()
	// A block off the heaviest fork gives an error or -1 confirmations, depending on the node.
	var reply struct {
		Result *rpcHeader
		Error  *struct {
			Code    int
			Message string
		}
	}
	err = json.NewDecoder(io.LimitReader(response.Body, 1<<16)).Decode(&reply)
	if err != nil || reply.Result == nil && reply.Error == nil {
		return none, fmt.Errorf("the base node answered %s, and not as Bitcoin's JSON-RPC does; check its URL and password", response.Status)
	}
	if e := reply.Error; e != nil && e.Code != rpcNotFound && !strings.Contains(e.Message, rpcOrphaned) {
		return none, fmt.Errorf("the base node cannot answer now: error %d, %.100q", e.Code, e.Message)
	}
	return *cmp.Or(reply.Result, &none), nil
}

// checkGoal refuses to wait for a status that this client could never prove, as none is once its verifier has stopped.
func (c *Client) checkGoal(wait Status) error {
	switch {
	case wait != "" && !wait.Reached(Confirmed):
		return fmt.Errorf("cannot wait for %q: only for confirmed, anchored or final", wait)
	case wait.Reached(Anchored) && c.config.Base == nil:
		return ErrNoBase
	}
	return c.verifier.Err()
}

// checkBase raises a receipt's status as far as the base chain bears it out. A confirmation stands without the base node. So one
// that is down fails only a wait that needs it, and a read that could take back a status which no final block covers.
func (c *Client) checkBase(ctx context.Context, receipt *Receipt, wait Status, paying bool) error {
	covered := receipt.Height <= c.provenFinal().Height
	if !paying && covered && Status(receipt.Claimed()) != Final {
		return errLacksAnchor
	}
	if c.config.Base == nil {
		return nil
	}
	// If the base node denies the headers of a final receipt, it is behind or they are made up. So the deepest on offer is taken.
	compared := func() error {
		if covered && !paying && receipt.Depth < ledger.FinalDepth {
			return oldAnswerError{receipt.Depth}
		}
		return nil
	}
	if wait.Reached(Anchored) || !covered && !paying && c.mayHaveShownAnchored(receipt.Height) {
		return cmp.Or(receipt.CheckBase(ctx, c.config.Base), compared())
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.Patience/4)
	defer cancel()
	if receipt.CheckBase(ctx, c.config.Base) != nil {
		return nil //nolint:nilerr // the receipt stands as confirmed
	}
	return compared()
}
