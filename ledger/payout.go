package ledger

import (
	"bytes"
	"crypto"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
)

const payoutDomain = "quillway/payout/v1"

// A Payout is a list of payments that is collecting its signatures, as an Order is for one. Its parts are bulk transfers. Each
// has the exact nonce that the one before it leaves, so that none lapses while it waits for signatures.
type Payout struct{ parts []*Order }

// NewPayout begins a payout. The terms give the first nonce, the fee of each row, the expiry and the generation. The
// policy is as for an Order. Each row needs a named ref that none of the account's transfers below that nonce has used.
func NewPayout(chainID Hash, from Key, policy Policy, terms Payment, parts [][]Row) (*Payout, error) {
	var x Payout
	for _, rows := range parts {
		terms.Ref = NewUnnamedRef()
		bulk, err := terms.InBulk(chainID, from, rows)
		if err != nil {
			return nil, err
		}
		part, err := bulk.order(chainID, from, policy)
		if err != nil {
			return nil, err
		}
		x.parts, terms.Nonce = append(x.parts, part), terms.Nonce+1+uint64(len(rows))
	}
	return &x, x.check()
}

// check leaves a co-signer nothing to read but the first part's terms, and the rows.
func (x *Payout) check() error {
	if len(x.parts) == 0 {
		return errors.New("a payout needs a row")
	}
	first, refs, cost := x.parts[0], map[Ref]bool{}, uint64(0)
	f := first.preview
	nonce := f.SignedNonce()
	for _, part := range x.parts {
		switch t := part.preview; {
		case !t.IsBulk() || t.Outcome() != Outcome{} || t.Since() != 0 || t.Ref().IsNamed() || refs[t.Ref()]:
			return errors.New("each part of a payout is a new bulk transfer, with an exact nonce and an unnamed ref of its own")
		case t.SignedNonce() != nonce:
			return errors.New("a part of the payout is missing, or out of its place")
		case part.chainID != first.chainID || t.From() != f.From() || t.Generation() != f.Generation() || !bytes.Equal(part.policy.Bytes(), first.policy.Bytes()),
			t.FeeEach() != f.FeeEach() || t.ValidUntil() != f.ValidUntil() || t.DeadlineMillis() != f.DeadlineMillis(),
			!slices.Equal(part.Signers(), first.Signers()):
			return errors.New("all parts of a payout must have the same network, sender, fee, expiry and signers")
		}
		refs[part.preview.Ref()], nonce = true, nonce+1+uint64(part.preview.RowCount())
	}
	for i, row := range x.Rows() {
		if !row.Ref.IsNamed() || refs[row.Ref] {
			return fmt.Errorf("row %d needs a named ref that no other has", i+1)
		} else if room := math.MaxInt64 - cost; row.Amount > room || f.FeeEach() > room-row.Amount {
			return errors.New("a payout's amounts and fees must add up to less than 2^63")
		}
		refs[row.Ref], cost = true, cost+row.Amount+f.FeeEach()
	}
	return nil
}

// ChainID names the network that the payout is for. Check it before signing.
func (x *Payout) ChainID() Hash { return x.parts[0].chainID }

// ID covers all that is signed. No transfer has it.
func (x *Payout) ID() Hash {
	ids := []byte(payoutDomain)
	for _, part := range x.parts {
		ids = append(ids, new(part.ID())[:]...)
	}
	return sha256.Sum256(ids)
}

// Preview is the parts, with blanks for their signatures. They differ only in their nonces, refs and rows.
func (x *Payout) Preview() (parts []Transfer) {
	for _, part := range x.parts {
		parts = append(parts, part.Preview())
	}
	return parts
}

// Rows yields the payments, with their numbers from 0. Show them to whoever is asked to sign.
func (x *Payout) Rows() iter.Seq2[int, Row] {
	return func(yield func(int, Row) bool) {
		first := 0
		for _, part := range x.Preview() {
			for i, row := range part.Rows() {
				if !yield(first+i, row) {
					return
				}
			}
			first += part.RowCount()
		}
	}
}

// Signers are the keys that have signed, in rising order.
func (x *Payout) Signers() []Key { return x.parts[0].Signers() }

// Missing is how many more keys must sign.
func (x *Payout) Missing() int { return x.parts[0].Missing() }

// Sign adds one key's signatures to all parts, or to none.
func (x *Payout) Sign(signer crypto.Signer) error {
	var signed Payout
	for _, part := range x.parts {
		blank := &Order{part.chainID, part.preview, newCosigning(part.policy, part.message)}
		if err := blank.Sign(signer); err != nil {
			return err
		}
		signed.parts = append(signed.parts, blank)
	}
	return x.Merge(&signed)
}

// Merge adds the signatures on another copy of the same payout.
func (x *Payout) Merge(other *Payout) error {
	if x.ID() != other.ID() {
		return errors.New("those are different payouts; every co-signer must sign a copy of the same file")
	}
	for i, part := range x.parts {
		if err := part.Merge(other.parts[i]); err != nil {
			return err
		}
	}
	return nil
}

// Finish returns the parts. Send each only once the one before it is confirmed, as Client.SubmitPayout does.
func (x *Payout) Finish() (parts []Transfer, err error) {
	parts = make([]Transfer, len(x.parts))
	for i, part := range x.parts {
		if parts[i], err = part.Finish(); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

// MarshalJSON implements json.Marshaler. Each of its "parts" is written as an order is.
func (x *Payout) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string][]*Order{"parts": x.parts})
}

// UnmarshalJSON implements json.Unmarshaler. It refuses parts that do not belong together, or a signature that is not good.
func (x *Payout) UnmarshalJSON(data []byte) error {
	var files []json.RawMessage
	if err := decodeFields(data, map[string]any{"parts": &files}); err != nil {
		return fmt.Errorf(`not a payout, which has only "parts": %w`, err)
	}
	var read Payout
	for i, file := range files {
		read.parts = append(read.parts, new(Order))
		if err := read.parts[i].read(file); err != nil {
			return fmt.Errorf("part %d: %w", i+1, err)
		}
	}
	if err := read.check(); err != nil {
		return err
	}
	*x = read
	return nil
}
