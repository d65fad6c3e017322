package ledger

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"sort"

	"github.com/tallyport/quillway/ledger/codec"
)

const maxSwitches = 1 << 16

// A Lineage is a run of the switch blocks that changed a chain's signers, oldest first. In a whole
// lineage, block i is the last that generation i signed, and names the set of generation i+1.
type Lineage []Signed

// Below returns the blocks below a height.
func (l Lineage) Below(height uint64) Lineage {
	return slices.Clip(l[:sort.Search(len(l), func(i int) bool { return l[i].Height >= height })])
}

// For returns the blocks that a proof of a height rests on: those below it, and the one that retired its
// signers if there is one. Later changes add nothing to the proof.
func (l Lineage) For(height uint64) Lineage {
	return slices.Clip(l[:min(len(l.Below(height))+1, len(l))])
}

// ID names a whole lineage, so that a gateway can leave it out of a proof. It covers every block, so a
// client that holds a forged one is not recognised, and is sent the true one. The empty lineage's is empty.
func (l Lineage) ID() string {
	if len(l) == 0 {
		return ""
	}
	sum := sha256.New()
	for i := range l {
		hash := l[i].Hash()
		sum.Write(hash[:])
	}
	return hex.EncodeToString(sum.Sum(nil)[:16])
}

// Code implements codec.Value.
func (l *Lineage) Code(c *codec.Codec) { codec.List(c, (*[]Signed)(l), maxSwitches) }

// ParseLineage reads a lineage's binary form. It does not check it.
func ParseLineage(data []byte) (l Lineage, err error) {
	if err := codec.Decode(data, &l); err != nil {
		return nil, fmt.Errorf("not a list of switch blocks: %w", err)
	}
	return l, nil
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
