package ledger

import (
	"bytes"
	"crypto"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/ledger/codec"
)

// An Order is a transfer that is collecting its signatures. Co-signers pass it round as a JSON file, or sign copies
// side by side and merge them. It is always well formed, and every signature in it has been checked.
type Order struct {
	chainID Hash
	preview Transfer
	cosigning
}

// Order begins a transfer from an account. The policy is the account's own, or zero if it is a plain key; with a
// Generation it is the one that was named then. In a seizure
// it is the seizer's, and in a take the takers'.
func (p Payment) Order(chainID Hash, from Key, policy Policy) (*Order, error) {
	if p.Kind == Exchange {
		return nil, errLegAlone
	}
	return p.order(chainID, from, policy)
}

var errLegAlone = errors.New("this is one leg of an exchange, which is signed only together with the other")

func (p Payment) order(chainID Hash, from Key, policy Policy) (*Order, error) {
	if (p.Pocket != nil) != (p.Kind.OfPocket() && p.Kind != Return) || p.HoldSeconds != 0 && p.Kind != Hold {
		return nil, fmt.Errorf("%w: a hold, a take or an exchange needs its pocket's terms, no other transfer has any, and only a hold lasts for a time", ErrMalformed)
	}
	if p.Pocket != nil {
		if err := p.Pocket.Validate(); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
	}
	if len(p.Memo) > MaxMemoBytes || len(p.Tag) != 0 && len(p.Tag) != TagBytes {
		return nil, fmt.Errorf("%w: a memo has at most %d bytes, and a tag has %d", ErrMalformed, MaxMemoBytes, TagBytes)
	}
	if (p.Kind == Rekey) == p.Approval.IsZero() || p.Kind == Rekey && p.To != p.Approval.Change().Account {
		return nil, fmt.Errorf("%w: a rekey goes to the account whose master has approved it, and no other transfer has an approval", ErrMalformed)
	}
	if p.Since != 0 && p.Ref.IsZero() {
		return nil, fmt.Errorf("%w: only a transfer with a ref has a since", ErrMalformed)
	}
	if !policy.IsZero() {
		if err := policy.Validate(); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
	}
	return newOrder(chainID, append(p.body(from), policy.Bytes()...))
}

// SignAs makes a transfer whose signers are all at hand. The account and the policy are as for Order.
func (p Payment) SignAs(chainID Hash, from Key, policy Policy, signers ...crypto.Signer) (Transfer, error) {
	order, err := p.Order(chainID, from, policy)
	if err != nil {
		return nil, err
	}
	for _, signer := range signers {
		if err := order.Sign(signer); err != nil {
			return nil, err
		}
	}
	return order.Finish()
}

// newOrder has ParseTransfer judge the bytes, with blanks for signatures. So what a co-signer is shown is read by the
// same code as what a block executes.
func newOrder(chainID Hash, unsigned Transfer) (*Order, error) {
	if len(unsigned) < memoAt || unsigned.bodyBytes() > len(unsigned) {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, errCutShort)
	}
	blanks := make([]byte, len(Signature{}))
	switch policy := unsigned[unsigned.bodyBytes():]; {
	case unsigned.Kind() == Return:
		return nil, errors.New("a return is signed by nobody")
	case unsigned.namesPolicy() != (len(policy) > 0):
		return nil, fmt.Errorf("%w: a seizure, a transfer from a policy's address, and one with a generation need a policy, and no other has one", ErrMalformed)
	case unsigned.namesPolicy():
		parsed, err := ParsePolicy(policy)
		if err != nil {
			return nil, err
		}
		blanks = append([]byte{1<<parsed.Needed - 1}, bytes.Repeat(blanks, parsed.Needed)...)
	}
	preview, err := ParseTransfer(slices.Concat(unsigned, blanks))
	if err == nil {
		err = preview.CheckRules(NewestRuleVersion)
	}
	if err != nil {
		return nil, err
	}
	policy := preview.Policy()
	if policy.IsZero() {
		policy = SoleKey(preview.From())
	}
	return &Order{chainID, preview, newCosigning(policy, preview.AppendMessage(nil, chainID))}, nil
}

// ChainID names the network that the order is for. Check it before signing.
func (o *Order) ChainID() Hash { return o.chainID }

// ID is that of the finished transfer, whoever signs it.
func (o *Order) ID() Hash { return o.preview.ID(o.chainID) }

// Preview is the transfer with blanks for its signatures. Show what it says to whoever is asked to sign.
func (o *Order) Preview() Transfer { return slices.Clone(o.preview) }

// Merge adds the signatures on another copy of the same order.
func (o *Order) Merge(other *Order) error { return o.merge(&other.cosigning) }

// Finish returns the transfer. If more keys have signed than are needed, it uses the lowest.
func (o *Order) Finish() (Transfer, error) {
	signed, err := o.finish()
	if err != nil {
		return nil, err
	} else if !o.preview.HasPolicy() {
		signed = signed[1:]
	}
	return slices.Concat(o.preview.Unsigned(), signed), nil
}

type orderFile struct {
	ChainID    Hash              `json:"chain_id"`
	Unsigned   string            `json:"unsigned"`
	Signatures map[Key]Signature `json:"signatures"`
}

// readOrderFile matches names exactly, as other languages do. Package json would also take "Unsigned" for "unsigned", so a
// file with both could show one order to an approver in TypeScript, and have another signed in Go.
func readOrderFile(data []byte) (file orderFile, err error) {
	err = decodeFields(data, map[string]any{"chain_id": &file.ChainID, "unsigned": &file.Unsigned, "signatures": &file.Signatures})
	return file, err
}

// decodeFields reads an object that has no other fields than these. Any other, such as an "amount" that a person has added, would look
// as if it counted.
func decodeFields(data []byte, values map[string]any) error {
	var fields map[string]json.RawMessage
	if err := codec.DecodeJSON(data, &fields); err != nil {
		return err
	}
	for name, text := range fields {
		if values[name] == nil {
			return fmt.Errorf("it has the unknown field %.40q", name)
		} else if err := json.Unmarshal(text, values[name]); err != nil {
			return err
		}
	}
	return nil
}

// MarshalJSON implements json.Marshaler.
func (o *Order) MarshalJSON() ([]byte, error) {
	return json.Marshal(orderFile{o.chainID, hex.EncodeToString(o.preview.Unsigned()), o.signatures})
}

// UnmarshalJSON implements json.Unmarshaler. It refuses an order with a signature that is not good.
func (o *Order) UnmarshalJSON(data []byte) error {
	var read Order
	if err := read.read(data); err != nil {
		return err
	} else if read.preview.Kind() == Exchange {
		return errLegAlone
	} else if read.preview.IsBulk() { // a co-signer would be shown a payment of 0, and not its rows
		return errors.New("a bulk transfer is signed only by a wallet with all its keys, or as a payout")
	}
	*o = read
	return nil
}

// read also takes a leg of an exchange, and a part of a payout.
func (o *Order) read(data []byte) error {
	file, err := readOrderFile(data)
	if err != nil {
		return fmt.Errorf("not an order: %w", err)
	}
	unsigned, err := hex.DecodeString(file.Unsigned)
	if err != nil {
		return fmt.Errorf("not an order: %w", err)
	}
	read, err := newOrder(file.ChainID, unsigned)
	if err != nil {
		return fmt.Errorf("not an order: %w", err)
	}
	if err := read.adopt(file.Signatures); err != nil {
		return err
	}
	*o = *read
	return nil
}
