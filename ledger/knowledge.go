package ledger

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/tallyport/quillway/ledger/codec"
)

const knowledgeMark = "QWk1"

type blockID struct {
	height uint64
	hash   Hash
}

func idOf(header *Header) blockID { return blockID{header.Height, header.Hash()} }

// A conflict is two blocks that one signer set signed, and that no chain can hold both of.
type conflict struct {
	generation      uint64
	first, retiring blockID
}

func (x *conflict) err() error {
	if x == nil {
		return nil
	}
	return fmt.Errorf("signer set %d signed block %d (%s), and yet retired in block %d (%s): %w",
		x.generation, x.first.height, x.first.hash.Short(), x.retiring.height, x.retiring.hash.Short(), ErrConflict)
}

func (x *conflict) Code(c *codec.Codec) {
	c.U64(&x.generation)
	for _, block := range []*blockID{&x.first, &x.retiring} {
		c.U64(&block.height)
		block.hash.Code(c)
	}
}

// knowledge is what a Verifier has learnt.
type knowledge struct {
	chainID  Hash
	lineage  Lineage
	conflict *conflict
}

func (k *knowledge) Code(c *codec.Codec) {
	codeMark(c, knowledgeMark)
	k.chainID.Code(c)
	k.lineage.Code(c)
	codec.Optional(c, &k.conflict)
}

// Knowledge returns what the verifier has learnt, for Restore or Trust. A conflict is part of it, so
// that a restart does not settle one in favour of whoever is asked first.
func (v *Verifier) Knowledge() []byte {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.knowledge()
}

func (v *Verifier) knowledge() []byte {
	data := codec.Encode(&knowledge{v.genesis.ChainID(), v.known, v.conflict})
	sum := sha256.Sum256(data)
	return append(data, sum[:]...)
}

// parseKnowledge checks no signature. Its checksum finds damage, and is no defence against a forger.
func (v *Verifier) parseKnowledge(data []byte) (*knowledge, error) {
	body, k := bytes.Clone(data[:max(0, len(data)-sha256.Size)]), new(knowledge)
	if sum := sha256.Sum256(body); !bytes.Equal(sum[:], data[len(body):]) || codec.Decode(body, k) != nil {
		return nil, errors.New("this is no list of signers, or it is damaged")
	}
	if k.chainID != v.genesis.ChainID() {
		return nil, fmt.Errorf("this list of signers is for chain %s, not %s", k.chainID.Short(), v.genesis.ChainID().Short())
	}
	signers, height := v.genesis.Signers, uint64(0)
	for i := range k.lineage {
		block := &k.lineage[i]
		next, belongs := block.SignersAfter(block.Epoch.Number, signers)
		if !belongs || !block.ChangesSigners() || block.Height <= height {
			return nil, fmt.Errorf("in this list of signers, block %d does not follow the one before it", block.Height)
		}
		signers, height = next, block.Height
	}
	return k, nil
}

// Trust starts a new verifier from the Knowledge that an app ships with, which it believes as it does the
// genesis. A switch that contradicts it is merely forged, so the sets that it retires can neither fool the
// verifier nor stop it.
func (v *Verifier) Trust(shipped []byte) error {
	k, err := v.parseKnowledge(shipped)
	if err == nil {
		err = k.conflict.err()
	}
	if err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.adopt(k.lineage)
	v.trusted = len(k.lineage)
	return nil
}

// Restore takes back a verifier's own saved Knowledge, after any Trust and before any proof. It drops
// what the trusted list contradicts, and a conflict which that settles.
func (v *Verifier) Restore(saved []byte) error {
	k, err := v.parseKnowledge(saved)
	if err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(k.lineage) < len(v.known) || k.lineage[:len(v.known)].ID() != v.id {
		return nil
	}
	if k.conflict != nil && k.conflict.generation >= uint64(v.trusted) {
		v.conflict = k.conflict
	}
	v.adopt(k.lineage)
	return nil
}

// detach copies a block, since a decoded one points into the whole of a gateway's reply.
func detach(block *Signed) Signed {
	kept := *block
	kept.Certificate.Signers, kept.Switch = bytes.Clone(block.Certificate.Signers), new(*block.Switch)
	kept.Switch.Approval.Signers = bytes.Clone(block.Switch.Approval.Signers)
	kept.Switch.Settings = new(*block.Switch.Settings)
	kept.Switch.Settings.More = bytes.Clone(block.Switch.Settings.More)
	if block.Mandate != nil {
		kept.Mandate = new(*block.Mandate)
		kept.Mandate.Certificate.Signers = bytes.Clone(block.Mandate.Certificate.Signers)
	}
	if block.MarkCertificate != nil {
		kept.MarkCertificate = &Certificate{bytes.Clone(block.MarkCertificate.Signers), block.MarkCertificate.Signature}
	}
	return kept
}
