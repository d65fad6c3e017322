package ledger_test

import (
	"bytes"
	"testing"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// carriedByBitcoin reads a transaction with a Bitcoin node's own code.
func carriedByBitcoin(transaction []byte) (op []byte, burn uint64) {
	var tx wire.MsgTx
	rest := bytes.NewReader(transaction)
	if len(transaction) > ledger.MaxCarrierBytes || tx.DeserializeNoWitness(rest) != nil || rest.Len() > 0 || len(tx.TxOut) == 0 || tx.TxOut[0].Value < 0 {
		return nil, 0
	}
	script := txscript.MakeScriptTokenizer(0, tx.TxOut[0].PkScript)
	if !script.Next() || script.Opcode() != txscript.OP_RETURN || !script.Next() || !script.Done() || len(script.Data()) == 0 {
		return nil, 0
	}
	return script.Data(), uint64(tx.TxOut[0].Value)
}

func requireReadAsBitcoinDoes(t *testing.T, transaction []byte) {
	want, wantBurn := carriedByBitcoin(transaction)
	got, burn := ledger.CarriedOp(transaction)
	if !bytes.Equal(want, got) || len(want) > 0 && burn != wantBurn {
		t.Fatalf("%x carries %x and burns %d, not %x and %d", transaction, want, wantBurn, got, burn)
	}
}

func TestATransactionIsReadAsBitcoinReadsIt(t *testing.T) {
	for _, op := range [][]byte{[]byte("short"), bytes.Repeat([]byte{7}, 76)} {
		for _, transaction := range ledgertest.Carriers(op) {
			carried, _ := ledger.CarriedOp(transaction)
			require.Equal(t, op, carried)
			for i := range transaction {
				requireReadAsBitcoinDoes(t, transaction[:i])
				for _, b := range []byte{0, 1, 0x4b, 0x4c, 0x4d, 0x4e, 0x4f, 0x80, 0xfc, 0xfd} {
					changed := bytes.Clone(transaction)
					changed[i] = b
					requireReadAsBitcoinDoes(t, changed)
				}
			}
		}
	}
}

func TestALargeTransactionCarriesNothing(t *testing.T) {
	op, script := []byte("op"), make([]byte, 300)
	script = append(script, make([]byte, ledger.MaxCarrierBytes-len(ledgertest.Carrier(op, script)))...)
	carried, _ := ledger.CarriedOp(ledgertest.Carrier(op, script))
	require.Equal(t, op, carried)
	carried, _ = ledger.CarriedOp(ledgertest.Carrier(op, append(script, 0)))
	require.Nil(t, carried)
}

func FuzzCarriedOp(f *testing.F) {
	for _, transaction := range ledgertest.Carriers([]byte("op")) {
		f.Add(transaction)
	}
	f.Fuzz(requireReadAsBitcoinDoes)
}
