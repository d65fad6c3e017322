package simchain

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// The simulator's blocks cost nothing to mine, so proof of work does not tell it from a stranger's. It therefore signs
// the height and hash of each block that it names, with a key that the network's settings name.
//
// The signature is in the reply and not in the block, for two reasons. Blocks that were mined before there was a key get
// one too. And the tip is signed with a challenge from the caller: a node takes the simulator's tip for the newest however
// old it is, so a stranger could otherwise hide a change of signers just by replaying true blocks and stopping short.

// A position names a block of the simulator's chain.
type position struct {
	Height    uint64      `json:"height"`
	Hash      ledger.Hash `json:"hash"`
	Signature Bytes       `json:"signature,omitempty"`
}

// message is what is signed. Only the tip has a challenge.
func (p position) message(chainID ledger.Hash, challenge string) []byte {
	return slices.Concat([]byte("quillway/simulator/v1"), chainID[:], binary.BigEndian.AppendUint64(nil, p.Height), p.Hash[:], []byte(challenge))
}

// signed returns a position, with a signature if the simulator has a key.
func (c *Chain) signed(height uint64, hash ledger.Hash, challenge string) position {
	p := position{Height: height, Hash: hash}
	if c.key != nil {
		p.Signature = ed25519.Sign(c.key, p.message(c.genesis.ChainID(), challenge))
	}
	return p
}

// SignedBy has a new client refuse each block that a key has not signed for this network, and returns the client. The key
// is looked up for each reply, since a switch may change it. While it is zero the client believes any simulator.
func (c *Client) SignedBy(chainID ledger.Hash, key func() ledger.Key) *Client {
	c.chainID, c.key = chainID, key
	return c
}

func (c *Client) askPosition(ctx context.Context, address, challenge string) (position, error) {
	var p position
	if err := call(ctx, c.http, address, nil, &p); err != nil {
		return position{}, err
	}
	if key := c.key(); key != (ledger.Key{}) && !ed25519.Verify(key[:], p.message(c.chainID, challenge), p.Signature) {
		return position{}, fmt.Errorf("the simulator does not sign with the key %s, so it is a stranger's, or has been given another key or none; "+
			"if the network's operators have replaced its key, get the new one from them and set base.simulator_key", key.Short())
	}
	return p, nil
}
