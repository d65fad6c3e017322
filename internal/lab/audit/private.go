package audit

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// settlePrivacy fills in what everyone knows of a private devnet, and refuses a private network that the audit could not read.
func (c *Config) settlePrivacy() (err error) {
	if !c.Genesis.Settings.Private() {
		c.Pass, c.Secret = nil, ledger.Hash{}
		return nil
	}
	if c.Genesis.Opening.Dev != nil {
		c.Secret = sha256.Sum256([]byte("quillway/dev/salts"))
		if key := ledger.DevKey(ledger.DevFollower); c.Pass == nil {
			c.Pass, err = ledger.Pass{Account: ledger.KeyOf(key), ExpiresMillis: uint64(time.Now().AddDate(1, 0, 0).UnixMilli()), Wide: true}.SignedBy(c.Genesis.ChainID(), key)
		}
	}
	if c.Pass == nil || !c.Pass.Wide {
		return errors.New("the network is private, so the audit needs a follower's pass: make one with `quillway pass KEY --wide`, and give it with --pass")
	} else if c.Balances != nil && c.Secret == (ledger.Hash{}) {
		return errors.New("the network is private, so its accounts are hashed with a secret; give the founder's balances.bin with --salts")
	}
	return err
}

// salts is nil on an open network.
func (c *Config) salts() cipher.Block {
	if c.Secret == (ledger.Hash{}) {
		return nil
	}
	block, _ := aes.NewCipher(c.Secret[:]) // the key has the right size
	return block
}

// hashSalted is the hash of a private network's leaf, whose first record has this position.
func hashSalted(salts cipher.Block, first uint64, leaf []byte) ledger.Hash {
	var nodes []ledger.Hash
	for record := range slices.Chunk(leaf, len(leaf)/leafAccounts) {
		salt := make([]byte, aes.BlockSize)
		binary.BigEndian.PutUint64(salt, first+uint64(len(nodes)))
		salts.Encrypt(salt, salt)
		nodes = append(nodes, sha256.Sum256(append(record, salt...)))
	}
	for len(nodes) > 1 {
		nodes = append(nodes[2:], hashPair(nodes[0], nodes[1]))
	}
	return nodes[0]
}
