package ledger

import (
	"errors"
	"fmt"

	"github.com/tallyport/quillway/ledger/codec"
)

const headerProofMark = "QWh1"

// A HeaderProof proves that a header is in the chain. The header's hashes then prove the block's transfers,
// and the settings that it was made under or that follow it.
type HeaderProof struct {
	Header      Header
	Certificate Certificate // empty for block 0
	Retirement  []Hash      // as in a Receipt
	Switches    Lineage     // as in a Receipt
}

// ParseHeaderProof reads a proof's binary form. It does not check it.
func ParseHeaderProof(data []byte) (*HeaderProof, error) {
	p := new(HeaderProof)
	if err := codec.Decode(data, p); err != nil {
		return nil, fmt.Errorf("not a proof of a header: %w", err)
	}
	return p, nil
}

// Header checks a proof of a header.
func (v *Verifier) Header(p *HeaderProof) error {
	known, err := v.learn(p.Switches)
	if err != nil {
		return err
	}
	if p.Header.Height == 0 {
		if p.Header.Hash() != v.genesis.Tip().Hash {
			return errors.New("block 0 is not this genesis")
		}
		return CheckRules(p.Header.Epoch.RuleVersion)
	}
	if _, err := v.checkHeader(known, &p.Header, p.Certificate); err != nil {
		return err
	}
	_, err = v.believe(&p.Header, p.Retirement, finality{})
	return err
}

// Code implements codec.Value.
func (p *HeaderProof) Code(c *codec.Codec) {
	codeMark(c, headerProofMark)
	p.Header.Code(c)
	p.Certificate.Code(c)
	codec.List(c, &p.Retirement, maxPathHashes)
	p.Switches.Code(c)
}
