package ledger

import (
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math"
)

// A Payout is a list of payments that is collecting its signatures, as an Order is for one. It is one bulk transfer. That has an
// exact nonce, so it does not lapse while it waits for signatures, and any other transfer of the account's ends it.
type Payout struct{ bulk *Order }

// NewPayout begins a payout. The terms give the nonce, the fee of each row, the expiry and the generation. The
// policy is as for an Order. Each row needs a named ref that none of the account's transfers below that nonce has used.
func NewPayout(chainID Hash, from Key, policy Policy, terms Payment, rows []Row) (*Payout, error) {
	terms.Ref = NewUnnamedRef()
	bulk, err := terms.InBulk(chainID, from, rows)
	if err != nil {
		return nil, err
	}
	order, err := bulk.order(chainID, from, policy)
	if err != nil {
		return nil, err
	}
	return &Payout{order}, checkPayout(order.preview)
}

// checkPayout leaves a co-signer nothing to read but the terms, and the rows.
func checkPayout(t Transfer) error {
	if !t.IsBulk() || t.Outcome() != (Outcome{}) || t.Since() != 0 || t.Ref().IsNamed() {
		return errors.New("a payout is a new bulk transfer, with an exact nonce and an unnamed ref")
	}
	refs, cost := map[Ref]bool{}, uint64(0)
	for i, row := range t.Rows() {
		if !row.Ref.IsNamed() || refs[row.Ref] {
			return fmt.Errorf("row %d needs a named ref that no other has", i+1)
		} else if room := math.MaxInt64 - cost; row.Amount > room || t.FeeEach() > room-row.Amount {
			return errors.New("a payout's amounts and fees must add up to less than 2^63")
		}
		refs[row.Ref], cost = true, cost+row.Amount+t.FeeEach()
	}
	return nil
}

// ChainID names the network that the payout is for. Check it before signing.
func (x *Payout) ChainID() Hash { return x.bulk.ChainID() }

// ID is that of the finished bulk transfer, and covers its rows.
func (x *Payout) ID() Hash { return x.bulk.ID() }

// Preview is the bulk transfer, with blanks for its signatures.
func (x *Payout) Preview() Transfer { return x.bulk.Preview() }

// Rows yields the payments, with their numbers from 0. Show them to whoever is asked to sign.
func (x *Payout) Rows() iter.Seq2[int, Row] { return x.Preview().Rows() }

// Signers are the keys that have signed, in rising order.
func (x *Payout) Signers() []Key { return x.bulk.Signers() }

// Missing is how many more keys must sign.
func (x *Payout) Missing() int { return x.bulk.Missing() }

// Sign adds one key's signature.
func (x *Payout) Sign(signer crypto.Signer) error { return x.bulk.Sign(signer) }

// Merge adds the signatures on another copy of the same payout.
func (x *Payout) Merge(other *Payout) error { return x.bulk.Merge(other.bulk) }

// Finish returns the bulk transfer. Client.SubmitPayout sends it only if the balance covers it.
func (x *Payout) Finish() (Transfer, error) { return x.bulk.Finish() }

// MarshalJSON implements json.Marshaler. Its "bulk" is written as an order is.
func (x *Payout) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]*Order{"bulk": x.bulk})
}

// UnmarshalJSON implements json.Unmarshaler. It refuses more than one bulk transfer, or a signature that is not good.
func (x *Payout) UnmarshalJSON(data []byte) error {
	var file json.RawMessage
	if err := decodeFields(data, map[string]any{"bulk": &file}); err != nil {
		return fmt.Errorf(`not a payout, which has only one "bulk": %w`, err)
	}
	read := new(Order)
	if err := read.read(file); err != nil {
		return fmt.Errorf(`a payout's "bulk" is one transfer: %w`, err)
	} else if err := checkPayout(read.preview); err != nil {
		return err
	}
	x.bulk = read
	return nil
}
