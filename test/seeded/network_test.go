package seeded_test

import (
	"encoding/hex"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

const (
	// windowBlocks is so few that the ledger soon forgets a ref, and only the wallet can keep it from being paid again.
	windowBlocks = 12
	// fundedAccounts has the firms and their customers. Later ones are opened by their first payment.
	fundedAccounts = 40
	devCurrencies  = "--currency USD,decimals=2,min-fee=0.01,reserve=1.00 --currency MXN,decimals=2,min-fee=0.20,reserve=20.00"
)

// A network has one real gateway, so no wallet knows of a block that the test has not been shown.
type network struct {
	genesisFile, gateway string
	genesis              *ledger.Genesis
	// below is the place of its block 0. A place is a height that goes on through a refounding.
	below uint64
}

// startNetwork returns a function that stops the network, and founds the next from its last balances.
func (w *world) startNetwork() (refound func()) {
	first := devnettest.Start(w.t, devnet.Options{
		Signers: 1, Producers: 1, Gateways: 1, Accounts: fundedAccounts, Money: true,
		RuleVersion: ledger.NewestRuleVersion, RefWindow: ledger.RefWindow{Blocks: windowBlocks},
	})
	manifest := first.Manifest()
	w.join(devnet.GenesisFile(first.Dir), manifest.Gateways[0], 0)
	return func() {
		below := w.place()
		require.NoError(w.t, first.Stop())
		var signers, others []string
		for _, node := range manifest.Nodes {
			if node.Role == "signer" { // it has every block
				signers = append(signers, node.Dir)
			} else if node.Role != "base" {
				others = append(others, node.Dir)
			}
		}
		next := devnettest.Found(w.t, devnettest.LastBalances(w.t, append(signers, others...), "--without-base"), devCurrencies)
		w.join(next.GenesisFile, next.Gateway, below)
	}
}

func (w *world) join(genesisFile, gateway string, below uint64) {
	w.network = &network{genesisFile, gateway, must(service.LoadGenesis(genesisFile)), below}
	w.awaitQuiet()
}

func (n *network) client(gateways ...string) *client.Client {
	return must(client.New(client.Config{Gateways: gateways, Genesis: n.genesis, Patience: 2 * time.Second}))
}

// get outwaits any failure.
func (w *world) get(path string, reply any) {
	err := web.Call(w.ctx, w.network.gateway+path, nil, reply)
	for err != nil && wait.For(w.ctx, 100*time.Millisecond) {
		err = web.Call(w.ctx, w.network.gateway+path, nil, reply)
	}
	require.NoError(w.t, err)
}

func (w *world) status() (status api.Status) {
	w.get("/v1/status", &status)
	return status
}

// place is that of the newest block.
func (w *world) place() uint64 { return w.network.below + w.status().Height }

func (w *world) block(height uint64) (block api.Block) {
	w.get(fmt.Sprintf("/v1/blocks/%d?transfers=true", height), &block)
	return block
}

// awaitQuiet returns once several blocks in a row are empty, and the gateway has nothing that could be paid.
func (w *world) awaitQuiet() {
	const emptyBlocks = 5
	for read, lastBusy := w.status().Height, w.status().Height; read < lastBusy+emptyBlocks; {
		require.True(w.t, wait.For(w.ctx, 100*time.Millisecond), "the network did not fall quiet")
		status := w.status()
		for ; read < status.Height; read++ {
			if w.block(read+1).TransferCount > 0 {
				lastBusy = read + 1
			}
		}
		if status.BacklogMs > 0 {
			lastBusy = read
		}
	}
}

// readBlocks adds all the network's blocks to a chain.
func (w *world) readBlocks(to *chain) {
	for height, end := uint64(1), w.status().Height; height <= end; height++ {
		var transfers []ledger.Transfer
		for _, text := range w.block(height).Transfers {
			transfers = append(transfers, must(hex.DecodeString(text)))
		}
		to.addBlock(w.network.genesis.ChainID(), w.network.below+height, transfers)
	}
}
