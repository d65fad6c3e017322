package base

import (
	"fmt"
	"math"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

const (
	// MaxOpBytes is the most that Bitcoin's script pushes at once.
	MaxOpBytes = txscript.MaxScriptElementSize
	// MaxCarrierBytes bounds, without its witness, a transaction that carries an operation.
	// A larger one carries nothing, so that nobody can bloat the receipts of others.
	MaxCarrierBytes = 1024
)

// OpOutput returns the output that carries an operation. It must be its transaction's first.
// Nobody can spend it, so its value is burnt.
func OpOutput(op []byte, burn uint64) (*wire.TxOut, error) {
	if len(op) < 2 || len(op) > MaxOpBytes || burn > math.MaxInt64 {
		return nil, fmt.Errorf("an operation has 2 to %d bytes, and a burn that fits in 63 bits", MaxOpBytes)
	}
	script, err := txscript.NewScriptBuilder().AddOp(txscript.OP_RETURN).AddData(op).Script()
	return wire.NewTxOut(int64(burn), script), err
}

// OpOf returns the operation that a transaction carries and what it really burnt, or nil.
func OpOf(tx *wire.MsgTx) (op []byte, burn uint64) {
	if len(tx.TxOut) == 0 || tx.TxOut[0].Value < 0 || tx.SerializeSizeStripped() > MaxCarrierBytes {
		return nil, 0
	}
	script := txscript.MakeScriptTokenizer(0, tx.TxOut[0].PkScript)
	if !script.Next() || script.Opcode() != txscript.OP_RETURN || !script.Next() || !script.Done() {
		return nil, 0
	}
	return script.Data(), uint64(tx.TxOut[0].Value)
}
