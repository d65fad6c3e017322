package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/ledger/codec"
)

const presentProofMark = "QWp1"

// A Report is what a node says of itself when it is asked how far it has got.
type Report struct {
	Height, Anchored, Final, Base uint64
	LastSigned                    uint64 // which may be confirmed without the signer's knowledge
	CatchingUp                    bool   // its disk may be old, so its heights prove nothing
	InTouch, Forwards, Unfit      bool   // these concern only other nodes
}

// Code implements codec.Value.
func (r *Report) Code(c *codec.Codec) {
	for _, height := range []*uint64{&r.Height, &r.Anchored, &r.Final, &r.Base, &r.LastSigned} {
		c.U64(height)
	}
	for _, flag := range []*bool{&r.CatchingUp, &r.InTouch, &r.Forwards, &r.Unfit} {
		c.Bool(flag)
	}
}

// Message returns what a node's key signs to give this report in answer to a question.
func (r *Report) Message(chainID Hash, question [16]byte) []byte {
	return tagged("answer", slices.Concat(chainID[:], question[:]), r)
}

// VouchesFor reports whether the signer knew of no block above a height, and had signed none.
func (r *Report) VouchesFor(height uint64) bool {
	return !r.CatchingUp && max(r.Height, r.LastSigned) <= height
}

// An Attestation is one signer's signed Report.
type Attestation struct {
	Signer uint32 // its index in the set
	Report
	Signature Signature
}

// Code implements codec.Value.
func (a *Attestation) Code(c *codec.Codec) {
	c.U32(&a.Signer)
	a.Report.Code(c)
	c.Fixed(a.Signature[:])
}

// A PresentProof shows that no block above its header had been confirmed when a client made up a nonce. It rests on no clock.
//
// A quorum has answered a question that depends on the nonce, and each of them has signed nothing higher. Any two quorums
// share more weight than may lie, so one of them would have signed a higher block, and would have said so.
type PresentProof struct {
	// One question serves many clients: it is the start of the Merkle root over their nonces. These lead from one nonce to Root.
	Root            Hash
	Position, Count uint32
	Path            []Hash

	Attestations []Attestation // in the order of the set that signs the block after the header
	Header       HeaderProof
}

// Question is what the signers were asked.
func (p *PresentProof) Question() [16]byte { return [16]byte(p.Root[:]) }

// Present checks a proof of the present, for a nonce that the caller made up at random and has used for nothing else.
func (v *Verifier) Present(p *PresentProof, nonce Hash) error {
	if CheckMerklePath(p.Root, LeafHash(nonce[:]), uint64(p.Position), uint64(p.Count), p.Path) != nil {
		return errors.New("the signers' answers are not to this nonce")
	}
	header := &p.Header.Header
	if err := v.Header(&p.Header); err != nil {
		return err
	}
	v.mu.Lock()
	signers := v.signersAt(header.Height + 1)
	v.mu.Unlock()
	if err := v.CheckCurrent(header); err != nil {
		return err
	}
	if signers.Hash() != header.NextSigners {
		return fmt.Errorf("no switch that is known or shown leads to the signers after block %d", header.Height)
	}
	var weight uint64
	for i, a := range p.Attestations {
		switch {
		case uint64(a.Signer) >= uint64(len(signers.Signers)) || i > 0 && a.Signer <= p.Attestations[i-1].Signer:
			return fmt.Errorf("signer %d is out of order, or is not of the set", a.Signer)
		case !a.VouchesFor(header.Height):
			return fmt.Errorf("signer %d does not say that block %d is the newest", a.Signer, header.Height)
		case !signers.Signers[a.Signer].Key.Verify(a.Message(v.genesis.ChainID(), p.Question()), a.Signature):
			return fmt.Errorf("signer %d did not give that answer", a.Signer)
		}
		weight += signers.Signers[a.Signer].Weight
	}
	if !signers.IsQuorum(weight) {
		return fmt.Errorf("the answers have weight %d of %d, which is under 70%%", weight, signers.Total())
	}
	return nil
}

// ParsePresentProof reads a proof's binary form. It does not check it.
func ParsePresentProof(data []byte) (*PresentProof, error) {
	p := new(PresentProof)
	if err := codec.Decode(data, p); err != nil {
		return nil, fmt.Errorf("not a proof of the present: %w", err)
	}
	return p, nil
}

// Code implements codec.Value.
func (p *PresentProof) Code(c *codec.Codec) {
	codeMark(c, presentProofMark)
	p.Root.Code(c)
	c.U32(&p.Position)
	c.U32(&p.Count)
	codec.List(c, &p.Path, maxPathHashes)
	codec.List(c, &p.Attestations, MaxSigners)
	p.Header.Code(c)
}
