package ledger

import (
	"errors"
	"fmt"

	"github.com/tallyport/quillway/ledger/codec"
)

const balanceProofMark = "QWb1"

// BalanceProof proves, to anyone who has the genesis, an account's balance and nonce after the
// block in Header. It assumes what a confirmed receipt does, and cannot show that the block is recent.
type BalanceProof struct {
	Account     AccountProof
	Header      Header
	Certificate Certificate // empty for block 0
	Switches    []Signed    // every switch block below Header
}

// ParseBalanceProof reads a proof's binary form. It does not check it.
func ParseBalanceProof(data []byte) (*BalanceProof, error) {
	p := new(BalanceProof)
	if err := codec.Decode(data, p); err != nil {
		return nil, fmt.Errorf("not a balance proof: %w", err)
	}
	return p, nil
}

// Bytes returns the binary form.
func (p *BalanceProof) Bytes() []byte { return codec.Encode(p) }

// Verify returns what the proof shows for an account.
func (p *BalanceProof) Verify(genesis *Genesis, account Key) (balance, nonce uint64, err error) {
	return NewVerifier(genesis).Balance(p, account)
}

// Balance returns what a proof shows for an account.
func (v *Verifier) Balance(p *BalanceProof, account Key) (balance, nonce uint64, err error) {
	genesis, height, hash := v.genesis, p.Header.Height, p.Header.Hash()
	lineage, err := v.followBelow(p.Switches, height)
	switch {
	case err != nil:
		return 0, 0, err
	case height > 0:
		err = lineage.At(height).Verify(genesis.ChainID(), Signing(height, hash), p.Certificate)
	case hash != genesis.Tip().Hash:
		err = errors.New("it is not this genesis")
	}
	if err != nil {
		return 0, 0, fmt.Errorf("block %d: %w", height, err)
	}
	return p.Account.Check(p.Header.StateRoot, account)
}

// Code implements codec.Value.
func (p *BalanceProof) Code(c *codec.Codec) {
	codeMark(c, balanceProofMark)
	c.U64(&p.Account.Accounts)
	c.U64(&p.Account.Position)
	c.Fixed(p.Account.Leaf[:])
	for i := range p.Account.Path {
		p.Account.Path[i].Code(c)
	}
	p.Header.Code(c)
	p.Certificate.Code(c)
	codec.List(c, &p.Switches, maxSwitches)
}
