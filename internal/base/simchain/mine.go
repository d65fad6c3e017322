package simchain

import (
	"bytes"
	"crypto/rand"
	"math"
	"slices"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/tallyport/quillway/ledger"
)

// EasyBits is the simulator's target, which takes about 4,000 hashes to meet.
const EasyBits = 0x1f0fffff

// NewGenesis mines the first block of a new base chain, and returns the genesis's base section.
func NewGenesis(interval time.Duration) ledger.BaseGenesis {
	raw := Template{Time: time.Now(), Bits: EasyBits}.Mine()
	return ledger.BaseGenesis{Header: ledger.BaseHeader(raw), EasiestBits: EasyBits, IntervalMillis: uint64(interval.Milliseconds())}
}

// Template is a block that is still to be mined.
type Template struct {
	Parent       ledger.Hash
	Height       uint64
	Time         time.Time
	Bits         uint32
	Rewards      []*wire.TxOut // what the coinbase pays, if anything
	Transactions []*wire.MsgTx
}

// Mine finds the proof of work, and returns a serialised block that a Bitcoin node would accept
// if it accepts the transactions. No two calls return the same block.
func (t Template) Mine() []byte {
	transactions := append([]*wire.MsgTx{t.coinbase()}, t.Transactions...)
	ids := make([]ledger.Hash, len(transactions))
	for i, tx := range transactions {
		ids[i] = ledger.Hash(tx.TxHash())
	}
	root, _ := ledger.BaseMerkle(ids, 0)
	header := ledger.NewBaseHeader(t.Parent, root, t.Time, t.Bits)
	for nonce := uint32(1); header.CheckWork(t.Bits) != nil; nonce++ {
		header.SetNonce(nonce)
	}
	raw := bytes.NewBuffer(header[:])
	_ = wire.WriteVarInt(raw, 0, uint64(len(transactions))) // a Buffer takes every write
	for _, tx := range transactions {
		_ = tx.Serialize(raw)
	}
	return raw.Bytes()
}

// coinbase names the height (BIP 34) and commits to the witnesses (BIP 141).
func (t Template) coinbase() *wire.MsgTx {
	script, _ := txscript.NewScriptBuilder().AddInt64(int64(t.Height)).AddData([]byte(rand.Text())).Script() // too short to fail
	witnessIDs := []ledger.Hash{{}}
	for _, tx := range t.Transactions {
		witnessIDs = append(witnessIDs, ledger.Hash(tx.WitnessHash()))
	}
	root, _ := ledger.BaseMerkle(witnessIDs, 0)
	reserved := make([]byte, len(root))
	commitment := ledger.BaseHash(slices.Concat(root[:], reserved))
	witnessMark := []byte{txscript.OP_RETURN, txscript.OP_DATA_36, 0xaa, 0x21, 0xa9, 0xed}

	tx := wire.NewMsgTx(wire.TxVersion)
	tx.AddTxIn(wire.NewTxIn(&wire.OutPoint{Index: math.MaxUint32}, script, wire.TxWitness{reserved}))
	tx.TxOut = append(slices.Clone(t.Rewards), wire.NewTxOut(0, slices.Concat(witnessMark, commitment[:])))
	return tx
}
