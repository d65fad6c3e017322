package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// The verdicts on a proof that are neither "proven" nor "false".
var (
	// ErrRetired means that all rests on the word of signers who are known to have retired, and whose keys
	// may since have been stolen. If the block is true, any gateway can give a new proof that shows it.
	ErrRetired = errors.New("its signers have since retired, so their word alone proves nothing; ask a gateway for a new proof")
	// ErrUnknownRules means that the signers did sign the block, but this program cannot tell what it means.
	ErrUnknownRules = errors.New("this program does not know the rules that the network now follows; upgrade it")
	// ErrConflict means that one signer set has signed two histories. The verifier then believes nothing more,
	// since the one that it met first may be the forgery. Only Trust can settle it.
	ErrConflict = errors.New("a signer set has signed two histories, so its keys were stolen or it lied. Act on nothing from either " +
		"until the network's operators have given you their list of signers")
)

// A Verifier checks proofs against a genesis, and remembers the changes of signers that they carry. So it checks
// each signer set only once, and later proofs can leave those changes out. Once it has seen a set retire, it
// believes that set's blocks only by a path to a later history root. Until then, retired keys can fool it.
//
// It is safe for concurrent use.
type Verifier struct {
	// Save, if it is set before any use, is given the verifier's Knowledge whenever a proof has added to it. It
	// must not call the verifier.
	Save func(knowledge []byte)

	genesis *Genesis

	mu       sync.Mutex
	known    Lineage   // whole, and only ever appended to
	id       string    // of known
	trusted  int       // how many of known came from Trust
	highest  blockID   // of the blocks believed on the newest set's word alone
	conflict *conflict // nil unless it has met one
	outdated error     // ErrUnknownRules, once a proof has shown that the chain follows such rules

	certified certificateCache
}

// NewVerifier returns a verifier that knows only the first signer set.
func NewVerifier(genesis *Genesis) *Verifier { return &Verifier{genesis: genesis} }

// Lineage returns the changes of signers that the verifier knows.
func (v *Verifier) Lineage() Lineage {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Clip(v.known)
}

// KnownSigners is the ID of Lineage: what to send as known_signers.
func (v *Verifier) KnownSigners() string {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.id
}

// Err says why nothing new can be proven, once a proof has given ErrConflict or ErrUnknownRules.
func (v *Verifier) Err() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return cmp.Or(v.conflict.err(), v.outdated)
}

// CheckNextRules is CheckRules for the settings that a checked header names. If they are too new the verifier stops, as it
// does at a header under them: a network that no old node can follow may never show one.
func (v *Verifier) CheckNextRules(settings *Settings) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	unknown := CheckRules(settings.RuleVersion)
	v.outdated = cmp.Or(v.outdated, unknown)
	return unknown
}

// Follow checks all of a chain's switch blocks, those of settings too, and returns the tip that the last one
// made. They must include every change of signers that the verifier knows. Newer ones may have been left out.
func (v *Verifier) Follow(switches []Signed) (*Tip, error) {
	known, err := v.learn(slices.DeleteFunc(slices.Clone(switches), func(block Signed) bool { return !block.ChangesSigners() }))
	if err != nil {
		return nil, err
	}
	tip := v.genesis.Tip()
	for i := range switches {
		block := &switches[i]
		switch {
		case block.Height <= tip.Height || block.Epoch != tip.NextEpoch():
			err = errors.New("it is out of order, or a switch before it is missing")
		case !block.ChangesSigners():
			err = v.checkSwitch(block, tip.Signers)
		}
		if err != nil {
			return nil, fmt.Errorf("switch block %d: %w", block.Height, err)
		}
		tip = tip.After(*block)
	}
	if generation := tip.Signers.Generation; generation < uint64(len(known)) {
		return nil, fmt.Errorf("it leaves out switch block %d, which retired signer set %d", known[generation].Height, generation)
	}
	return tip, CheckRules(tip.Epoch.RuleVersion)
}

// Learn checks and remembers changes of signers that come with no proof. Newer ones may have been left out.
func (v *Verifier) Learn(shown Lineage) error {
	_, err := v.learn(shown)
	return err
}

// learn takes the switch blocks of a proof, and returns all that the verifier then knows.
func (v *Verifier) learn(shown Lineage) (Lineage, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.conflict != nil {
		return nil, v.conflict.err()
	}
	defer func(before int) {
		if v.Save != nil && (len(v.known) > before || v.conflict != nil) {
			v.Save(v.knowledge())
		}
	}(len(v.known))
	for i := range shown {
		if i > 0 && shown[i].Height <= shown[i-1].Height {
			return nil, errors.New("the switch blocks do not rise") // or one could be checked any number of times
		}
		if err := v.learnOne(&shown[i]); err != nil {
			return nil, fmt.Errorf("switch block %d: %w", shown[i].Height, err)
		}
	}
	return slices.Clip(v.known), nil
}

func (v *Verifier) learnOne(block *Signed) error {
	if !block.ChangesSigners() {
		return errors.New("it does not change the signers")
	}
	signers, err := v.signersOf(v.known, &block.Header)
	if err != nil {
		return err
	}
	generation, shown := signers.Generation, idOf(&block.Header)
	retired := generation < uint64(len(v.known))
	if retired && v.known[generation].Hash() == shown.hash {
		if bytes.Equal(new(block.Anchor()).Op(), new(v.known[generation].Anchor()).Op()) {
			return nil
		}
		// Another certificate, which must hold too if the proof is to convince anyone else.
		return v.checkCertificate(signers, &block.Header, block.Certificate)
	}
	if generation < uint64(v.trusted) {
		return fmt.Errorf("it is forged: signer set %d retired in block %d, by the list that you trust", generation, v.known[generation].Height)
	}
	// Only the set itself can cause a conflict, and no gateway.
	if err := v.checkSwitch(block, signers); err != nil {
		return err
	}
	switch {
	case retired:
		v.conflict = &conflict{generation, idOf(&v.known[generation].Header), shown}
	case v.highest.height >= shown.height && v.highest != shown:
		v.conflict = &conflict{generation, v.highest, shown}
	default:
		v.adopt(append(v.known, detach(block)))
	}
	return v.conflict.err()
}

func (v *Verifier) adopt(known Lineage) { v.known, v.id, v.highest = known, known.ID(), blockID{} }

// checkSwitch checks a switch block against the set that its header names.
func (v *Verifier) checkSwitch(block *Signed, signers *SignerSet) error {
	if block.Switch == nil || block.Extras != block.HashExtras() || !block.namesWhatFollows() {
		return errors.New("its header does not name this switch")
	}
	if err := v.checkCertificate(signers, &block.Header, block.Certificate); err != nil {
		return err
	}
	return block.Switch.Verify(v.genesis.ChainID(), block.Epoch.Number, signers)
}

// signersOf returns the set that a header names as its own, if that had taken office by the header's height.
func (v *Verifier) signersOf(known Lineage, header *Header) (*SignerSet, error) {
	for _, block := range slices.Backward(known.Below(header.Height)) {
		if block.NextSigners == header.Epoch.Signers {
			return block.Switch.Signers, nil
		}
	}
	if header.Height > 0 && header.Epoch.Signers == v.genesis.Signers.Hash() {
		return v.genesis.Signers, nil
	}
	return nil, errors.New("no switch that is known or shown leads to its signers")
}

// checkHeader checks that the signers of a header's height certified it, and returns them.
func (v *Verifier) checkHeader(known Lineage, header *Header, certificate Certificate) (*SignerSet, error) {
	signers, err := v.signersOf(known, header)
	switch {
	case err != nil:
	case signers.Generation != uint64(len(known.Below(header.Height))):
		err = fmt.Errorf("it is forged: signer set %d retired in block %d", signers.Generation, known[signers.Generation].Height)
	default:
		err = v.checkCertificate(signers, header, certificate)
	}
	if err != nil {
		return nil, fmt.Errorf("block %d: %w", header.Height, err)
	}
	return signers, nil
}

func (v *Verifier) checkCertificate(signers *SignerSet, header *Header, certificate Certificate) error {
	anchor := Anchor{Height: header.Height, Hash: header.Hash(), Certificate: certificate}
	return v.certified.check(&anchor, func() error { return anchor.Verify(v.genesis.ChainID(), signers) })
}

// believe is the last step of every proof, and decides whether to take the word of those who certified its highest
// block. It returns the switch blocks that the proof rests on.
func (v *Verifier) believe(top *Header, retirement []Hash, final finality) (Lineage, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.conflict != nil {
		return nil, v.conflict.err()
	}
	// This is what is known now, which another goroutine may have added to since the certificate was checked.
	shown, later := idOf(top), v.known[len(v.known.Below(top.Height)):]
	switch {
	case top.Epoch.Signers != v.signersAt(top.Height).Hash():
		return nil, fmt.Errorf("block %d: %w", top.Height, ErrRetired)
	case len(later) == 0 || later[0].Hash() == shown.hash:
		if len(retirement) > 0 {
			return nil, fmt.Errorf("block %d has a path to a later switch block, and needs none", top.Height)
		}
	case len(retirement) == 0:
		if !final.precedes(&later[0]) {
			return nil, fmt.Errorf("block %d: %w", top.Height, ErrRetired)
		}
	case CheckMerklePath(later[0].History, LeafHash(shown.hash[:]), top.Height, later[0].Height, retirement) != nil:
		return nil, fmt.Errorf("block %d is forged: it is not in the history of block %d, in which its signers retired", top.Height, later[0].Height)
	}
	if len(later) == 0 && shown.height > v.highest.height {
		v.highest = shown
	}
	// Rule versions come last, so that retired keys cannot tell anyone to upgrade.
	if err := CheckRules(top.Epoch.RuleVersion); err != nil {
		v.outdated = err
		return nil, err
	}
	return v.known.For(top.Height), nil
}

// signersAt returns the set that signs a height. The caller holds v.mu.
func (v *Verifier) signersAt(height uint64) *SignerSet {
	if below := v.known.Below(height); len(below) > 0 {
		return below[len(below)-1].Switch.Signers
	}
	return v.genesis.Signers
}

// A certificateCache remembers the last certificates that held, since many proofs share a block. A header names
// its signers, so the hash of the block stands for them too.
//
// It keeps several for each height, because gateways have a block's certificate from different tellers.
type certificateCache struct {
	slots [64]struct {
		sync.Mutex
		ops []string // the newest last
	}
}

func (c *certificateCache) check(anchor *Anchor, verify func() error) error {
	const perSlot = 32
	slot, op := &c.slots[anchor.Height%uint64(len(c.slots))], string(anchor.Op())
	slot.Lock()
	defer slot.Unlock()
	if !slices.Contains(slot.ops, op) {
		if err := verify(); err != nil {
			return err
		}
		slot.ops = append(slot.ops[max(0, len(slot.ops)+1-perSlot):], op)
	}
	return nil
}
