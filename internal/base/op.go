package base

import (
	"bytes"
	"fmt"
	"math"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/tallyport/quillway/ledger"
)

// MaxOpBytes is the most that Bitcoin's script pushes at once.
const MaxOpBytes = txscript.MaxScriptElementSize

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
func OpOf(tx *wire.MsgTx) (op []byte, burn uint64) { return ledger.CarriedOp(stripped(tx)) }

// stripped serialises a transaction without its witness, unless it is too large to carry anything.
func stripped(tx *wire.MsgTx) []byte {
	size := tx.SerializeSizeStripped()
	if size > ledger.MaxCarrierBytes {
		return nil
	}
	buffer := bytes.NewBuffer(make([]byte, 0, size))
	_ = tx.SerializeNoWitness(buffer) // a Buffer takes every write
	return buffer.Bytes()
}
