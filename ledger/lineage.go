package ledger

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/ledger/codec"
)

// Lineage is every signer set of a chain so far with its settings, each vouched for by the set before.
type Lineage struct {
	sets     []*SignerSet
	settings []*Settings
	heights  []uint64 // sets[i] signs up to and including heights[i], its switch block
}

// FollowSwitches checks a chain's switch blocks, oldest first, starting from its genesis. It cannot
// tell whether the newest have been left out.
func FollowSwitches(genesis *Genesis, switches []Signed) (*Lineage, error) {
	l := newLineage(genesis)
	for i := range switches {
		if err := l.extend(genesis.ChainID(), &switches[i]); err != nil {
			return nil, fmt.Errorf("switch block %d: %w", switches[i].Height, err)
		}
	}
	return &l, nil
}

func newLineage(genesis *Genesis) Lineage {
	return Lineage{sets: []*SignerSet{genesis.Signers}, settings: []*Settings{&genesis.Settings}}
}

// extend checks the next switch block against the newest set, and adds the set that it names.
func (l *Lineage) extend(chainID Hash, block *Signed) error {
	var after uint64
	if len(l.heights) > 0 {
		after = l.heights[len(l.heights)-1]
	}
	if err := checkSwitch(chainID, l.sets[len(l.sets)-1], after, block); err != nil {
		return err
	}
	l.sets, l.heights = append(l.sets, block.Switch.Next), append(l.heights, block.Height)
	l.settings = append(l.settings, block.Switch.Settings)
	return nil
}

// ParseSwitches reads switch blocks from their hex. It does not check them.
func ParseSwitches(texts []string) (switches []Signed, err error) {
	for i, text := range texts {
		var block Signed
		data, err := hex.DecodeString(text)
		if err == nil {
			err = codec.Decode(data, &block)
		}
		if err != nil {
			return nil, fmt.Errorf("switch %d: %w", i+1, err)
		}
		switches = append(switches, block)
	}
	return switches, nil
}

func checkSwitch(chainID Hash, current *SignerSet, after uint64, block *Signed) error {
	switch {
	case block.Height <= after:
		return errors.New("it is out of order")
	case block.Switch == nil || block.Extras != block.HashExtras() || block.NextSigners != block.Switch.Next.Hash() ||
		block.NextSettings != block.Switch.Settings.Hash():
		return errors.New("its header does not name this switch")
	}
	if err := current.Verify(chainID, Signing(block.Height, block.Hash()), block.Certificate); err != nil {
		return err
	}
	return block.Switch.Verify(chainID, current)
}

// At returns the set that signs a height.
func (l *Lineage) At(height uint64) *SignerSet { return l.sets[l.epoch(height)] }

// SettingsAt returns the settings in force at a height.
func (l *Lineage) SettingsAt(height uint64) *Settings { return l.settings[l.epoch(height)] }

func (l *Lineage) epoch(height uint64) int {
	switchesBelow, _ := slices.BinarySearch(l.heights, height)
	return switchesBelow
}
