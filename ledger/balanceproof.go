package ledger

import (
	"cmp"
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
	Switches    Lineage     // the changes of signers below Header, but for those that the reader knows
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

// Balance is Account, for a caller that need not know of a freeze.
func (v *Verifier) Balance(p *BalanceProof, key Key) (balance, nonce uint64, err error) {
	account, err := v.Account(p, key)
	return account.Balance, account.Nonce, err
}

// ErrBeforeCurrencies comes from a good proof that says nothing of its account. Under the first rule version every
// record counts currency 0, whatever its address says. Treat it as no proof at all.
var ErrBeforeCurrencies = errors.New("the block is from before the account's currency existed")

// Account returns what a proof shows for an account. A balance from below a change of signers that the
// verifier knows is never current, and gives ErrRetired.
func (v *Verifier) Account(p *BalanceProof, key Key) (Account, error) {
	_, _, err := p.Account.Check(p.Header.StateRoot, key)
	if err == nil {
		err = v.Header(&HeaderProof{Header: p.Header, Certificate: p.Certificate, Switches: p.Switches})
	}
	if err == nil {
		err = v.CheckCurrent(&p.Header)
	}
	if err == nil && key.IsSwept() && !p.Header.Epoch.Has(Money) {
		err = ErrBeforeCurrencies
	}
	if err != nil {
		return Account{}, err
	}
	return p.Account.Claim(), nil
}

// Glimpse is Account for a reader that has yet to find out whether the proof's signers have retired. The verifier does not
// take their word, so it refuses the proof later, and does not stop, if it then learns that they had.
func (v *Verifier) Glimpse(p *BalanceProof, key Key) (Account, error) {
	if _, _, err := p.Account.Check(p.Header.StateRoot, key); err != nil {
		return Account{}, err
	}
	known, err := v.learn(p.Switches)
	if err == nil {
		_, err = v.checkHeader(known, &p.Header, p.Certificate)
	}
	if err := cmp.Or(err, v.CheckCurrent(&p.Header), CheckRules(p.Header.Epoch.RuleVersion)); err != nil {
		return Account{}, err
	}
	return p.Account.Claim(), nil
}

// CheckCurrent returns ErrRetired for a header that lies below a change of signers that the verifier knows.
func (v *Verifier) CheckCurrent(header *Header) error {
	if known := v.Lineage(); len(known) > 0 && header.Height < known[len(known)-1].Height {
		return fmt.Errorf("block %d: %w", header.Height, ErrRetired)
	}
	return nil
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
	p.Switches.Code(c)
}
