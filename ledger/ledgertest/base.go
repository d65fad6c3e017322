package ledgertest

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// Carrier returns a base transaction that carries an operation, and whose input has this script.
func Carrier(op, inputScript []byte) []byte {
	script, _ := txscript.NewScriptBuilder().AddOp(txscript.OP_RETURN).AddData(op).Script() // no operation is too long
	return serialise(inputScript, script)
}

// Carriers returns the ways in which a hostile poster can carry an operation: with each of
// Bitcoin's pushes, and among decoys that begin as it does.
func Carriers(op []byte) [][]byte {
	decoy, length := op[:len(op)/2], binary.LittleEndian.AppendUint32(nil, uint32(len(op)))
	return [][]byte{
		Carrier(op, nil),
		Carrier(op, slices.Concat(decoy, make([]byte, 253))),
		serialise(decoy, slices.Concat([]byte{txscript.OP_RETURN, txscript.OP_PUSHDATA2}, length[:2], op), decoy),
		serialise(nil, slices.Concat([]byte{txscript.OP_RETURN, txscript.OP_PUSHDATA4}, length, op)),
	}
}

// SecondOutput returns a base transaction that holds an operation where it does not count.
func SecondOutput(op []byte) []byte {
	return serialise(op, nil, slices.Concat([]byte{txscript.OP_RETURN, txscript.OP_PUSHDATA1, byte(len(op))}, op))
}

func serialise(inputScript []byte, outputScripts ...[]byte) []byte {
	tx := wire.MsgTx{Version: 2, TxIn: []*wire.TxIn{{SignatureScript: inputScript}}}
	for _, script := range outputScripts {
		tx.AddTxOut(wire.NewTxOut(3, script))
	}
	var buffer bytes.Buffer
	_ = tx.SerializeNoWitness(&buffer) // a Buffer takes every write
	return buffer.Bytes()
}
