package bitcoin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// carrierBytes covers the script of the largest operation: an anchor of a thousand signers, or a bid with a long address.
const carrierBytes = 1000

// Unfit says which of the Bitcoin nodes' settings will fail this node, and what to do. A new node reads every block
// from the height first. What the Bitcoin node does not say is taken to be well.
func (s *Source) Unfit(ctx context.Context, first uint64) []string {
	faults := make([][]string, len(s.nodes.all))
	var asking sync.WaitGroup
	for i, each := range s.nodes.all {
		name := "The Bitcoin node"
		if len(faults) > 1 {
			name = fmt.Sprintf("Bitcoin node %d of base.url", i+1)
		}
		asking.Go(func() { faults[i] = s.unfit(ctx, each, name, first) })
	}
	asking.Wait()
	return slices.Concat(faults...)
}

func (s *Source) unfit(ctx context.Context, rpc *node, name string, first uint64) (faults []string) {
	if errors.Is(s.nodes.checkChain(ctx, rpc), errOtherChain) {
		return []string{name + " is on another chain than the genesis names, so it is never used. Correct its address."}
	}
	var chain struct {
		Pruned bool   `json:"pruned"`
		Lowest uint64 `json:"pruneheight"`
	}
	if s.wallet != nil {
		first = min(first, s.wallet.fundedHeight)
	}
	if rpc.Call(ctx, &chain, "getblockchaininfo") == nil && chain.Pruned {
		faults = append(faults, fmt.Sprintf("%s prunes, and has blocks from %d. On an empty disk this node needs them from %d. Set prune=0 there.", name, chain.Lowest, first))
	}
	var mempool struct {
		Carrier *int `json:"maxdatacarriersize"`
		Loaded  bool `json:"loaded"` // only Bitcoin Core says this, and it gives the other from version 30
	}
	if s.wallet == nil || rpc.Call(ctx, &mempool, "getmempoolinfo") != nil {
		return faults
	}
	if mempool.Carrier == nil && mempool.Loaded || mempool.Carrier != nil && *mempool.Carrier < carrierBytes {
		faults = append(faults, name+" may refuse bids and anchors for their size. Run Bitcoin Core 30 or later, and leave datacarriersize at its default.")
	}
	return faults
}
