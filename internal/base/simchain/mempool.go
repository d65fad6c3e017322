package simchain

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/tallyport/quillway/internal/base"
)

// Bounds on the operations that wait for a block. All of them together fit in one.
const (
	maxWaiting          = 4096
	maxWaitingPerClient = 1024
)

// ErrFull refuses an operation until the next block.
var ErrFull = errors.New("too many operations are waiting; post it again after the next base block")

// Backend is where the miner finds transactions, and where it sends the blocks that it shows.
// The simulator has its own; a real Bitcoin node can stand in for it.
type Backend interface {
	// Waiting returns the transactions that no shown block holds, parents before children.
	Waiting(ctx context.Context) ([]*wire.MsgTx, error)
	// Publish takes a serialised block, after its parent.
	Publish(ctx context.Context, raw []byte) error
}

// mempool is the simulator's Backend. Coins are free: each transaction spends one that it made up.
type mempool struct {
	mu      sync.Mutex
	waiting []waiting // oldest first
}

type waiting struct {
	client string
	tx     *wire.MsgTx
}

func (m *mempool) post(client string, op []byte, burn uint64) error {
	output, err := base.OpOutput(op, burn)
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	own := 0
	for _, w := range m.waiting {
		if other := w.tx.TxOut[0]; other.Value == output.Value && bytes.Equal(other.PkScript, output.PkScript) {
			return nil
		}
		if w.client == client {
			own++
		}
	}
	if len(m.waiting) >= maxWaiting || own >= maxWaitingPerClient {
		return ErrFull
	}
	tx := wire.NewMsgTx(wire.TxVersion)
	tx.AddTxIn(wire.NewTxIn(&wire.OutPoint{Hash: chainhash.HashH([]byte(rand.Text()))}, nil, nil))
	tx.AddTxOut(output)
	m.waiting = append(m.waiting, waiting{client, tx})
	return nil
}

func (m *mempool) Waiting(context.Context) ([]*wire.MsgTx, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	transactions := make([]*wire.MsgTx, len(m.waiting))
	for i, w := range m.waiting {
		transactions[i] = w.tx
	}
	return transactions, nil
}

func (m *mempool) Publish(_ context.Context, raw []byte) error {
	landed := make(map[wire.OutPoint]bool)
	for _, tx := range transactionsOf(raw) {
		landed[tx.TxIn[0].PreviousOutPoint] = true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.waiting = slices.DeleteFunc(m.waiting, func(w waiting) bool { return landed[w.tx.TxIn[0].PreviousOutPoint] })
	return nil
}

// transactionsOf returns all but the coinbase of a block that base.Parse has accepted.
func transactionsOf(raw []byte) []*wire.MsgTx {
	var block wire.MsgBlock
	if err := block.Deserialize(bytes.NewReader(raw)); err != nil {
		return nil
	}
	return block.Transactions[1:]
}
