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

const (
	payoutDomain = "quillway/payout/v1"
	stepDomain   = "quillway/step/v1"
)

// A Payout is a list of payments that is collecting its signatures, as an Order is for one. Its parts are bulk transfers, of which the
// first leads and the others follow. So it does not lapse while it waits for signatures, and any transfer of the account's that comes
// before its first part ends it all.
type Payout struct{ parts []*Order }

// NewPayout begins a payout. The terms give the claim, the fee of each row, the expiry and the generation. The
// policy is as for an Order. Each row needs a named ref that none of the account's transfers below the claim's nonce has used.
//
// The parts may come in several steps, each of which is to be sent only once the one before is confirmed: see BeginsStep.
func NewPayout(chainID Hash, from Key, policy Policy, terms Payment, steps ...[][]Row) (*Payout, error) {
	var parts [][]Row
	beginsStep := map[int]bool{}
	for i, step := range steps {
		beginsStep[len(parts)], parts = i > 0, append(parts, step...)
	}
	if len(parts) > 1 && terms.Since == 0 {
		return nil, errors.New("a payout of several parts needs a claim that names a block, so the network must have signed one")
	}
	bulks, bodies := make([]Payment, len(parts)), make([]Transfer, len(parts))
	for i, rows := range parts {
		var err error
		if beginsStep[i] {
			terms.Ref = stepRef(terms.Ref)
		} else {
			terms.Ref = NewUnnamedRef()
		}
		if bulks[i], err = terms.InBulk(chainID, from, rows); err != nil {
			return nil, err
		}
		if bulks[i].bulk[bulkCountAt] |= partBit; i == 0 {
			bulks[i].Since = 0
		}
		bodies[i] = bulks[i].body(from)
	}
	x, salt := new(Payout), saltOf(bodies)
	for _, bulk := range bulks {
		copy(bulk.bulk[networkBytes:], salt)
		part, err := bulk.order(chainID, from, policy)
		if err != nil {
			return nil, err
		}
		x.parts = append(x.parts, part)
	}
	return x, x.check()
}

// BeginsStep reports whether a part of a payout must wait for all those before it, of which previous is the last. The ledger does not
// see to that, so whoever sends the parts must. The mark is in the part's ref, which is signed and which every co-signer's program keeps.
func (t Transfer) BeginsStep(previous Transfer) bool { return t.Ref() == stepRef(previous.Ref()) }

func stepRef(previous Ref) Ref {
	sum := sha256.Sum256(append([]byte(stepDomain), previous[:]...))
	sum[0] &^= namedBit
	return Ref(sum[:])
}

// saltOf covers all else that is signed of a payout's parts. So a lead that co-signers approve opens the way for no part of another payout.
func saltOf(parts []Transfer) []byte {
	hasher := sha256.New()
	hasher.Write([]byte(payoutDomain))
	for _, t := range parts {
		at := t.extensionAt()
		hasher.Write(t[:at+networkBytes])
		hasher.Write(t[at+bulkCountAt : at+bulkRowsAt])
	}
	return hasher.Sum(nil)[:bulkCountAt-networkBytes]
}

// check leaves a co-signer nothing to read but the first part's terms, and the rows.
func (x *Payout) check() error {
	if len(x.parts) == 0 {
		return errors.New("a payout needs a row")
	}
	first, refs, cost := x.parts[0], map[Ref]bool{}, uint64(0)
	f := first.preview
	for i, part := range x.parts {
		switch t := part.preview; {
		case !t.IsPart() || t.Outcome() != Outcome{} || t.Ref().IsNamed() || refs[t.Ref()]:
			return errors.New("each part of a payout is a new bulk transfer that is marked as one, with an unnamed ref of its own")
		case t.Leads() != (i == 0):
			return errors.New("a payout's first part leads, and all its others follow")
		case part.chainID != first.chainID || t.From() != f.From() || t.Generation() != f.Generation() || !bytes.Equal(part.policy.Bytes(), first.policy.Bytes()),
			t.SignedNonce() != f.SignedNonce() || t.FeeEach() != f.FeeEach() || t.ValidUntil() != f.ValidUntil() || t.DeadlineMillis() != f.DeadlineMillis(),
			!bytes.Equal(t.salt(), f.salt()) || !slices.Equal(part.Signers(), first.Signers()):
			return errors.New("all parts of a payout must have the same network, sender, nonce, fee, expiry, salt and signers")
		}
		refs[part.preview.Ref()] = true
	}
	if !bytes.Equal(f.salt(), saltOf(x.Preview())) {
		return errors.New("the parts are not those that were drafted together: one is missing, changed or out of its place")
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

// ID is that of the first part, whose salt covers the others.
func (x *Payout) ID() Hash { return x.parts[0].ID() }

// Preview is the parts, with blanks for their signatures. They have the same terms.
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
	if !slices.EqualFunc(x.parts, other.parts, func(a, b *Order) bool { return a.ID() == b.ID() }) {
		return errors.New("those are different payouts; every co-signer must sign a copy of the same file")
	}
	for i, part := range x.parts {
		if err := part.Merge(other.parts[i]); err != nil {
			return err
		}
	}
	return nil
}

// Finish returns the parts. Client.SubmitPayout sends them only if the balance covers them.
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
