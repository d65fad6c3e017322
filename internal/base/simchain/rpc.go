package simchain

import (
	"encoding/json"
	"errors"
	"net/http"

	"github.com/tallyport/quillway/ledger"
)

// serveRPC answers the one call of Bitcoin's JSON-RPC that wallets make, so that they ask the
// simulator and a real node in the same way.
func (c *Chain) serveRPC(r *http.Request) (any, error) {
	var call struct {
		Method string
		Params [1]ledger.Hash
	}
	err := json.NewDecoder(r.Body).Decode(&call)
	if err != nil || call.Method != "getblockheader" {
		return nil, errors.New("the only JSON-RPC call that the simulator answers is getblockheader, with a hash")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.blocks[call.Params[0].Reversed()]
	if b == nil {
		return map[string]any{"error": map[string]any{"code": -5, "message": errNoBlock.Error()}}, nil
	}
	header := map[string]any{
		"hash": call.Params[0], "height": b.Height, "confirmations": -1, "time": b.Header.Time().Unix(), "previousblockhash": b.Header.Parent().Reversed(),
	}
	if place := b.Height - c.best[0].Height; b.Height <= c.tip().Height && c.best[place] == b {
		header["confirmations"] = c.tip().Height - b.Height + 1
		if b.Height < c.tip().Height {
			header["nextblockhash"] = c.best[place+1].Hash.Reversed()
		}
	}
	return map[string]any{"result": header}, nil
}
