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
	"github.com/tallyport/quillway/ledger"
)

// Bounds on the operations that wait for a block. All of them together fit in one.
const (
	maxWaiting          = 4096
	maxWaitingPerClient = 1024
	// maxWaitingPerProducer is a quota that other clients cannot use up. Posting is free here, so it stands in for
	// the fee with which a producer would outbid junk.
	maxWaitingPerProducer = 64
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
	poster poster
	tx     *wire.MsgTx
}

// A poster is a producer that has signed what it posts, or else a client's name, which nobody checks.
type poster struct {
	producer ledger.Key
	client   string
}

func (m *mempool) post(from poster, p posting) error {
	output, err := base.OpOutput(p.Op, p.Burn)
	if len(p.Input) > base.MaxOpBytes-len(p.Op) {
		err = errors.New("the input's script is too long")
	}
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
		if w.poster == from {
			own++
		}
	}
	full := own >= maxWaitingPerProducer
	if from.producer == (ledger.Key{}) {
		full = len(m.waiting) >= maxWaiting || own >= maxWaitingPerClient
	}
	if full {
		return ErrFull
	}
	tx := wire.NewMsgTx(wire.TxVersion)
	tx.AddTxIn(wire.NewTxIn(&wire.OutPoint{Hash: chainhash.HashH([]byte(rand.Text()))}, p.Input, nil))
	tx.AddTxOut(output)
	m.waiting = append(m.waiting, waiting{from, tx})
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
