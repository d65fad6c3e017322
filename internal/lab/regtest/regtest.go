// Package regtest runs a devnet's base chain on a real Bitcoin node: btcd, in regtest mode.
//
// Nodes see only btcd, which checks every transaction and block and does its own reorgs. The miner
// is the simulator's, taking transactions from btcd's mempool and submitting blocks by RPC, so both
// base chains have the same controls and show auditors the same history.
package regtest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/tallyport/quillway/internal/base/bitcoin"
	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/ledger"
)

const (
	fundingName    = "funding.json"
	rewardSatoshis = 50 * 100_000_000
	coinsPerWallet = 2 // one for commitments and one for anchors
)

// NewGenesis mines a block that shares its reward among the wallets, and enough more to let them
// spend it. It saves them in dir, and returns the genesis's base section, which names the last.
func NewGenesis(dir string, interval time.Duration, wallets []bitcoin.Key) (ledger.BaseGenesis, error) {
	var rewards []*wire.TxOut
	for _, wallet := range wallets {
		for range coinsPerWallet {
			rewards = append(rewards, wire.NewTxOut(rewardSatoshis/int64(coinsPerWallet*len(wallets)), wallet.Script()))
		}
	}
	network := &chaincfg.RegressionNetParams
	last := uint64(network.CoinbaseMaturity) + 1
	section := ledger.BaseGenesis{Height: last, EasiestBits: network.PowLimitBits, IntervalMillis: uint64(interval.Milliseconds())}
	next := simchain.Template{
		Parent: ledger.Hash(*network.GenesisHash), Height: 1, Bits: network.PowLimitBits,
		Time: time.Now().Add(-time.Duration(last) * time.Second), Rewards: rewards,
	}
	var blocks []simchain.Bytes
	for next.Height <= last {
		raw := next.Mine()
		blocks, section.Header = append(blocks, raw), ledger.BaseHeader(raw)
		next = simchain.Template{Parent: section.Header.Hash(), Height: next.Height + 1, Bits: next.Bits, Time: next.Time.Add(time.Second)}
	}
	data, err := json.Marshal(blocks)
	return section, errors.Join(err, os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, fundingName), data, 0o600))
}

// Config is what a Chain needs.
type Config struct {
	Genesis *ledger.Genesis
	Dir     string       // as given to NewGenesis
	Log     *slog.Logger // may be nil
}

// Chain is btcd with its miner. It is used as a simchain.Chain is, but cannot Split.
type Chain struct {
	*simchain.Chain
	btcd  *btcd
	proxy *proxy
}

// Open builds and starts btcd, and gives it every block so far.
func Open(ctx context.Context, config Config) (_ *Chain, err error) {
	var funding []simchain.Bytes
	data, err := os.ReadFile(filepath.Join(config.Dir, fundingName))
	if err == nil {
		err = json.Unmarshal(data, &funding)
	}
	if err != nil {
		return nil, fmt.Errorf("%s holds no regtest chain; start a new devnet: %w", config.Dir, err)
	}
	node, err := startBtcd(ctx, filepath.Join(config.Dir, "btcd"))
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			node.stop()
		}
	}()
	for _, raw := range funding {
		if err := node.Publish(ctx, raw); err != nil {
			return nil, err
		}
	}
	miner, err := simchain.Open(simchain.Config{Genesis: config.Genesis, Dir: config.Dir, Backend: node, Log: config.Log})
	if err != nil {
		return nil, err
	}
	return &Chain{Chain: miner, btcd: node, proxy: &proxy{target: node.url}}, nil
}

// Run mines a block every base interval until ctx ends, and then returns nil.
func (c *Chain) Run(ctx context.Context) error {
	mining, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		select {
		case <-c.btcd.exited:
			stop()
		case <-mining.Done():
		}
	}()
	if err := c.Chain.Run(mining); err != nil || ctx.Err() != nil {
		return err
	}
	return c.btcd.exitError()
}

// Close stops btcd, once Run has returned.
func (c *Chain) Close() error {
	c.btcd.stop()
	return c.Chain.Close()
}

// Handler serves Bitcoin's JSON-RPC at its root, which is the URL for a bitcoin.Source, and the
// simulator's /v1/history.
func (c *Chain) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST /{$}", c.proxy)
	mux.Handle("GET /v1/history", c.Chain.Handler())
	return mux
}
