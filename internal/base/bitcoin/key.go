package bitcoin

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// Key is a secp256k1 secret. Its text form is 64 hex digits.
type Key [32]byte

// NewKey makes a random key.
func NewKey() (k Key) {
	_, _ = rand.Read(k[:]) // it never fails
	return k
}

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error {
	raw, err := hex.AppendDecode(nil, bytes.TrimSpace(text))
	if err != nil || len(raw) != len(k) || Key(raw) == (Key{}) {
		return errors.New("a Bitcoin key is 64 hex digits, not all zero")
	}
	*k = Key(raw)
	return nil
}

// Script returns the P2WPKH script of an output that funds this key.
func (k Key) Script() []byte {
	return append([]byte{txscript.OP_0, txscript.OP_DATA_20}, address.Hash160(k.public())...)
}

// Addresses says in words where to send coins for this key. A key is made before it is known which network it will be used on.
func (k Key) Addresses() string {
	on := func(network *chaincfg.Params) string {
		a, _ := address.NewAddressWitnessPubKeyHash(address.Hash160(k.public()), network) // it fails only for a hash of the wrong length
		return a.EncodeAddress()
	}
	return fmt.Sprintf("%s (on testnet or signet %s, on regtest %s)", on(&chaincfg.MainNetParams), on(&chaincfg.SigNetParams), on(&chaincfg.RegressionNetParams))
}

func (k Key) public() []byte {
	_, public := btcec.PrivKeyFromBytes(k[:])
	return public.SerializeCompressed()
}

// sign signs a transaction whose one input is a coin of this key.
func (k Key) sign(tx *wire.MsgTx, value int64) (err error) {
	private, _ := btcec.PrivKeyFromBytes(k[:])
	hashes := txscript.NewTxSigHashes(tx, txscript.NewCannedPrevOutputFetcher(k.Script(), value))
	tx.TxIn[0].Witness, err = txscript.WitnessSignature(tx, hashes, 0, value, k.Script(), txscript.SigHashAll, private, true)
	return err
}
