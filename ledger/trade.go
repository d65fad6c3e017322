package ledger

import (
	"bytes"
	"crypto"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// Each leg of an exchange names the other, so a signature on either covers both.
//
//	link = second:u8 | the other leg's LegHash
const (
	linkBytes = 1 + len(Hash{})
	legDomain = "quillway/leg/v1"
)

// ErrLoneLeg is why a leg of an exchange is refused without its partner.
var ErrLoneLeg = fmt.Errorf("%w: the two legs of an exchange must be side by side, the first before the second", ErrMalformed)

// IsSecondLeg reports whether a leg of an exchange follows its partner in their block. If not, it comes just before.
func (t Transfer) IsSecondLeg() bool { return t[t.extensionAt()] == 1 }

// PartnerHash is the LegHash of the other leg of an exchange.
func (t Transfer) PartnerHash() Hash { return Hash(t[t.extensionAt()+1:]) }

// LegHash covers all that is signed in a leg of an exchange, but for its PartnerHash.
func (t Transfer) LegHash() Hash {
	hashed := append(append(make([]byte, 0, maxMessageBytes), legDomain...), t[:t.extensionAt()+1]...)
	return sha256.Sum256(append(hashed, t[t.extensionAt()+linkBytes:t.policyEnd()]...))
}

// CheckPair checks that two transfers are the legs of one exchange, in this order. Both pockets must have the same
// takers, so that nobody can spoil the pair who could not spoil either leg by itself.
func CheckPair(first, second Transfer) error {
	switch {
	case first.Kind() != Exchange || second.Kind() != Exchange || first.IsSecondLeg() || !second.IsSecondLeg():
		return ErrLoneLeg
	case first.PartnerHash() != second.LegHash() || second.PartnerHash() != first.LegHash():
		return ErrLoneLeg
	case first.From() == second.From():
		return fmt.Errorf("%w: an exchange is between two pockets, and both legs are from one", ErrMalformed)
	case !bytes.Equal(first.policyBytes(), second.policyBytes()):
		return fmt.Errorf("%w: both pockets of an exchange must have the same takers", ErrMalformed)
	case first.ValidUntil() != second.ValidUntil() || first.DeadlineMillis() != second.DeadlineMillis():
		return fmt.Errorf("%w: both legs of an exchange must expire at the same height and time", ErrMalformed)
	}
	return nil
}

// A Trade is an exchange that is collecting its signatures, as an Order is for one transfer. It always has both legs,
// so that nobody is asked to sign one without seeing the other.
type Trade struct{ legs [2]*Order }

// NewTrade begins an exchange. Each payment is from its Pocket, and its Kind is ignored.
func NewTrade(chainID Hash, first, second Payment) (*Trade, error) {
	var trade Trade
	for i, p := range [...]Payment{first, second} {
		if p.Pocket == nil {
			return nil, fmt.Errorf("%w: each leg of an exchange needs its pocket's terms", ErrMalformed)
		}
		p.Kind, p.link = Exchange, make([]byte, linkBytes)
		p.link[0] = byte(i)
		leg, err := p.order(chainID, p.Pocket.Address(), p.Pocket.Takers)
		if err != nil {
			return nil, err
		}
		trade.legs[i] = leg
	}
	for i, leg := range trade.legs {
		partner := trade.legs[1-i].preview.LegHash()
		copy(leg.preview[leg.preview.extensionAt()+1:], partner[:])
		leg.message = leg.preview.AppendMessage(nil, chainID)
	}
	if err := CheckPair(trade.legs[0].preview, trade.legs[1].preview); err != nil {
		return nil, err
	}
	return &trade, nil
}

// ChainID names the network that the trade is for. Check it before signing.
func (x *Trade) ChainID() Hash { return x.legs[0].chainID }

// ID is that of the first leg. It covers both, and its receipt proves both.
func (x *Trade) ID() Hash { return x.legs[0].ID() }

// Preview is both legs with blanks for their signatures. Show all that both say to whoever is asked to sign: a leg that
// pays its own pocket's home is valid, and gives the other party nothing.
func (x *Trade) Preview() [2]Transfer { return [2]Transfer{x.legs[0].Preview(), x.legs[1].Preview()} }

// Signers are the keys that have signed, in rising order.
func (x *Trade) Signers() []Key { return x.legs[0].Signers() }

// Missing is how many more keys must sign.
func (x *Trade) Missing() int { return x.legs[0].Missing() }

// Sign adds one key's signatures to both legs, or to neither.
func (x *Trade) Sign(signer crypto.Signer) error {
	var signed Trade
	for i, leg := range x.legs {
		signed.legs[i] = &Order{leg.chainID, leg.preview, newCosigning(leg.policy, leg.message)}
		if err := signed.legs[i].Sign(signer); err != nil {
			return err
		}
	}
	return x.Merge(&signed)
}

// Merge adds the signatures on another copy of the same trade.
func (x *Trade) Merge(other *Trade) error {
	if err := x.legs[0].Merge(other.legs[0]); err != nil {
		return err
	}
	return x.legs[1].Merge(other.legs[1])
}

// Finish returns both legs. Submit them side by side in one batch.
func (x *Trade) Finish() (legs [2]Transfer, err error) {
	for i, leg := range x.legs {
		if legs[i], err = leg.Finish(); err != nil {
			return [2]Transfer{}, err
		}
	}
	return legs, nil
}

// MarshalJSON implements json.Marshaler. Each of its "legs" is written as an order is.
func (x *Trade) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string][2]*Order{"legs": x.legs})
}

// UnmarshalJSON implements json.Unmarshaler. It refuses legs that do not belong together, or a signature that is not good.
func (x *Trade) UnmarshalJSON(data []byte) error {
	var legs []json.RawMessage
	if err := decodeFields(data, map[string]any{"legs": &legs}); err != nil {
		return fmt.Errorf(`not an exchange, which has only "legs": %w`, err)
	} else if len(legs) != len(x.legs) {
		return errors.New(`not an exchange: it needs "legs", a list of two`)
	}
	var first, second Order
	if err := errors.Join(first.read(legs[0]), second.read(legs[1])); err != nil {
		return err
	}
	if err := CheckPair(first.preview, second.preview); err != nil {
		return fmt.Errorf("not an exchange: %w", err)
	}
	if first.chainID != second.chainID || !slices.Equal(first.Signers(), second.Signers()) {
		return errors.New("not an exchange: both legs must be for one network, and signed by the same keys")
	}
	x.legs = [2]*Order{&first, &second}
	return nil
}
