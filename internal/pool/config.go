// Package pool owns transfers between a wallet and a block. Each role has one part of it:
//
//   - A gateway's Outbox admits transfers and is responsible for them. It keeps each one, and sends it
//     to the producer and its heir as often as needed, until a block confirms it or rules it out.
//   - A producer's Pool holds what gateways forward, and deals it into blocks fairly. It may
//     forget anything, because the Outbox does not.
//   - A signer's Watchlist hears from gateways what has waited longest, asks the producer to include it,
//     and says when the producer is censoring.
//
// A node gives every frame from 0x30 to 0x3f to its part's Receive, a gateway too, and every signed
// block to its Committed.
//
// There is no gossip, and nothing here is on disk. The package reads accounts but never decides
// what is valid: a block's draft does.
package pool

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

const (
	// DefaultMaxTransfers, for a Pool, is up to 800 MB when full: 20 s of the whole network's load at
	// 50,000 transfers a second. What a Pool cannot hold waits in the Outboxes.
	DefaultMaxTransfers = 1 << 20
	// DefaultOutboxTransfers is up to 400 MB: all that wallets send in an outage of 90 s at 5,000 a
	// second. They try every gateway, so each must have room for it all.
	DefaultOutboxTransfers = 1 << 19
)

// Ledger is the signed chain. It may be ahead of the blocks that Committed has been given, but
// never behind them.
type Ledger interface {
	Tip() *ledger.Tip
	Account(ledger.Key) (account accounts.Account, height uint64)
}

// Network is the part of peer.Network that this package uses.
type Network interface {
	Send(to ledger.Key, lane peer.Lane, frame []byte)
	Connected() []ledger.Key
	Shun(ledger.Key, time.Duration)
}

// Config is what a Pool, an Outbox or a Watchlist needs.
type Config struct {
	Genesis      *ledger.Genesis
	Ledger       Ledger
	Network      Network
	MaxTransfers int                   // 0 means the default
	Log          *slog.Logger          // may be nil
	Metrics      prometheus.Registerer // may be nil
}

func (c Config) withDefaults() Config {
	if c.MaxTransfers == 0 {
		c.MaxTransfers = DefaultMaxTransfers
	}
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
	return c
}
